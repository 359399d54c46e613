package results

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/index"
	"keelway.example/oncesig/internal/party/results/page"
)

// A part that also has other clients' signatures is thinned: those are written to its next edition,
// which has its number and expiry, and takes its place once it is durable.

const (
	// maxThinningFailures is how often the volume may be too full for that before files are deleted to let it go on.
	maxThinningFailures = 10
	// A remainder of less than this is taken into the next part's. A flood ends a part many times a second.
	smallRemainder = 64 << 10
)

type thinner struct {
	thinAfter    time.Duration
	thinFailures int  // in a row, for want of room
	unthinnable  bool // the last try failed otherwise, or nothing is left to delete for it
}

// thinning is the making of one edition.
type thinning struct {
	from    []*thinned
	to      partID
	without map[page.Tag]bool
	unindex string // is deleted first, to make room, unless empty

	// The job sets these.
	indexSize int64
	contents  contents
}

type thinned struct {
	part        *part
	size, sound int64
}

func (s *Store) thin(p *part) {
	t := &thinning{from: []*thinned{{part: p, size: p.good}}, to: p.partID, without: map[page.Tag]bool{}}
	for _, r := range p.census { // no other rows would be credited
		t.without[r.client] = s.payers.in(p)[r.client]
	}
	t.to.edition++
	if before := s.smallBefore(p); before != nil {
		t.from = slices.Insert(t.from, 0, &thinned{part: before, size: before.good})
		t.to.older = p.number - before.number + before.older
	}
	if s.unthinnable && s.thinFailures == maxThinningFailures && !p.indexing {
		t.unindex = p.path(indexKind)
		s.resize(p, indexKind, 0)
	}
	s.sorting = true
	var err error
	s.host.Work(host.IO, func() { err = t.run(s) }, func() {
		s.sorting = false
		switch {
		case p.evicted():
			s.strays = append(s.strays, t.to.path(logKind), t.to.path(indexKind))
		case err == nil:
			s.thinner = thinner{}
			s.replace(p, t)
		default:
			s.wantIndex(p)
			s.cannotThin(p, err)
		}
		s.evict()
	})
}

// smallBefore is a remainder that can be taken into p's, and thereby lasts no more than a part's life longer.
func (s *Store) smallBefore(p *part) *part {
	i := slices.Index(s.parts, p)
	if i <= 0 || s.thinFailures > 0 || p.unthinned > 0 {
		return nil
	}
	before := s.parts[i-1]
	near := p.number-before.number+before.older < uint64(partLife.Milliseconds())
	if before.edition == 0 || !near || before.good >= smallRemainder || before.failed {
		return nil
	}
	return before
}

// nextToYield is the oldest closed part with rows of the payers. One that could not be thinned holds up no other.
func (s *Store) nextToYield() (next *part) {
	if len(s.payers.copied) == 0 {
		return nil
	}
	for p := range s.charged {
		sooner := next == nil || p.unthinned < next.unthinned || p.unthinned == next.unthinned && p.source != 0 && s.due(p) < s.due(next)
		if sooner && p.closed() && p.census.yields(s.payers.in(p)) && (p.source == 0 || len(p.census) > 0) {
			next = p
		}
	}
	return next
}

// cannotThin deletes what it can for the next try, if the volume stays too full. That is never another client's signature.
func (s *Store) cannotThin(p *part, err error) {
	s.host.Log().Warn("cannot rewrite stored results to make room; will try again", "error", err)
	s.thinAfter = s.host.Now() + failurePause
	s.unthinnable = false
	switch {
	case host.NoRoom(err) && s.thinFailures < maxThinningFailures:
		s.thinFailures++
	case host.NoRoom(err) && (s.giveUpUnshared() || s.dropOldestDetails()):
	default:
		s.unthinnable = true
		p.unthinned++
	}
}

// giveUpUnshared gives up a part that has only the payers' rows, if there is one.
func (s *Store) giveUpUnshared() bool {
	for p := range s.charged {
		if p.closed() && p.census.onlyOf(s.payers.in(p)) {
			s.payWith(p)
			return true
		}
	}
	return false
}

// run is the job.
func (t *thinning) run(s *Store) error {
	to := t.to.file(s.box, logKind)
	var log pages.Image
	buffer := make([]byte, 0, page.MaxBytes)
	for _, from := range t.from {
		id := from.part.partID
		_, err := new(pages.Reader).Scan(s.logs, id.file(s.box, logKind), from.size, 0, func(_ int64, data []byte) error {
			from.sound += int64(len(data) + pages.Overhead)
			stamp, data := id.open(data)
			if left := page.AppendWithout(append(buffer, stamp[:]...), data, t.without); left != nil {
				log = to.Append(log, int64(len(log)), left)
			}
			return nil
		})
		if err = pages.Failure(err); err != nil {
			return err
		}
	}
	if len(log) == 0 {
		return nil
	}
	entries, err := s.scan(log, t.to, int64(len(log)), &t.contents)
	if err == nil && t.unindex != "" {
		err = s.disk.Remove(t.unindex)
	}
	if err == nil {
		err = s.disk.Replace(to.Name, log)
	}
	if err != nil {
		return err
	}
	// The indexer can write this later, in the old edition's room.
	if built := t.contents.appendTo(index.Build(s.box, t.to.path(indexKind), entries), s.box, t.to); s.disk.Replace(t.to.path(indexKind), built) == nil {
		t.indexSize = int64(len(built))
	}
	return nil
}

func (s *Store) replace(last *part, t *thinning) {
	var p *part
	before := s.signatureBytes()
	if t.contents.logSize > 0 {
		p = &part{partID: t.to, good: t.contents.logSize, expires: max(t.from[0].part.expires, last.expires)}
		p.dropped[detailsKind], p.dropped[largeKind] = true, true
		list := s.listOf(p)
		*list = slices.Insert(*list, slices.Index(*list, last), p)
		s.resize(p, logKind, p.good)
		s.resize(p, indexKind, t.indexSize)
		s.counted(p, &t.contents)
		s.wantIndex(p)
	}
	for _, from := range t.from {
		old := from.part
		if old.evicted() {
			continue
		}
		if from.sound < old.good && !old.flawed {
			s.gone = old.path(logKind)
			s.losses++
		}
		if old.replaced = p != nil; old.shelved != nil {
			s.shelvesChanged()
		}
		s.giveUp(old)
	}
	s.paid(last, t.without, before-s.signatureBytes())
	if p != nil && p.source != 0 {
		s.weighCopies(p.sections[0].holding)
	}
}

// dropOldEditions is for a start after a crash that left an edition beside those that it was made from.
func (s *Store) dropOldEditions() {
	all := s.allParts()
	slices.SortFunc(all, func(a, b *part) int {
		return cmp.Or(compareParts(b, a), cmp.Compare(b.edition, a.edition), cmp.Compare(b.older, a.older))
	})
	var whole, shared *part // the last editions that were kept
	for _, p := range all {
		switch {
		case whole != nil && p.number == whole.number && p.stamp == whole.stamp, shared != nil && p.shared() && p.number+shared.older >= shared.number:
			s.remove(p)
		case p.edition > 0 && p.size[logKind] > 0:
			if whole = p; p.shared() {
				shared = p
			}
		}
	}
}
