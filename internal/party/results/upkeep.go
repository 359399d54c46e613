package results

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/index"
	"keelway.example/oncesig/internal/party/results/page"
)

const (
	tickInterval = time.Second // between checks of age
	indexPause   = 5 * time.Second
	// A part is finished at this age, which is longer than a stamp is handed out. So a
	// crash leaves little unindexed, and a stamp has few parts.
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
	undeleted  []string // to be tried again at the next tick
	afterSweep []func(error)
	cache      cache

	noted   *note
	noteDue bool
	strays  []string // those that it has replaced, and other files that no part owns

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
		s.host.After(tickInterval/2, s.syncDetails)
		s.host.After(tickInterval, s.tick)
	}
}

// syncDetails runs between ticks, so that a power cut loses less than a second of them.
func (s *Store) syncDetails() {
	if len(s.dirty) > 0 {
		s.syncDue = true
		s.startSweep()
	}
}

func (s *Store) tick() {
	for _, p := range s.live {
		if s.age()-p.begun >= partLife || p.failed {
			s.finish(p)
		}
	}
	s.live = slices.DeleteFunc(s.live, (*part).finished)
	if s.dropped > 0 {
		s.host.Log().Warn("results were not stored because the disk is behind or full", "count", s.dropped)
	}
	s.ticking, s.syncDue, s.dropped = false, true, 0
	s.strays, s.undeleted = append(s.strays, s.undeleted...), nil
	s.filling.Note(s.age())
	s.expireCopies()
	s.keepVouched()
	s.recount()
	s.measuredAt = 0
	s.evict()
	s.noteAge()
	s.startSweep()
	s.startIndex()
	s.startShelving()
	s.scrub()
	if !s.empty() || len(s.doomed) > 0 {
		s.wake()
	}
}

// finish ends the writing of p, which may be nil, once the writes under way have.
func (s *Store) finish(p *part) {
	if p == nil || p.finished() {
		return
	}
	p.full = true
	if p.writes == 0 {
		if !p.evicted() {
			p.census = newCensus(p.draft.rowsOf)
		}
		p.draft = nil
		s.wantIndex(p)
		s.startIndex()
	}
}

func (s *Store) wantIndex(p *part) {
	if p.size[indexKind] == 0 && !p.indexing && p.finished() && (!p.evicted() || len(p.waiting) > 0) {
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
	evicted := p.evicted()
	entries := p.entries
	c := contentsOf(p)
	var built pages.Image
	var err error
	var partial bool
	var left *[indexKind]int64 // of its files, if they were looked at
	sizes := [indexKind]int64(p.size[:])
	sizes[logKind] = p.good
	s.host.Work(host.IO, func() {
		if evicted {
			return
		}
		if entries == nil {
			left = &sizes
			entries, err = s.rescan(p.partID, left, c)
		}
		// What could be read is served even if the scan was cut short.
		partial = err != nil
		built = c.appendTo(index.Build(s.box, p.path(indexKind), entries), s.box, p.partID)
		if err == nil {
			err = s.disk.Replace(p.path(indexKind), built)
		}
	}, func() {
		p.buckets = min(c.buckets, int64(len(built)))
		switch {
		case p.evicted():
		case partial:
			s.cannotRead(p, err)
		default:
			if left != nil {
				s.measured(p, left, c.logSize)
			}
			s.counted(p, c)
		}
		s.endIndex(p, built, partial, err)
	})
}

// rescan runs in the indexer's job. It cuts the sizes of a part's files down to what is left of them, and fills in the contents.
// Those count only the sound pages, so the index will not pass for that of a sound log which is put back.
func (s *Store) rescan(id partID, sizes *[indexKind]int64, c *contents) (entries []index.Entry, err error) {
	for k := range indexKind {
		length, err := pages.Length(s.disk, id.path(k), sizes[k])
		if err == nil {
			sizes[k] = length
		} else if k == logKind {
			return nil, err
		}
	}
	return s.scan(s.logs, id, sizes[logKind], c)
}

// measured takes what is left of a part's files, so that what is gone takes no room from the copies that replace it.
func (s *Store) measured(p *part, left *[indexKind]int64, sound int64) {
	if sound < p.good {
		s.host.Log().Warn("stored results have a torn write or damage; the rest are served", "file", p.path(logKind), "bytes", p.good-sound)
	}
	s.resize(p, logKind, left[logKind])
	if p.ruined = sound == 0; p.ruined {
		s.ruins = append(s.ruins, p)
	}
	for k := range logKind {
		if left[k] == 0 && p.size[k] > 0 {
			s.drop(p, k)
		}
	}
}

// scan runs in a job. It fills in the contents of a log.
func (s *Store) scan(from pages.Source, id partID, size int64, c *contents) (entries []index.Entry, err error) {
	*c = contents{}
	rowsOf := map[page.Tag]int64{}
	var reader pages.Reader
	byStamp := map[ident.PanelID]*outline{}
	_, err = reader.Scan(from, id.file(s.box, logKind), size, 0, func(offset int64, data []byte) error {
		c.logSize += int64(len(data) + pages.Overhead)
		stamp, data := id.open(data)
		if id.version == 1 {
			for name := range page.RecordsV1(data) {
				entries = append(entries, index.Entry{Tag: index.Tag(name.Key()), Offset: uint32(offset)})
			}
			return nil
		}
		for _, key := range id.layout().Keys(data) {
			entries = append(entries, index.Entry{Tag: index.Tag(id.key(&stamp, key)), Offset: uint32(offset)})
		}
		if id.version < version {
			return nil
		}
		o := byStamp[stamp]
		if o == nil {
			o = &outline{stamp: stamp, pages: new(pageList)}
			byStamp[stamp] = o
			c.sections = append(c.sections, o)
		}
		o.pages.offsets = append(o.pages.offsets, uint32(offset))
		for i := range page.V3.Keys(data) {
			o.tally.add(&s.keys, page.V3.Row(data, i))
			rowsOf[page.TagAt(data, i)]++
		}
		return nil
	})
	c.census = newCensus(rowsOf)
	// A release that had no log may have been killed before it synced. If this fails, so do the writers.
	if id.version < version && len(entries) > 0 {
		_ = s.disk.Append(id.path(logKind), nil, true)
	}
	return entries, pages.Failure(err)
}

func (s *Store) endIndex(p *part, built pages.Image, partial bool, err error) {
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
		p.entries = nil
		p.suspected = slices.Contains(s.suspects, p)
		for _, c := range p.sections {
			c.pages = nil
		}
		s.resize(p, indexKind, int64(len(built)))
		s.cache.wrote(p, int64(len(built)))
	}
	waiting := p.waiting
	p.waiting = nil
	for _, pr := range waiting {
		pr.index, pr.indexSize, pr.size, pr.last, pr.partial = built, p.buckets, p.good, true, partial
	}
	s.read(waiting)
	s.evict()
	s.startIndex()
}
