package audit

import (
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
)

const gapFormat = "groups %d to %d are in no export"

// span is the groups from one number to another, of one chain.
type span struct {
	first, last uint64
	previous    ident.Digest // the hash that the first follows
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
