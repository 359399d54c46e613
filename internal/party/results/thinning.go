package results

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/index"
	"keelway.example/oncesig/internal/party/results/page"
)

// A part that also has smaller clients' signatures is thinned: those are written to its next edition,
// which has its number and expiry, and takes its place once it is durable.

// maxThinningFailures is how often the volume may be too full for that before files are deleted to let it go on.
const maxThinningFailures = 10

type thinner struct {
	thinAfter    time.Duration
	thinFailures int  // in a row, for want of room
	unthinnable  bool // the last try failed otherwise
}

// thinning is the making of one edition.
type thinning struct {
	from, to partID
	size     int64
	without  map[page.Tag]bool

	// The job sets these.
	sound, indexSize int64
	contents         contents
}

func (s *Store) thin(p *part, without map[page.Tag]bool) {
	t := &thinning{from: p.partID, to: p.partID, size: p.good, without: without}
	t.to.edition++
	s.sorting = true
	var err error
	s.host.Work(host.IO, func() { err = t.run(s) }, func() {
		s.sorting = false
		switch {
		case p.evicted():
		case err == nil:
			s.thinner = thinner{}
			s.replace(p, t)
		case host.NoRoom(err) && s.thinFailures == maxThinningFailures:
			s.freeWithoutWriting(p, without)
		default:
			s.host.Log().Warn("cannot rewrite stored results to make room; will try again", "error", err)
			s.thinAfter = s.host.Now() + failurePause
			if s.unthinnable = !host.NoRoom(err); s.unthinnable {
				p.unthinned++
			} else {
				s.thinFailures++
			}
		}
		if p.evicted() && !p.replaced {
			s.strays = append(s.strays, t.to.path(logKind), t.to.path(indexKind))
		}
		s.evict()
	})
}

// nextToYield is the oldest closed part with rows of some clients. One that could not be thinned holds up no other.
func (s *Store) nextToYield(clients map[page.Tag]bool) (next *part) {
	for _, p := range s.parts {
		if p.pins == 0 && (next == nil || p.unthinned < next.unthinned) && p.census.yields(clients) {
			if next = p; p.unthinned == 0 {
				break
			}
		}
	}
	return next
}

// freeWithoutWriting makes room in which to thin p. The whole of p goes only if nothing else can.
func (s *Store) freeWithoutWriting(p *part, clients map[page.Tag]bool) {
	if i := slices.IndexFunc(s.parts, func(o *part) bool { return o.pins == 0 && o.census.onlyOf(clients) }); i >= 0 {
		s.giveUp(s.parts[i])
	} else if !s.dropOldestDetails() {
		s.giveUp(p)
	}
	s.thinAfter = s.host.Now() + failurePause // for the sweeper
}

// run is the job.
func (t *thinning) run(s *Store) error {
	from, to := t.from.file(s.box, logKind), t.to.file(s.box, logKind)
	var log pages.Image
	buffer := make([]byte, 0, page.MaxBytes)
	_, err := new(pages.Reader).Scan(s.logs, from, t.size, 0, func(_ int64, data []byte) error {
		t.sound += int64(len(data) + pages.Overhead)
		stamp, data := t.from.open(data)
		if left := page.AppendWithout(append(buffer, stamp[:]...), data, t.without); left != nil {
			log = to.Append(log, int64(len(log)), left)
		}
		return nil
	})
	if err = pages.Failure(err); err != nil || len(log) == 0 {
		return err
	}
	entries, err := s.scan(log, t.to, int64(len(log)), &t.contents)
	if err != nil {
		return err
	}
	built := t.contents.appendTo(index.Build(s.box, t.to.path(indexKind), entries), s.box, t.to)
	t.indexSize = int64(len(built))
	if err := s.disk.Replace(to.Name, log); err != nil {
		return err
	}
	return s.disk.Replace(t.to.path(indexKind), built)
}

func (s *Store) replace(old *part, t *thinning) {
	if t.sound < old.good && !old.flawed {
		s.gone = old.path(logKind)
		s.losses++
	}
	if t.contents.logSize > 0 {
		p := &part{partID: t.to, good: t.contents.logSize, expires: old.expires}
		p.dropped[detailsKind], p.dropped[largeKind] = true, true
		s.parts = slices.Insert(s.parts, slices.Index(s.parts, old), p)
		s.resize(p, logKind, p.good)
		s.resize(p, indexKind, t.indexSize)
		s.counted(p, &t.contents)
		old.replaced = true
	}
	if old.shelved != nil {
		s.shelvesChanged()
	}
	s.giveUp(old)
}

// dropOldEditions is for a start after a crash that left two of a part.
func (s *Store) dropOldEditions() {
	latest := map[uint64]uint64{}
	for _, p := range s.parts {
		if p.edition > 0 && p.size[logKind] > 0 {
			latest[p.number] = max(latest[p.number], p.edition)
		}
	}
	for _, p := range slices.Clone(s.parts) {
		if p.shared() && p.edition < latest[p.number] {
			s.remove(p)
		}
	}
}
