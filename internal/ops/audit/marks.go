package audit

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"keelway.example/oncesig/internal/host/disk"
)

// CountName is the file that has a byte for each export of a data directory.
const CountName = "export-count"

// takeNumber gives an export the next number of its data directory, which orders
// exports without a clock. No other takes one until release is called. It is zero
// where that cannot be promised, as on a read-only disk.
func (src Source) takeNumber() (number uint64, release func()) {
	path, none := filepath.Join(src.DataDir, CountName), func() {}
	if src.Copy {
		return 0, none
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return 0, none
	}
	defer file.Close()
	src.Give(path)
	lock, err := disk.Lock(path)
	if err != nil {
		return 0, none
	}
	if _, err = file.WriteString("."); err == nil {
		err = errors.Join(file.Sync(), disk.SyncDir(src.DataDir))
	}
	if info, statErr := file.Stat(); err == nil && statErr == nil {
		number = uint64(info.Size())
	}
	return number, func() { lock.Close() }
}

// Give hands a file to the data directory's owner, in case root is exporting.
func (src Source) Give(path string) {
	_ = os.Lchown(path, OwnerOf(src.DataDir), -1) // anyone else owns it already, or may not
}

// OwnerOf is a directory's user ID, or else -1, which changes no owner.
func OwnerOf(dir string) int {
	if info, err := os.Stat(dir); err == nil {
		if owner, ok := info.Sys().(*syscall.Stat_t); ok {
			return int(owner.Uid)
		}
	}
	return -1
}
