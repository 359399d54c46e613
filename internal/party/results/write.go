package results

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/results/index"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/party/results/recent"
)

const (
	// Unless it is waited for, a writer pauses until the next multiple of host.Phase, when the party is awake anyway, so
	// that each stamp's records share pages and write calls. After a large write it pauses this long.
	writePause = 10 * time.Millisecond
	largeWrite = 4096 // records
	// After a failure it pauses this long, and the records wait in memory.
	failurePause = time.Second

	// Each stamp's log has a sync of its own, and up to this many wait for the disk together.
	maxWriters = 8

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
	// rebuild its index. One more backlog's worth cannot take it near maxLogBytes.
	maxPartBytes = 128 << 20
	maxLogBytes  = 1<<32 - 1
)

// writer is the state of the jobs that append to logs. No two have the same stamp, and none waits for another.
type writer struct {
	queue     []*Table // those with records that no job has taken
	backlog   struct{ records, bytes, memory, limit int64 }
	writes    [maxWriters][]*write // each job's, while it runs
	pausing   bool
	dropped   int
	lightened int // messages that were given up
	waiters   int

	buffers [maxWriters]buffers // each job's
}

// write is some batches on their way into a part.
type write struct {
	table   *Table
	part    *part
	batches []batch
	recent  recent.Stretch

	// The job extends copies of the part's fields, which steps go on reading.
	size    [kinds]int64
	skip    [kinds]bool
	marks   []mark
	entries []index.Entry
	tally   tally
	err     error
}

// LimitBacklog says how much memory may be held by records that wait for the disk.
func (s *Store) LimitBacklog(bytes int64) { s.backlog.limit = min(bytes, MaxBacklog) }

// LimitRecent says, before any record is put, how much memory the latest signatures may take.
func (s *Store) LimitRecent(bytes int64) { s.ring.Fit(bytes) }

// behind reports whether the backlog has room only for work that is under way.
func (s *Store) behind() bool { return s.backlog.memory > s.backlog.limit-s.backlog.limit/8 }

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
	t.unwritten = append(t.unwritten, b)
	s.list(t)
	s.startWrite()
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

func (s *Store) list(t *Table) {
	if !t.queued {
		t.queued = true
		s.queue = append(s.queue, t)
	}
}

// waiter is someone who waits for some tables' records to be synced.
type waiter struct {
	left int // tables
	err  error
	done func(error)
}

// wait is a waiter's interest in one table's records, up to an ordinal.
type wait struct {
	*waiter
	end uint32
}

// Flush calls done, in a later step, once the records put so far are durable,
// or with the reason why they may not be.
func (s *Store) Flush(done func(error)) {
	if err := s.unlisted; err != nil {
		s.host.After(0, func() { done(err) })
		return
	}
	tables := slices.Clone(s.queue)
	for w := range s.writing {
		tables = append(tables, w.table)
	}
	s.await(tables, func(failure error) {
		failure = cmp.Or(failure, s.failing)
		s.afterSweep = append(s.afterSweep, func(err error) { done(cmp.Or(failure, err)) })
		s.evict()
	})
}

// Synced calls done, perhaps at once, when the signatures put so far in some tables would outlast
// a power cut (rule 30). It never does if a write fails first, or the disk is far behind.
func (s *Store) Synced(tables []*Table, done func()) {
	if s.failing != nil || s.waiters >= maxWaiters {
		return
	}
	s.await(tables, func(err error) {
		if err == nil {
			done()
		}
	})
}

func (s *Store) await(tables []*Table, done func(error)) {
	w := &waiter{done: done}
	for _, t := range tables {
		if len(t.unwritten) > 0 {
			w.left, t.waits = w.left+1, append(t.waits, wait{w, t.count})
		}
	}
	if w.left == 0 {
		done(nil)
		return
	}
	s.waiters++
	s.startWrite()
}

// release tells those who wait for a table what its last write has settled.
func (s *Store) release(t *Table) {
	for err := t.failure; len(t.waits) > 0 && (err != nil || len(t.unwritten) == 0 || t.waits[0].end <= t.unwritten[0].first); {
		w := t.waits[0].waiter
		t.waits[0], t.waits = wait{}, t.waits[1:]
		if w.left, w.err = w.left-1, cmp.Or(w.err, err); w.left == 0 {
			s.waiters--
			w.done(w.err)
		}
	}
}

// writing yields the writes that are under way.
func (s *Store) writing(yield func(*write) bool) {
	for _, own := range s.writes {
		for _, w := range own {
			if !yield(w) {
				return
			}
		}
	}
}

// idle reports whether nothing is being written, or waits to be.
func (s *Store) idle() bool {
	for range s.writing {
		return false
	}
	return len(s.queue) == 0
}

// startWrite deals the tables that are due out to the jobs that are free, each to the one that has least.
func (s *Store) startWrite() {
	var free []int
	for n, own := range s.writes {
		if own == nil {
			free = append(free, n)
		}
	}
	if len(free) == 0 || s.unlisted != nil {
		return
	}
	var records [maxWriters]uint32
	s.queue = slices.DeleteFunc(s.queue, func(t *Table) bool {
		if t.writing || s.pausing && len(t.waits) == 0 {
			return false
		}
		n := slices.MinFunc(free, func(a, b int) int { return cmp.Compare(records[a], records[b]) })
		s.writes[n], records[n] = append(s.writes[n], s.beginWrite(t)), records[n]+t.count-t.unwritten[0].first
		return true
	})
	for _, n := range free {
		if own := s.writes[n]; own != nil {
			s.host.Work(host.IO, func() {
				for _, w := range own {
					w.err = s.buffers[n].appendPages(s, w)
				}
			}, func() {
				s.writes[n] = nil
				s.endWrite(own)
				s.evict()
				s.startWrite()
			})
		}
	}
}

func (s *Store) beginWrite(t *Table) *write {
	p := s.livePart(t)
	p.jobs++
	t.queued, t.writing = false, true
	w := &write{table: t, part: p, batches: t.unwritten, size: p.size, skip: p.dropped, marks: p.marks, entries: p.entries}
	w.tally = p.tally
	if t.source != 0 {
		return w
	}
	for other := range s.writing {
		if !s.ring.Spares(other.recent, t.count-t.unwritten[0].first) { // or two jobs would fill the same rows
			return w
		}
	}
	w.recent = s.ring.SetAside(t.unwritten[0].first, t.count)
	return w
}

// livePart is the part that t's next records go to.
func (s *Store) livePart(t *Table) *part {
	now := s.age()
	if p := t.live; p != nil {
		// A part whose details were dropped takes no more of them.
		lossy := t.source == 0 && (p.dropped[detailsKind] || p.dropped[largeKind])
		if p.size[logKind]+p.size[detailsKind]+p.size[largeKind] >= min(maxPartBytes, s.limit/(2*detailsShare)) ||
			now-p.begun >= s.grain() || p.failed || lossy && now-p.begun >= tickInterval {
			s.finish(p)
		}
	}
	if t.live == nil {
		id := partID{number: max(s.next, uint64(now.Milliseconds())), stamp: t.stamp, version: version, source: t.source}
		if t.source != 0 {
			id.older = uint64(max(int64(id.number)-t.newest.Milliseconds(), 0))
		}
		p := s.addPart(id)
		p.table = t
		p.first = t.unwritten[0].first
		p.begun = now
		if t.source == 0 {
			p.pinned = true
			p.expires = now + s.retention
			t.parts = append(t.parts, p)
		}
		t.live = p
		s.live = append(s.live, p)
		s.wake()
	}
	return t.live
}

func (s *Store) endWrite(writes []*write) {
	var failure error
	waited := s.backlog.records
	for _, w := range writes {
		w.part.jobs--
		if w.table.writing, w.table.failure = false, w.err; w.err != nil {
			if failure = w.err; errors.Is(failure, fs.ErrNotExist) {
				s.gone = w.part.path(logKind)
			}
			s.failed(w)
		} else {
			s.written(w)
		}
	}
	// One stamp's success says nothing of another's records, which have yet to be written again.
	for _, t := range s.queue {
		failure = cmp.Or(failure, t.failure)
	}
	for w := range s.writing {
		failure = cmp.Or(failure, w.table.failure)
	}
	s.setFailing(failure)
	for _, w := range writes {
		s.release(w.table)
	}
	switch {
	case s.failing != nil:
		s.pause(failurePause)
	case waited > largeWrite:
		s.pause(writePause)
	default:
		s.pause(host.Next(s.host.Now(), host.Phase) - s.host.Now())
	}
}

func (s *Store) pause(d time.Duration) {
	if s.pausing {
		return
	}
	s.pausing = true
	s.host.After(d, func() {
		s.pausing = false
		if s.startWrite(); s.failing != nil && s.idle() {
			s.probe()
		}
	})
}

func (s *Store) written(w *write) {
	t, p := w.table, w.part
	s.forget(t, len(w.batches))
	t.recent.Add(&s.ring, w.recent)
	if t.source == 0 { // copies say nothing of how fast the store will go on filling
		s.filling.Signatures += w.size[logKind] - p.good + int64(float64(len(w.entries)-len(p.entries))*index.EntrySpace)
		p.expires = s.age() + s.retention
	}
	if !p.dropped[detailsKind] {
		s.filling.Details += w.size[detailsKind] - p.size[detailsKind]
	}
	s.grown(w)
	p.good, p.marks, p.entries = w.size[logKind], w.marks, w.entries
	p.tally = w.tally
	if !p.dirty {
		p.dirty = true
		s.dirty = append(s.dirty, p)
	}
	t.retire()
}

// grown counts what a write added, but not to files that were dropped meanwhile.
func (s *Store) grown(w *write) {
	for k := range indexKind {
		if !w.part.dropped[k] {
			s.cache.wrote(w.part, w.size[k]-w.part.size[k])
			s.resize(w.part, k, w.size[k])
		}
	}
}

// forget takes t's first n batches off the backlog.
func (s *Store) forget(t *Table, n int) {
	for _, b := range t.unwritten[:n] {
		s.backlog.records -= int64(b.size)
		s.backlog.bytes -= b.bytes
		s.backlog.memory -= b.memory()
	}
	t.unwritten = slices.Delete(t.unwritten, 0, n)
}

// failed leaves the records to be written again, to a new part, since nothing
// can follow a torn page at a known offset. A closed table gives them up, for
// it must free its memory.
func (s *Store) failed(w *write) {
	t, p := w.table, w.part
	if t.closed && !t.queued {
		s.dropped += int(t.count - t.unwritten[0].first)
		s.forget(t, len(t.unwritten))
		defer t.retire()
	} else {
		s.list(t)
	}
	if p.good == 0 {
		s.remove(p)
		return
	}
	p.failed = true
	s.grown(w)
	s.finish(p)
}
