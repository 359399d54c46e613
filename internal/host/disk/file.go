package disk

import (
	"container/list"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// maxIdle is the number of unused files whose descriptors stay open.
const maxIdle = 128

// file is one name in the directory, with its descriptors opened on first use.
type file struct {
	path string

	// Guarded by the cache's lock.
	users int
	idle  *list.Element

	// name is held exclusively while the name changes what it refers to.
	name   sync.RWMutex
	listed atomic.Bool // its directory entry is durable

	opening        sync.Mutex
	reader, writer *os.File

	inPlace inPlace
}

func (f *file) open(fd **os.File, flags int) (*os.File, error) {
	f.opening.Lock()
	defer f.opening.Unlock()
	var err error
	if *fd == nil {
		*fd, err = os.OpenFile(f.path, flags, 0o600)
	}
	return *fd, err
}

// named fails if something else has made the name refer to another file than fd, or to none.
func (f *file) named(fd *os.File) error {
	held, err := fd.Stat()
	if err != nil {
		return err
	}
	return f.refersTo(held)
}

func (f *file) refersTo(held fs.FileInfo) error {
	now, err := os.Stat(f.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(held, now) {
		return fmt.Errorf("%s was deleted or replaced: %w", f.path, fs.ErrNotExist)
	}
	return err
}

// follow lets go of a reader that the name has left.
func (f *file) follow() {
	f.name.RLock()
	fd, err := f.open(&f.reader, os.O_RDONLY)
	left := err == nil && f.named(fd) != nil
	f.name.RUnlock()
	if left {
		f.name.Lock()
		defer f.name.Unlock()
		f.reader.Close()
		f.reader = nil
	}
}

func (f *file) readAt(b []byte, offset int64) error {
	if offset == 0 { // as in a check for damage
		f.follow()
	}
	f.name.RLock()
	defer f.name.RUnlock()
	fd, err := f.open(&f.reader, os.O_RDONLY)
	if err == nil {
		_, err = fd.ReadAt(b, offset)
	}
	return err
}

func (f *file) readOpen(b []byte, offset int64) bool {
	f.name.RLock()
	defer f.name.RUnlock()
	f.opening.Lock()
	fd := f.reader
	f.opening.Unlock()
	_, err := fd.ReadAt(b, offset) // which fails for a nil file
	return err == nil
}

// append fails once if the name has left its file. The next call writes to whatever has the name then.
func (f *file) append(data []byte, sync bool) error {
	err := f.appendOpen(data, sync)
	if errors.Is(err, fs.ErrNotExist) {
		return f.relink(func() error { return err })
	}
	return err
}

func (f *file) appendOpen(data []byte, sync bool) error {
	f.name.RLock()
	defer f.name.RUnlock()
	fd, err := f.open(&f.writer, os.O_WRONLY|os.O_APPEND|os.O_CREATE)
	if err != nil {
		return err
	}
	if _, err := fd.Write(data); err != nil || !sync {
		return err
	}
	return f.sync(fd)
}

// patch opens the name afresh, so that it checks and writes the file that the name refers to now.
func (f *file) patch(offset int64, data []byte, check func(size int64, old []byte) error) error {
	defer f.follow()
	f.name.RLock()
	defer f.name.RUnlock()
	fd, err := os.OpenFile(f.path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if err := check(0, nil); err != nil {
			return err
		}
		f.listed.Store(false)
		check = func(int64, []byte) error { return nil }
		fd, err = os.OpenFile(f.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err != nil {
		return err
	}
	defer fd.Close()
	size, err := fd.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	old := make([]byte, min(max(size-offset, 0), int64(len(data))))
	if _, err := fd.ReadAt(old, offset); err != nil {
		return err
	}
	if err := check(size, old); err != nil {
		return err
	}
	if err := trickle(fd, offset, data); err != nil {
		return err
	}
	return f.sync(fd)
}

func (f *file) sync(fd *os.File) error {
	held, err := fd.Stat()
	if err != nil {
		return err
	}
	return f.syncKnown(fd, held)
}

// syncKnown is for a caller that has kept the descriptor's identity.
func (f *file) syncKnown(fd *os.File, held fs.FileInfo) error {
	if err := syncData(fd); err != nil {
		return err
	}
	if err := f.refersTo(held); err != nil || f.listed.Load() {
		return err
	}
	if err := syncDir(filepath.Dir(f.path)); err != nil {
		return err
	}
	f.listed.Store(true)
	return nil
}

// relink runs change, after which the name refers to another file or none.
func (f *file) relink(change func() error) error {
	f.name.Lock()
	defer f.name.Unlock()
	f.close()
	f.listed.Store(false)
	return change()
}

func (f *file) close() {
	// Close accepts a nil file. Whatever was promised to be durable is synced.
	f.reader.Close()
	f.writer.Close()
	f.reader, f.writer = nil, nil
	f.inPlace.close()
}

// cache keeps the files in use and those used most recently.
type cache struct {
	mu    sync.Mutex
	files map[string]*file
	idle  list.List // of *file, oldest first
}

func (c *cache) acquire(path string) *file {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.files[path]
	if f == nil {
		if c.files == nil {
			c.files = map[string]*file{}
		}
		f = &file{path: path}
		c.files[path] = f
	}
	c.use(f)
	return f
}

// acquireKnown returns nil unless the cache has a file under just that name.
func (c *cache) acquireKnown(root, name string) *file {
	path := append(make([]byte, 0, 256), root...)
	path = append(append(path, filepath.Separator), name...)
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.files[string(path)]
	if f != nil {
		c.use(f)
	}
	return f
}

func (c *cache) use(f *file) {
	if f.idle != nil {
		c.idle.Remove(f.idle)
		f.idle = nil
	}
	f.users++
}

func (c *cache) release(f *file) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.users--; f.users == 0 {
		f.idle = c.idle.PushBack(f)
		c.trim(maxIdle)
	}
}

func (c *cache) closeAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trim(0)
}

func (c *cache) trim(keep int) {
	for c.idle.Len() > keep {
		oldest := c.idle.Remove(c.idle.Front()).(*file)
		delete(c.files, oldest.path)
		oldest.close()
	}
}
