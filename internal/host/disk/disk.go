// Package disk is the real host.Disk: a directory that one process holds.
package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/host"
)

// ErrLocked means that another process holds the directory.
var ErrLocked = errors.New("another process is using this data directory")

const (
	// tempPrefix names a replacement until it is whole. It lies beside its target,
	// since any subdirectory may be a volume of its own.
	tempPrefix = ".partial-"
	// lockWait lets a process that was just killed finish dying.
	lockWait = 2 * time.Second
)

// Dir is a data directory.
type Dir struct {
	root   string
	lock   *os.File
	files  cache
	mounts []*heldMount

	mu      sync.Mutex
	durable map[string]bool // directories known to be on disk
}

var _ host.Disk = (*Dir)(nil)

// Open creates the directory if need be, locks it, and clears what a crash left half written.
// It fails with [ErrUnmounted] while a directory in it lacks its volume, and so do later calls for that directory.
func Open(root string) (*Dir, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	if err := checkLinks(root); err != nil {
		return nil, err
	}
	if err := makeRoot(root); err != nil {
		return nil, err
	}
	lock, err := Lock(root)
	if err != nil {
		return nil, err
	}
	d := &Dir{root: root, lock: lock, durable: map[string]bool{root: true}}
	if err := d.holdMounts(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	// Leftovers only waste space. On a disk that has turned read-only, the party
	// should still start, so that it can say what is wrong.
	for _, dir := range Directories(root) {
		entries, _ := os.ReadDir(dir)
		for _, e := range entries {
			if strings.HasPrefix(e.Name(), tempPrefix) {
				_ = os.Remove(filepath.Join(dir, e.Name()))
			}
		}
	}
	return d, nil
}

// makeRoot makes the directory and those above it, and syncs the entry of each that it made.
func makeRoot(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := makeRoot(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(parent)
}

// Lock holds a directory or file until the file is closed or the process ends. The lock
// is the kernel's, on the directory itself, so a copy does not inherit it.
func Lock(dir string) (*os.File, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockWait); ; time.Sleep(10 * time.Millisecond) {
		err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return f, nil
		}
		if errors.Is(err, syscall.EWOULDBLOCK) {
			if time.Now().Before(deadline) {
				continue
			}
			err = ErrLocked
		}
		f.Close()
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
}

// Close gives up the directory. No call may be in progress.
func (d *Dir) Close() error {
	d.files.closeAll()
	return d.lock.Close()
}

func (d *Dir) path(name string) (string, error) {
	if !filepath.IsLocal(name) {
		return "", &fs.PathError{Op: "open", Path: name, Err: fs.ErrInvalid}
	}
	return filepath.Join(d.root, name), nil
}

// Read implements host.Disk.
func (d *Dir) Read(name string) (data []byte, err error) {
	err = d.onVolume(name, func(path string) error {
		data, err = os.ReadFile(path)
		return err
	})
	return data, err
}

// ReadAt implements host.Disk.
func (d *Dir) ReadAt(name string, b []byte, offset int64) error {
	if offset > 0 && d.readOpen(name, b, offset) {
		return nil
	}
	return d.with(name, func(f *file) error { return f.readAt(b, offset) })
}

// readOpen reports whether a file was open for reading, and gave the bytes. Its descriptor stays with the
// volume on which it was opened, so neither the path nor the mounts need a look, which costs more than a small read.
func (d *Dir) readOpen(name string, b []byte, offset int64) bool {
	f := d.files.acquireKnown(d.root, name)
	if f == nil {
		return false
	}
	defer d.files.release(f)
	return f.readOpen(b, offset)
}

// Append implements host.Disk.
func (d *Dir) Append(name string, data []byte, sync bool) error {
	return d.with(name, func(f *file) error {
		return d.inDir(filepath.Dir(f.path), func() error { return f.append(data, sync) })
	})
}

// Extend implements host.Disk.
func (d *Dir) Extend(name string, offset int64, data []byte, expected int64) error {
	return d.with(name, func(f *file) error {
		return d.inDir(filepath.Dir(f.path), func() error { return f.extend(offset, data, expected) })
	})
}

// Patch implements host.Disk.
func (d *Dir) Patch(name string, offset int64, data []byte, check func(size int64, old []byte) error) error {
	return d.with(name, func(f *file) error {
		return d.inDir(filepath.Dir(f.path), func() error { return f.patch(offset, data, check) })
	})
}

// Uncache implements host.Disk. The kernel drops what is on the disk already, and starts
// writing the rest. New writes then reuse those pages, which costs a third of what fresh ones do.
func (d *Dir) Uncache(name string, before int64) {
	_ = d.with(name, func(f *file) error { // it is only advice
		f.name.RLock()
		defer f.name.RUnlock()
		fd, err := f.open(&f.reader, os.O_RDONLY)
		if err == nil && before > 0 {
			uncache(fd, before)
		}
		return err
	})
}

// Replace implements host.Disk.
func (d *Dir) Replace(name string, data []byte) error {
	return d.with(name, func(f *file) error {
		dir := filepath.Dir(f.path)
		err := d.inDir(dir, func() error {
			temp, err := writeTemp(dir, data, nil)
			if err != nil {
				return err
			}
			if err = f.relink(func() error { return os.Rename(temp, f.path) }); err != nil {
				os.Remove(temp)
			}
			return err
		})
		if err != nil {
			return err
		}
		return syncDir(dir)
	})
}

// Remove implements host.Disk. It does not wait for the disk, so a power cut
// may bring the file back.
func (d *Dir) Remove(name string) error {
	err := d.with(name, func(f *file) error {
		return f.relink(func() error { return os.Remove(f.path) })
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Erase implements host.Disk. It syncs even if the file has gone, since whoever removed it may have died first.
func (d *Dir) Erase(name string) error {
	if err := d.Remove(name); err != nil {
		return err
	}
	if err := syncDir(filepath.Dir(filepath.Join(d.root, name))); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// List implements host.Disk.
func (d *Dir) List(dir string) (files []host.File, err error) {
	err = d.onVolume(filepath.Clean(dir), func(path string) error {
		files, err = listFiles(path)
		return err
	})
	return files, err
}

func listFiles(path string) ([]host.File, error) {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var files []host.File
	for _, e := range entries {
		info, err := e.Info()
		switch {
		case errors.Is(err, fs.ErrNotExist): // removed meanwhile
		case err != nil:
			return nil, err
		case info.Mode().IsRegular() && !strings.HasPrefix(e.Name(), tempPrefix):
			files = append(files, host.File{Name: e.Name(), Size: info.Size(), Written: info.ModTime()})
		}
	}
	return files, nil
}

// Time implements host.Disk.
func (*Dir) Time() time.Time { return time.Now() }

func (d *Dir) with(name string, use func(*file) error) error {
	return d.onVolume(name, func(path string) error {
		f := d.files.acquire(path)
		defer d.files.release(f)
		return use(f)
	})
}

// inDir runs write once dir exists. After a failure it stops assuming so,
// since someone may have removed the directory.
func (d *Dir) inDir(dir string, write func() error) error {
	d.mu.Lock()
	known := d.durable[dir]
	d.mu.Unlock()
	if !known {
		if err := d.makeDir(dir); err != nil {
			return err
		}
	}
	err := write()
	if known != (err == nil) {
		d.mu.Lock()
		d.durable[dir] = err == nil
		d.mu.Unlock()
	}
	return err
}

// makeDir syncs every ancestor's entry, even if it was there already: the
// process that made it may have died before it synced.
func (d *Dir) makeDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for dir != d.root {
		dir = filepath.Dir(dir)
		if err := syncDir(dir); err != nil {
			return err
		}
	}
	return nil
}

// WriteFile replaces a file outside any Dir, atomically and durably.
func WriteFile(path string, data []byte) error { return WriteFileAs(path, data, nil) }

// WriteFileAs is [WriteFile], and first lets permit, unless it is nil, set the new file's owner and mode.
func WriteFileAs(path string, data []byte, permit func(*os.File)) error {
	temp, err := writeTemp(filepath.Dir(path), data, permit)
	if err != nil {
		return err
	}
	if err := os.Rename(temp, path); err != nil {
		os.Remove(temp)
		return err
	}
	return syncDir(filepath.Dir(path))
}

func writeTemp(dir string, data []byte, permit func(*os.File)) (string, error) {
	f, err := os.CreateTemp(dir, tempPrefix)
	if err != nil {
		return "", err
	}
	if permit != nil {
		permit(f)
	}
	if _, err = f.Write(data); err == nil {
		err = syncData(f)
	}
	if err := errors.Join(err, f.Close()); err != nil {
		os.Remove(f.Name())
		return "", err
	}
	return f.Name(), nil
}

// SyncDir makes a directory's entries durable.
func SyncDir(path string) error { return syncDir(path) }

// syncDir is a variable so that a test can see what is synced.
var syncDir = func(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	syncs.Add(1)
	return dir.Sync()
}
