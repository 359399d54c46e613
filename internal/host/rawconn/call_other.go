//go:build !linux

package rawconn

import "syscall"

func readNow(fd uintptr, b []byte) (int, error) {
	n, err := syscall.Read(int(fd), b)
	return max(n, 0), err
}

func writeNow(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }
