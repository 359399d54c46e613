package disk

import (
	"cmp"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// syncData makes a file's contents and length durable, but not its times.
func syncData(f *os.File) error {
	syncs.Add(1)
	return os.NewSyscallError("fdatasync "+f.Name(), uninterrupted(func() error { return syscall.Fdatasync(int(f.Fd())) }))
}

// blockSize is the unit of a volume's counts. Bsize is only the best size for a transfer, which some set to a megabyte.
func blockSize(space *unix.Statfs_t) uint64 { return uint64(cmp.Or(space.Frsize, space.Bsize)) }

// direct opens a file for writes that pass the page cache by.
const direct = unix.O_DIRECT

func uncache(f *os.File, before int64) { _ = unix.Fadvise(int(f.Fd()), 0, before, unix.FADV_DONTNEED) }

// writeOut returns once the device has taken a part of a file. It is a variable so that a test can watch it.
var writeOut = func(f *os.File, offset, length int64) error {
	return os.NewSyscallError("sync_file_range "+f.Name(), uninterrupted(func() error {
		return unix.SyncFileRange(int(f.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}))
}
