package audit

import (
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/journal"
)

const gapFormat = "groups %d to %d are in no export"

// span is the groups from one number to another, of one chain.
type span struct {
	first, last uint64
	previous    ident.Digest // the hash that the first follows
	hash        ident.Digest // of the last
}

// spanner gathers an export's groups into spans.
type spanner struct{ spans []span }

func (s *spanner) add(g *journal.Group, hash ident.Digest) {
	n := len(s.spans) - 1
	if n >= 0 && s.spans[n].last+1 == g.Number && g.Previous == s.spans[n].hash {
		s.spans[n].last++
		s.spans[n].hash = hash
		return
	}
	s.spans = append(s.spans, span{first: g.Number, last: g.Number, previous: g.Previous, hash: hash})
}

// gaps describes the holes after the first of some sorted spans. It goes by hashes, since a
// journal that was replaced or rolled back uses its numbers again. held says which some export has.
func gaps(spans []span, held func(ident.Digest) bool) (details []string) {
	var reach uint64
	sought := map[ident.Digest]bool{}
	for i, s := range spans {
		if s.first > 0 && !held(s.previous) && !sought[s.previous] {
			switch sought[s.previous] = true; {
			case i == 0:
			case s.first > reach+1:
				details = append(details, fmt.Sprintf(gapFormat, reach+1, s.first-1))
			default:
				details = append(details, fmt.Sprintf("in one of its journal's histories, the groups just before %d are in no export", s.first))
			}
		}
		reach = max(reach, s.last)
	}
	return details
}
