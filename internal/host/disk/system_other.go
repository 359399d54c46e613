//go:build !linux

package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func syncData(f *os.File) error {
	syncs.Add(1)
	return f.Sync()
}

func blockSize(space *unix.Statfs_t) uint64 { return uint64(space.Bsize) }

const direct = 0

func uncache(*os.File, int64) {}

var writeOut = func(*os.File, int64, int64) error { return nil }
