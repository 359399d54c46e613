package journal

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

const (
	// Start-up reads one segment, so this bounds its time.
	maxSegmentBytes = 16 << 20
	// Start-up looks no further back than this for an intact group.
	maxSearchBytes = 4 * maxSegmentBytes
)

// tip is where the chain ends.
type tip struct {
	groups, claims uint64
	hash           ident.Digest
}

func tipAfter(g *Group, encoded []byte) tip {
	return tip{groups: g.Number + 1, claims: g.Start + uint64(len(g.Entries)), hash: Hash(encoded)}
}

// files is the journal on disk. Its methods block, and one job at a time owns it.
type files struct {
	disk host.Disk
	box  *seal.Box
	log  *slog.Logger

	listed     bool      // older and tip reflect the disk
	older      []Segment // oldest first
	current    Segment
	bytes      int64
	tip        tip    // counts the unsaved group
	tipSegment uint64 // holds the last group that is surely durable
	firstOwn   uint64 // the first segment of this run
	damaged    string // the last file in which it met more than a crash can leave

	// A group whose write failed may be on the disk or not. It stays here and is
	// written again as it is, so that the chain does not branch either way.
	unsaved []byte
	page    []byte
	// replacing says that a repair has failed, and may have left the current segment.
	replacing bool
}

// load finds the end of the chain. It fails only if the disk does; damage just
// makes the chain shorter.
func (f *files) load() error {
	listing, err := f.disk.List(Dir)
	if err != nil {
		return err
	}
	f.adopt(Segments(listing))
	var searched int64
	for i, s := range slices.Backward(f.older) {
		found, err := f.loadTip(&f.older[i])
		if err != nil {
			return err
		}
		if searched += s.Size; found || searched > maxSearchBytes {
			break
		}
	}
	f.listed = true
	return nil
}

func (f *files) loadTip(s *Segment) (found bool, err error) {
	var last []byte
	scanned, err := s.Scan(f.disk, f.box, 0, func(_ int64, page []byte) error {
		last = append(last[:0], page...)
		return nil
	})
	if err != nil {
		return false, err
	}
	if skipped := scanned.Inside + scanned.Tail; skipped > 0 {
		f.log.Warn("journal has a torn write or damage; continuing in a new file", "file", s.Name(), "bytes", skipped)
		tail, err := new(pages.Reader).Probe(f.disk, s.File(f.box), s.Size, scanned.End)
		if err != nil {
			return false, err
		}
		if scanned.Inside > 0 || tail == pages.Altered {
			f.damaged = s.Name()
		}
	} else if last != nil { // the zeros after it are nothing to export
		f.bytes, s.Size = f.bytes-s.Size+scanned.End, scanned.End
	}
	g, undecodable := DecodeGroup(last)
	if undecodable != nil {
		return false, nil //nolint:nilerr // damage is no failure of the disk
	}
	f.tip, f.tipSegment = tipAfter(g, last), s.Number
	// The last run may have died between its write and its sync, and a length
	// must be durable before peers hear of it.
	return true, f.disk.Append(s.Name(), nil, true)
}

// add links g to the chain and makes it durable, with one write and one sync.
// It first starts a new segment if the current one is a fair part of room, or if fresh.
func (f *files) add(g *Group, room int64, fresh bool) error {
	g.Number, g.Start, g.Previous = f.tip.groups, f.tip.claims, f.tip.hash
	g.UnixMS = max(f.disk.Time().UnixMilli(), 0)
	f.unsaved = g.Append(f.unsaved[:0])
	f.tip = tipAfter(g, f.unsaved)
	full := min(maxSegmentBytes, max(room/8, 1))
	if f.current.Size >= full || fresh && f.current.Size > 0 {
		f.rotate()
	}
	f.page = f.current.File(f.box).Append(f.page[:0], f.current.Size, f.unsaved)
	err := f.disk.Extend(f.current.Name(), f.current.Size, f.page, full)
	if errors.Is(err, fs.ErrExist) && f.current.Size == 0 { // the repair finds it
		return err
	}
	f.wrote()
	if err != nil {
		if f.current.failed = true; f.current.Size > int64(len(f.page)) && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist)) {
			f.damaged = f.current.Name()
		}
		f.rotate()
		return err
	}
	f.unsaved, f.tipSegment = f.unsaved[:0], f.current.Number
	return nil
}

// repair does again whatever failed. It uses Replace, so that failing for hours
// leaves no files behind.
func (f *files) repair() error {
	if !f.listed {
		return f.load()
	}
	if err := f.passStrangers(); err != nil {
		return err
	}
	f.page = f.current.File(f.box).Append(f.page[:0], 0, f.unsaved)
	f.replacing = true
	if err := f.disk.Replace(f.current.Name(), f.page); err != nil {
		return err
	}
	f.replacing = false
	f.wrote()
	f.unsaved, f.tipSegment = f.unsaved[:0], f.current.Number
	return nil
}

// passStrangers moves on past segments that this run neither found at its start nor wrote, as those of a
// volume that was mounted late. Their records stay to be exported, though the chain does not follow from them.
func (f *files) passStrangers() error {
	listing, err := f.disk.List(Dir)
	if err != nil {
		return err
	}
	found := Segments(listing)
	if len(found) == 0 {
		return nil
	}
	last := found[len(found)-1]
	own := f.replacing && last.Number == f.current.Number && last.Size == int64(len(f.page))
	if last.Number < f.current.Number || own {
		return nil
	}
	f.log.Warn("journal files have appeared since the start; continuing after them", "file", last.Name())
	f.adopt(found)
	f.damaged = last.Name()
	f.replacing = false
	return nil
}

// adopt takes the given segments for those of earlier runs.
func (f *files) adopt(segments []Segment) {
	f.older = segments
	f.bytes = 0
	for _, s := range segments {
		f.bytes += s.Size
		f.current.Number = s.Number + 1
	}
	f.firstOwn = f.current.Number
}

func (f *files) wrote() {
	f.current.Size += int64(len(f.page))
	f.bytes += int64(len(f.page))
}

func (f *files) rotate() {
	f.older = append(f.older, f.current)
	f.current = Segment{Number: f.current.Number + 1}
}
