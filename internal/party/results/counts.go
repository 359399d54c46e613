package results

import (
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/index"
	"keelway.example/oncesig/internal/party/results/page"
)

// A part's tally is kept in a page at the end of its index, with the size of the log that it
// counts. A start reads that page of each part, and has the indexer scan a log that it does not fit.

const (
	tallyBytes   = 8*(2+ident.MaxParties) + pages.Overhead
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
}

// Counted reports whether the store knows what rows it has, so that its summaries are true.
func (s *Store) Counted() bool { return s.unlisted == nil && s.unknown == 0 }

// Losses counts the times that the store has found rows gone which it had counted.
func (s *Store) Losses() int { return s.losses }

func (s *Store) tallyFile(id partID) pages.File {
	return pages.File{Box: s.box, Kind: "results tally v1", Name: id.path(indexKind)}
}

// appendTally runs in the indexer's job. The page is too short to be taken for a bucket.
func (s *Store) appendTally(built index.Image, id partID, logSize int64, t *tally) index.Image {
	if id.version != version {
		return built
	}
	size := uint64(logSize)
	text := codec.Append(nil, func(c *codec.Codec) {
		c.Uint64(&size)
		t.fields(c)
	})
	return s.tallyFile(id).Append(built, int64(len(built)), text)
}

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

// counted takes a part's tally, which may show that rows have gone.
func (s *Store) counted(p *part, t *tally) {
	if t.rows < p.tally.rows {
		s.losses++
		s.holdings[p.stamp].lost = true
	}
	p.tally = *t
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

	tally  tally
	fits   bool
	shrunk bool // the log is shorter than when it was synced and counted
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
	text, err := r.Read(s.disk, s.tallyFile(id), c.indexSize, c.indexSize-int64(tallyBytes), tallyBytes)
	if err != nil {
		return false
	}
	var size uint64
	err = codec.Decode(text, func(fields *codec.Codec) {
		fields.Uint64(&size)
		c.tally.fields(fields)
	})
	c.shrunk = err == nil && size > uint64(c.logSize) && c.tally.rows > 0
	return err == nil && size == uint64(c.logSize)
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
			s.counted(c.part, &c.tally)
		}
	}
	s.recount()
	s.startCounts()
}

// damaged takes note of a part in which a read has met damage. Whatever did that may have
// reached the other parts, so the start of each is read too.
func (s *Store) damaged(p *part) {
	if !p.suspected && s.counters == 0 {
		s.toCount = slices.DeleteFunc(s.allParts(), func(o *part) bool {
			return o == p || o.version != version || o.suspected || o.size[indexKind] == 0
		})
		s.startCounts()
	}
	s.suspect(p)
}

// suspect has a part scanned, once in a run, and nothing more added to it.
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
		if p.evicted() || p.table != nil || p.indexing {
			return p.evicted()
		}
		s.uncount(p)
		s.resize(p, indexKind, 0)
		s.wantIndex(p)
		return true
	})
	s.startIndex()
}
