package store

import (
	"maps"
	"path"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/host"
)

// sizes has bytes, by the name of a file.
type sizes map[string]int64

// ledger is a disk that knows how much of each log the store has read or written. A checkpoint records that, and a start skips the
// logs that are still just so long. A file that turns up behind the store's back is thus never taken for one that the index covers.
type ledger struct {
	host.Disk

	mu    sync.Mutex
	sizes sizes
}

// Append implements host.Disk.
func (l *ledger) Append(name string, data []byte, sync bool) error {
	err := l.Disk.Append(name, data, sync)
	if err == nil && slices.Contains([]string{transcriptDir, shareDir, confirmedDir}, path.Dir(name)) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.sizes[name] += int64(len(data))
	}
	return err
}

func (l *ledger) snapshot() sizes {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.sizes)
}

// forget has the next start read a file.
func (l *ledger) forget(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.sizes, name)
}

// shrunk forgets the files of a directory that have gone or are shorter than they were, and reports whether there are any. It blocks.
func (l *ledger) shrunk(dir string, were sizes) (any bool) {
	files, err := l.List(dir)
	if err != nil {
		return false
	}
	are := sizes{}
	for _, f := range files {
		are[dir+"/"+f.Name] = f.Size
	}
	for name, size := range were {
		if path.Dir(name) == dir && are[name] < size {
			l.forget(name)
			any = true
		}
	}
	return any
}

// uncovered is a disk as a start reads it: without the files that the index covers.
type uncovered struct {
	*ledger
	covered sizes
	skipped int64 // bytes
}

func (u *uncovered) List(dir string) ([]host.File, error) {
	files, err := u.Disk.List(dir)
	return slices.DeleteFunc(files, func(f host.File) bool {
		name := dir + "/" + f.Name
		u.sizes[name] = f.Size
		skip := f.Size > 0 && u.covered[name] == f.Size
		if skip {
			u.skipped += f.Size
		}
		return skip
	}), err
}

func (u *uncovered) Read(name string) ([]byte, error) {
	data, err := u.Disk.Read(name)
	if err != nil {
		u.forget(name)
	}
	return data, err
}

func (u *uncovered) ReadAt(name string, b []byte, offset int64) error {
	err := u.Disk.ReadAt(name, b, offset)
	if err != nil {
		u.forget(name)
	}
	return err
}
