package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each scenario here is a way for one ID to get two signatures, or none.

func TestTheSameIDThroughAnotherCoordinator(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		for range 8 {
			r := w.fresh(c1)
			a := w.submit(c1, r)[0]
			w.run(w.upTo(4 * ms))
			b := w.submit(c2, r)[0]
			w.await(a, b)
			w.require(a.signed() && b.signed(), "a race was refused: %v, %v", a.Refusal, b.Refusal)
			w.mustSign(c2, r)
			r.message += " changed"
			w.mustRefuse(c2, r, service.Conflict)
			r.op = service.Lookup
			w.mustSign(c2, r)
		}
	})
}

func TestACoordinatorDiesBeforeItPublishes(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.loseResults()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.kill(c1)
		w.mustSign(c2, r)
		w.reached(VoteReported)
	})
}

// The slow member completes the first spend after the second's signature was given.
func TestADelayedSpendMeetsAHigherBallot(t *testing.T) {
	for name, outsiderDies := range map[string]bool{"after a wait": true, "on the four free seats": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				r := w.fresh(c1)
				w.loseResults()
				slow, outsider, release := w.stallOneMember(c1, r)
				if outsiderDies {
					w.kill(outsider)
				}
				w.mustSign(c2, r)
				w.eaten = 0
				release()
				w.run(20 * ms)
				c1.resume()
				w.await(slow)
				w.mustGiveOne(r, c1, c2)
			})
		})
	}
}

// stallOneMember has a coordinator send a request and pause. One member's receipts are held,
// so only the other three release. It returns a party outside the lane too.
func (w *world) stallOneMember(via *process, r request) (_ *call, outsider *process, release func()) {
	spends := tap[*wire.Spend](w)
	release = w.hold(func(pc parcel) bool { return isReceiptOf(pc, via, *spends) && pc.to.owner.peer == (*spends)[0].to })
	w.shortly(wire.TypeSpend, via.pause)
	c := w.submit(via, r)[0]
	w.run(20 * ms)
	return c, w.all(func(p *process) bool {
		return p.peer.IsParty() && !slices.ContainsFunc(*spends, func(s sighting[*wire.Spend]) bool { return s.to == p.peer })
	})[0], release
}

// Both spends complete, and the first one's shares arrive first.
func TestAHedgeRacesTheSpendThatItFollows(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.loseResults()
		spends, proposed := tap[*wire.Spend](w), tap[*wire.Propose](w)
		release, r := w.hold(func(pc parcel) bool { return pc.kind == wire.TypeShares }), w.fresh(c1)
		first := w.submit(c1, r)[0]
		w.run(20 * ms)
		w.shortly(wire.TypeSpend, release)
		w.await(first)
		w.require(first.signed(), "the hedge was refused: %v", first.Refusal)
		w.run(20 * ms)
		w.require(len(*proposed) == 4 && (*proposed)[0].m.Spend == (*spends)[0].m.Ticket, "the first spend's signature was not the only one proposed")
		w.kill(c1)
		w.mustSign(c2, r)
		w.reached(Hedged, VoteReported)
	})
}

// A late share of the first spend must not hide the vote for the second's signature.
func TestAnAbandonedAttemptCompletesLate(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.loseResults()
		spends, r := tap[*wire.Spend](w), w.fresh(c1)
		release := w.hold(func(pc parcel) bool {
			m, _ := wire.Decode(pc.encoded)
			receipt, ok := m.(*wire.Receipt)
			return ok && len(*spends) > 0 && receipt.Ticket == (*spends)[0].m.Ticket
		})
		w.mustSign(c1, r)
		w.kill(c1)
		release()
		w.run(20 * ms)
		w.mustSign(c2, r)
		w.reached(Hedged, VoteReported)
	})
}

func TestTheSameIDsGoToBothSidesOfASplit(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		before := w.fresh(c1)
		w.divide(set(1, 2, 3, 4))
		w.fork(1, w.snapshot(1).snapshot(), 2)
		w.settle()
		for _, r := range []request{before, w.fresh(c1), w.fresh(c2)} {
			a, b := w.submit(c1, r)[0], w.submit(c2, r)[0]
			w.await(a, b)
			w.require(a.signed() != b.signed(), "the sides answered %v and %v", a.Refusal, b.Refusal)
		}
	})
}

func TestAllSevenAreForked(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r := w.fresh(c2)
		w.divide(w.cluster.Everyone())
		for p := range w.cluster.Everyone().All() {
			w.fork(p, w.snapshot(p).snapshot(), 2)
		}
		w.settle()
		w.mustSign(c1, r)
		w.mustRefuse(c2, r, service.OutcomeUnknown)
		w.mustCarry(8, c1, c2)
	})
}

func TestAResultOutlivesItsStamp(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, c2 := w.open()
		signed, unsent := w.fresh(c1), w.fresh(c1)
		w.mustSign(c1, signed)
		w.settle()
		w.heal(0)
		w.heal(set(4, 5, 6, 7))
		w.settle()
		w.mustSign(c2, signed)
		w.mustDoubt(c2, unsent, set(1, 2, 3))
		w.heal(w.cluster.Everyone())
		w.run(3 * time.Second)
		w.mustRefuse(c2, unsent, service.OutcomeUnknown)
	})
}

func TestThreePartiesRefusePromptly(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.fresh(c1)
		for p := range set(1, 2, 3, 4).All() {
			w.first(p).pause()
		}
		w.mustPutOff(c1, r)
		w.first(1).resume()
		w.demandProgress(recovery)
	})
}
