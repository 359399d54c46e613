package safety

import (
	"slices"
	"sort"

	"keelway.example/oncesig/internal/base/ident"
)

// Bounds on one seat's memory.
const (
	maxLines = 1024
	// A line may grow to maxIntervals, divided by the seat's whole sets of roomyLines lines.
	roomyLines                 = 8
	minIntervals, maxIntervals = 32, 4096
)

// line is all the serials of one party and panel of birth.
type line struct {
	party ident.Party
	birth ident.PanelID
}

type interval struct{ start, end uint64 }

// grants holds, for each line, the claimed intervals in order, none touching.
type grants map[line][]interval

func lineOf(s ident.Span) line { return line{s.Block.Party, s.Block.Birth} }

func (g grants) free(s ident.Span) bool {
	start, end := s.Bounds()
	taken, known := g[lineOf(s)]
	i := sort.Search(len(taken), func(i int) bool { return taken[i].end > start })
	return start < end && (known || len(g) < maxLines) && (i == len(taken) || taken[i].start >= end)
}

// add marks the span as claimed, and reports whether all of it was free.
func (g grants) add(s ident.Span) bool {
	free := g.free(s)
	taken, known := g[lineOf(s)]
	if !known && !free || s.Count == 0 {
		return false
	}
	start, end := s.Bounds()
	from := sort.Search(len(taken), func(i int) bool { return taken[i].end >= start })
	to := sort.Search(len(taken), func(i int) bool { return taken[i].start > end })
	if from < to {
		start, end = min(start, taken[from].start), max(end, taken[to-1].end)
	}
	taken = slices.Replace(taken, from, to, interval{start, end})
	if len(taken) > max(maxIntervals/max(len(g)/roomyLines, 1), minIntervals) {
		// Closing a gap burns some nonces and forgets no grant.
		i := cheapestGap(taken)
		taken = slices.Replace(taken, i, i+2, interval{taken[i].start, taken[i+1].end})
	}
	g[lineOf(s)] = taken
	return free
}

// cheapestGap is the interval before the oldest gap within one block, or else
// before the oldest gap. A block has one holder, so a coordinator that scatters
// its claims burns its own nonces and nobody else's (rule 15).
func cheapestGap(taken []interval) int {
	for i := range len(taken) - 1 {
		if (taken[i].end-1)/ident.MaxBlockSize == taken[i+1].start/ident.MaxBlockSize {
			return i
		}
	}
	return 0
}
