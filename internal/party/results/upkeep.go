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
	// A part is finished at this age, by when its stamp is no longer handed out. So a
	// crash leaves few parts unindexed, and a stamp has few parts.
	partLife = 30 * time.Second
)

// upkeep is the state of the indexer, and of the sweeper, which syncs, uncaches and deletes.
type upkeep struct {
	ticking bool
	live    []*part // may include some finished since the last tick

	sweeping   bool
	syncDue    bool
	dirty      []*part
	doomed     []partFile
	afterSweep []func()
	cache      cache

	noted   *note
	noteDue bool
	strays  []string // those that it has replaced

	indexerBusy bool
	indexAfter  time.Duration // a failed write holds up what no read waits for
	unindexed   []*part
}

type partFile struct {
	*part
	kind kind
}

func (s *Store) wake() {
	if !s.ticking {
		s.ticking = true
		s.host.After(tickInterval, s.tick)
	}
}

func (s *Store) tick() {
	for _, p := range s.live {
		if s.age()-p.begun >= partLife && p.jobs == 0 {
			s.finish(p)
		}
	}
	s.live = slices.DeleteFunc(s.live, func(p *part) bool { return p.table == nil })
	if s.dropped > 0 {
		s.host.Log().Warn("results were not stored because the disk is behind or full", "count", s.dropped)
	}
	s.ticking, s.syncDue, s.dropped = false, true, 0
	s.filling.Note(s.age())
	s.evict()
	s.noteAge()
	s.startSweep()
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

func (s *Store) startSweep() {
	if s.sweeping {
		return
	}
	var syncs []string
	removals, after := s.strays, s.afterSweep
	s.doomed = slices.DeleteFunc(s.doomed, func(f partFile) bool {
		if f.jobs == 0 {
			removals = append(removals, f.path(f.kind))
		}
		return f.jobs == 0
	})
	if s.noteDue && s.noted != nil {
		syncs = append(syncs, s.noted.path())
	}
	if s.syncDue || len(after) > 0 {
		for _, p := range s.dirty {
			for k := range logKind {
				if p.size[k] > 0 {
					syncs = append(syncs, p.path(k))
				}
			}
			p.dirty = false
		}
		s.dirty, s.afterSweep, s.syncDue = nil, nil, false
	}
	cooled := s.takeCold()
	if s.strays, s.noteDue = nil, false; len(syncs)+len(removals)+len(after)+len(cooled) == 0 {
		return
	}
	s.sweeping = true
	log := s.host.Log()
	s.host.Work(host.IO, func() {
		var err error
		for _, name := range removals {
			err = errors.Join(err, s.disk.Remove(name))
		}
		for _, name := range syncs {
			err = errors.Join(err, s.disk.Append(name, nil, true))
		}
		for _, c := range cooled {
			s.disk.Uncache(c.name, c.before)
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
	if p.size[indexKind] == 0 && !p.indexing && p.table == nil && (!p.evicted() || len(p.waiting) > 0) {
		p.indexing = true
		s.unindexed = append(s.unindexed, p)
	}
}

// nextToIndex prefers a part that a read waits for, and then the newest, which
// retries are most likely to want.
func (s *Store) nextToIndex() *part {
	s.unindexed = slices.DeleteFunc(s.unindexed, func(p *part) bool { return p.evicted() && len(p.waiting) == 0 })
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
	entries, size, evicted, log := p.entries, p.good, p.evicted(), s.host.Log()
	var index image
	var err error
	var partial bool
	s.host.Work(host.IO, func() {
		if evicted {
			return
		}
		if entries == nil {
			var skipped int64
			if entries, skipped, err = s.scan(p.partID, size); skipped > 0 {
				log.Warn("stored results have a torn write or damage; the rest are served", "file", p.path(logKind), "bytes", skipped)
			}
		}
		// What could be read is served even if the scan was cut short.
		partial = err != nil
		if index = buildIndex(s.box, p.partID, entries); err == nil {
			err = s.disk.Replace(p.path(indexKind), index)
		}
	}, func() { s.endIndex(p, index, partial, err) })
}

// scan runs in the indexer's job.
func (s *Store) scan(id partID, size int64) (entries []entry, skipped int64, err error) {
	// A run that was killed may have left its last write unsynced. If this fails, so do the writers.
	defer func() {
		if len(entries) > 0 {
			_ = s.disk.Append(id.path(logKind), nil, true)
		}
	}()
	var reader pages.Reader
	skipped, err = reader.Scan(s.disk, id.file(s.box, logKind), size, 0, func(offset int64, page []byte) error {
		if id.v1 {
			for name := range recordsV1(page) {
				entries = append(entries, entry{tagOf(name.key()), uint32(offset)})
			}
			return nil
		}
		for _, key := range rows(page) {
			entries = append(entries, entry{tagOf(key), uint32(offset)})
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return entries, size, nil // the log has shrunk, and trying again will not help
	}
	return entries, skipped, err
}

func (s *Store) endIndex(p *part, index image, partial bool, err error) {
	p.jobs--
	s.indexerBusy, p.indexing = false, false
	switch {
	case p.evicted():
	case err != nil:
		s.host.Log().Warn("cannot index stored results; will try again", "error", err)
		s.indexAfter = s.host.Now() + indexPause
		// It goes last, so that one bad file holds up no other.
		p.indexing, s.unindexed = true, slices.Insert(s.unindexed, 0, p)
	default:
		p.marks, p.entries = nil, nil
		s.resize(p, indexKind, int64(len(index)))
		s.cache.wrote(p, int64(len(index)))
	}
	waiting := p.waiting
	p.waiting = nil
	for _, pr := range waiting {
		pr.index, pr.indexSize, pr.size, pr.last, pr.partial = index, int64(len(index)), p.good, true, partial
	}
	s.read(waiting)
	s.evict()
	s.startIndex()
}
