package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/verdict"
)

// trail is what one member's exports cover. Add them all, lay it, and then let it meet their groups.
type trail struct {
	earliest  header // of the export that was meant to begin first
	spans     []span
	exported  []int64                 // the times of its exports
	rollbacks []rollback              // of its peers
	starts    []int64                 // of its spans, and of the party's runs in them
	ends      []runEnd                // likewise
	unmet     map[ident.Digest]uint64 // the groups that spans follow, by hash, until they are met
	tips      map[ident.Digest]tip    // the groups on which exports end, until one that follows is met
}

type tip struct {
	number   uint64
	exported int64 // when it was last known to end the journal
}

type trails map[member]*trail

func (ts trails) add(h header, covered *spanner) {
	who := member{h.Cell, h.Party}
	t, at := ts[who], h.Started.UnixMilli()
	if h.Copy {
		if len(covered.ends) == 0 {
			return
		}
		at = covered.ends[len(covered.ends)-1].at
	}
	if t == nil {
		t = &trail{earliest: h, unmet: map[ident.Digest]uint64{}, tips: map[ident.Digest]tip{}}
		ts[who] = t
	}
	if h.After < t.earliest.After {
		t.earliest = h
	}
	t.exported = append(t.exported, at)
	t.rollbacks = append(t.rollbacks, covered.rollbacks...)
	t.spans = append(t.spans, covered.spans...)
	t.starts = append(t.starts, covered.starts...)
	t.ends = append(t.ends, covered.ends...)
	var last span // stays zero for a journal that is empty
	for _, last = range covered.spans {
		if last.first > 0 {
			t.unmet[last.previous] = last.first - 1
		}
	}
	// The clock may have stepped back since a run began, which must not pass for a later one.
	t.tips[last.hash] = tip{last.last, slices.Max(append([]int64{at, t.tips[last.hash].exported}, covered.starts...))}
}

// lay sorts the spans, and joins those that touch, as the exports of a series do.
func (t *trail) lay() {
	slices.SortFunc(t.spans, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	slices.Sort(t.starts)
	slices.Sort(t.exported)
	for _, s := range t.spans {
		t.meet(s.previous, s.hash)
		if s.last > s.first {
			t.meet(s.firstHash, s.beforeLast)
		}
	}
}

// meet notes that some export has a group that follows one hash, and a group that has the other.
func (t *trail) meet(followed, held ident.Digest) {
	delete(t.tips, followed)
	delete(t.unmet, held)
}

// seeksIn reports whether a span may hold a group that the trail has yet to meet.
func (t *trail) seeksIn(s span) bool {
	inside := func(number uint64) bool { return s.first <= number && number < s.last }
	return slices.ContainsFunc(slices.Collect(maps.Values(t.unmet)), inside) ||
		slices.ContainsFunc(slices.Collect(maps.Values(t.tips)), func(x tip) bool { return inside(x.number) })
}

// lostStart tells exports that were meant to begin earlier from a window that begins where it was asked to.
func (t *trail) lostStart() bool { return len(t.spans) > 0 && t.earliest.After < t.spans[0].first }

// gaps leaves out those that had ended before a time.
func (t *trail) gaps(since int64) (details []string) {
	if t.lostStart() && t.spans[0].begun >= since {
		details = append(details, fmt.Sprintf(gapFormat, t.earliest.After, t.spans[0].first-1))
	}
	var f gapFinder
	for _, s := range t.spans {
		_, unmet := t.unmet[s.previous]
		if detail := f.next(s, !unmet); detail != "" && s.begun >= since {
			details = append(details, detail)
		}
	}
	return details
}

// addMissing is the one judgement of what exports leave out. It notes every gap, and each part of a period that two of a cell's parties leave out.
func (ts trails) addMissing(missing *notes, s *scope) {
	whole := maps.Clone(ts)
	for _, who := range slices.SortedFunc(maps.Keys(ts), member.compare) {
		for _, detail := range ts[who].gaps(s.asked.from) {
			delete(whole, who) // its gap says more than its lapses would
			missing.addf(verdict.Gap, who, "%s", detail)
		}
	}
	missing.addAbsent(s.absent)
	ts.addUncovered(missing, s, whole)
}
