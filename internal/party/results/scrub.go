package results

import (
	"errors"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/page"
)

// Few signatures are ever read, so silent damage could take every copy of one in turn. The scrubber reads all the
// logs, slowly, and has any scanned whose rows are not those that its index counts. Peers then give back what is gone.

const (
	scrubPause = time.Minute // between passes
	// A pass takes a quarter of the retention at most, or of a day, unless that needs more than mostScrubBytes in a tick.
	scrubPasses, scrubDay           = 4, 24 * time.Hour
	leastScrubBytes, mostScrubBytes = 1 << 20, 16 << 20
	// scrubPartBytes is charged for any part.
	scrubPartBytes = 32 << 10
)

type scrubber struct {
	scrubbing   bool
	scrubAt     time.Duration
	unscrubbed  []*part // in this pass
	scrubbed    scrubPlace
	scrubReader pages.Reader // the job's
}

// scrubPlace is how far the first of those has been read.
type scrubPlace struct {
	offset int64
	rows   uint64
}

// scrub does one tick's reading.
func (s *Store) scrub() {
	if s.scrubbing || s.host.Now() < s.scrubAt {
		return
	}
	if len(s.unscrubbed) == 0 {
		s.unscrubbed = s.allParts()
	}
	ticks := int64(max(min(s.retention, scrubDay)/scrubPasses/tickInterval, 1))
	s.scrubSome(min(max(s.bytes[logKind]/ticks, leastScrubBytes), mostScrubBytes))
}

func (p *part) scrubbable() bool {
	return p.version == version && p.size[indexKind] > 0 && !p.suspected
}

func (s *Store) scrubNext() {
	s.unscrubbed, s.scrubbed = without(s.unscrubbed, s.unscrubbed[0]), scrubPlace{}
}

func (s *Store) scrubSome(bytes int64) {
	for len(s.unscrubbed) > 0 && !s.unscrubbed[0].scrubbable() {
		s.scrubNext()
	}
	if len(s.unscrubbed) == 0 {
		s.scrubAt = s.host.Now() + scrubPause
	}
	if s.scrubbing = len(s.unscrubbed) > 0 && bytes > 0; !s.scrubbing {
		return
	}
	p := s.unscrubbed[0]
	r := &scrubRead{id: p.partID, logSize: p.good, indexSize: p.size[indexKind], most: bytes, scrubPlace: s.scrubbed}
	r.uncache = p.pins == 0 && s.bytes[logKind] > maxPartBytes
	s.host.Work(host.IO, func() { r.err = r.run(s) }, func() {
		bytes -= r.offset - s.scrubbed.offset + scrubPartBytes
		s.scrubbed = r.scrubPlace
		s.noteRead(p, r.err)
		if r.err != nil {
			bytes = 0
		} else if r.offset == r.logSize {
			s.judge(p, r)
			s.scrubNext()
		}
		s.scrubSome(bytes)
	})
}

func (s *Store) judge(p *part, r *scrubRead) {
	switch {
	case !p.scrubbable():
	case r.rows < r.indexed:
		s.gone = p.path(logKind)
		s.damaged(p)
	case r.rows > r.indexed: // the log has been put back, or the index is lost
		p.relisted = true
		s.suspect(p)
	}
}

// scrubRead is one job of the scrubber.
type scrubRead struct {
	id                       partID
	logSize, indexSize, most int64
	uncache                  bool

	scrubPlace
	indexed uint64 // rows, once the log has been read to its end
	err     error
}

var errEnough = errors.New("enough has been read")

func (r *scrubRead) run(s *Store) error {
	reader := &s.scrubReader
	log := r.id.file(s.box, logKind)
	length, err := pages.Length(s.disk, log.Name, r.logSize)
	if err != nil {
		return err
	}
	end := r.offset + r.most - int64(page.MaxBytes)
	_, err = reader.Scan(s.logs, log, length, r.offset, func(offset int64, data []byte) error {
		r.offset = offset + int64(len(data)+pages.Overhead)
		_, data = r.id.open(data)
		for range page.V3.Keys(data) {
			r.rows++
		}
		if r.offset >= end && r.offset < length {
			return errEnough
		}
		return nil
	})
	if r.uncache {
		s.disk.Uncache(log.Name, r.offset)
	}
	if errors.Is(err, errEnough) {
		return nil
	} else if pages.Failure(err) != nil {
		return err
	}
	r.offset = r.logSize
	if c, err := s.readContents(reader, r.id, r.indexSize); err == nil {
		for _, o := range c.sections {
			r.indexed += o.tally.rows
		}
	}
	return nil
}
