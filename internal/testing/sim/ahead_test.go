package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
)

// Machine 7 is alone at its site. Its lane is 70 ms away and its second copy 50 ms, so three trips would take 190 ms.
func TestStoringTakesNoTripAfterRatifying(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster under load")
	}
	t.Parallel()
	r := play(1, shape{4, machines, frost.FROST3}, Options{coordinators: machines}, func(w *world) {
		e := w.newEstate()
		e.cutOff(set(6))
		e.tardy(e.load(time.Second))
		_, slowest := e.tardy(e.load(2 * promise))
		w.require(slowest < 190*ms, "the slowest call took %v", slowest)
	})
	if r.Err != nil {
		t.Error(r.Err)
	}
}

// moveCoordinatorsAway puts each 12 ms further from every party, so that it sends sums ahead.
func (w *world) moveCoordinatorsAway() (sentAhead func() bool) {
	next := w.filter
	w.filter = func(pc parcel) bool {
		if pc.from().peer.IsParty() {
			return next == nil || next(pc)
		}
		w.after(12*ms, func() {
			if next == nil || next(pc) {
				pc.deliver()
			}
		})
		return false
	}
	w.run(3 * time.Second) // for the shorter trips to be forgotten
	published := tap[*wire.Publish](w)
	return func() bool {
		return slices.ContainsFunc(*published, func(p sighting[*wire.Publish]) bool { return p.m.IfRatified })
	}
}

// Only party 4 knows of the second try, which a clone of the caller has sent.
func TestNoMemberStoresAheadWhatAnotherHasNotRatified(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		sentAhead := w.moveCoordinatorsAway()
		r := w.fresh(c1)
		w.referee.Clone(r.id)
		w.sever(c1, 5, 6, 7)
		w.sever(c2, 1, 2, 3)
		w.settle()
		first, second := w.mustOffer(c1, r, 1), w.mustOffer(c2, r, 2)
		w.stallCopying()
		w.take(first)
		w.take(second)
		w.mustGiveOne(r, c1, c2)
		w.require(sentAhead(), "nothing was sent ahead")
	})
}

// Each lane ratifies its own signature, and only the canvass finds the other.
func TestNothingIsStoredAheadOfItsCanvass(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.stretch(set(1), 40*ms)
		r := w.fresh(c1) // under a stamp that seats both clones
		sentAhead := w.moveCoordinatorsAway()
		offers := []*call{w.sendTry(c1, r, ident.Try{Call: 1, Number: 1}), w.sendTry(c2, r, ident.Try{Call: 2, Number: 1})}
		w.await(offers...)
		w.require(offers[0].signed() && offers[1].signed() && offers[0].Signature != offers[1].Signature, "the sides did not both sign")
		w.take(offers[0])
		w.take(offers[1])
		w.mustGiveOne(r, c1, c2)
		w.require(sentAhead(), "nothing was sent ahead")
	})
}

// The coordinator takes its own lost links for a failover, so the members ratify the try as they sign it.
func TestATryOutlastsACoordinatorThatSawOneLane(t *testing.T) {
	known.Bug(t, "unsigned-id-ends-in-doubt", faultIn(t, func(w *world, c1, c2 *process) error {
		r := w.fresh(c1)
		w.sever(c1, 5, 6, 7)
		w.run(150 * ms)
		w.mustOffer(c1, r, 1) // which never reaches the caller
		w.kill(c1)
		w.restart(w.first(1))
		w.run(3 * time.Second)
		second := w.sendTry(c2, r, try(2))
		if w.await(second); !second.signed() {
			w.mustHaveDoubted(second)
			return fmt.Errorf("with six seats left: %w", second.Refusal)
		}
		return nil
	}))
}

// Parties 1 and 2 are beside the coordinator, and the rest on other continents.
func TestATryIsInTimeWithItsFourthParty150msAway(t *testing.T) {
	known.Bug(t, "ratifying-makes-far-calls-late", faultIn(t, func(w *world, c1, _ *process) error {
		near := func(p *process) bool { return p.peer.Party <= 2 }
		w.filter = func(pc parcel) bool {
			if near(pc.from()) == near(pc.to.owner) {
				return true
			}
			w.after(75*ms, pc.deliver)
			return false
		}
		w.run(5 * time.Second)
		w.mustCarry(1, c1)
		r, began := w.fresh(c1), w.now
		offer := w.mustOffer(c1, r, 1)
		w.take(offer)
		w.require(w.runUntil(promise, func() bool { return slices.Contains(w.given, offer) }), "the signature was not given")
		if took := w.now - began; took > promise {
			return fmt.Errorf("it took %v", took)
		}
		return nil
	}))
}
