package sim

import (
	"slices"
	"testing"
	"time"
)

// made is the pairs that the parties have generated in their present lives.
func (w *world) made() (pairs int) {
	for _, p := range w.parties() {
		pairs += int(p.party.Status().GeneratedTotal) * scale
	}
	return pairs
}

// Three parties come back, and every lane but one is new, empty, and nearer than that one.
func TestAReturnStartsNoRushOfRefill(t *testing.T) {
	underLoad(t, func(w *world) {
		const rate, span = 30000, 2
		w.filter = w.acrossSites
		tl := w.atScale(4, false)
		revive := w.killAll(1, 4, 6)
		tl.carry(rate, time.Second)
		before := w.made()
		revive()
		tl.carry(rate, span*time.Second)
		tl.demand(t, "as three return", 0)
		// Four parties replace what the load spends, and each of seven has a third of a core for the rest.
		needed := 4*rate*span + 7*int(span*time.Second/3/blockTime)*1024
		made := w.made() - before
		t.Logf("%d pairs made, and %d needed", made, needed)
		w.require(made <= needed*11/10, "the parties made %d pairs, and %d would have done", made, needed)

		tl.carry(rate, 20*time.Second) // 19 lanes need 32 blocks each, at 41 a second
		tl.waits = nil
		tl.carry(rate, time.Second)
		quick := 0
		for _, wait := range tl.waits {
			if wait < roundTrips[0][2] {
				quick++
			}
		}
		w.require(2*quick > len(tl.waits), "only %d of %d requests have moved to a nearer lane", quick, len(tl.waits))
	})
}

// With seats to spare a vote takes a second trip, so the old lane is then twice as slow as it was.
func TestCallsLeaveTheFarLaneSoonAfterAReturn(t *testing.T) {
	underLoad(t, func(w *world) {
		const rate = 30000
		w.filter = w.acrossSites
		tl := w.atScale(4, false)
		revive := w.killAll(1, 4, 6)
		tl.carry(rate, time.Second)
		revive()
		tl.carry(rate, time.Second)
		tl.waits = nil
		tl.carry(rate, time.Second/2)
		w.require(slices.Max(tl.waits) < 2*roundTrips[0][2], "a second after the return, a request took %v", slices.Max(tl.waits))
	})
}

// Every lane and every reserve is burned.
func TestSigningIsSoonInTimeAfterAllSevenRestart(t *testing.T) {
	underLoad(t, func(w *world) {
		const rate = 30000
		w.filter = w.acrossSites
		tl := w.atScale(4, false)
		tl.carry(rate, time.Second)
		w.killAll(1, 2, 3, 4, 5, 6, 7)()
		tl.carry(rate, 2*time.Second)
		tl.carry(0, time.Second)
		w.require(len(tl.waits) > 0 && slices.Max(tl.waits) < time.Second, "of %d signatures, one took over a second", len(tl.waits))
		tl.waits, tl.refused = nil, 0
		tl.carry(rate, 3*time.Second)
		tl.demand(t, "while all seven restock", 1)
	})
}
