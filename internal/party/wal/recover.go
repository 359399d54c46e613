package wal

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

// Source is the part of host.Disk that reading the log needs.
type Source interface {
	List(dir string) ([]host.File, error)
	Read(name string) ([]byte, error)
}

// reading is what one pass over the log's files has found.
type reading struct {
	files   []fileID             // oldest first
	runs    map[uint64][]*Record // by sequence
	damaged string               // a file that has more wrong with it than a crash can leave
}

func read(src Source, box *seal.Box) (*reading, error) {
	listing, err := src.List(Dir)
	if err != nil {
		return nil, err
	}
	found := &reading{runs: map[uint64][]*Record{}}
	for _, f := range listing {
		id, ok := parseFileID(f.Name)
		if !ok {
			continue
		}
		content, err := src.Read(id.name())
		if errors.Is(err, fs.ErrNotExist) { // a checkpoint has just made it needless
			continue
		}
		if err != nil {
			return nil, err
		}
		records, damaged, err := parse(id.pages(box), content)
		if err != nil {
			return nil, err
		}
		if damaged {
			found.damaged = id.name()
		}
		found.files = append(found.files, id)
		found.runs[id.run] = append(found.runs[id.run], records...)
	}
	for _, records := range found.runs {
		slices.SortStableFunc(records, func(a, b *Record) int { return cmp.Compare(a.sequence, b.sequence) })
	}
	return found, nil
}

// end is the first of a run's commits that may not have become durable. Nobody
// was told of that or any later one, and to keep those would leave gaps in the files.
func (r *reading) end(run uint64) (sequence uint64) {
	for _, record := range r.runs[run] {
		sequence = max(sequence, record.settled)
	}
	for _, record := range r.runs[run] {
		if record.sequence == sequence {
			sequence++
		}
	}
	return sequence
}

// Pending is what the log holds for files that may lack it.
type Pending struct {
	pieces  map[string][]Tail // by file, in order
	damaged bool
}

// pending gathers each run's records before its end. A file has one writer, so if two runs
// used a name, the first one's file was deleted.
func (r *reading) pending(end func(run uint64) uint64) Pending {
	p := Pending{pieces: map[string][]Tail{}, damaged: r.damaged != ""}
	for _, run := range slices.Sorted(maps.Keys(r.runs)) {
		pieces := map[string][]Tail{}
		limit := end(run)
		for _, record := range r.runs[run] {
			if record.sequence >= limit {
				break
			}
			for e, data := range record.contents {
				pieces[e.name] = append(pieces[e.name], Tail{e.name, e.offset, data})
			}
		}
		maps.Copy(p.pieces, pieces)
	}
	return p
}

// ReadPending reads the log of a party that may be running. With the files as they are at any
// later time, that makes up every commit which was durable before the call, and leaves no gap.
func ReadPending(src Source, box *seal.Box) (Pending, error) {
	// One pass can miss a record, and then find a later one in another file.
	first, err := read(src, box)
	if err != nil {
		return Pending{}, err
	}
	second, err := read(src, box)
	if err != nil {
		return Pending{}, err
	}
	return second.pending(first.end), nil
}

// Names lists the files that it has bytes for, in order.
func (p Pending) Names() []string { return slices.Sorted(maps.Keys(p.pieces)) }

// Whole reports whether it has a file from its start, so that the file need not exist yet.
func (p Pending) Whole(name string) bool {
	return len(p.pieces[name]) > 0 && p.pieces[name][0].Offset == 0
}

// Missing is the size of a file that does not exist.
const Missing = -1

// Tail is what the log has for a file, which has the given size in src. It is empty if the file has been deleted.
// Short reports that the file has lost bytes which the log no longer has, and for which the tail has zeros.
func (p Pending) Tail(src pages.Source, name string, size int64) (t Tail, short bool, err error) {
	pieces := p.pieces[name]
	if len(pieces) == 0 {
		return Tail{}, false, nil
	}
	end := max(size, 0)
	t = Tail{Name: name, Offset: min(pieces[0].Offset, end)}
	for _, piece := range pieces {
		short = short || piece.Offset > end
		end = max(end, piece.End())
	}
	if short && size == Missing && !p.damaged {
		return Tail{}, false, nil
	}
	t.Data = make([]byte, pieces[len(pieces)-1].End()-t.Offset)
	reached := t.Offset
	for _, piece := range pieces {
		// The log's files are not deleted all at once, so it may lack some of what the file has.
		if between := min(piece.Offset, size) - reached; between > 0 {
			if err := src.ReadAt(name, t.Data[reached-t.Offset:][:between], reached); err != nil {
				return Tail{}, false, err
			}
		}
		copy(t.Data[piece.Offset-t.Offset:], piece.Data)
		reached = piece.End()
	}
	return t, short, nil
}

// load reads what earlier runs have left in the log. Nothing else can be known of the files before that.
func (f *files) load(box *seal.Box, random uint32) error {
	found, err := read(f.Disk, box)
	// A run that was killed may have left its last record unsynced, and what is served must be durable.
	for i := 0; err == nil && i < len(found.files); i++ {
		err = f.Append(found.files[i].name(), nil, true)
	}
	f.writing.Lock()
	defer f.writing.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unread = err
	if err != nil {
		return err
	}
	f.inherited = found.files
	f.pending = found.pending(found.end)
	f.damaged = found.damaged
	// The random part keeps this run's names apart from those on a volume that is mounted late.
	f.run = 1 + uint64(random)
	if n := len(found.files); n > 0 {
		f.run += found.files[n-1].run
	}
	return nil
}

// adopt turns what earlier runs have left for the files of a directory into tails. The caller holds writing.
func (f *files) adopt(dir string, listing []host.File) error {
	if f.unread != nil {
		return f.unread
	}
	for _, name := range f.pending.Names() {
		if path.Dir(name) != dir {
			continue
		}
		size := int64(Missing)
		if i, ok := find(listing, name); ok {
			size = listing[i].Size
		}
		t, short, err := f.pending.Tail(f.Disk, name, size)
		if err != nil {
			return err
		}
		f.mu.Lock()
		if short {
			f.damaged = cmp.Or(f.damaged, name)
		}
		if len(t.Data) > 0 {
			f.tails[name] = &tail{Tail: t, durable: t.End()}
		}
		f.mu.Unlock()
		delete(f.pending.pieces, name)
	}
	return nil
}

// awaitsListing reports whether adopt has work to do in a directory.
func (f *files) awaitsListing(dir string) bool {
	f.writing.Lock()
	defer f.writing.Unlock()
	return slices.ContainsFunc(f.pending.Names(), func(name string) bool { return path.Dir(name) == dir })
}
