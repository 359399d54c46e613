package requests

import (
	"cmp"
	"slices"
	"time"
)

func (s *stamp) opener() uint16 { return s.seat.Requester().Coordinator }

// usage is one coordinator's part in the book's memory, in bytes.
type usage struct {
	added     int64 // by its messages, under any stamp
	held      int64 // by the stamps that it opened
	unsettled int64 // the part of held that is its own names without a result
}

// ledger is the book's memory, by coordinator.
type ledger struct {
	total int64
	by    map[uint16]usage
}

// count adds a stamp, or with sign -1 takes it away.
func (l *ledger) count(s *stamp, sign int64) {
	for coordinator, u := range s.Usage() {
		l.total += sign * u.Total
		sender := l.by[coordinator]
		sender.added += sign * u.Total
		l.by[coordinator] = sender

		opener := l.by[s.opener()]
		if opener.held += sign * u.Total; coordinator == s.opener() {
			opener.unsettled += sign * u.Unsettled
		}
		l.by[s.opener()] = opener
	}
}

// unsettled is what the stamp's opener has added to it in names without a result.
func (s *stamp) unsettled() int64 {
	for coordinator, u := range s.Usage() {
		if coordinator == s.opener() {
			return u.Unsettled
		}
	}
	return 0
}

// weight is how much of the memory is surely the doing of a stamp's opener.
func (l *ledger) weight(s *stamp) int64 {
	u := l.by[s.opener()]
	return min(u.added, u.held)
}

// victim is the heaviest coordinator's oldest stamp, unless unsettled names take
// most of its room: then it is its stamp with the most of them.
func (l *ledger) victim(order []*stamp) *stamp {
	oldest := slices.MaxFunc(order, func(x, y *stamp) int { return cmp.Compare(l.weight(x), l.weight(y)) })
	opener := oldest.opener()
	if u := l.by[opener]; u.unsettled <= u.held/2 {
		return oldest
	}
	own := slices.DeleteFunc(slices.Clone(order), func(s *stamp) bool { return s.opener() != opener })
	return slices.MaxFunc(own, func(x, y *stamp) int { return cmp.Compare(x.unsettled(), y.unsettled()) })
}

// filledBy reports whether most of a stamp's memory was added by coordinators that have each added over some bytes in all.
func (l *ledger) filledBy(s *stamp, over int64) bool {
	var balance int64
	for coordinator, u := range s.Usage() {
		if l.by[coordinator].added > over {
			balance += u.Total
		} else {
			balance -= u.Total
		}
	}
	return balance > 0
}

// makeRoom closes stamps while the book is too large (rule 15). A coordinator that uses no more than half
// an even share loses only stamps that heavier ones have filled, and none that may still be handed out.
// If no such stamp is left, the heavier ones may add nothing until there is room.
func (b *Book) makeRoom() {
	clear(b.barred)
	l := ledger{by: map[uint16]usage{}}
	open := slices.DeleteFunc(slices.Clone(b.order), func(s *stamp) bool { return !s.Open() })
	for _, s := range open {
		l.count(s, 1)
	}
	assured := b.Memory / int64(2*max(len(l.by), 1))
	for l.total > b.Memory {
		s := l.victim(open)
		if l.weight(s) <= assured {
			i := slices.IndexFunc(open, func(s *stamp) bool { return b.mature(s) && l.filledBy(s, assured) })
			if i < 0 {
				for coordinator, u := range l.by {
					b.barred[coordinator] = u.added > assured
				}
				return
			}
			s = open[i]
		}
		l.count(s, -1)
		b.cutShort(s)
		open = slices.DeleteFunc(open, func(o *stamp) bool { return o == s })
	}
}

// mature reports whether a stamp is no longer handed out, and its last calls have had time to end.
func (b *Book) mature(s *stamp) bool { return b.Host.Now()-s.openedAt >= LeastLife }

// cutShort closes a stamp before its time.
func (b *Book) cutShort(s *stamp) {
	b.wind(s)
	b.cutAt, b.cutAge = s.woundAt, s.woundAt-s.openedAt
}

// Lifetime is how long stamps now stay open here.
func (b *Book) Lifetime() time.Duration {
	if b.cutAt == 0 {
		return b.Life
	}
	// Once none closes early any more, the oldest grows towards its full life.
	return min(b.cutAge+b.Host.Now()-b.cutAt, b.Life)
}
