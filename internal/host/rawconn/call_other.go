//go:build !linux || race

package rawconn

import "syscall"

// The race detector learns only from these calls that a read comes after the write that caused it.

// ReadNow reads from a descriptor that never blocks.
func ReadNow(fd uintptr, b []byte) (int, error) {
	n, err := syscall.Read(int(fd), b)
	return max(n, 0), err
}

// WriteNow writes to a descriptor that never blocks.
func WriteNow(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }
