package audit

import (
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/journal"
)

const gapFormat = "groups %d to %d are in no export"

// span is the groups from one number to another, of one chain.
type span struct {
	first, last           uint64
	previous              ident.Digest // the hash that the first follows
	hash                  ident.Digest // of the last
	firstHash, beforeLast ident.Digest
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
	ident.Peer
	at int64
}

type runEnd struct {
	run ident.Incarnation
	at  int64
}

func (s *spanner) add(g *journal.Group, hash ident.Digest) {
	for i := range g.Events {
		if peer, is := g.Events[i].RolledBack(); is {
			s.rollbacks = append(s.rollbacks, rollback{peer, g.UnixMS})
		}
	}
	n := len(s.spans) - 1
	follows := n >= 0 && s.spans[n].last+1 == g.Number && g.Previous == s.spans[n].hash
	if !follows || g.Run != s.ends[len(s.ends)-1].run {
		s.starts, s.ends = append(s.starts, g.UnixMS), append(s.ends, runEnd{run: g.Run})
	}
	s.ends[len(s.ends)-1].at = g.UnixMS
	if follows {
		s.spans[n].last++
		s.spans[n].beforeLast, s.spans[n].hash = g.Previous, hash
		return
	}
	s.spans = append(s.spans, span{first: g.Number, last: g.Number, previous: g.Previous, hash: hash, firstHash: hash})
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
