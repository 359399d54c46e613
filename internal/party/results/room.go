package results

import (
	"iter"
	"slices"
	"time"

	"keelway.example/oncesig/internal/party/results/filling"
	"keelway.example/oncesig/internal/party/results/page"
)

// Details may keep this part of the limit while signatures or copies can go,
// so that a full store still serves lookups of what was just signed.
const detailsShare = 16

// A light table has no more than this part of the limit.
const lightShare = 1024

// room is what the store knows of its size.
type room struct {
	quota, limit int64
	bytes        [kinds]int64
	cramped      bool
	pinned       int64 // of the logs and indexes of parts with an open stamp

	ruins []*part // that were found ruined

	// detailed lists the parts that have had each kind of details, oldest first.
	detailed [logKind][]*part
	// When the newest signature, and details, that went before their time would have expired.
	signaturesCut, detailsCut time.Duration
	filling                   filling.Meter
}

// Bytes is the store's size on disk.
func (s *Store) Bytes() int64 { return s.detailBytes() + s.signatureBytes() }

func (s *Store) signatureBytes() int64 { return s.bytes[logKind] + s.bytes[indexKind] }

func (s *Store) detailBytes() int64 { return s.bytes[detailsKind] + s.bytes[largeKind] }

// SetRoom says how much the disk has for the store, which keeps within that and its quota.
func (s *Store) SetRoom(bytes int64) {
	limit := min(s.quota, bytes)
	s.moved += max(limit-s.limit, s.limit-limit)
	s.limit = limit
	s.evict()
}

// SetCramped says whether the disk is all but full, whatever the store's own size.
func (s *Store) SetCramped(cramped bool) { s.cramped = cramped }

// spares reports whether the store does without records that others signed. Those
// keep coming when a party has stopped for want of a disk, and their signers have them.
func (s *Store) spares(b batch) bool {
	return (s.cramped || s.pinned > s.limit || s.overrun() || s.behind() || s.syncErr != nil) && !b.signed()
}

// Limit is the size that the store keeps within.
func (s *Store) Limit() int64 { return s.limit }

// light reports whether the table has too few signatures to matter for room. Such tables have parts
// of their own, so that they need not close in order to free the others' room. On a roomy disk all are light.
func (t *Table) light() bool {
	if int64(t.count)*int64(page.V3) > t.store.limit/lightShare {
		t.heavy = true // for good, since the limit wavers
	}
	return !t.heavy
}

// outgrown reports whether the store is well past its limit, and waits for the thinner or for stamps to close.
func (s *Store) outgrown() bool {
	return (s.sorting || s.unthinnable || len(s.refused) > 0) && s.Bytes()-s.limit > s.limit/16
}

// overrun reports whether clients that the store refuses have taken it well past its limit, with work
// that was under way or that other parties signed.
func (s *Store) overrun() bool { return len(s.refused) > 0 && s.outgrown() }

// Crowding returns the open tables that should close, so that the rest hold on to no more than three quarters
// of their room. It is given them newest first, and chooses the oldest, and the light ones last.
func (s *Store) Crowding(open iter.Seq[*Table]) map[*Table]bool {
	s.weigh()
	room := s.openRoom - s.openRoom/4
	if s.pinned <= room {
		return nil
	}
	tables := map[*Table]bool{}
	kept := map[*part]bool{}
	for _, light := range []bool{true, false} {
		for t := range open {
			if t.light() != light {
				continue
			}
			more := t.bytes(kept)
			room -= more
			if room < 0 && more > 0 {
				tables[t] = true
				continue
			}
			for _, c := range t.sections {
				kept[c.part] = true
			}
		}
	}
	return tables
}

// Bytes is the size of the signatures that cannot be given up while the stamp is open, with others' in the same parts.
func (t *Table) Bytes() int64 { return t.bytes(nil) }

func (t *Table) bytes(except map[*part]bool) (bytes int64) {
	for _, c := range t.sections {
		if !except[c.part] {
			bytes += c.part.signatureBytes()
		}
	}
	return bytes
}

func (p *part) signatureBytes() int64 { return p.size[logKind] + p.size[indexKind] }

// pin changes the number of a part's stamps that are open.
func (s *Store) pin(p *part, change int) {
	if p.pins == 0 {
		s.pinned += p.signatureBytes()
	}
	p.pins += change
	if p.pins == 0 {
		s.pinned -= p.signatureBytes()
		s.moved += p.signatureBytes()
	}
}

// Full says why the party should take no new work, or nothing if it may: more
// would cost signatures of open stamps. It leaves a margin for work under way.
func (s *Store) Full() string {
	switch room := s.limit - min(s.copiedBytes(), s.limit/copiesShare); {
	case s.pinned > room-room/8 || s.overrun():
		return "the signatures of open stamps fill its room for results"
	case s.unthinnable && s.outgrown():
		return "its disk fails to rewrite results, which have outgrown their room"
	case s.behind():
		return "too many results wait for its disk"
	}
	return ""
}

// resize notes the size of one of p's files.
func (s *Store) resize(p *part, k kind, size int64) {
	grown := size - p.size[k]
	if k < logKind && p.size[k] == 0 && size > 0 {
		s.detailed[k] = append(s.detailed[k], p)
	}
	if p.source != 0 {
		*s.bytesLike(p) += grown
	}
	if k >= logKind {
		s.moved += max(grown, -grown)
	}
	if k >= logKind && p.pins > 0 {
		s.pinned += grown
	}
	p.size[k], s.bytes[k] = size, s.bytes[k]+grown
}

// evict gives up what has expired, what clients owe, and what does not fit: details first, then
// copies beyond their share that are not vouched for. It never gives up a signature of an open stamp.
func (s *Store) evict() {
	for p := s.oldestClosed(); p != nil && p.expires <= s.age(); p = s.oldestClosed() {
		s.remove(p)
	}
	if s.Bytes() > s.limit {
		s.clearRuins()
	}
	for s.makeRoom() {
	}
	if s.weigh(); s.Bytes() <= s.limit && len(s.payers.copied) == 0 {
		s.thinner = thinner{}
	}
	s.startSweep()
}

// makeRoom gives up one thing. It reports false if it need not or cannot, or must wait for a job.
func (s *Store) makeRoom() bool {
	over := s.Bytes() > s.limit
	if over && s.detailBytes() > s.limit/detailsShare {
		return s.dropOldestDetails()
	}
	if s.vouchedUnread {
		return false
	}
	if over && s.giveUpCopies(s.limit/copiesShare) {
		return true
	}
	if s.weigh(); !s.weighed || s.sorting || s.host.Now() < s.thinAfter {
		return false
	}
	p := s.nextToYield()
	if p == nil {
		return over && s.dropOldestDetails()
	}
	if !p.census.onlyOf(s.payers.in(p)) {
		s.thin(p)
		return false
	}
	s.payWith(p)
	return true
}

// closed reports whether no open stamp or intake needs the part.
func (p *part) closed() bool { return p.pins == 0 && (p.source == 0 || p.finished()) }

// giveUp removes a part before its time.
func (s *Store) giveUp(p *part) {
	s.signaturesCut = max(s.signaturesCut, s.due(p))
	if p.source != 0 {
		s.sources[p.source].leftOut = max(s.sources[p.source].leftOut, s.due(p))
	}
	s.remove(p)
}

// clearRuins gives up the closed parts that serve nothing. They stay while there is room, for their operator to look at.
func (s *Store) clearRuins() {
	s.ruins = slices.DeleteFunc(s.ruins, func(p *part) bool {
		if p.ruined && p.pins == 0 && !p.evicted() {
			s.remove(p)
		}
		return !p.ruined || p.evicted()
	})
}

func (s *Store) oldestClosed() *part {
	if i := slices.IndexFunc(s.parts, func(p *part) bool { return p.pins == 0 }); i >= 0 {
		return s.parts[i]
	}
	return nil
}

// dropOldestDetails takes from whichever kind has more, so that large messages
// leave the rest half of the room.
func (s *Store) dropOldestDetails() bool {
	k := detailsKind
	if s.bytes[largeKind] > s.bytes[k] {
		k = largeKind
	}
	if s.bytes[k] == 0 {
		return false
	}
	p := s.detailed[k][0]
	if k == detailsKind {
		s.detailsCut = max(s.detailsCut, s.due(p))
		s.drop(p, largeKind) // only the details say where they are
	}
	s.drop(p, k)
	return true
}

// drop has one of p's files deleted.
func (s *Store) drop(p *part, k kind) {
	if p.dropped[k] {
		return
	}
	if k < logKind && p.size[k] > 0 {
		s.detailed[k] = without(s.detailed[k], p)
	}
	s.resize(p, k, 0)
	p.dropped[k] = true
	s.doomed = append(s.doomed, partFile{p, k})
}

// remove forgets p, and has all its files deleted.
func (s *Store) remove(p *part) {
	for k := range kinds {
		s.drop(p, k)
	}
	p.entries = nil
	s.finish(p)
	s.known(p)
	s.forgetSections(p)
	s.unshelve(p)
	*s.listOf(p) = without(*s.listOf(p), p)
}

// without removes p from list, which is quick when it is near the front.
func without[T any](list []*T, p *T) []*T {
	i := slices.Index(list, p)
	copy(list[1:], list[:i])
	list[0] = nil
	return list[1:]
}
