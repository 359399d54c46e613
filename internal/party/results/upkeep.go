package results

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

const (
	tickInterval = time.Second // between syncs, and between checks of age
	indexPause   = 5 * time.Second
)

// upkeep is the state of the indexer, and of the sweeper, which syncs and deletes.
type upkeep struct {
	ticking bool
	live    []*part // may include some finished since the last tick

	sweeping   bool
	syncDue    bool
	dirty      []*part
	doomed     []*part
	afterSweep []func()

	indexerBusy bool
	indexAfter  time.Duration // a failed write holds up what no read waits for
	unindexed   []*part
}

func (s *Store) wake() {
	if !s.ticking {
		s.ticking = true
		s.host.After(tickInterval, s.tick)
	}
}

func (s *Store) tick() {
	for _, p := range s.live {
		if s.host.Now() >= p.finishAt && p.jobs == 0 {
			s.finish(p)
		}
	}
	s.live = slices.DeleteFunc(s.live, func(p *part) bool { return p.table == nil })
	if s.dropped > 0 {
		s.host.Log().Warn("results were not stored because the disk is behind", "count", s.dropped)
	}
	s.ticking, s.syncDue, s.dropped = false, true, 0
	s.evict()
	s.startIndex()
	if len(s.parts)+len(s.doomed) > 0 {
		s.wake()
	}
}

// finish ends the writing of p, which is nil or not with the writer.
func (s *Store) finish(p *part) {
	if p != nil && p.table != nil {
		p.table.live, p.table = nil, nil
		s.wantIndex(p)
		s.startIndex()
	}
}

// evict gives up the oldest parts while they break the quota or the retention.
func (s *Store) evict() {
	for len(s.parts) > 0 && (s.bytes > s.quota || s.parts[0].expires <= s.host.Now()) {
		p := s.parts[0]
		s.parts[0], s.parts = nil, s.parts[1:]
		s.remove(p)
	}
	s.startSweep()
}

// remove forgets p, which has left s.parts, and has its files deleted.
func (s *Store) remove(p *part) {
	p.evicted, p.marks, p.entries = true, nil, nil
	s.bytes -= p.bytes()
	s.finish(p)
	if s.byStamp[p.stamp] = slices.DeleteFunc(s.byStamp[p.stamp], func(o *part) bool { return o == p }); len(s.byStamp[p.stamp]) == 0 {
		delete(s.byStamp, p.stamp)
	}
	s.doomed = append(s.doomed, p)
}

func (s *Store) startSweep() {
	if s.sweeping {
		return
	}
	var syncs, removals []*part
	s.doomed = slices.DeleteFunc(s.doomed, func(p *part) bool {
		if p.jobs == 0 {
			removals = append(removals, p)
		}
		return p.jobs == 0
	})
	after := s.afterSweep
	if s.syncDue || len(after) > 0 {
		syncs = slices.DeleteFunc(s.dirty, func(p *part) bool { p.dirty = false; return p.evicted })
		s.dirty, s.afterSweep, s.syncDue = nil, nil, false
	}
	if len(syncs)+len(removals)+len(after) == 0 {
		return
	}
	s.sweeping = true
	log := s.host.Log()
	s.host.Work(host.IO, func() {
		var err error
		for _, p := range removals {
			err = errors.Join(err, s.disk.Remove(p.path(indexSuffix)), s.disk.Remove(p.path(logSuffix)))
		}
		for _, p := range syncs {
			err = errors.Join(err, s.disk.Append(p.log.Name, nil, true))
		}
		if err != nil {
			log.Warn("cannot sync or delete stored results", "error", err)
		}
	}, func() {
		s.sweeping = false
		s.startSweep()
		for _, done := range after {
			done()
		}
	})
}

func (s *Store) wantIndex(p *part) {
	if p.indexSize == 0 && !p.indexing && p.table == nil && (!p.evicted || len(p.waiting) > 0) {
		p.indexing = true
		s.unindexed = append(s.unindexed, p)
	}
}

// nextToIndex prefers a part that a read waits for, and then the newest, which
// retries are most likely to want.
func (s *Store) nextToIndex() *part {
	s.unindexed = slices.DeleteFunc(s.unindexed, func(p *part) bool { return p.evicted && len(p.waiting) == 0 })
	i := slices.IndexFunc(s.unindexed, func(p *part) bool { return len(p.waiting) > 0 })
	if i < 0 && s.host.Now() >= s.indexAfter {
		i = len(s.unindexed) - 1
	}
	if i < 0 {
		return nil
	}
	p := s.unindexed[i]
	s.unindexed = slices.Delete(s.unindexed, i, i+1)
	return p
}

func (s *Store) startIndex() {
	if s.indexerBusy {
		return
	}
	p := s.nextToIndex()
	if p == nil {
		return
	}
	s.indexerBusy = true
	p.jobs++
	entries, size, evicted, log := p.entries, p.size, p.evicted, s.host.Log()
	var index image
	var err error
	s.host.Work(host.IO, func() {
		if evicted {
			return
		}
		if entries == nil {
			var skipped int64
			if entries, skipped, err = s.scan(p.log, size); skipped > 0 {
				log.Warn("stored results have a torn write or damage; the rest are served", "file", p.log.Name, "bytes", skipped)
			}
		}
		// What could be read is served even if the scan was cut short.
		if index = buildIndex(s.box, p.partID, entries); err == nil {
			err = s.disk.Replace(p.path(indexSuffix), index)
		}
	}, func() { s.endIndex(p, index, err) })
}

// scan runs in the indexer's job.
func (s *Store) scan(log pages.File, size int64) (entries []entry, skipped int64, err error) {
	var reader pages.Reader
	skipped, err = reader.Scan(s.disk, log, size, 0, func(offset int64, page []byte) error {
		for name := range records(page) {
			entries = append(entries, entry{tag: name.tag(), offset: uint32(offset)})
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return entries, size, nil // the log has shrunk, and trying again will not help
	}
	return entries, skipped, err
}

func (s *Store) endIndex(p *part, index image, err error) {
	p.jobs--
	s.indexerBusy, p.indexing = false, false
	switch {
	case p.evicted:
	case err != nil:
		s.host.Log().Warn("cannot index stored results; will try again", "error", err)
		s.indexAfter = s.host.Now() + indexPause
		// It goes last, so that one bad file holds up no other.
		p.indexing, s.unindexed = true, slices.Insert(s.unindexed, 0, p)
	default:
		p.indexSize, p.marks, p.entries = int64(len(index)), nil, nil
		s.bytes += p.indexSize
	}
	waiting := p.waiting
	p.waiting = nil
	for _, pr := range waiting {
		pr.index, pr.indexSize, pr.size, pr.last = index, int64(len(index)), p.size, true
	}
	s.read(waiting)
	s.evict()
	s.startIndex()
}
