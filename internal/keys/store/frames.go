package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/keys/transcripts"
)

const (
	segmentBytes = 16 << 20
	// standingsBytes is less, since a start searches the index for each run in the last segment.
	standingsBytes = 256 << 10
	frameHeader    = 4 + len(ident.Digest{})
)

// frames is a log of sealed records that is only ever read whole. Calls of append must take turns.
type frames struct {
	box   *seal.Box
	dir   string                  // which is also the sealed kind
	limit int                     // of a segment, unless zero
	skip  func(ident.Digest) bool // unless nil, says which records not to read

	// The open segment. Every start and every failed write begins a new one, so nothing follows a torn record.
	segment uint64
	unused  uint64 // above each that has had a sound record, so that no new one hides the loss of another
	size    int

	mu      sync.Mutex
	sound   sizes  // how much of each segment this process has read or written
	checked string // the last of those that was read again
}

// without returns the log for reading all but some records.
func (f *frames) without(skip func(ident.Digest) bool) *frames {
	return &frames{box: f.box, dir: f.dir, skip: skip}
}

func (f *frames) frame(id ident.Digest, plain []byte) []byte {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(plain)+seal.Overhead))
	return f.box.Seal(append(header, id[:]...), f.dir, id[:], plain)
}

func (f *frames) append(d host.Disk, data []byte, sync bool) error {
	if f.size == 0 {
		segments, err := d.List(f.dir)
		if err != nil {
			return err
		}
		f.segment = f.unused
		for _, file := range segments {
			if n, err := strconv.ParseUint(file.Name, 10, 32); err == nil && file.Size > 0 {
				f.segment = max(f.segment, n+1)
			}
		}
	}
	name := fmt.Sprintf("%s/%010d", f.dir, f.segment)
	err := d.Append(name, data, sync)
	if err != nil && f.size == 0 { // or else each retry would leave a file
		err = errors.Join(err, d.Remove(name))
	}
	if f.size += len(data); err == nil {
		f.noteSound(name, f.size)
	}
	if err != nil || f.size > cmp.Or(f.limit, segmentBytes) {
		f.endSegment()
	}
	return err
}

func (f *frames) endSegment() { f.size = 0 }

func (f *frames) noteSound(name string, size int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sound == nil {
		f.sound = sizes{}
	}
	f.sound[name] = int64(size)
	if n, err := strconv.ParseUint(path.Base(name), 10, 32); err == nil && size > 0 {
		f.unused = max(f.unused, n+1)
	}
}

// spoiled reads the next segment again, and reports whether it has lost a record. It does so once for each loss, and may overlap append.
func (f *frames) spoiled(from pages.Source) bool {
	name, size := f.nextToCheck()
	if size == 0 {
		return false
	}
	data := make([]byte, size)
	err := from.ReadAt(name, data, 0)
	if err != nil && !index.Damaged(err) || err == nil && f.scan(data, func(ident.Digest, []byte) error { return nil }) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.sound, name)
	return true
}

func (f *frames) nextToCheck() (name string, size int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	names := slices.Sorted(maps.Keys(f.sound))
	if len(names) > 0 {
		f.checked = names[max(slices.IndexFunc(names, func(name string) bool { return name > f.checked }), 0)]
	}
	return f.checked, f.sound[f.checked]
}

// read calls each for every sound record. Its error names the segments that had anything else.
func (f *frames) read(from transcripts.Source, each func(id ident.Digest, plain []byte) error) (bytes int64, _ error) {
	segments, failed := from.List(f.dir)
	for _, file := range segments {
		name := f.dir + "/" + file.Name
		data, err := from.Read(name)
		if bytes += file.Size; !f.scan(data, each) && err == nil {
			err = fmt.Errorf("%s: %w", name, pages.ErrDamaged)
		}
		if err == nil {
			f.noteSound(name, len(data))
		}
		failed = errors.Join(failed, err)
	}
	return bytes, failed
}

// scan reports whether a segment holds only sound records.
func (f *frames) scan(segment []byte, each func(ident.Digest, []byte) error) (sound bool) {
	sound = true
	var plain []byte
	for len(segment) >= frameHeader {
		size, id := int64(binary.BigEndian.Uint32(segment)), segment[4:frameHeader]
		if segment = segment[frameHeader:]; size > int64(len(segment)) {
			return false
		}
		if f.skip != nil && f.skip(ident.Digest(id)) {
			segment = segment[size:]
			continue
		}
		var err error
		if plain, err = f.box.Open(plain[:0], f.dir, id, segment[:size]); err == nil {
			err = each(ident.Digest(id), plain)
		}
		clear(plain)
		sound, segment = sound && err == nil, segment[size:]
	}
	return sound && len(segment) == 0
}
