package disk

import (
	"errors"
	"io/fs"
	"math"
	"path/filepath"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/host"
)

// Volume implements host.Disk.
func (d *Dir) Volume(dir string) (v host.Volume, err error) {
	err = d.onVolume(filepath.Clean(dir), func(path string) error {
		v, err = VolumeOf(path)
		return err
	})
	return v, err
}

// VolumeOf describes the file system that holds a directory, or would if it were made.
func VolumeOf(dir string) (host.Volume, error) {
	var file unix.Stat_t
	var space unix.Statfs_t
	err := uninterrupted(func() error { return unix.Stat(dir, &file) })
	if parent := filepath.Dir(dir); errors.Is(err, fs.ErrNotExist) && parent != dir {
		return VolumeOf(parent)
	}
	if err == nil {
		err = uninterrupted(func() error { return unix.Statfs(dir, &space) })
	}
	if err != nil {
		return host.Volume{}, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return describe(uint64(file.Dev), &space), nil //nolint:unconvert // not so on every system
}

// Apart reports whether two paths are known to lie on different devices.
func Apart(a, b string) bool {
	x, xErr := VolumeOf(a)
	y, yErr := VolumeOf(b)
	return xErr == nil && yErr == nil && x.ID != y.ID
}

func describe(device uint64, space *unix.Statfs_t) host.Volume {
	// A file system with no limit, such as ramfs, reports no blocks.
	const most = math.MaxInt64 / 4
	v := host.Volume{ID: device, Size: most, Free: most, Files: space.Files, FreeFiles: space.Ffree}
	if block := blockSize(space); space.Blocks > 0 && block > 0 {
		v.Size, v.Free = int64(min(space.Blocks, most/block)*block), int64(min(space.Bavail, most/block)*block)
	}
	return v
}

// uninterrupted repeats a system call that a signal cut short, as package os does for its own.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
