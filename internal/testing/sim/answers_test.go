package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/sim/referee"
)

// In each scenario here a final answer could come too soon, or never (rule 31).

// warm is a scenario whose two coordinators have each signed something.
func warm(t *testing.T, script func(w *world, c1, c2 *process)) {
	t.Helper()
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		script(w, c1, c2)
	})
}

func (w *world) mustHaveGot(c *call, code service.Code) {
	w.require(c.Refusal != nil && c.Refusal.Code == code, "%q got %v, not %s", c.ID.Name, c.Refusal, code)
}

func (w *world) mustHaveDoubted(c *call) {
	w.require(c.inDoubt(), "%q got %v, not doubt", c.ID.Name, c.Refusal)
}

// closedID is a request that was never sent, and whose stamp has no seat left. All seven parties are up.
func (w *world) closedID(via *process) request {
	r := w.fresh(via)
	for _, p := range w.parties() {
		w.restart(p)
	}
	w.run(3 * time.Second)
	return r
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

// signedByFour has a request signed and stored while only the given parties are up, and copied by no other.
func (w *world) signedByFour(via *process, parties ident.PartySet) request {
	w.stallCopying()
	w.heal(parties)
	w.settle()
	r := w.fresh(via)
	w.mustSign(via, r)
	w.settle()
	return r
}

func TestACancelWaitsForAPausedSeat(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.fresh(c1)
		w.lastFour()
		w.heal(w.cluster.Everyone())
		w.first(4).pause()
		w.settle()
		early := w.ask(c1, cancelOf(r))
		w.first(4).resume()
		w.settle()
		w.mustRefuse(c1, cancelOf(r), service.NeverSigned)
		w.mustHaveGot(early, service.Retry)
	})
}

func TestACancelWaitsForASignatureThatIsOnItsWay(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.sever(c1, 5, 6, 7)
		w.sever(c2, 1)
		w.settle()
		r := w.fresh(c1)
		w.halt(c1, r)
		early := w.ask(c2, cancelOf(r))
		c1.resume()
		w.settle()
		w.mustSign(c2, cancelOf(r))
		w.mustHaveGot(early, service.Retry)
	})
}

// Three members have released their shares, and the fourth gets its receipts after the cancel.
func TestACancelThatOvertakesAMemberLeavesNoDoubt(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		_, _, release := w.stallOneMember(c1, r)
		w.after(50*ms, func() { release(); c1.resume() })
		signature := w.mustSign(c2, cancelOf(r))
		w.require(w.mustSign(c2, r) == signature, "the request got another signature")
	})
}

// Each cancel leaves a little later than the last, so that it meets its request at every stage.
func TestNoCancelThatRacesItsRequestEndsInDoubt(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		signed, never := 0, 0
		for i := range 300 {
			r := w.fresh(c1)
			signing := w.submit(c1, r)[0]
			w.run(time.Duration(i) * w.latency / 50)
			cancel := w.ask(c2, cancelOf(r))
			if w.await(signing); cancel.signed() {
				signed++
				w.require(signing.signed() && signing.Signature == cancel.Signature, "a signed ID's request got %v", signing.Refusal)
			} else {
				never++
				w.mustHaveGot(cancel, service.NeverSigned)
				w.mustHaveGot(signing, service.Cancelled)
			}
		}
		w.require(signed > 0 && never > 0, "%d were signed and %d were not", signed, never)
	})
}

func TestAnIDThatWasCalledCancelledIsNotSigned(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		w.divide(set(1, 2, 3, 4))
		w.fork(1, w.snapshot(1).snapshot(), 2)
		w.run(32 * time.Second)
		w.ask(c2, cancelOf(r))
		w.mustDoubt(c2, r, set(2, 3, 4))
		w.mustSign(c1, r)
	})
}

// cancelAcrossASplit cancels an ID on one side of a long split, and then sends its request to the other.
func (w *world) cancelAcrossASplit(c1, c2 *process, far ident.PartySet, forked bool) error {
	r := w.fresh(c1)
	if w.divide(far); forked {
		w.fork(1, w.snapshot(1).snapshot(), 2)
	}
	w.run(32 * time.Second)
	if cancel := w.insistOn(c2, cancelOf(r)); cancel.final() && w.insistOn(c1, r).signed() {
		return fmt.Errorf("it was signed after %w", cancel.Refusal)
	}
	return nil
}

func TestNoSplitLetsACancelledIDBeSigned(t *testing.T) {
	for _, far := range []ident.PartySet{set(1, 2, 3), set(1, 2, 3, 4)} {
		t.Run(fmt.Sprint(far), func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				err := w.cancelAcrossASplit(c1, c2, far, false)
				w.require(err == nil, "%v", err)
			})
		})
	}
}

func TestNoForkLetsACancelledIDBeSigned(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		err := w.cancelAcrossASplit(c1, c2, set(1, 2, 3, 4), true)
		w.require(err == nil, "%v", err)
	})
}

func TestACancelWithAnotherMessageStopsTheFirst(t *testing.T) {
	cancelAmiss(t, func(_ *world, r request) request { return changed(r) })
}

func TestACancelWithAnotherPathStopsTheFirst(t *testing.T) {
	cancelAmiss(t, func(_ *world, r request) request {
		r.path = "alice"
		return r
	})
}

func TestACancelWithAnotherKeyStopsTheFirst(t *testing.T) {
	cancelAmiss(t, func(w *world, r request) request {
		r.key = w.confirmed[slices.IndexFunc(w.confirmed, func(k ident.Key) bool { return k != r.key })]
		return r
	})
}

// cancelAmiss cancels another request under the ID of one that a single seat has admitted, while three parties are away.
func cancelAmiss(t *testing.T, other func(*world, request) request) {
	t.Helper()
	warm(t, func(w *world, c1, c2 *process) {
		w.sever(c1, 5, 6, 7)
		w.settle()
		r := w.fresh(c1)
		w.filter = func(pc parcel) bool {
			return pc.from() != c1 || pc.kind == wire.TypeBeat || pc.to.owner.peer.Party == 4
		}
		w.mustRefuse(c1, r, service.Retry)
		w.filter = nil
		w.divide(set(1, 2, 3))
		w.run(32 * time.Second)
		w.mustDoubt(c2, cancelOf(other(w, r)), set(1, 2, 3))
		w.heal(w.cluster.Everyone())
		w.sever(c1, 5, 6, 7)
		w.run(3 * time.Second)
		w.require(!w.insistOn(c1, r).signed(), "the first message was signed")
		w.cuts = nil
		w.run(3 * time.Second)
		w.mustHaveGot(w.insistOn(c2, cancelOf(other(w, r))), service.NeverSigned)
		w.mustHaveGot(w.insistOn(c1, r), service.Cancelled)
	})
}

func TestAChangedMessageIsNotSentOnWhileTheFirstCanBeSigned(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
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
		w.mustHaveGot(told, service.Retry)
	})
}

func TestHoldersThatAreNotReadyAreAwaited(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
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
		w.mustHaveGot(early, service.Retry)
	})
}

func TestHoldersThatDenyARequestHaveNotLooked(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.signedByFour(c1, set(1, 2, 3, 4))
		w.heal(set(1, 2, 3, 5, 6, 7))
		w.settle()
		w.rewrite(set(1, 2, 3), finding(wire.Finding{Verdict: wire.Unapproved}))
		w.mustPutOff(c1, r)
	})
}

func TestAForkedSignerDoesNotPassForEnded(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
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
		for p := range set(5, 6, 7).All() { // c1 hears of them only through the others, which takes a beat longer
			w.first(p).pause()
		}
		w.run(100 * ms)
		r, _ := w.inDoubt(c1)
		early := w.ask(c2, r)
		w.cuts = nil
		w.run(6 * time.Second)
		w.mustSign(c2, r)
		w.mustHaveGot(early, service.Retry)
	})
}

func TestALookupThatRacesItsSignatureIsNotToldToBringTheMessage(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		w.withoutStubs()
		w.sever(c1, 5, 6, 7)
		w.settle()
		release := w.hold(func(pc parcel) bool { return informs(pc) && pc.kind != wire.TypeOrphans && pc.to.owner.peer.Party > 2 })
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.eaten = 1 << wire.TypeOrphans // or the other two members would get it from these
		early := w.ask(c1, lookupOf(r))
		w.eaten = 0
		release()
		w.settle()
		w.mustSign(c1, lookupOf(r))
		w.mustHavePutOff(early)
	})
}

func TestALookupGetsASignatureWhosePublicationIsLate(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		w.stallCopying()
		w.sever(c1, 5, 6, 7)
		w.settle()
		release := w.hold(func(pc parcel) bool { return informs(pc) && pc.kind != wire.TypeOrphans && pc.to.owner.peer.Party > 2 })
		r := w.fresh(c1)
		w.require(w.mustSign(c1, r) == w.mustSign(c1, lookupOf(r)), "with the publication late, the lookup got another signature")
		release()
	})
}

func TestOneFarPartyBlocksNoFinalAnswer(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.closedID(c1)
		for far := w.first(7); far.lag < 225*ms; w.run(300 * ms) {
			far.lag += 25 * ms
		}
		w.settle()
		w.mustHaveGot(w.insistOn(c1, r), service.OutcomeUnknown)
	})
}

func TestALookupOfAnIDInDoubtSaysSo(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r, member := w.inDoubt(c1)
		w.restart(member)
		w.run(3 * time.Second)
		w.mustDoubt(c2, lookupOf(r), 0)
		w.mustRefuseEveryCall(c2, r, service.OutcomeUnknown)
	})
}

func TestALookupWithTheWrongMessageEnds(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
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
		w.mustHaveGot(w.insistOn(c1, r), service.Conflict)
	})
}

func TestAPartyThatNeverLooksLeavesAnIDInDoubtAtOnce(t *testing.T) {
	for name, spoil := range map[string]func(*world){
		"its reads fail": func(w *world) { w.rewrite(set(7), finding(wire.Finding{Verdict: wire.Unread})) },
		"its reads hang": func(w *world) {
			w.filter = func(pc parcel) bool { return pc.kind != wire.TypeFindings || pc.from().peer.Party != 7 }
		},
		"it is not ready":       func(w *world) { w.sever(w.restart(w.first(7)), 1, 2, 3, 4, 5, 6) },
		"it denies the request": func(w *world) { w.rewrite(set(7), finding(wire.Finding{Verdict: wire.Denied})) },
	} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, _ *process) {
				r := w.closedID(c1)
				spoil(w)
				w.run(time.Second)
				w.mustDoubtEveryCall(c1, r, set(7))
				w.run(40 * time.Second)
				w.mustDoubtEveryCall(c1, r, set(7))
				w.heal(w.cluster.Everyone())
				w.run(4 * time.Second)
				w.mustRefuseEveryCall(c1, r, service.OutcomeUnknown)
			})
		})
	}
}

// A member ends in mid-signing. A lookup changes nothing, so the request is still signed.
func TestALookupWaitsForACallThatMayTryAgain(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		replies, r := tap[*wire.Shares](w), w.fresh(c1)
		w.halt(c1, r)
		w.restart((*replies)[0].from)
		w.run(15 * time.Second)
		w.mustRefuse(c2, lookupOf(r), service.Retry)
		w.mustSign(c2, r)
	})
}

// One member gets its receipts only after it has answered the cancel. Its word alone rules the signature out.
func TestASeatReleasesNothingOnceItHasAnsweredACancel(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r, replies := w.fresh(c1), tap[*wire.Shares](w)
		_, _, release := w.stallOneMember(c1, r)
		w.mustDoubt(c2, cancelOf(r), 0)
		release()
		w.settle()
		w.require(sharesIn(replies) == w.cluster.Threshold-1, "%d shares were released", sharesIn(replies))
	})
}

func TestALookupOfAnAttemptThatNeverFinishedEnds(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		w.stallOneMember(c1, r)
		w.kill(c1)
		w.run(3 * time.Second)
		w.mustDoubt(c2, lookupOf(r), 0)
		w.filter = nil
		w.require(w.mustSign(c2, r) == w.mustSign(c2, lookupOf(r)), "the lookup got another signature")
	})
}

// No seat knows that its signature is chosen, and a lookup never proposes.
func TestALookupOfAnAbandonedCallIsAnsweredInTime(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		w.haltAfterVote(c1, r)
		for _, asking := range []request{lookupOf(r), matchOf(r)} {
			w.mustRefuseWithin(promise, c2, asking, service.Retry)
		}
		w.run(time.Second)
		w.mustDoubtWithin(promise, c2, matchOf(r), 0)
		w.require(w.mustSign(c2, r) == w.mustSign(c2, lookupOf(r)), "the lookup got another signature")
	})
}

// feignClosed shows the referee alone every party's word that it has no seat and no result for a request.
func (w *world) feignClosed(asker *process, r request) {
	question := wire.Question{Subject: wire.Subject{Stamp: r.id.Stamp.Panel, Name: r.id.Name}}
	for _, p := range w.parties() {
		asked := capture.Process{Peer: p.peer}
		w.referee.Deliver(asker.peer, asked, &wire.Inquiry{Questions: []wire.Question{question}}, func() {})
		w.referee.Sent(asked, asker.peer, &wire.Findings{Findings: []wire.Finding{{Verdict: wire.Closed}}})
	}
}

// The refusal is made up, and given to the referee alone.
func TestTheRefereeSeesASignatureThatFollowsAFinalAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("a scenario runs in one goroutine, and takes long under the race detector")
	}
	for _, code := range []service.Code{service.OutcomeUnknown, service.Cancelled} {
		err := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
			c1, _ := w.open()
			r := w.fresh(c1)
			told := &service.Call{ID: r.id, Key: r.key, Path: r.path, Message: []byte(r.message), Refusal: &service.Refusal{Code: code}}
			w.feignClosed(c1, r)
			w.referee.Cancel(told)
			w.referee.Answer(w.referee.Ask(told))
			w.mustSign(c1, r)
		}).Err
		if !errors.Is(err, referee.ErrTakenBack) {
			t.Errorf("after %s: %v", code, err)
		}
	}
}

func TestTheRefereeSeesAStoredSignatureDenied(t *testing.T) {
	if testing.Short() {
		t.Skip("a scenario runs in one goroutine, and takes long under the race detector")
	}
	t.Parallel()
	for _, c := range []struct {
		code     service.Code
		tampered ident.PartySet
		want     error
	}{
		{service.OutcomeUnknown, set(1, 2, 3, 4, 5, 6), referee.ErrFalseRefusal},
		{service.OutcomeUnknown, set(1, 2, 3, 4, 5, 6, 7), nil},
		{service.MessageNeeded, set(1, 2, 3), referee.ErrFalseRefusal},
		{service.MessageNeeded, set(1, 2, 3, 4), nil},
	} {
		err := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
			c1, _ := w.open()
			r := w.fresh(c1)
			w.mustSign(c1, r)
			w.settle()
			w.calmFrom, w.referee.Threat.Tampered = w.now, c.tampered
			w.feignClosed(c1, r)
			told := w.newCall(c1, lookupOf(r))
			told.asked, told.Refusal = w.referee.Ask(&told.Call), &service.Refusal{Code: c.code}
			told.Answer(nil)
		}).Err
		if !errors.Is(err, c.want) {
			t.Errorf("%s, with the disks of %v put back: %v", c.code, c.tampered, err)
		}
	}
}

// Keys are synced later than signatures, so one of the last four parties has only the signature.
func TestALookupByIDOutlastsOnePowerCut(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		w.withoutStubs()
		w.stallCopying()
		w.lastFour()
		r := w.fresh(c1)
		signature := w.mustSign(c1, r)
		w.run(20 * ms)
		w.first(1).disk.LoseUnsynced(nil)
		w.restart(w.first(1))
		w.run(3 * time.Second)
		w.require(w.mustSign(c1, lookupOf(r)) == signature, "the lookup got another signature")
	})
}

// The cancel has found a vote, and its proposal is late.
func TestASignedIDIsNotCalledCancelled(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		w.haltAfterVote(c1, r)
		w.eaten = 1 << wire.TypePublish
		w.mustPutOff(c2, cancelOf(r))
		w.mustPutOff(c2, r)
		w.eaten = 0
		w.run(4 * time.Second)
		w.mustSign(c2, r)
	})
}

// Each call hears a different six, and no coordinator adds up what it was told at different times.
func TestPartiesThatTakeTurnsAwayLeaveAnIDInDoubt(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.closedID(c1)
		for round := range 20 {
			away := w.first(ident.Party(5 + round%2))
			away.pause()
			w.run(time.Second)
			replies := tap[*wire.Findings](w)
			c := w.ask(c1, r)
			unheard := set(away.peer.Party)
			for _, reply := range *replies {
				if reply.m.Findings[0].Provisional { // a stamp happens to be opening
					unheard = unheard.With(reply.from.peer.Party)
				}
			}
			w.require(c.inDoubt() && c.Refusal.Code == service.Retry && c.Refusal.Unheard == unheard, "it got %v, not doubt about %v", c.Refusal, unheard)
			away.resume()
			w.run(time.Second)
		}
	})
}
