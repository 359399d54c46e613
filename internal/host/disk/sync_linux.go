package disk

import (
	"os"
	"syscall"
)

// syncData makes a file's contents and length durable, but not its times.
func syncData(f *os.File) error {
	return os.NewSyscallError("fdatasync "+f.Name(), uninterrupted(func() error { return syscall.Fdatasync(int(f.Fd())) }))
}
