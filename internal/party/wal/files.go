package wal

import (
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

// Tail is some bytes of a file, which the file itself may lack. It has all those before them.
type Tail struct {
	Name   string
	Offset int64
	Data   []byte
}

// End is the offset that follows the tail.
func (t Tail) End() int64 { return t.Offset + int64(len(t.Data)) }

// fill copies into b what the tail has of the bytes at offset, which is b[from:to].
func (t Tail) fill(b []byte, offset int64) (from, to int64) {
	from = min(max(t.Offset-offset, 0), int64(len(b)))
	to = min(max(t.End()-offset, from), int64(len(b)))
	if from < to {
		copy(b[from:to], t.Data[offset+from-t.Offset:])
	}
	return from, to
}

// Over is the tail's file in src, as if it had the tail.
func (t Tail) Over(src pages.Source) pages.Source { return overlay{t, src} }

type overlay struct {
	tail Tail
	src  pages.Source
}

func (o overlay) ReadAt(name string, b []byte, offset int64) error {
	from, to := o.tail.fill(b, offset)
	return readAround(o.src, name, b, offset, from, to)
}

// readAround reads all of b but b[from:to].
func readAround(src pages.Source, name string, b []byte, offset, from, to int64) error {
	if from > 0 {
		if err := src.ReadAt(name, b[:from], offset); err != nil {
			return err
		}
	}
	if to < int64(len(b)) {
		return src.ReadAt(name, b[to:], offset+to)
	}
	return nil
}

// tail is what has been staged for a file since its last checkpoint.
type tail struct {
	Tail
	// The file gets only bytes that the log has synced, so the log can mend whatever a crash tears.
	durable int64
}

// files is a disk as it will be after the next checkpoint. It is safe in jobs.
type files struct {
	host.Disk

	// writing is held while a tail goes to its file, so that none is written after its file is removed. No step takes it.
	writing   sync.Mutex
	unread    error    // why the log of earlier runs is not known
	pending   Pending  // from those runs, for directories that have yet to be listed
	inherited []fileID // their files of the log, which only checkpoints use

	// mu is never held while the disk is called.
	mu      sync.Mutex
	tails   map[string]*tail
	run     uint64
	damaged string
}

func find(listing []host.File, name string) (int, bool) {
	return slices.BinarySearchFunc(listing, path.Base(name), func(f host.File, base string) int { return strings.Compare(f.Name, base) })
}

// List implements host.Disk.
func (f *files) List(dir string) ([]host.File, error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	listing, err := f.Disk.List(dir)
	if err != nil {
		return nil, err
	}
	if err := f.adopt(dir, listing); err != nil {
		return nil, err
	}
	for _, t := range f.tailsIn(dir) {
		i, ok := find(listing, t.Name)
		if !ok {
			listing = slices.Insert(listing, i, host.File{Name: path.Base(t.Name), Written: f.Time()})
		}
		listing[i].Size = max(listing[i].Size, t.End())
	}
	return listing, nil
}

// tailsIn is the durable part of each tail in a directory, by name.
// The bytes stay as they are for as long as the caller holds writing.
func (f *files) tailsIn(dir string) (tails []Tail) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(f.tails)) {
		if t := f.tails[name]; path.Dir(name) == dir && t.durable > t.Offset {
			tails = append(tails, Tail{name, t.Offset, t.Data[:t.durable-t.Offset]})
		}
	}
	return tails
}

// ReadAt implements host.Disk.
func (f *files) ReadAt(name string, b []byte, offset int64) error {
	var from, to int64
	f.mu.Lock()
	if t := f.tails[name]; t != nil {
		from, to = t.fill(b, offset)
	}
	f.mu.Unlock()
	return readAround(f.Disk, name, b, offset, from, to)
}

// Remove implements host.Disk. No commit that is under way may add to the file.
func (f *files) Remove(name string) error {
	if f.tail(name) != nil {
		f.writing.Lock()
		f.forget(name)
		f.writing.Unlock()
	}
	return f.Disk.Remove(name)
}

func (f *files) tail(name string) *tail {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tails[name]
}

func (f *files) forget(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.tails, name)
}

// stage adds a record to the tails.
func (f *files) stage(r *Record) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for e, data := range r.contents {
		t := f.tails[e.name]
		if t == nil {
			t = &tail{Tail: Tail{Name: e.name, Offset: e.offset}, durable: e.offset}
			f.tails[e.name] = t
		}
		if t.End() != e.offset {
			panic("a page was not added at the end of its file")
		}
		if len(data) > cap(t.Data)-len(t.Data) { // append alone would copy a large tail five times over
			t.Data = slices.Grow(t.Data, len(t.Data)+len(data))
		}
		t.Data = append(t.Data, data...)
	}
}

// settle notes that a record is durable, and returns how much a checkpoint would write.
func (f *files) settle(r *Record) (bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range r.extents {
		f.tails[e.name].durable = e.offset + e.length
	}
	for _, t := range f.tails {
		bytes += t.durable - t.Offset
	}
	return bytes
}

// written lets go of the start of a tail, which its file now has. The caller holds writing.
func (f *files) written(part Tail) {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.tails[part.Name]
	t.Data = t.Data[:copy(t.Data, t.Data[len(part.Data):])]
	t.Offset = part.End()
}

// prune frees the tails that have had nothing since the last checkpoint, and returns the directories of the rest.
func (f *files) prune() (dirs []string) {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.tails, func(_ string, t *tail) bool { return len(t.Data) == 0 })
	for _, name := range slices.AppendSeq(f.pending.Names(), maps.Keys(f.tails)) {
		dirs = append(dirs, path.Dir(name))
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}
