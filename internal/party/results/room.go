package results

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/party/results/filling"
	"keelway.example/oncesig/internal/party/results/page"
)

// No signature goes before its time (rule 42). What is over the limit comes out of two caches: details, and
// copies that are not vouched for. New work is refused before the rest would outgrow it.

const (
	// Details may keep this part of the limit while copies can go.
	detailsShare = 16
	// That part, up to this much, is kept for work that has been admitted. Details use it meanwhile,
	// so a full store still serves lookups of what was just signed.
	mostAdmitted = 256 << 20
)

// room is what the store knows of its size.
type room struct {
	quota   int64
	whole   int64 // what the limit would be but for the journal
	limit   int64
	bytes   [kinds]int64
	cramped bool

	ruins []*part // that were found ruined

	// detailed lists the parts that have had each kind of details, oldest first.
	detailed   [logKind][]*part
	detailsCut time.Duration // when the newest details that went before their time would have expired
	filling    filling.Meter
}

// Bytes is the store's size on disk.
func (s *Store) Bytes() int64 { return s.detailBytes() + s.signatureBytes() }

func (s *Store) signatureBytes() int64 { return s.bytes[logKind] + s.bytes[indexKind] }

func (s *Store) detailBytes() int64 {
	return s.bytes[busyKind] + s.bytes[detailsKind] + s.bytes[largeKind]
}

func (p *part) signatureBytes() int64 { return p.size[logKind] + p.size[indexKind] }

// Kept is the size of what only time will free, with the signatures that are on their way to the disk.
func (s *Store) Kept() int64 {
	return s.signatureBytes() - s.looseBytes() + s.backlog.records*int64(page.V3)
}

// Free is what some room leaves for new work, when so much of it is kept. It is negative if that does not fit.
func Free(room, kept int64) int64 { return room - min(room/detailsShare, mostAdmitted) - kept }

// Free is the room for new signatures.
func (s *Store) Free() int64 { return Free(s.limit, s.Kept()) }

// SetRoom says how much the disk has for the store and for records of the journal that must stay, and what those take.
func (s *Store) SetRoom(room, journal int64) {
	s.whole, s.limit = min(s.quota, room), min(s.quota, room-journal)
	s.evict()
}

// SetCramped says whether the disk is all but full, whatever the store's own size.
func (s *Store) SetCramped(cramped bool) { s.cramped = cramped }

// spares reports whether the store does without records that others signed. Those
// keep coming when a party has stopped for want of a disk, and their signers have them.
func (s *Store) spares(b batch) bool {
	return (s.cramped || s.Kept() >= s.limit || s.Behind() || s.syncErr != nil) && !b.signed()
}

// Limit is the size that the store keeps within, as far as its caches allow.
func (s *Store) Limit() int64 { return max(s.limit, 0) }

// resize notes the size of one of p's files.
func (s *Store) resize(p *part, k kind, size int64) {
	grown := size - p.size[k]
	if k < logKind && p.size[k] == 0 && size > 0 {
		s.detailed[k] = append(s.detailed[k], p)
	}
	s.countUnvouched(p, grown)
	p.size[k], s.bytes[k] = size, s.bytes[k]+grown
}

// evict gives up what has expired and has no open stamp, and what the caches have beyond the limit.
func (s *Store) evict() {
	for p := s.oldestClosed(); p != nil && p.expires <= s.age(); p = s.oldestClosed() {
		s.remove(p)
	}
	if s.Bytes() > s.limit || s.short() {
		s.clearRuins()
	}
	for s.Bytes() > s.limit && s.shrinkCache() {
	}
	s.weigh()
	s.startSweep()
}

// shrinkCache gives up one file, or reports that it cannot.
func (s *Store) shrinkCache() bool {
	if s.detailBytes() > s.limit/detailsShare && s.dropOldestDetails() {
		return true
	}
	return !s.vouchedUnread && (s.giveUpCopies() || s.dropOldestDetails())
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

// dropOldestDetails takes from whichever kind has most, so that large messages
// and busy clients leave the rest a third of the room for details.
func (s *Store) dropOldestDetails() bool {
	k := kind(slices.Index(s.bytes[:], slices.Max(s.bytes[:logKind])))
	if s.bytes[k] == 0 {
		return false
	}
	p := s.detailed[k][0]
	if k != largeKind {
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
