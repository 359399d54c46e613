package journal

import (
	"fmt"
	"log/slog"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/wal"
)

const (
	// Start-up reads one segment, so this bounds its time.
	maxSegmentBytes = 16 << 20
	// Start-up looks no further back than this for an intact group.
	maxSearchBytes = 4 * maxSegmentBytes
	// A volume's log holds fewer segments than this, of those that have no file yet.
	maxLoggedSegments = 1 << 20

	runName = "%016x-%x.run"
	maxRuns = 256
)

// tip is where the chain ends.
type tip struct {
	groups, claims uint64
	hash           ident.Digest
}

func tipAfter(g *Group, encoded []byte) tip {
	return tip{groups: g.Number + 1, claims: g.Start + uint64(len(g.Entries)), hash: Hash(encoded)}
}

// found is the journal as a start finds it.
type found struct {
	segments   []Segment // oldest first
	tip        tip
	tipSegment uint64
	tipRun     ident.Incarnation
	runs       []ident.Incarnation
	damaged    string // the last file that has more wrong with it than a crash can leave
}

// load finds the end of the chain. It fails only if the disk does; damage just
// makes the chain shorter.
func load(d host.Disk, box *seal.Box, run ident.Incarnation, log *slog.Logger) (*found, error) {
	listing, err := d.List(Dir)
	if err != nil {
		return nil, err
	}
	f := &found{segments: Segments(listing)}
	var searched int64
	for i, s := range slices.Backward(f.segments) {
		ended, err := f.loadTip(d, box, log, &f.segments[i])
		if err != nil {
			return nil, err
		}
		searched += s.Size
		if ended || searched > maxSearchBytes {
			break
		}
	}
	f.runs = append(noteRun(d, listing, run), f.tipRun)
	return f, nil
}

// noteRun adds a run to those that have had the journal, and returns the earlier ones.
// A missing note can only cause an alarm, so a failure to write it stops nothing.
func noteRun(d host.Disk, listing []host.File, run ident.Incarnation) (earlier []ident.Incarnation) {
	var names []string
	var last uint64
	for _, f := range listing {
		var number uint64
		var name []byte
		if _, err := fmt.Sscanf(f.Name, runName, &number, &name); err == nil && len(name) == len(run) {
			last, earlier, names = number, append(earlier, ident.Incarnation(name)), append(names, f.Name)
		}
	}
	for _, name := range names[:max(0, len(names)+1-maxRuns)] {
		_ = d.Remove(Dir + "/" + name)
	}
	_ = d.Append(Dir+"/"+fmt.Sprintf(runName, last+1, run[:]), nil, true)
	return earlier
}

func (f *found) loadTip(d host.Disk, box *seal.Box, log *slog.Logger, s *Segment) (ended bool, err error) {
	var last []byte
	scanned, err := s.Scan(d, box, 0, func(_ int64, page []byte) error {
		last = append(last[:0], page...)
		return nil
	})
	if err != nil {
		return false, err
	}
	if skipped := scanned.Inside + scanned.Tail; skipped > 0 {
		log.Warn("journal has a torn write or damage; continuing in a new file", "file", s.Name(), "bytes", skipped)
		tail, err := new(pages.Reader).Probe(d, s.File(box), s.Size, scanned.End)
		if err != nil {
			return false, err
		}
		if scanned.Inside > 0 || tail == pages.Altered {
			f.damaged = s.Name()
		}
	} else if last != nil { // the zeros after it are nothing to export
		s.Size = scanned.End
	}
	g, undecodable := DecodeGroup(last)
	if undecodable != nil {
		return false, nil //nolint:nilerr // damage is no failure of the disk
	}
	f.tip = tipAfter(g, last)
	f.tipSegment, f.tipRun = s.Number, g.Run
	// A release that had no log may have died between a write and its sync, and a length
	// must be durable before peers hear of it.
	return true, d.Append(s.Name(), nil, true)
}

// chain is the end of the journal, with the groups that are not yet durable. It belongs
// to the log's jobs while any group is under way.
type chain struct {
	box     *seal.Box
	tip     tip
	segment Segment
	file    pages.File // the segment's, once it has a page
	encoded []byte
}

// add links g to the chain. It first starts a new segment if the last is a fair part of room, or if fresh.
func (c *chain) add(r *wal.Record, g *Group, room int64, fresh bool) {
	g.Number = c.tip.groups
	g.Start = c.tip.claims
	g.Previous = c.tip.hash
	c.encoded = g.Append(c.encoded[:0])
	c.tip = tipAfter(g, c.encoded)
	if c.segment.Size >= min(maxSegmentBytes, max(room/8, 1)) || fresh && c.segment.Size > 0 {
		c.segment = Segment{Number: c.segment.Number + 1}
	}
	if c.segment.Size == 0 {
		c.file = c.segment.File(c.box)
	}
	c.segment.Size = r.Add(c.file, c.segment.Size, c.encoded)
}

// move is the rescue of groups whose segment has been deleted or replaced, as by a volume that was mounted late.
// The records of the segments that have appeared stay to be exported, though the chain does not follow from them.
type move struct {
	from     string    // the file that is not what it was
	segments []Segment // that the disk has
	to       Segment   // which follows them. An earlier try may have left it.
}

// run is a job. It uses Replace, so that failing for hours leaves no files behind.
func (m *move) run(d host.Disk, box *seal.Box, tails []wal.Tail) error {
	listing, err := d.List(Dir)
	if err != nil {
		return err
	}
	m.segments = slices.DeleteFunc(Segments(listing), func(s Segment) bool { return s == m.to })
	if n := len(m.segments); n > 0 {
		m.to.Number = max(m.to.Number, m.segments[n-1].Number+maxLoggedSegments)
	}
	var content []byte
	for _, t := range tails {
		old := m.to.File(box)
		old.Name = t.Name
		_, err := new(pages.Reader).Scan(t.Over(d), old, t.End(), t.Offset, func(_ int64, page []byte) error {
			content = m.to.File(box).Append(content, int64(len(content)), page)
			return nil
		})
		if err != nil {
			return err
		}
	}
	if len(tails) > 0 {
		m.from = tails[0].Name
	}
	m.to.Size = int64(len(content))
	return d.Replace(m.to.Name(), content)
}
