package results

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

const (
	// A busy writer pauses this long, so that a stream of small Puts shares
	// pages and write calls.
	writePause = 10 * time.Millisecond
	// After a failure it pauses this long, and the records wait in memory.
	failurePause = time.Second

	maxBacklogBytes = 64 << 20
	recordMemory    = 176 // a Record without its message
	writeChunk      = 256 << 10

	// A part is finished at this size, which bounds the time to rebuild its
	// index. One more backlog's worth cannot take it near maxLogBytes.
	maxPartBytes = 128 << 20
	maxLogBytes  = 1<<32 - 1
	// It is also finished at this age, or the table's own age when it began if
	// that is more. So a crash leaves few parts unindexed, and stragglers make
	// few parts.
	minPartLife = 10 * time.Second
)

// writer is the state of the one job that appends to logs.
type writer struct {
	queue   []*Table // those with records that no job has taken
	backlog int64
	writing bool
	pausing bool
	failing bool
	dropped int
	flushes []func()

	page, chunk []byte // the job's
}

// write is some batches on their way into a part.
type write struct {
	table   *Table
	part    *part
	batches []batch

	// The job extends copies of the part's fields, which steps go on reading.
	size    int64
	marks   []mark
	entries []entry
	err     error
}

func (s *Store) enqueue(t *Table, b batch) {
	if s.backlog > maxBacklogBytes {
		s.dropped += len(b.records)
		return
	}
	s.backlog += b.bytes
	t.unwritten = append(t.unwritten, b)
	s.list(t)
	s.startWrite()
}

func (s *Store) list(t *Table) {
	if !t.queued {
		t.queued = true
		s.queue = append(s.queue, t)
	}
}

// Flush calls done, in a later step, once the records put so far are durable
// or have failed to be.
func (s *Store) Flush(done func()) {
	s.flushes = append(s.flushes, done)
	s.startWrite()
}

func (s *Store) startWrite() {
	if s.writing || len(s.flushes) == 0 && (s.pausing || len(s.queue) == 0) {
		return
	}
	writes := make([]write, len(s.queue))
	for i, t := range s.queue {
		p := s.livePart(t)
		p.jobs++
		t.queued = false
		writes[i] = write{table: t, part: p, batches: t.unwritten, size: p.size, marks: p.marks, entries: p.entries}
	}
	flushes := s.flushes
	clear(s.queue)
	s.queue, s.flushes, s.writing = s.queue[:0], nil, true
	s.host.Work(host.IO, func() {
		for i := range writes {
			writes[i].err = s.appendPages(&writes[i])
		}
	}, func() {
		s.endWrite(writes)
		s.afterSweep = append(s.afterSweep, flushes...)
		s.evict()
		s.startWrite()
	})
}

// livePart is the part that t's next records go to.
func (s *Store) livePart(t *Table) *part {
	if t.live != nil && t.live.size >= min(maxPartBytes, s.quota/16) {
		s.finish(t.live)
	}
	if t.live == nil {
		now := s.host.Now()
		p := s.addPart(partID{number: s.next, stamp: t.stamp})
		p.table, p.first, p.finishAt = t, t.unwritten[0].first, now+max(minPartLife, now-t.begun)
		p.expires = now + s.retention
		t.live = p
		t.parts = append(t.parts, p)
		s.live = append(s.live, p)
		s.wake()
	}
	return t.live
}

// appendPages runs in the writer's job.
func (s *Store) appendPages(w *write) error {
	s.page, s.chunk = s.page[:0], s.chunk[:0]
	for bi, b := range w.batches {
		for i := range b.records {
			if len(s.page) == 0 {
				w.marks = append(w.marks, mark{ordinal: b.first + uint32(i), offset: uint32(w.size)})
			}
			w.entries = append(w.entries, entry{tag: b.records[i].Name.tag(), offset: uint32(w.size)})
			s.page = appendRecord(s.page, &b.records[i])
			last := bi == len(w.batches)-1 && i == len(b.records)-1
			if len(s.page) < pageBytes && !last {
				continue
			}
			s.chunk = w.part.log.Append(s.chunk, w.size, s.page)
			w.size += int64(len(s.page) + pages.Overhead)
			s.page = s.page[:0]
			if len(s.chunk) < writeChunk && !last {
				continue
			}
			if err := s.disk.Append(w.part.log.Name, s.chunk, false); err != nil {
				return err
			}
			s.chunk = s.chunk[:0]
		}
	}
	return nil
}

func (s *Store) endWrite(writes []write) {
	var failure error
	for i := range writes {
		w := &writes[i]
		w.part.jobs--
		if w.err != nil {
			failure = w.err
			s.failed(w)
		} else {
			s.written(w)
		}
	}
	if failure != nil && !s.failing {
		s.host.Log().Error("results cannot be written; keeping the newest in memory", "error", failure)
	} else if failure == nil && s.failing {
		s.host.Log().Info("results are being written again")
	}
	s.writing, s.failing = false, failure != nil
	if s.pausing {
		return
	}
	pause := writePause
	if s.failing {
		pause = failurePause
	}
	s.pausing = true
	s.host.After(pause, func() {
		s.pausing = false
		s.startWrite()
	})
}

func (s *Store) written(w *write) {
	t, p := w.table, w.part
	s.forget(t, len(w.batches))
	if !p.evicted {
		s.bytes += w.size - p.size
		p.size, p.marks, p.entries = w.size, w.marks, w.entries
		p.expires = s.host.Now() + s.retention
		if !p.dirty {
			p.dirty = true
			s.dirty = append(s.dirty, p)
		}
	}
	t.retire()
}

// forget takes t's first n batches off the backlog.
func (s *Store) forget(t *Table, n int) {
	for _, b := range t.unwritten[:n] {
		s.backlog -= b.bytes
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
	switch {
	case p.evicted:
	case p.size == 0:
		s.parts = slices.DeleteFunc(s.parts, func(o *part) bool { return o == p })
		s.remove(p)
	default:
		p.wasted = w.size - p.size
		s.bytes += p.wasted
		s.finish(p)
	}
}
