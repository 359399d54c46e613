package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/trust/manifest"
)

// No hash shows what a journal held after its last export, or before its first. Only the hosts' times bound that.

// period is in milliseconds since 1970.
type period struct{ from, until int64 }

var always = period{math.MinInt64, math.MaxInt64}

func (p period) within(o period) period { return period{max(p.from, o.from), min(p.until, o.until)} }

func (p period) String() string {
	const layout = "2006-01-02T15:04:05.000Z"
	until := "until " + time.UnixMilli(p.until).UTC().Format(layout)
	if p.from == always.from {
		return until
	}
	return "from " + time.UnixMilli(p.from).UTC().Format(layout) + " " + until
}

// lapse is a period of which a member's exports show nothing.
type lapse struct {
	member
	period
}

// scope is what some exports are expected to cover.
type scope struct {
	asked   period
	absent  []member
	running []manifest.Cell // whose exports should go on as long as any
	ended   []ident.Cell    // whose exports need not reach the time asked for
	events  bool            // are asked for, and not signatures
}

// due is the period that a cell's exports should cover, and the part of it that each of them must. Parties
// export at different moments, which is no lapse unless that very time is asked for. A cell that has ended did so when it was last active.
func (s *scope) due(cell ident.Cell, exported period, newest, active int64) (should, must period) {
	ended := slices.Contains(s.ended, cell)
	should = exported
	if ended {
		should.until = min(should.until, active)
	} else if slices.ContainsFunc(s.running, func(c manifest.Cell) bool { return c.Number == cell }) {
		should.until = newest
	}
	must = period{should.from + staleAfter.Milliseconds(), should.until - staleAfter.Milliseconds()}
	if s.asked != always { // a search up to a time is of all before it
		should.from, must.from = s.asked.from, s.asked.from
	}
	if s.asked.until != always.until {
		if !ended {
			should.until = s.asked.until
		}
		must.until = should.until
	}
	return should, must
}

// lapses is given what is due of its cell, and its peers' word that it was rolled back.
func (t *trail) lapses(should, must period, rolledBack []rollback) (all []period) {
	if len(t.spans) > 0 && t.spans[0].first > 0 && t.starts[0] > must.from {
		all = append(all, period{should.from, t.starts[0]})
	}
	for _, x := range t.tips {
		if i, _ := slices.BinarySearch(t.starts, x.exported+1); i < len(t.starts) {
			all = append(all, period{x.exported, t.starts[i]}) // the journal was lost or rolled back
		} else if x.exported < must.until {
			all = append(all, period{x.exported, should.until})
		}
	}
	for _, r := range rolledBack {
		if p, some := t.lost(r); some {
			all = append(all, p)
		}
	}
	// Of several with one start, the longest has the rest.
	slices.SortFunc(all, func(a, b period) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(b.until, a.until)) })
	return slices.CompactFunc(all, func(a, b period) bool { return a.from == b.from })
}

// lost is the period whose claims a rollback took, unless the exports have all that the peer had been shown.
// It goes by the claims of that run and earlier ones, since any other record, and any export, may be of a disk that was already restored.
func (t *trail) lost(r rollback) (_ period, some bool) {
	before := slices.DeleteFunc(slices.Clone(t.ends), func(end runEnd) bool { return r.Of(end.run) || end.at > r.at })
	var claimedAt int64
	for _, end := range before {
		if r.ShownBy(end.run) || end.claimedAt <= r.at-r.Age.Milliseconds() {
			claimedAt = max(claimedAt, end.claimedAt)
		}
	}
	return period{claimedAt, r.at}, !slices.ContainsFunc(before, func(end runEnd) bool {
		return end.length == r.Length && end.at >= claimedAt || end.length > r.Length && r.ShownBy(end.run)
	})
}

// ends is the time after which two of each cell's parties have made no export.
func (ts trails) ends(absent []member) map[ident.Cell]time.Time {
	last := map[ident.Cell][]int64{}
	for who, t := range ts {
		last[who.cell] = append(last[who.cell], t.exported[len(t.exported)-1])
	}
	ends := map[ident.Cell]time.Time{}
	for cell, times := range last {
		slices.Sort(times)
		if !slices.ContainsFunc(absent, func(who member) bool { return who.cell == cell }) {
			times = times[min(1, len(times)-1):]
		}
		ends[cell] = time.UnixMilli(times[0]).UTC()
	}
	return ends
}

// begins is the time of the latest start among a cell's chains that lack their first groups.
func (ts trails) begins() map[ident.Cell]time.Time {
	begins := map[ident.Cell]time.Time{}
	for who, t := range ts {
		if len(t.spans) > 0 && t.spans[0].first > 0 && time.UnixMilli(t.starts[0]).After(begins[who.cell]) {
			begins[who.cell] = time.UnixMilli(t.starts[0]).UTC()
		}
	}
	return begins
}

// lastActive is the time of the last claim, or for events, of the last record of any kind.
func (t *trail) lastActive(events bool) (at int64) {
	for _, end := range t.ends {
		if at = max(at, end.claimedAt); events {
			at = max(at, end.at)
		}
	}
	return at
}

// addUncovered looks for two lapses at once, since a claim is sure to be in only two journals (rule 10).
func (ts trails) addUncovered(missing *notes, s *scope, whole trails) {
	var newest int64
	cells, rolledBack := map[ident.Cell]period{}, map[member][]rollback{}
	active := map[ident.Cell]int64{}
	for who, t := range ts {
		active[who.cell] = max(active[who.cell], t.lastActive(s.events))
		own := period{t.exported[0], t.exported[len(t.exported)-1]}
		newest = max(newest, own.until)
		p := cmp.Or(cells[who.cell], own)
		cells[who.cell] = period{min(p.from, own.from), max(p.until, own.until)}
		for _, r := range t.rollbacks {
			peer := member{who.cell, r.Party}
			rolledBack[peer] = append(rolledBack[peer], r)
		}
	}
	var lapses []lapse
	for who, t := range whole {
		should, must := s.due(who.cell, cells[who.cell], newest, active[who.cell])
		for _, p := range t.lapses(should, must, rolledBack[who]) {
			lapses = append(lapses, lapse{who, p})
		}
	}
	slices.SortFunc(lapses, func(a, b lapse) int { return cmp.Or(a.compare(b.member), cmp.Compare(a.from, b.from)) })
	given := len(lapses)
	for _, who := range s.absent {
		lapses = append(lapses, lapse{who, always})
	}
	for i, a := range lapses[:given] {
		for _, b := range lapses[i+1:] {
			if both := a.within(b.period).within(s.asked); a.cell == b.cell && a.party != b.party && both.from < both.until {
				missing.addf(verdict.Uncovered, a.member, "neither its exports nor party %d's show what happened %v", b.party, both)
			}
		}
	}
}
