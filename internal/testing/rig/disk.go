package rig

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Disk is a party's data directory. Its files are only appended to, replaced
// whole or removed, so a hard link and a length preserve any one of them.
type Disk struct {
	Dir string

	syncDelay atomic.Int64

	mu      sync.Mutex
	lengths map[fileID]int64 // that have been synced
	entries map[string]bool  // paths whose directory has been synced since they appeared
}

type fileID struct {
	inode uint64
	born  int64
}

// NewDisk creates the directory.
func NewDisk(dir string) (*Disk, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	dir, err := filepath.EvalSymlinks(dir) // as /proc will spell it
	return &Disk{Dir: dir, lengths: map[fileID]int64{}, entries: map[string]bool{}}, err
}

// walk visits everything below dir, by relative name, parents first. What
// vanishes meanwhile is skipped.
func walk(dir string, visit func(name string, info fs.FileInfo) error) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && name != "." {
			if info, err = entry.Info(); err == nil {
				err = visit(name, info)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// Bytes is the size of all files.
func (d *Disk) Bytes() (total int64) {
	_ = walk(d.Dir, func(_ string, info fs.FileInfo) error { // a partial sum will do for a plot
		total += info.Size()
		return nil
	})
	return total
}

// Snapshot is a disk at one instant.
type Snapshot struct {
	Dir   string
	files map[string]fs.FileInfo
}

// Snapshot saves the disk under dir, which must be on the same file system. The
// process must be frozen or dead.
func (d *Disk) Snapshot(dir string) (*Snapshot, error) {
	s := &Snapshot{Dir: dir, files: map[string]fs.FileInfo{}}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return s, err
	}
	return s, walk(d.Dir, func(name string, info fs.FileInfo) error {
		if info.IsDir() {
			return os.Mkdir(filepath.Join(dir, name), 0o700)
		}
		s.files[name] = info
		return os.Link(filepath.Join(d.Dir, name), filepath.Join(dir, name))
	})
}

// Copy replaces another disk with this one, sharing no file with it. Both
// processes must be frozen or dead.
func (d *Disk) Copy(to *Disk) error {
	s := &Snapshot{Dir: d.Dir, files: map[string]fs.FileInfo{}}
	err := walk(d.Dir, func(name string, info fs.FileInfo) error {
		s.files[name] = info
		return nil
	})
	return errors.Join(err, to.CopyFrom(s))
}

// Link makes a second copy of the snapshot under dir.
func (s *Snapshot) Link(dir string) (*Snapshot, error) {
	twin, err := (&Disk{Dir: s.Dir}).Snapshot(dir)
	twin.files = s.files
	return twin, err
}

// Wipe empties the disk. The process must be dead.
func (d *Disk) Wipe() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	clear(d.lengths)
	clear(d.entries)
	return errors.Join(os.RemoveAll(d.Dir), os.Mkdir(d.Dir, 0o700))
}

// Restore replaces the disk with a snapshot of itself. The process must be dead.
func (d *Disk) Restore(s *Snapshot) error { return d.fill(s, true) }

// CopyFrom replaces the disk with a snapshot of another.
func (d *Disk) CopyFrom(s *Snapshot) error { return d.fill(s, false) }

// fill links a file that has not grown, if no other process can append to it.
func (d *Disk) fill(s *Snapshot, mayLink bool) error {
	if err := d.Wipe(); err != nil {
		return err
	}
	return walk(s.Dir, func(name string, now fs.FileInfo) (err error) {
		from, to, then := filepath.Join(s.Dir, name), filepath.Join(d.Dir, name), s.files[name]
		switch {
		case now.IsDir():
			err = os.Mkdir(to, 0o700)
		case mayLink && now.Size() == then.Size():
			err = os.Link(from, to)
		default:
			err = errors.Join(copyPrefix(from, to, then.Size()), os.Chtimes(to, then.ModTime(), then.ModTime()))
		}
		return errors.Join(err, d.settle(to))
	})
}

// Settle counts all that is on the disk as synced. The process must be dead.
func (d *Disk) Settle() error {
	return walk(d.Dir, func(name string, _ fs.FileInfo) error { return d.settle(filepath.Join(d.Dir, name)) })
}

// Uncache has the kernel drop the disk's files from memory, which it cannot do on a tmpfs.
func (d *Disk) Uncache() error {
	return walk(d.Dir, func(name string, _ fs.FileInfo) error {
		f, err := os.Open(filepath.Join(d.Dir, name))
		if err != nil {
			return err
		}
		defer f.Close()
		return errors.Join(f.Sync(), uncache(f))
	})
}

// settle counts a file as synced, as it stands.
func (d *Disk) settle(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	id, err := identify(path)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lengths[id], d.entries[path] = info.Size(), true
	return err
}

func copyPrefix(from, to string, length int64) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(target, source, length)
	return errors.Join(err, target.Close())
}

// AddSyncDelay lengthens every sync of a watched process; a negative delay undoes that.
func (d *Disk) AddSyncDelay(delay time.Duration) { d.syncDelay.Add(int64(delay)) }

// syncing notes what a sync of the open file covers, and delays it.
func (d *Disk) syncing(open string) (durable func()) {
	// Errors mean that the process has just died, and then nothing is durable.
	info, statErr := os.Stat(open)
	id, idErr := identify(open)
	dir, _ := os.Readlink(open)
	var entries []fs.DirEntry
	if statErr == nil && info.IsDir() {
		entries, _ = os.ReadDir(dir)
	}
	Sleep(time.Duration(d.syncDelay.Load()))
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if statErr == nil && idErr == nil {
			d.lengths[id] = max(d.lengths[id], info.Size())
		}
		for _, entry := range entries {
			d.entries[filepath.Join(dir, entry.Name())] = true
		}
	}
}

// LoseUnsynced does what a power cut may do to the disk of a watched process,
// which must be dead. Files lose the bytes that were never synced, and new names
// vanish unless their directory was synced. It returns the bytes lost.
func (d *Disk) LoseUnsynced() (lost int64, err error) {
	err = walk(d.Dir, func(name string, info fs.FileInfo) error {
		path := filepath.Join(d.Dir, name)
		id, err := identify(path)
		d.mu.Lock()
		length, listed := d.lengths[id], d.entries[path]
		d.mu.Unlock()
		switch {
		case err != nil:
			return err
		case !listed:
			lost += info.Size()
			return os.RemoveAll(path)
		case info.IsDir() || length >= info.Size():
			return nil
		}
		lost += info.Size() - length
		return errors.Join(cut(path, info, length), d.settle(path))
	})
	return lost, err
}

// cut shortens a file. It copies only one that a snapshot shares, since
// a copy holds up the syncs of the nodes that are left on the same disk.
func cut(path string, info fs.FileInfo, length int64) error {
	stat, ok := info.Sys().(*syscall.Stat_t)
	if ok && stat.Nlink == 1 {
		return os.Truncate(path, length)
	}
	return errors.Join(copyPrefix(path, path+".cut", length), os.Rename(path+".cut", path))
}
