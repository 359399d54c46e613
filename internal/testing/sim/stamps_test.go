package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A member that is cut off as a result is published holds the name for as long as the stamp lives.
func TestALookupEndsThoughAMemberMissedTheResult(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r, replies := w.fresh(c1), tap[*wire.Shares](w)
		w.hold(func(pc parcel) bool {
			return informs(pc) && pc.kind != wire.TypeOrphans && pc.to.owner == (*replies)[0].from
		})
		signature := w.mustSign(c1, r)
		w.settle()
		w.require(w.mustSign(c1, lookupOf(r)) == signature, "a lookup gave another signature")

		w.rewrite(w.cluster.Everyone(), func(message wire.Message) { // as if all were short of room
			if m, ok := message.(*wire.Findings); ok {
				for i := range m.Findings {
					m.Findings[i].Result = nil
				}
			}
		})
		w.mustRefuse(c1, lookupOf(r), service.MessageDropped)
	})
}

// slowToSeat has some parties answer everything but a request for a seat in a stamp.
func (w *world) slowToSeat(parties ident.PartySet) (end func()) {
	return w.hold(func(pc parcel) bool {
		return pc.kind == wire.TypeSeatOpened && !pc.to.owner.peer.IsParty() && parties.Has(pc.from().peer.Party)
	})
}

func TestASlowMomentDoesNotNarrowTheStamp(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.slowToSeat(set(5, 6, 7))
		asked := tap[*wire.Join](w)
		w.require(w.runUntil(time.Minute, func() bool {
			return slices.ContainsFunc(*asked, func(s sighting[*wire.Join]) bool { return s.from == c1 })
		}), "the stamp is never renewed")
		w.run(time.Second)
		r := w.fresh(c1)
		w.killAll(1, 2, 3)
		w.settle()
		w.mustSign(c1, r)
	})
}

func TestAStampIsRenewedWithoutPartiesThatGiveNoSeat(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		old, end := w.fresh(c1), w.slowToSeat(set(5, 6, 7))
		w.run(25 * time.Second) // a party may drop its seat after 30
		unseated := c1.coordinator.Local().Unseated
		w.require(w.fresh(c1).id.Stamp != old.id.Stamp, "the stamp is about to close, and still handed out")
		w.require(slices.Equal(unseated, []int{5, 6, 7}), "the status says that %v have no seat", unseated)
		end()
		w.run(3 * time.Second)
		w.require(c1.coordinator.Local().Unseated == nil, "the parties are still left out")
	})
}

// Party 7 beats and gives seats, but cannot reach its peers, and so answers no question.
func TestAPartyThatStaysUnreadyGetsNoSeatUntilItIsReady(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.sever(w.restart(w.first(7)), 1, 2, 3, 4, 5, 6)
		w.run(5 * time.Second)
		w.mustDoubt(c1, cancelOf(w.fresh(c1)), set(7))
		w.run(6 * time.Second)
		r := w.fresh(c1)
		w.mustRefuse(c1, lookupOf(r), service.NotFound)
		w.mustRefuse(c1, cancelOf(r), service.NeverSigned)
		w.run(10 * time.Second)
		w.require(w.fresh(c1).id.Stamp == r.id.Stamp, "it keeps opening stamps")
		w.cuts = nil
		w.run(4 * time.Second)
		w.require(c1.coordinator.Local().Unseated == nil, "the party is still left out")
	})
}

// Parties 1 to 4 beat and give seats, as those of a successor do that has no keys.
func TestNoStampIsGivenWhileFewerThanFourPartiesAreReady(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		for p := range set(1, 2, 3, 4).All() {
			w.sever(w.restart(w.first(p)), 1, 2, 3, 4, 5, 6, 7)
		}
		w.run(15 * time.Second)
		_, given := c1.coordinator.Stamp()
		w.require(!given && c1.coordinator.Local().Unseated == nil, "a stamp is given, or leaves out parties")
		w.cuts = nil
		w.require(w.insistOn(c1, w.fresh(c1)).signed(), "its first stamp does not sign")
	})
}

// Three parties are far away, so their links come up last.
func TestACoordinatorsFirstStampSeatsEveryParty(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		c1 = w.restart(c1)
		w.sever(c1, 5, 6, 7)
		w.after(250*ms, func() { w.cuts = nil })
		r := w.fresh(c1)
		w.restart(w.first(1))
		w.settle()
		w.mustSign(c2, r)
	})
}

func TestAStampThatMayHaveClosedIsNotHandedOut(t *testing.T) {
	for name, leave := range map[string]func(*world, *process){
		"after a cut":   func(w *world, c1 *process) { w.sever(c1, 1, 2, 3, 4, 5, 6, 7) },
		"after a pause": func(_ *world, c1 *process) { c1.pause() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				w.tuning.StampLife = 30 * time.Second
				c1, _ := w.open()
				old := w.fresh(c1)
				leave(w, c1)
				w.run(32 * time.Second)
				w.cuts = nil
				w.after(0, c1.resume)
				for range 3000 {
					stamp, ok := c1.coordinator.Stamp()
					w.require(!ok || stamp != old.id.Stamp, "the closed stamp is handed out")
					w.run(ms)
				}
				w.mustSign(c1, w.fresh(c1))
			})
		})
	}
}

func TestAPartyWithinTheLongestTripGetsASeat(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		for far := w.first(7); far.lag < 225*ms; w.run(300 * ms) {
			far.lag += 25 * ms
		}
		w.run(30 * time.Second)
		w.require(c1.coordinator.Local().Unseated == nil, "parties %v have no seat", c1.coordinator.Local().Unseated)
		w.killAll(4, 5, 6)
		w.settle()
		asked := tap[*wire.Spend](w)
		w.insistOn(c1, w.fresh(c1))
		w.require(len(*asked) > 0, "the client was never accepted")
	})
}
