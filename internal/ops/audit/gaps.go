package audit

import (
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/event"
)

const gapFormat = "groups %d to %d are in no export"

// link is a group's place in its chain, and all else that tells what exports leave out.
type link struct {
	number, start  uint64
	unixMS         uint64
	hash, previous ident.Digest
	run            ident.Incarnation
	rollbacks      []ident.Digest // the IDs of such events
}

func linkOf(g *journal.Group, hash ident.Digest) link {
	l := link{number: g.Number, start: g.Start, unixMS: uint64(g.UnixMS), hash: hash, previous: g.Previous, run: g.Run}
	for i := range g.Events {
		if g.Events[i].Kind == event.Rollback {
			l.rollbacks = append(l.rollbacks, g.Events[i].ID)
		}
	}
	return l
}

// span is the groups from one number to another, of one chain.
type span struct {
	first, last           uint64
	previous              ident.Digest // the hash that the first follows
	hash                  ident.Digest // of the last
	firstHash, beforeLast ident.Digest
	begun                 int64
}

// spanner gathers an export's groups into spans.
type spanner struct {
	spans     []span
	starts    []int64  // the times at which a span or a run of the party begins
	ends      []runEnd // of the same stretches
	rollbacks []rollback
}

// rollback is a party's word that a peer had lost the end of its journal by some time.
type rollback struct {
	event.Loss
	at int64
}

type runEnd struct {
	run           ident.Incarnation
	at, claimedAt int64 // of its last group, and the last with a claim
	length        uint64
}

func (s *spanner) add(g *journal.Group, hash ident.Digest) {
	s.addLink(linkOf(g, hash), len(g.Entries))
}

func (s *spanner) addLink(g link, claims int) {
	at, hash := int64(g.unixMS), g.hash
	for _, id := range g.rollbacks {
		s.rollbacks = append(s.rollbacks, rollback{event.LossIn(id), at})
	}
	n := len(s.spans) - 1
	follows := n >= 0 && s.spans[n].last+1 == g.number && g.previous == s.spans[n].hash
	if !follows || g.run != s.ends[len(s.ends)-1].run {
		s.starts, s.ends = append(s.starts, at), append(s.ends, runEnd{run: g.run})
	}
	end := &s.ends[len(s.ends)-1]
	end.at, end.length = at, g.start+uint64(claims)
	if claims > 0 {
		end.claimedAt = at
	}
	if follows {
		s.spans[n].last++
		s.spans[n].beforeLast, s.spans[n].hash = g.previous, hash
		return
	}
	s.spans = append(s.spans, span{first: g.number, last: g.number, previous: g.previous, hash: hash, firstHash: hash, begun: at})
}

// gapFinder describes the holes after the first of some sorted spans. It goes by
// hashes, since a journal that was replaced or rolled back uses its numbers again.
type gapFinder struct {
	reach  uint64
	first  uint64                // of the last span
	sought map[ident.Digest]bool // by the spans that begin there
}

// next is told whether some export has the group that a span follows. It returns nothing if there is no new hole.
func (f *gapFinder) next(s span, held bool) (detail string) {
	begun := f.sought != nil
	if !begun || s.first > f.first && len(f.sought) > 0 {
		f.sought = map[ident.Digest]bool{}
	}
	if s.first > 0 && !held && !f.sought[s.previous] {
		f.sought[s.previous] = true
		switch {
		case !begun:
		case s.first > f.reach+1:
			detail = fmt.Sprintf(gapFormat, f.reach+1, s.first-1)
		default:
			detail = fmt.Sprintf("in one of its journal's histories, the groups just before %d are in no export", s.first)
		}
	}
	f.first = s.first
	f.reach = max(f.reach, s.last)
	return detail
}
