package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each scenario here once kept a caller waiting. Their times are simulated.

// slowest sends a request every 10 ms for a second, and returns the longest wait for a signature.
func (w *world) slowest(via *process) (longest time.Duration) {
	var calls []*call
	for range 100 {
		c, since := w.submit(via, w.fresh(via))[0], w.now
		c.then = func(*call) { longest = max(longest, w.now-since) }
		calls = append(calls, c)
		w.run(10 * ms)
	}
	w.await(calls...)
	for _, c := range calls {
		w.require(c.signed(), "a request was refused: %v", c.Refusal)
	}
	return longest
}

// leaveOneLane cuts three parties off from the other four. Coordinators reach all seven.
func (w *world) leaveOneLane(three ...ident.Party) {
	for p := range (w.cluster.Everyone() &^ set(three...)).All() {
		w.sever(w.first(p), three...)
	}
}

func TestOnlyOneLaneIsLeftAndNobodyIsTold(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.slowest(c1)
		w.leaveOneLane(2, 3, 7)
		took := w.slowest(c1)
		w.require(took < 250*ms, "a request took %v", took)
	})
}

// Requests that the one good lane refuses used to try dead ones, whose failures
// were held against the good lane's members until it was given up too.
func TestNoBatchGoesToALaneThatIsKnownToBeCut(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.leaveOneLane(2, 3, 7)
		w.settle()
		spends := tap[*wire.Spend](w)
		w.rewrite(set(1), func(message wire.Message) {
			if m, ok := message.(*wire.Shares); ok {
				m.Verdicts, m.Shares, m.Keys = []wire.Verdict{wire.Unsure}, nil, nil
			}
		})
		w.mustRefuse(c1, w.fresh(c1), service.Retry)
		w.require(len(*spends) == 4, "%d spends were sent", len(*spends))
	})
}

func TestTheOnlyLaneLeftHasLatelyFailed(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.sever(c1, 1, 2, 7)
		w.eaten = 1 << wire.TypeShares
		w.settle()
		w.mustRefuse(c1, w.fresh(c1), service.Retry)
		w.eaten, w.cuts = 0, nil
		w.run(3 * time.Second)
		w.slowest(c1)
		for p := range set(1, 2, 7).All() {
			w.first(p).pause()
		}
		took := w.slowest(c1)
		w.require(took < 250*ms, "a request took %v", took)
	})
}

// However much is held against the one good lane, it beats those that are cut.
func TestTheOnlyLaneLeftHasOftenFailed(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.sever(c1, 2, 3, 7)
		w.eaten = 1 << wire.TypeShares
		w.settle()
		for range 4 {
			w.mustRefuse(c1, w.fresh(c1), service.Retry)
		}
		w.eaten, w.cuts = 0, nil
		w.run(3 * time.Second)
		w.slowest(c1)
		w.leaveOneLane(2, 3, 7)
		took := w.slowest(c1)
		w.require(took < 250*ms, "a request took %v", took)
	})
}

// inDoubt leaves a request whose ballot declared only its lane, and whose coordinator is dead. It returns a member.
func (w *world) inDoubt(via *process) (request, *process) {
	replies, r := tap[*wire.Shares](w), w.fresh(via)
	w.awayFor(set(5, 6, 7), func() { w.halt(via, r) })
	w.kill(via)
	return r, (*replies)[0].from
}

// awayFor pauses some parties, for long enough to be missed and then for a script.
func (w *world) awayFor(parties ident.PartySet, script func()) {
	for p := range parties.All() {
		w.first(p).pause()
	}
	w.run(150 * ms)
	script()
	for p := range parties.All() {
		w.first(p).resume()
	}
	w.settle()
}

func (w *world) mustRefuseWithin(limit time.Duration, via *process, r request, code service.Code) {
	since := w.now
	w.mustRefuse(via, r, code)
	w.require(w.now-since < limit, "the refusal took %v", w.now-since)
}

func (w *world) mustDoubtWithin(limit time.Duration, via *process, r request, unheard ident.PartySet) {
	since := w.now
	w.mustDoubt(via, r, unheard)
	w.require(w.now-since < limit, "the refusal took %v", w.now-since)
}

func TestARequestThatNeedsNoTakeoverIsRefusedEarly(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.mustCarry(1, c1)
		w.eaten = 1 << wire.TypeShares
		w.mustRefuseWithin(650*ms, c1, w.fresh(c1), service.Retry)
	})
}

func TestAMemberDiesWithItsCoordinatorAndStaysDown(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, member := w.inDoubt(c1)
		w.kill(member)
		w.mustDoubtWithin(400*ms, c2, r, set(member.peer.Party))
	})
}

func TestAMemberFallsSilentAsItsCoordinatorDies(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, member := w.inDoubt(c1)
		member.pause()
		w.run(5 * time.Second)
		w.mustDoubtWithin(400*ms, c2, r, set(member.peer.Party))
		member.resume()
		w.settle()
		w.mustSign(c2, r)
	})
}

func TestAMemberThatStaysSilentLeavesItsIDInDoubt(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, member := w.inDoubt(c1)
		w.cutPower(member)
		w.run(35 * time.Second)
		w.mustDoubtWithin(400*ms, c2, r, set(member.peer.Party))
	})
}

// Three seats are bound to one message and three to another, and the seventh is gone.
func TestSeatsThatAreSplitBetweenTwoMessages(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r := w.fresh(c1)
		rival := r
		rival.message += " changed"
		w.filter = func(pc parcel) bool {
			return pc.kind != wire.TypeSpend || (pc.from() == c1) == (pc.to.owner.peer.Party <= 3)
		}
		w.sever(c1, 5, 6, 7)
		w.sever(c2, 1, 2, 3)
		w.settle()
		w.eaten = 1 << wire.TypeReceipt
		w.await(w.submit(c1, r)[0], w.submit(c2, rival)[0])
		w.filter, w.eaten, w.cuts = nil, 0, nil
		w.restart(w.first(4))
		w.settle()
		w.mustDoubt(c1, r, 0)
		w.mustDoubt(c2, rival, 0)
		w.mustRefuse(c1, cancelOf(r), service.NeverSigned)
	})
}

func TestOneOfAStampsFourSeatsKnowsAnotherMessage(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.heal(set(1, 2, 3, 4))
		w.settle()
		r := w.fresh(c1)
		rival := r
		rival.message += " changed"
		w.filter = func(pc parcel) bool { return pc.kind != wire.TypeSpend || pc.to.owner.peer.Party == 1 }
		w.mustRefuse(c2, rival, service.Retry)
		w.filter = nil
		w.mustDoubt(c1, r, set(5, 6, 7))
		w.mustDoubt(c1, cancelOf(r), set(5, 6, 7))
		w.heal(w.cluster.Everyone())
		w.run(4 * time.Second)
		w.mustRefuse(c1, cancelOf(r), service.NeverSigned)
	})
}

// A seat that missed the signing is sent a changed message, and then outlives the signers.
func TestAMessageThatWasSignedNeverConflicts(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c2)
		w.loseResults()
		replies, r := tap[*wire.Shares](w), w.fresh(c1)
		w.mustSign(c1, r)
		signers := (*replies)[:4]
		rival := r
		rival.message += " changed"
		w.sever(c2, signers[0].from.peer.Party, signers[1].from.peer.Party, signers[2].from.peer.Party)
		w.settle()
		w.require(!w.ask(c2, rival).signed(), "the changed message was signed")
		w.cuts = nil
		for _, s := range signers {
			w.restart(s.from)
		}
		w.settle()
		w.mustRefuse(c1, r, service.OutcomeUnknown)
	})
}
