package results

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/results/index"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/party/results/recent"
	"keelway.example/oncesig/internal/party/wal"
)

const (
	// After a failure nothing is written for this long, and the records wait in memory.
	failurePause = time.Second

	// One commit takes about this much at most, since claims wait for it too.
	maxWriteRecords, maxWriteBytes = 16 << 10, 8 << 20

	// MaxBacklog is the most memory for what waits for a disk that hangs: half a minute of
	// 30,000 records a second, and 20 s of their messages. Large messages are given up sooner.
	MaxBacklog = 1<<20*recordMemory + maxBacklogBytes
	// A record that waits keeps its request, and its batch the shares and receipts.
	recordMemory, batchMemory = 384, 2 << 10
	maxBacklogBytes           = 160 << 20
	maxLargeBacklog           = 32 << 20
	writeChunk                = 256 << 10
	maxWaiters                = 1 << 13

	// A part is finished when its files come to this size, which bounds the time to
	// rebuild its index. The writes under way cannot take it near maxLogBytes.
	maxPartBytes = 192 << 20
	maxLogBytes  = 1<<32 - 1
)

// writer is the records on their way into the log.
type writer struct {
	log       *wal.Writer
	queue     []*batch // oldest first
	taken     int      // of those, by the writes under way
	underWay  int      // writes
	serials   uint64   // given to batches
	awaited   uint64   // the last of those that is in a hurry
	own       *part    // that all tables but those of copies write to
	backlog   struct{ records, bytes, memory, limit int64 }
	pausing   bool
	dropped   int
	lightened int // messages that were given up
	waiters   []waiter

	pager pager // belongs to the log's jobs while any write is under way
}

// write is the first batches of the queue, in one commit.
type write struct {
	store   *Store
	age     time.Duration
	batches int
	parts   []*growth
	err     error // if so, it has added nothing to the log
}

// growth is what a write adds to one part.
type growth struct {
	part     *part
	draft    *draft
	skip     [kinds]bool
	portions []*portion

	// The job sets these, as they are after the write.
	size    [kinds]int64
	entries []index.Entry
	rowsOf  map[page.Tag]int64 // that it adds
}

// portion is what a write adds to one section.
type portion struct {
	table   *Table
	section *section
	batches []*batch
	recent  recent.Stretch

	after sectionDraft // set by the job
}

// LimitBacklog says how much memory may be held by records that wait for the disk.
func (s *Store) LimitBacklog(bytes int64) { s.backlog.limit = min(bytes, MaxBacklog) }

// LimitRecent says, before any record is put, how much memory the latest signatures may take.
func (s *Store) LimitRecent(bytes int64) { s.ring.Fit(bytes) }

// Behind reports whether the backlog has room only for work that is under way.
func (s *Store) Behind() bool { return s.backlog.memory > s.backlog.limit-s.backlog.limit/8 }

// MessagesDropped counts the messages that the backlog had no room for, since it was last called.
func (s *Store) MessagesDropped() (n int) {
	n, s.lightened = s.lightened, 0
	return n
}

func (s *Store) enqueue(t *Table, b batch) bool {
	if s.backlog.memory > MaxBacklog || s.spares(b) {
		s.dropped += b.size
		return false
	}
	if s.backlog.bytes+b.bytes > maxLargeBacklog {
		b = s.lighten(b)
	}
	s.backlog.records += int64(b.size)
	s.backlog.bytes += b.bytes
	s.backlog.memory += b.memory()
	s.serials++
	b.table = t
	b.serial = s.serials
	t.unwritten = append(t.unwritten, &b)
	s.queue = append(s.queue, &b)
	s.askForCommit()
	return true
}

// lighten copies a batch, without the messages that the backlog has no room for.
func (s *Store) lighten(b batch) batch {
	recs, bytes := make(records, b.size), int64(0)
	for i := range recs {
		r := &recs[i].Result
		if !b.rows.Record(i, &recs[i]) {
			recs[i] = Record{}
		} else if waiting := s.backlog.bytes + bytes; waiting > maxBacklogBytes || waiting > maxLargeBacklog && len(r.Message) > page.LargeMessage {
			if r.HasMessage {
				s.lightened++
			}
			r.HasMessage, r.Message = false, nil
		}
		r.Message = slices.Clone(r.Message) // or it would keep the rest of its batch in memory
		bytes += int64(len(r.Message))
	}
	return batch{first: b.first, size: b.size, rows: recs, bytes: bytes}
}

// askForCommit sees to the records that no write has. Those that nobody waits for can share a later commit.
func (s *Store) askForCommit() {
	switch {
	case s.taken == len(s.queue):
	case s.awaited >= s.queue[s.taken].serial:
		s.log.Share(0)
	default:
		s.log.Share(host.Phase)
	}
}

// take begins a write, unless there is nothing to write or no way to.
func (s *Store) take() wal.Write {
	if s.taken == len(s.queue) || s.unlisted != nil || s.failing != nil && (s.underWay > 0 || s.pausing && len(s.waiters) == 0) {
		return nil
	}
	w := &write{store: s, age: s.age()}
	var records, bytes int64
	for _, b := range s.queue[s.taken:] {
		if records >= maxWriteRecords || bytes >= maxWriteBytes {
			break
		}
		records += int64(b.size)
		bytes += b.bytes
		w.add(b)
	}
	for _, g := range w.parts {
		for _, o := range g.portions {
			o.table.portion = nil
			if last := o.batches[len(o.batches)-1]; o.table.source == 0 {
				o.recent = s.ring.SetAside(o.batches[0].first, last.first+uint32(last.size))
			}
		}
	}
	s.taken += w.batches
	s.underWay++
	s.askForCommit()
	return w
}

// add puts a batch with the others of its table, so that they share pages.
func (w *write) add(b *batch) {
	t := b.table
	if t.portion == nil {
		g := w.growthOf(t)
		t.portion = &portion{table: t, section: t.sectionOf(g.part, b.first)}
		g.portions = append(g.portions, t.portion)
	}
	t.portion.batches = append(t.portion.batches, b)
	w.batches++
}

func (w *write) growthOf(t *Table) *growth {
	p := w.store.livePart(t)
	if i := slices.IndexFunc(w.parts, func(g *growth) bool { return g.part == p }); i >= 0 {
		return w.parts[i]
	}
	p.jobs++
	p.writes++
	g := &growth{part: p, draft: p.draft, skip: p.dropped, rowsOf: map[page.Tag]int64{}}
	w.parts = append(w.parts, g)
	return g
}

// sectionOf is the table's section of the part that it is writing. A new one begins at the given ordinal.
func (t *Table) sectionOf(p *part, ordinal uint32) *section {
	if t.source != 0 {
		return p.sections[0]
	}
	if n := len(t.sections); n > 0 && t.sections[n-1].part == p {
		return t.sections[n-1]
	}
	c := t.store.section(p, t.stamp)
	c.first = ordinal
	t.sections = append(t.sections, c)
	p.pins++
	return c
}

// livePart is the part that t's next records go to.
func (s *Store) livePart(t *Table) *part {
	live := &s.own
	if t.source != 0 {
		live = &t.copies
	}
	if p := *live; p != nil && !s.takesMore(p, t) {
		s.finish(p)
		*live = nil
	}
	if *live == nil {
		*live = s.beginPart(t)
	}
	return *live
}

func (s *Store) takesMore(p *part, t *Table) bool {
	age := s.age() - p.begun
	bytes := p.size[logKind] + p.size[busyKind] + p.size[detailsKind] + p.size[largeKind]
	large := bytes > 0 && bytes >= min(maxPartBytes, s.limit/(2*detailsShare)) || len(p.sections) >= maxSections
	if p.full || p.failed || age >= s.grain() || large {
		return false
	}
	if t.source != 0 {
		return true
	}
	// A stamp's later records are in later parts, and a section has those of one table.
	if own := s.ownUnder(t.stamp); len(own) > 0 {
		last := own[len(own)-1].part
		if last.number > p.number || last == p && len(t.sections) == 0 {
			return false
		}
	}
	// A part whose details were dropped takes no more of them.
	return age < tickInterval || !slices.Contains(p.dropped[:logKind], true)
}

func (s *Store) beginPart(t *Table) *part {
	now := s.age()
	id := partID{number: max(s.next, uint64(now.Milliseconds())), version: version, source: t.source}
	if t.source != 0 {
		id.stamp = t.stamp
		id.older = uint64(max(int64(id.number)-t.newest.Milliseconds(), 0))
	}
	p := s.addPart(id)
	p.draft = newDraft(s.box, id)
	p.begun = now
	if t.source == 0 {
		p.expires = now + s.retention
	}
	s.live = append(s.live, p)
	s.wake()
	return p
}

// Done implements wal.Write.
func (w *write) Done() {
	s := w.store
	s.underWay--
	for _, g := range w.parts {
		p := g.part
		p.jobs--
		p.writes--
		if w.err == nil {
			s.grown(g)
		} else {
			s.failed(g, w.err)
		}
		if p.full {
			s.finish(p)
		}
	}
	s.setFailing(w.err)
	if w.err == nil {
		s.written(w.batches)
	} else {
		s.rewind(w.err)
	}
	s.evict()
}

func (s *Store) grown(g *growth) {
	p := g.part
	if p.source == 0 { // copies say nothing of how fast the store will go on filling
		s.filling.Signatures += g.size[logKind] - p.good + int64(float64(len(g.entries)-len(p.entries))*index.EntrySpace)
		p.expires = s.age() + s.retention
	}
	for k := range largeKind {
		if !p.dropped[k] {
			s.filling.Details += g.size[k] - p.size[k]
		}
	}
	s.count(g, indexKind)
	for client, rows := range g.rowsOf {
		p.draft.rowsOf[client] += rows
	}
	p.good = g.size[logKind]
	p.entries = g.entries
	for _, o := range g.portions {
		o.table.recent.Add(&s.ring, o.recent)
		o.section.tally = o.after.tally
		o.section.pages = new(o.after.pageList)
		s.weighCopies(o.section.holding)
	}
	if !p.dirty {
		p.dirty = true
		s.dirty = append(s.dirty, p)
	}
}

// count notes what a write added to a part's files of the kinds before one, but not to those that were dropped meanwhile.
func (s *Store) count(g *growth, before kind) {
	for k := range before {
		if !g.part.dropped[k] && g.size[k] > g.part.size[k] {
			s.cache.wrote(g.part, g.size[k]-g.part.size[k])
			s.resize(g.part, k, g.size[k])
		}
	}
}

// written takes the first n batches off the queue, and tells those who waited for no others.
func (s *Store) written(n int) {
	last := s.queue[n-1].serial
	for _, b := range s.queue[:n] {
		s.forget(b)
	}
	s.queue = slices.Delete(s.queue, 0, n)
	s.taken -= n
	s.release(last, nil)
}

// forget takes the first of a table's batches off the backlog.
func (s *Store) forget(b *batch) {
	s.backlog.records -= int64(b.size)
	s.backlog.bytes -= b.bytes
	s.backlog.memory -= b.memory()
	b.table.unwritten = without(b.table.unwritten, b)
	b.table.retire()
}

// failed ends a part whose details could not be written, since nothing can follow a torn page at a known offset.
func (s *Store) failed(g *growth, err error) {
	p := g.part
	p.failed = true
	p.full = true
	if errors.Is(err, fs.ErrNotExist) {
		s.gone = p.path(detailsKind)
	}
	s.count(g, logKind)
	if p.good == 0 && p.writes == 0 {
		s.remove(p)
	}
}

// rewind leaves the queue to be written again, once the writes that followed a failed one
// have failed too. A closed table gives its records up, for it must free its memory.
func (s *Store) rewind(err error) {
	s.release(s.serials, err)
	if s.underWay > 0 {
		return
	}
	last := s.queue[s.taken-1].serial
	s.queue = slices.DeleteFunc(s.queue, func(b *batch) bool {
		lost := b.table.closed && b.table.last() <= last
		if lost {
			s.dropped += b.size
			s.forget(b)
		}
		return lost
	})
	s.taken = 0
	s.pager.err = nil
	s.pause()
}

func (s *Store) pause() {
	if s.pausing {
		return
	}
	s.pausing = true
	s.host.After(failurePause, func() {
		s.pausing = false
		s.askForCommit()
		if s.failing != nil && s.idle() {
			s.probe()
		}
	})
}

// idle reports whether nothing is being written, or waits to be.
func (s *Store) idle() bool { return len(s.queue) == 0 }
