package sim

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
)

// Each scenario here is an open bug, in which a final answer comes too soon or never.

// faultIn runs the scenario of an open bug, and returns the fault that it saw.
func faultIn(t *testing.T, script func(w *world, c1, c2 *process) error) (fault error) {
	t.Helper()
	if testing.Short() {
		t.Skip("a scenario runs in one goroutine, and takes long under the race detector")
	}
	t.Parallel()
	if err := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		fault = script(w, c1, c2)
	}).Err; err != nil {
		t.Fatal(err)
	}
	return fault
}

// wrongly is a fault if a call was refused with the code.
func wrongly(c *call, code service.Code) error {
	if c.Refusal != nil && c.Refusal.Code == code {
		return c.Refusal
	}
	return nil
}

// insistOn sends a request some times, or until it gets a final answer.
func (w *world) insistOn(via *process, r request) (last *call) {
	for range 10 {
		if last = w.ask(via, r); last.final() {
			break
		}
	}
	return last
}

func changed(r request) request {
	r.message += " changed"
	return r
}

// signedByFour has a request signed and stored while only the given parties are up.
func (w *world) signedByFour(via *process, parties ident.PartySet) request {
	w.heal(parties)
	w.settle()
	r := w.fresh(via)
	w.mustSign(via, r)
	w.settle()
	return r
}

func TestACancelWaitsForAPausedSeat(t *testing.T) {
	known.Bug(t, "cancel-gives-up-on-paused-seat", faultIn(t, func(w *world, c1, _ *process) error {
		r := w.fresh(c1)
		w.lastFour()
		w.heal(w.cluster.Everyone())
		w.first(4).pause()
		w.settle()
		early := w.ask(c1, cancelOf(r))
		w.first(4).resume()
		w.settle()
		w.mustRefuse(c1, cancelOf(r), service.NeverSigned)
		return wrongly(early, service.OutcomeUnknown)
	}))
}

func TestACancelWaitsForASignatureThatIsOnItsWay(t *testing.T) {
	known.Bug(t, "cancel-unknown-just-after-signature", faultIn(t, func(w *world, c1, c2 *process) error {
		w.sever(c1, 5, 6, 7)
		w.sever(c2, 1)
		w.settle()
		offer := w.mustOffer(c1, w.fresh(c1), 1)
		early := w.ask(c2, cancelOf(offer.request))
		w.take(offer)
		w.settle()
		w.mustSign(c2, cancelOf(offer.request))
		return wrongly(early, service.OutcomeUnknown)
	}))
}

func TestACancelThatOvertakesAMemberSaysNeverSigned(t *testing.T) {
	known.Bug(t, "cancel-race-ends-in-doubt", faultIn(t, func(w *world, c1, c2 *process) error {
		r := w.fresh(c1)
		w.stallOneMember(c1, r)
		return wrongly(w.insistOn(c2, cancelOf(r)), service.OutcomeUnknown)
	}))
}

func TestAnIDThatWasCalledCancelledIsNotSigned(t *testing.T) {
	known.Bug(t, "cancelled-then-signed", faultIn(t, func(w *world, c1, c2 *process) error {
		r := w.fresh(c1)
		w.divide(set(1, 2, 3, 4))
		w.fork(1, w.snapshot(1).snapshot(), 2)
		w.run(32 * time.Second)
		w.ask(c2, cancelOf(r))
		refused := w.ask(c2, r)
		w.mustSign(c1, r)
		return wrongly(refused, service.Cancelled)
	}))
}

func TestAChangedMessageIsNotSentOnWhileTheFirstCanBeSigned(t *testing.T) {
	known.Bug(t, "changed-message-told-new-id", faultIn(t, func(w *world, c1, c2 *process) error {
		r := w.fresh(c1)
		w.restart(w.first(7))
		w.sever(c1, 5, 6, 7)
		w.settle()
		w.filter = func(pc parcel) bool {
			return pc.kind != wire.TypeInquiry && (pc.kind != wire.TypeSpend || pc.to.owner.peer.Party != 4)
		}
		w.mustRefuse(c1, r, service.Retry)
		w.filter = nil
		w.first(4).pause()
		w.settle()
		told := w.insistOn(c2, changed(r))
		w.first(4).resume()
		w.settle()
		w.mustSign(c1, r)
		return wrongly(told, service.OutcomeUnknown)
	}))
}

func TestHoldersThatAreNotReadyAreAwaited(t *testing.T) {
	known.Bug(t, "unready-holder-not-awaited", faultIn(t, func(w *world, c1, _ *process) error {
		r := w.signedByFour(c1, set(4, 5, 6, 7))
		w.heal(0)
		w.heal(w.cluster.Everyone())
		w.replace(4, w.snapshots[4][0])
		for p := range set(5, 6, 7).All() {
			w.sever(w.first(p), 1, 2, 3, 4)
		}
		w.run(3 * time.Second)
		early := w.ask(c1, r)
		w.cuts = nil
		w.run(3 * time.Second)
		w.mustSign(c1, r)
		return wrongly(early, service.OutcomeUnknown)
	}))
}

func TestHoldersThatDenyARequestHaveNotLooked(t *testing.T) {
	known.Bug(t, "denying-holder-counts-as-empty", faultIn(t, func(w *world, c1, _ *process) error {
		r := w.signedByFour(c1, set(1, 2, 3, 4))
		w.heal(set(1, 2, 3, 5, 6, 7))
		w.settle()
		w.rewrite(set(1, 2, 3), finding(wire.Finding{Verdict: wire.Unapproved}))
		return wrongly(w.ask(c1, r), service.OutcomeUnknown)
	}))
}

func TestAForkedSignerDoesNotPassForEnded(t *testing.T) {
	known.Bug(t, "fork-passes-for-ended-signer", faultIn(t, func(w *world, c1, c2 *process) error {
		w.sever(c1, 5, 6, 7)
		w.sever(c2, 1)
		twin := w.fork(1, w.snapshot(1).snapshot(), 0)
		w.cuts = append(w.cuts, cut{c1, twin}, cut{twin, c1})
		for _, e := range c2.ends {
			if e.far.owner == w.first(1) {
				w.reset(e)
			}
		}
		w.run(3 * time.Second)
		r := w.orphan(c1)
		early := w.ask(c2, r)
		w.run(6 * time.Second)
		w.mustSign(c2, r)
		return wrongly(early, service.OutcomeUnknown)
	}))
}

func TestALookupThatRacesItsSignatureIsNotToldToBringTheMessage(t *testing.T) {
	known.Bug(t, "lookup-races-publication", faultIn(t, func(w *world, c1, _ *process) error {
		w.sever(c1, 5, 6, 7)
		w.settle()
		release := w.hold(func(pc parcel) bool { return pc.kind == wire.TypePublish && pc.to.owner.peer.Party > 2 })
		r := w.fresh(c1)
		w.mustSign(c1, r)
		early := w.ask(c1, lookupOf(r))
		release()
		w.settle()
		w.mustSign(c1, lookupOf(r))
		return wrongly(early, service.MessageNeeded)
	}))
}

func TestOneFarPartyBlocksNoFinalAnswer(t *testing.T) {
	known.Bug(t, "far-party-blocks-final-answer", faultIn(t, func(w *world, c1, _ *process) error {
		r := w.fresh(c1)
		w.heal(set(5, 6, 7))
		w.heal(w.cluster.Everyone())
		for far := w.first(7); far.lag < 225*ms; w.run(300 * ms) {
			far.lag += 25 * ms
		}
		w.settle()
		return wrongly(w.insistOn(c1, r), service.Retry)
	}))
}

func TestALookupOfAnIDInDoubtEnds(t *testing.T) {
	known.Bug(t, "lookup-in-doubt-never-ends", faultIn(t, func(w *world, c1, c2 *process) error {
		r, member := w.inDoubt(c1)
		w.restart(member)
		w.run(45 * time.Second)
		w.mustRefuse(c2, r, service.OutcomeUnknown)
		return wrongly(w.insistOn(c2, lookupOf(r)), service.Retry)
	}))
}

func TestALookupWithTheWrongMessageEnds(t *testing.T) {
	known.Bug(t, "wrong-message-lookup-never-ends", faultIn(t, func(w *world, c1, _ *process) error {
		r := w.fresh(c1)
		w.sever(c1, 5, 6, 7)
		w.settle()
		w.mustSign(c1, r)
		w.settle()
		w.cuts = nil
		w.replace(4, w.snapshots[4][0])
		w.run(3 * time.Second)
		r = changed(r)
		r.op = service.Match
		if last := w.insistOn(c1, r); !last.final() {
			return fmt.Errorf("with all seven up: %w", last.Refusal)
		}
		return nil
	}))
}
