package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// admitInVain has the last four parties admit some tries of a new request, and release nothing, as when their disks stall.
func (w *world) admitInVain(via *process, tries ...ident.Try) request {
	r := w.fresh(via)
	w.sever(via, 5, 6, 7)
	w.settle()
	w.eaten = 1 << wire.TypeReceipt
	for _, try := range tries {
		c := w.sendTry(via, r, try)
		w.await(c)
		w.require(!c.signed(), "a try was signed with no receipts")
	}
	w.eaten = 0
	w.run(5 * time.Second)
	w.mustCarry(1, via)
	return r
}

func TestACallIsSignedAfterTwoOthersHaveTimedOut(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.admitInVain(c1, ident.Try{Call: 1, Number: 2}, ident.Try{Call: 2, Number: 2})
		third := w.sendTry(c1, r, ident.Try{Call: 3, Number: 1})
		w.await(third)
		w.require(third.signed(), "it got %v", third.Refusal)
		w.take(third)
		w.require(w.runUntil(promise, func() bool { return slices.Contains(w.given, third) }), "its signature was not given")
	})
}

// A clone of the caller sent the second try, so no member can ratify the first. They rebuild it as an orphan.
func TestRepeatedHandOversDoNotPutOffAnOrphansRebuilding(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.admitInVain(c1, try(2))
		w.referee.Clone(r.id)
		first := w.mustOffer(c1, r, 1)
		w.take(first)
		for began := w.now; !w.failed(); w.run(100 * ms) {
			handed := w.handOver(c1, first)
			if w.await(handed); handed.signed() {
				return
			}
			w.require(w.now-began < 10*time.Second, "the hand-over still gets %v", handed.Refusal)
		}
	})
}
