package main

import (
	"fmt"
	"slices"
	"time"
)

func promptAnswers(h *history, v *verdict) {
	for _, c := range h.Calls {
		limit := prompt
		if c.Via == sdk {
			limit = sdkLimit + fast
		}
		if c.Kind != createCall && c.Kind != findCall && !c.Far && h.steady(c.Via, c.Time) && !h.did(limping, c.Via, c.Time) {
			v.require(c.Time.length() <= limit, "%v%v", c, stretch{h, c.Time})
		}
	}
}

// traffic is a class of requests. Each is judged alone, so that a large one cannot hide the misses of a small one.
type traffic string

const (
	viaJSON     traffic = "JSON"         // new IDs that were owed service
	viaBulk     traffic = "SDK"          // the same
	repeats     traffic = "repeats"      // retries, races and lookups in a calm
	jsonRetries traffic = "JSON retries" // repeated requests to sign that were owed service, whatever else had failed
	sdkRetries  traffic = "SDK retries"  // the same
	races       traffic = "JSON races"   // one new ID, sent through every coordinator at once, if it was owed service
	abandoned   traffic = "abandoned"    // lookups in a calm of an unsigned ID, some caller of which stopped waiting
)

func (t traffic) has(h *history, c *call) bool {
	switch {
	case t == viaJSON || t == viaBulk:
		return c.owed && (c.Via == sdk) == (t == viaBulk)
	case c.Fresh || c.FollowUp || c.Far || c.Earns != "" || c.Code == withdrawn:
		return false
	case c.isLookup() && h.signedBefore(c) == nil && slices.ContainsFunc(h.byID[c.ID], func(o *call) bool { return o.Code == withdrawn }):
		return t == abandoned && h.faultless(c.Time)
	case t == abandoned:
		return false
	case t == repeats:
		return (c.Kind == signCall || c.Kind == cancelCall || c.isLookup()) && h.faultless(span{c.Due, c.Time.To})
	}
	if t == races {
		return c.Racing && h.owed(c.Via, c.Time)
	}
	owed := h.owed
	if h.signedBefore(c) != nil {
		owed = h.owedAnswers
	}
	return c.repeat && c.Due == c.Time.From && (c.Via == sdk) == (t == sdkRetries) && owed(c.Via, c.Time)
}

// wait counts from the schedule. A race's job may first have waited for a stamp from another coordinator,
// which was frozen, so under faults a race counts from its sending.
func (t traffic) wait(c *call) time.Duration {
	if t == races {
		return c.Time.length()
	}
	return c.Time.To - c.Due
}

// missed reports whether a request was late or went without. A repeat may rightly get a final refusal, or doubt that has
// a cause. The SDK then goes on until its deadline, so only JSON calls show how soon that doubt was told.
func (t traffic) missed(c *call) bool {
	if c.rightlyInDoubt {
		return c.Via != sdk && t.wait(c) > fast
	}
	return t.wait(c) > fast || c.Fresh && !c.signed() || !c.Code.final() && (c.Code != retry || !c.scarce)
}

// doubtHasCause reports whether the record shows why the parties in reach could give a repeat no final answer.
func (h *history) doubtHasCause(c *call) bool {
	life := span{h.born(c.ID), c.Time.To}
	if s := h.signedBefore(c); s != nil {
		return h.mayBeLost(s, c.Time.To) || h.mayBeOutOfReach(s, c) || !h.faultless(c.Time) && h.mayDoubt(s, c)
	}
	rivals := map[subject]bool{}
	for _, o := range h.byID[c.ID] {
		if o.Kind == signCall && o.Time.From < c.Time.To {
			rivals[o.subject()] = true
		}
	}
	closing := life.length() >= leastLife-handedOut
	return closing || !h.faultless(life) || len(rivals) > 1 || len(rivals) == 1 && h.sent(cancelCall, c.ID, c.Time.To)
}

// tally is how the requests that were due in some span fared.
type tally struct {
	Time         span
	owed, missed int
	slowest, lag time.Duration
}

func (t *tally) add(c *call, class traffic) {
	if t.Time.From <= c.Due && c.Due < t.Time.To {
		t.owed, t.slowest, t.lag = t.owed+1, max(t.slowest, class.wait(c)), max(t.lag, c.Lag)
		if class.missed(c) {
			t.missed++
		}
	}
}

func (t tally) percent() float64 { return 100 * float64(t.missed) / float64(max(t.owed, 1)) }

// count tallies each of the spans.
func (t traffic) count(h *history, spans []span) []tally {
	tallies := make([]tally, len(spans))
	for i, s := range spans {
		tallies[i].Time = s
	}
	for _, c := range h.Calls {
		if t.has(h, c) {
			for i := range tallies {
				tallies[i].add(c, t)
			}
		}
	}
	return tallies
}

// windows are the spans in which 99% must be fast.
func (h *history) windows() (spans []span) {
	if len(h.Calls) == 0 {
		return nil
	}
	end := h.Calls[len(h.Calls)-1].Time.To
	for from := time.Duration(0); from == 0 || from+window <= end+time.Second; from += time.Second {
		spans = append(spans, span{from, from + window})
	}
	return spans
}

func (t traffic) fastWithFour(h *history, v *verdict) {
	for _, w := range t.count(h, h.windows()) {
		if w.owed > 0 {
			v.require(100*w.missed <= w.owed, "%d of %d missed from %v", w.missed, w.owed, w.Time.From)
		}
	}
}

// slowDisksCostNothing judges the time of each slow disk by itself.
func slowDisksCostNothing(h *history, v *verdict) {
	var spans []span
	for _, f := range h.Faults {
		if f.Kind == dragged && !slices.Contains(spans, f.Time) {
			spans = append(spans, f.Time)
		}
	}
	for _, w := range append(viaJSON.count(h, spans), viaBulk.count(h, spans)...) {
		if w.owed > 0 {
			v.require(100*w.missed <= w.owed, "%d of %d missed from %v", w.missed, w.owed, w.Time.From)
		}
	}
}

// quickRecovery demands a signature in every second for which service was owed, the first such second included.
func quickRecovery(h *history, v *verdict) {
	asked, signed, last := map[scene]int{}, map[scene]bool{}, map[scene]*call{}
	for _, c := range h.Calls {
		if s := sceneOf(c.Via, c.Due); c.owed {
			asked[s]++
			signed[s], last[s] = signed[s] || c.signed(), c
		}
	}
	for s, count := range asked {
		if count >= 10 {
			v.require(signed[s], "%v signed none of %d, such as %v%v", s, count, last[s], stretch{h, span{s.at, s.at + time.Second}})
		}
	}
}

// promptParties demands that doubt calls no party unheard while nothing is wrong.
func promptParties(h *history, v *verdict) {
	for _, c := range h.Calls {
		if len(c.Unheard) > 0 {
			v.require(!h.faultless(c.Time), "nothing was wrong: %v", c)
		}
	}
}

func rarelyUnknown(h *history, v *verdict) {
	for _, t := range []traffic{viaJSON, viaBulk} {
		owed, unknown := 0, []*call{}
		for _, c := range h.Calls {
			if t.has(h, c) {
				if owed++; c.unclear() {
					unknown = append(unknown, c)
				}
			}
		}
		if owed > 0 {
			v.require(10_000*len(unknown) < owed, "%d of %d, such as %v", len(unknown), owed, unknown[:min(len(unknown), 1)])
		}
	}
}

// keysFound demands that four parties are enough to read keys.
func keysFound(h *history, v *verdict) {
	owed, refused := 0, []*call{}
	for _, c := range h.Calls {
		if c.Kind == findCall && h.owedAnswers(c.Via, c.Time) {
			if owed++; c.Code != served {
				refused = append(refused, c)
			}
		}
	}
	if owed > 0 {
		v.require(100*len(refused) <= owed, "%d of %d, such as %v", len(refused), owed, refused[:min(len(refused), 3)])
	}
}

func trueReadiness(h *history, v *verdict) {
	fared := map[scene]tally{}
	for _, c := range h.Calls {
		if c.Fresh && c.Via != sdk {
			t := fared[sceneOf(c.Via, c.Due)]
			t.Time.To = never
			t.add(c, viaJSON)
			fared[sceneOf(c.Via, c.Due)] = t
		}
	}
	for _, p := range h.Probes {
		if owed := h.owed(p.Via, p.Time); owed || parties-h.away(p.Time) < threshold {
			s := sceneOf(p.Via, p.Time.From)
			v.require(p.Ready == owed, "%v is ready=%v, saying %s; of its new IDs in that second, %d of %d missed%v",
				s, p.Ready, p.Text, fared[s].missed, fared[s].owed, stretch{h, p.Time})
		}
	}
}

func gentleRestarts(h *history, v *verdict) {
	for _, c := range h.Calls {
		for _, e := range h.Episodes {
			// Restarts come so fast that no four parties count as steady, so this does not ask what was owed.
			if c.Fresh && e.Gentle.covers(span{c.Due, c.Time.To}) && h.steady(c.Via, span{c.Due, c.Time.To}) {
				v.require(c.signed() || c.Code == conflict, "%v%v", c, stretch{h, c.Time}) // trueRefusals judges conflict
			}
		}
	}
}

// stretch prints what went on in a span: the last episode to have begun, and the weather.
type stretch struct {
	*history
	span
}

func (s stretch) String() string {
	name := "no fault yet"
	for _, e := range s.Episodes {
		if e.Time.From <= s.To {
			if name = "during " + e.Name; e.Healed < s.From {
				name = fmt.Sprintf("%.1fs after %s", (s.From - e.Healed).Seconds(), e.Name)
			}
		}
	}
	return fmt.Sprintf(" (%s; %v)", name, s.weatherIn(s.span))
}
