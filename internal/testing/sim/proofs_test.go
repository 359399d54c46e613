package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// In each scenario here the replies look like a proof, and are not one (rule 31).

// seatLate has a coordinator hand out a stamp whose Join has yet to reach parties 5 to 7.
func (w *world) seatLate(via *process) (r request, release func()) {
	old := w.fresh(via).id.Stamp
	release = w.hold(func(pc parcel) bool {
		return pc.kind == wire.TypeJoin && pc.from() == via && pc.to.owner.peer.Party >= 5
	})
	w.require(w.runUntil(time.Minute, func() bool {
		stamp, ok := via.coordinator.Stamp()
		return ok && stamp != old
	}), "no stamp was opened")
	return w.fresh(via), release
}

func TestASeatThatJoinedLateIsUsedByACoordinatorThatAskedTooSoon(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r, release := w.seatLate(c1)
		w.mustSign(c2, r)
		w.mustSign(c2, cancelOf(r)) // which asks all seven
		w.run(50 * ms)
		release()
		for p := range set(1, 2, 3).All() {
			w.restart(w.first(p))
		}
		w.run(3 * time.Second)
		r.id.Name += " and another"
		w.mustSign(c2, r)
	})
}

// The four seats that had joined are gone. The other three would store what is published once they have.
func TestASeatThatHasYetToJoinDoesNotCountAsClosed(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r, _ := w.seatLate(c1)
		w.kill(c1)
		for p := range set(1, 2, 3, 4).All() {
			w.restart(w.first(p))
		}
		w.run(time.Second)
		w.mustDoubt(c2, r, set(5, 6, 7))
		w.run(3 * time.Second)
		w.mustRefuse(c2, r, service.OutcomeUnknown)
	})
}

// Party 7's seat is asked about through a copy that has none.
func TestACopyDoesNotSpeakForAProcessThatIsInReach(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.closedID(c1)
		twin := w.fork(7, w.snapshot(7).snapshot(), 0)
		w.run(3 * time.Second)
		w.mustDoubt(c1, r, set(7))
		w.kill(twin)
		w.run(4 * time.Second)
		w.mustRefuse(c1, r, service.OutcomeUnknown)
	})
}

// The signature reaches one member, and its caller is told to retry. Another member restarts.
func TestThePausedSeatThatAloneHasASignatureIsAwaited(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		w.awayFor(set(5, 6, 7), func() {
			w.filter = func(pc parcel) bool {
				return pc.kind != wire.TypeCopy && (!informs(pc) && pc.kind != wire.TypePropose && pc.kind != wire.TypePublish || pc.to.owner.peer.Party == 1)
			}
			w.mustRefuse(c1, r, service.Retry)
		})
		w.kill(c1)
		w.first(1).pause()
		w.restart(w.first(2))
		w.filter = nil
		w.run(40 * time.Second)
		for _, asked := range []request{cancelOf(r), r, lookupOf(r), matchOf(r)} {
			w.mustDoubt(c2, asked, set(1))
		}
		w.first(1).resume()
		w.run(3 * time.Second)
		w.mustSign(c2, cancelOf(r))
	})
}

func TestALookupByIDWaitsForAPausedHolder(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		w.withoutStubs()
		r := w.signedByFour(c1, set(1, 2, 3, 4))
		w.heal(w.cluster.Everyone())
		w.run(3 * time.Second)
		w.first(4).pause()
		w.run(40 * time.Second)
		w.mustDoubt(c1, lookupOf(r), set(4))
		w.first(4).resume()
		w.run(3 * time.Second)
		w.mustSign(c1, lookupOf(r))
	})
}

// Three seats have admitted a request, and the stamp has six.
func TestCrossedCancelsBothSayNeverSigned(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		w.restart(w.first(7))
		w.sever(c1, 5, 6, 7)
		w.settle()
		w.filter = func(pc parcel) bool {
			return pc.from() != c1 || pc.kind == wire.TypeBeat || pc.to.owner.peer.Party <= 3
		}
		w.mustRefuse(c1, r, service.Retry)
		w.kill(c1)
		w.settle()
		w.mustRefuse(c2, cancelOf(changed(r)), service.NeverSigned)
		w.mustRefuse(c2, cancelOf(r), service.NeverSigned)
		w.mustRefuse(c2, r, service.Cancelled)
	})
}

// A member is gone, and only the coordinator knows that its ballot never proposed. No age shows that it has forgotten.
func TestALookupNeverGivesUpAnIDThatItsCallCanStillSign(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r, member := w.lapsed(c1)
		w.kill(member)
		for range 3 {
			w.run(15 * time.Second)
			w.eaten = 1 << wire.TypeSpend
			w.mustRefuse(c1, r, service.Retry)
			w.eaten = 0
			w.mustDoubt(c2, lookupOf(r), set(member.peer.Party))
		}
		w.mustSign(c1, r)
	})
}

// Three signers lose the message in a power cut, and the fourth comes back on an old disk. Its own disk has the message.
func TestAMessageIsNotCalledDroppedWhileASignersDiskIsMissing(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r, replies := w.fresh(c1), tap[*wire.Shares](w)
		w.mustSign(c1, r)
		w.run(100 * ms)
		for _, reply := range (*replies)[:3] {
			reply.from.disk.LoseUnsynced(nil)
			w.restart(reply.from)
		}
		w.run(3 * time.Second)
		last := (*replies)[3].from.peer.Party
		own := w.snapshot(last)
		w.replace(last, w.snapshots[last][0])
		w.run(3 * time.Second)
		w.mustRefuse(c1, lookupOf(r), service.MessageNeeded)
		w.replace(last, own)
		w.run(3 * time.Second)
		w.mustSign(c1, lookupOf(r))
	})
}

// Doubt lets a caller give its ID up, which is of no use while the parties that have not looked could sign.
func TestNoIDIsCalledInDoubtOnTheWordOfThree(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.closedID(c1)
		for _, unread := range []ident.PartySet{set(1, 2, 3), set(1, 2, 3, 4)} {
			w.rewrite(unread, finding(wire.Finding{Verdict: wire.Unread}))
			c := w.ask(c1, cancelOf(r))
			w.require(!c.final() && c.inDoubt() == (unread.Len() == 3), "with %v unread, the cancel got %v", unread, c.Refusal)
		}
	})
}

// The stamp has four seats left, and all answer the coordinator. New IDs are signed.
func TestAnIDIsInDoubtWhileItsSeatsCannotSignTogether(t *testing.T) {
	for name, spoil := range map[string]func(*world){
		"two cannot reach each other": func(w *world) { w.sever(w.first(1), 2) },
		"one's disk has failed":       func(w *world) { w.first(1).step(func(p *process) { p.disk.FailSyncs(errSync) }) },
	} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				signed, r := w.fresh(c1), w.fresh(c1)
				w.mustSign(c1, signed)
				w.settle()
				for p := range set(5, 6, 7).All() {
					w.restart(w.first(p))
				}
				w.run(3 * time.Second)
				spoil(w)
				w.ask(c1, r)
				w.run(4 * time.Second)
				r.id.Name += " and another"
				w.mustCarry(1, c1, c2)
				w.mustHaveDoubted(w.ask(c1, r))
				w.mustSign(c2, signed)
				w.heal(w.cluster.Everyone())
				w.run(5 * time.Second)
				w.mustSign(c1, r)
			})
		})
	}
}

// Two signers end before they have the result, and its publication to the parties that did not sign is late.
func TestALookupByIDWaitsForOpenSeatsThatMayYetGetTheResult(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.withoutStubs()
		r := w.fresh(c1)
		replies := tap[*wire.Shares](w)
		release := w.hold(func(pc parcel) bool {
			return informs(pc) && pc.to.owner != (*replies)[0].from && pc.to.owner != (*replies)[1].from
		})
		signature := w.mustSign(c1, r)
		for _, reply := range (*replies)[2:4] {
			w.restart(reply.from)
		}
		w.run(3 * time.Second)
		w.mustDoubt(c2, lookupOf(r), 0)
		release()
		w.settle()
		w.require(w.mustSign(c2, lookupOf(r)) == signature, "the lookup gave another signature")
	})
}
