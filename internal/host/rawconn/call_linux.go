//go:build !race

package rawconn

import (
	"syscall"
	"unsafe"
)

// ReadNow reads from a descriptor that never blocks.
func ReadNow(fd uintptr, b []byte) (int, error) { return transfer(syscall.SYS_READ, fd, b) }

// WriteNow writes to a descriptor that never blocks.
func WriteNow(fd uintptr, b []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, b) }

func transfer(call, fd uintptr, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
