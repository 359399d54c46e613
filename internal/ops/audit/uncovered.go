package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/verdict"
)

// No hash shows what a journal held after its last export, or before its first. Only the hosts' times bound that.

// period is in milliseconds since 1970.
type period struct{ from, until int64 }

var always = period{math.MinInt64, math.MaxInt64}

func (p period) within(o period) period { return period{max(p.from, o.from), min(p.until, o.until)} }

func (p period) String() string {
	const layout = "2006-01-02T15:04:05.000Z"
	return "from " + time.UnixMilli(p.from).UTC().Format(layout) + " until " + time.UnixMilli(p.until).UTC().Format(layout)
}

// lapse is a period of which a member's exports show nothing.
type lapse struct {
	member
	period
}

// lapses is given the period in which the cell's exports were made, and its peers' word that it was rolled back.
func (t *trail) lapses(cell period, rolledBack []rollback) (all []period) {
	slack := staleAfter.Milliseconds()
	if len(t.spans) > 0 && t.spans[0].first > 0 && t.starts[0]-cell.from > slack {
		all = append(all, period{cell.from, t.starts[0]})
	}
	for _, x := range t.tips {
		if i, _ := slices.BinarySearch(t.starts, x.exported+1); i < len(t.starts) {
			all = append(all, period{x.exported, t.starts[i]}) // the journal was lost or rolled back
		} else if cell.until-x.exported > slack {
			all = append(all, period{x.exported, cell.until})
		}
	}
	for _, r := range rolledBack {
		all = append(all, period{t.knownUntil(r), r.at})
	}
	// Of several with one start, the longest has the rest.
	slices.SortFunc(all, func(a, b period) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(b.until, a.until)) })
	return slices.CompactFunc(all, func(a, b period) bool { return a.from == b.from })
}

// knownUntil is how far the journal that a rollback ended is shown. An export counts only
// if the journal went on without it, since any other may be of a disk that was already restored.
func (t *trail) knownUntil(r rollback) (known int64) {
	for _, end := range t.ends {
		if end.run != r.Incarnation && end.at < r.at {
			known = max(known, end.at)
		}
	}
	for _, x := range t.tips {
		if x.exported < r.at && len(t.starts) > 0 && x.exported < t.starts[len(t.starts)-1] {
			known = max(known, x.exported)
		}
	}
	// Nor does a record since the last export count, which an unnoticed run may have added.
	if i, _ := slices.BinarySearch(t.exported, r.at); i > 0 {
		return min(known, t.exported[i-1])
	}
	return 0
}

// addUncovered looks for two lapses at once, since a claim is sure to be in only two journals (rule 10).
func (ts trails) addUncovered(missing *notes, asked period, absent []member) {
	cells, rolledBack := map[ident.Cell]period{}, map[member][]rollback{}
	for who, t := range ts {
		own := period{t.exported[0], t.exported[len(t.exported)-1]}
		p := cmp.Or(cells[who.cell], own)
		cells[who.cell] = period{min(p.from, own.from), max(p.until, own.until)}
		for _, r := range t.rollbacks {
			peer := member{who.cell, r.Party}
			rolledBack[peer] = append(rolledBack[peer], r)
		}
	}
	var lapses []lapse
	for who, t := range ts {
		if len(t.gaps()) > 0 {
			continue // that says more
		}
		for _, p := range t.lapses(cells[who.cell], rolledBack[who]) {
			lapses = append(lapses, lapse{who, p})
		}
	}
	slices.SortFunc(lapses, func(a, b lapse) int { return cmp.Or(a.compare(b.member), cmp.Compare(a.from, b.from)) })
	given := len(lapses)
	for _, who := range absent {
		lapses = append(lapses, lapse{who, always})
	}
	for i, a := range lapses[:given] {
		for _, b := range lapses[i+1:] {
			if both := a.within(b.period).within(asked); a.cell == b.cell && a.party != b.party && both.from < both.until {
				missing.addf(verdict.Uncovered, a.member, "neither its exports nor party %d's show what happened %v", b.party, both)
			}
		}
	}
}
