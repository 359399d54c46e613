package requests

import (
	"cmp"
	"slices"
)

// tally is what one coordinator's messages have added to a stamp.
type tally struct {
	coordinator uint16
	unsettled   int64 // bytes
	settled     int64 // names
}

func (s *stamp) tallyOf(coordinator uint16) *tally {
	for _, t := range s.tallies {
		if t.coordinator == coordinator {
			return t
		}
	}
	s.tallies = append(s.tallies, &tally{coordinator: coordinator})
	return s.tallies[len(s.tallies)-1]
}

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
	for _, t := range s.tallies {
		bytes := t.unsettled
		if t.settled > 0 {
			bytes += s.settled.Memory() * t.settled / int64(max(s.settled.Len(), 1))
		}
		l.total += sign * bytes
		sender := l.by[t.coordinator]
		sender.added += sign * bytes
		l.by[t.coordinator] = sender

		opener := l.by[s.opener()]
		if opener.held += sign * bytes; t.coordinator == s.opener() {
			opener.unsettled += sign * t.unsettled
		}
		l.by[s.opener()] = opener
	}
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
	return slices.MaxFunc(own, func(x, y *stamp) int { return cmp.Compare(x.tallyOf(opener).unsettled, y.tallyOf(opener).unsettled) })
}

// makeRoom drops stamps while the book is too large, but none of a coordinator
// that uses no more than half an even share (rule 15). If only such stamps are
// left, others have filled them, and those may add nothing until there is room.
func (b *Book) makeRoom() {
	clear(b.barred)
	l := ledger{by: map[uint16]usage{}}
	for _, s := range b.order {
		l.count(s, 1)
	}
	assured := b.limits.Memory / int64(2*max(len(l.by), 1))
	for l.total > b.limits.Memory {
		s := l.victim(b.order)
		if l.weight(s) <= assured {
			for coordinator, u := range l.by {
				b.barred[coordinator] = u.added > assured
			}
			return
		}
		l.count(s, -1)
		b.seats.Drop(s.seat)
	}
}
