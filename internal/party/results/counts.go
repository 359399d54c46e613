package results

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/page"
)

// A part's stamps and their tallies are kept at the end of its index, with the size of the log that they
// count. A start reads those of each part, and has the indexer scan a log that they do not fit.

const (
	maxCounters  = 4
	partsToCount = 64 // in one job
)

// counts is what the store has yet to learn about its own rows.
type counts struct {
	unknown  int     // parts that are uncounted
	toCount  []*part // whose tallies are to be read
	counters int     // jobs under way
	suspects []*part // to be scanned once nothing writes them
	losses   int

	// The disk fails to read these parts. They count as empty, and the indexer keeps trying.
	unreadable []*part
	readErr    error

	// Until the counters have been through the indexes, a Get would not know where to look.
	starting bool
	parked   []func()
}

// Counted reports whether the store knows what rows it has, so that its summaries are true.
func (s *Store) Counted() bool { return s.unlisted == nil && s.unknown == 0 && !s.vouchedUnread }

// Unreadable is an error while the disk fails to read some signatures, which the store's summaries then leave out.
func (s *Store) Unreadable() error {
	if len(s.unreadable) == 0 {
		return nil
	}
	return s.readErr
}

// Losses counts the times that the store has found rows gone which it had counted.
func (s *Store) Losses() int { return s.losses }

// wantCount is for a part of an earlier run. One without an index is counted by the indexer.
func (s *Store) wantCount(p *part) {
	if p.version != version {
		return
	}
	s.uncount(p)
	if p.size[indexKind] > 0 {
		s.toCount = append(s.toCount, p)
	}
}

func (s *Store) uncount(p *part) {
	if !p.uncounted {
		p.uncounted = true
		s.unknown++
	}
}

// counted takes a part's contents, which may show that rows have gone.
func (s *Store) counted(p *part, c *contents) {
	found := make(map[ident.PanelID]*outline, len(c.sections))
	var rows uint64
	for _, o := range c.sections {
		found[o.stamp] = o
		rows += o.tally.rows
		s.section(p, o.stamp)
		if p.relisted {
			s.announce(o.stamp)
		}
	}
	s.broughtBack(p, rows)
	for _, section := range p.sections {
		o := found[section.holding.stamp]
		if o == nil {
			o = new(outline)
		}
		if o.tally.rows < section.tally.rows {
			s.losses++
			section.holding.lost = true
		}
		section.tally = o.tally
		section.list = o.list
		section.pages = o.pages
		s.weighCopies(section.holding)
	}
	if p.version == version && c.census != nil {
		p.census = c.census
	}
	p.buckets = c.buckets
	p.flawed = c.logSize != p.good
	s.known(p)
}

// cannotRead lets the copying go on without a part whose scan has failed. A Get still looks there.
func (s *Store) cannotRead(p *part, err error) {
	s.readErr = err
	if p.census == nil {
		p.census = anonymous(p)
	}
	if p.version == version {
		opaque := p.shelved != nil || slices.Contains(s.opaque, p)
		s.counted(p, &contents{buckets: p.buckets})
		if p.relisted = true; opaque {
			s.opaque = append(s.opaque, p)
		}
		s.unreadable = append(s.unreadable, p)
	}
}

// maxMisreads is how often in a row a log may fail to be read before it is scanned.
const maxMisreads = 3

// noteRead takes the outcome of a read of a log that will be repeated if it has failed.
func (s *Store) noteRead(p *part, err error) {
	if p.misreads++; err == nil {
		p.misreads = 0
	} else if p.misreads == maxMisreads {
		p.misreads = 0
		s.suspect(p)
	}
}

// known notes that there is nothing more to learn of a part.
func (s *Store) known(p *part) {
	if slices.Contains(s.opaque, p) {
		s.opaque = without(s.opaque, p)
	}
	if slices.Contains(s.unreadable, p) {
		s.unreadable = without(s.unreadable, p)
	}
	if p.uncounted {
		p.uncounted = false
		s.unknown--
	}
}

// count is the reading of one part's tally.
type count struct {
	part               *part
	logSize, indexSize int64
	probeLog           bool

	contents *contents
	fits     bool
	shrunk   bool // the log is shorter than when it was synced and counted
}

func (s *Store) startCounts() {
	for s.counters < maxCounters && len(s.toCount) > 0 {
		job := make([]count, min(len(s.toCount), partsToCount))
		for i, p := range s.toCount[:len(job)] {
			job[i] = count{part: p, logSize: p.good, indexSize: p.size[indexKind], probeLog: !p.uncounted}
		}
		s.toCount = s.toCount[len(job):]
		s.counters++
		s.host.Work(host.IO, func() {
			var r pages.Reader
			for i := range job {
				job[i].fits = s.readTally(&r, &job[i])
			}
		}, func() { s.endCounts(job) })
	}
}

// readTally runs in a job.
func (s *Store) readTally(r *pages.Reader, c *count) (fits bool) {
	id := c.part.partID
	if c.probeLog {
		if _, err := r.Read(s.disk, id.file(s.box, logKind), c.logSize, 0, page.MaxBytes); err != nil {
			return false
		}
	}
	found, err := s.readContents(r, id, c.indexSize)
	if err != nil {
		return false
	}
	c.contents = found
	c.shrunk = found.logSize > c.logSize && slices.ContainsFunc(found.sections, func(o *outline) bool { return o.tally.rows > 0 })
	return found.logSize == c.logSize
}

func (s *Store) endCounts(job []count) {
	s.counters--
	for i := range job {
		switch c := &job[i]; {
		case c.part.evicted():
		case c.shrunk:
			s.gone = c.part.path(logKind)
			s.suspect(c.part)
		case !c.fits:
			s.suspect(c.part)
		case !c.part.suspected && c.part.uncounted:
			s.counted(c.part, c.contents)
		}
	}
	s.recount()
	s.startCounts()
	s.startShelving()
	if s.starting && s.counters == 0 {
		s.starting = false
		parked := s.parked
		s.parked = nil
		for _, get := range parked {
			get()
		}
	}
}

// damaged takes note of a part in which a read has met damage. Whatever did that may have reached the other parts.
func (s *Store) damaged(p *part) {
	news := !p.suspected
	if s.suspect(p); news {
		s.Doubt()
	}
}

// Doubt has the start of each log read, and those scanned that are not as they should be.
func (s *Store) Doubt() {
	if s.counters == 0 {
		s.toCount = slices.DeleteFunc(s.allParts(), func(o *part) bool {
			return o.version != version || o.suspected || o.size[indexKind] == 0 || o.size[logKind] == 0
		})
		s.startCounts()
	}
}

// suspect has a part scanned, and nothing more added to it.
func (s *Store) suspect(p *part) {
	p.failed = true
	if p.version == version && !p.suspected && !p.evicted() {
		p.suspected = true
		s.suspects = append(s.suspects, p)
	}
}

// recount hands the indexer those suspects that no job writes.
func (s *Store) recount() {
	s.suspects = slices.DeleteFunc(s.suspects, func(p *part) bool {
		if p.evicted() || !p.finished() || p.indexing {
			return p.evicted()
		}
		s.uncount(p)
		s.resize(p, indexKind, 0)
		s.wantIndex(p)
		return true
	})
	s.startIndex()
}
