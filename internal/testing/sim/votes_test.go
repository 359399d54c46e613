package sim

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each scenario here is about the vote that gives an ID one signature (rules 11 to 13).

// stages leaves a request at each point at which its coordinator may die.
var stages = map[string]func(*world, *process, request){
	"before it has the shares": func(w *world, via *process, r request) { w.halt(via, r) },
	"after the vote":           func(w *world, via *process, r request) { w.haltAfterVote(via, r) },
	"after it has answered": func(w *world, via *process, r request) {
		w.loseResults()
		w.mustSign(via, r)
		w.eaten = 0
	},
}

func TestAnIDOutlastsItsCoordinatorAndThreeSigners(t *testing.T) {
	for name, stage := range stages {
		for _, sending := range []uint32{0, 2} {
			t.Run(fmt.Sprint(name, ", sending ", sending), func(t *testing.T) {
				warm(t, func(w *world, c1, c2 *process) {
					replies, r := tap[*wire.Shares](w), w.fresh(c1)
					stage(w, c1, r)
					w.kill(c1)
					for _, reply := range (*replies)[:3] {
						w.kill(reply.from)
					}
					w.run(10 * ms)
					again := w.resend(c2, r, sending)
					w.await(again)
					w.require(again.signed(), "it got %v", again.Refusal)
					w.require(sending == 0 || w.now-again.madeAt < 100*ms, "a call that had moved took %v", w.now-again.madeAt)
					w.settle()
					w.mustSign(c2, lookupOf(r))
				})
			})
		}
	}
}

// The other parties still hear the three that the coordinator has lost, so its ballot declares them.
func TestAnIDOutlastsACoordinatorThatSawOneLane(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		w.sever(c1, 5, 6, 7)
		w.run(150 * ms)
		w.halt(c1, r)
		w.kill(c1)
		w.restart(w.first(1))
		w.run(3 * time.Second)
		w.mustSign(c2, r)
	})
}

func TestOtherSeatsVoteForMembersThatHaveDied(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		replies := tap[*wire.Shares](w)
		c := w.halt(c1, w.fresh(c1))
		w.run(5 * ms)
		for _, reply := range (*replies)[:3] {
			w.cutPower(reply.from)
		}
		c1.resume()
		w.require(w.runUntil(promise/2, c.signed), "it got %v", c.Refusal)
	})
}

// Each of two members votes, and hears of the other's vote and the third's. The fourth vote is never cast.
func TestThreeVotesChooseNothing(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.sever(c1, 5, 6, 7)
		w.sever(c2, 1, 2, 3)
		w.settle()
		r := w.fresh(c1)
		w.filter = func(pc parcel) bool {
			return pc.from() != c1 || pc.to.owner.peer.Party != 4 || pc.kind != wire.TypePropose && pc.kind != wire.TypePublish
		}
		w.mustPutOff(c1, r)
		w.mustSign(c2, r)
		w.heal(w.cluster.Everyone())
		w.mustGiveOne(r, c1, c2)
	})
}

// A repeat that comes to another coordinator while the first is at work.
func TestARepeatPreEmptsNoLiveBallot(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		takeovers, replies, r := w.watchTakeovers(), tap[*wire.Shares](w), w.fresh(c1)
		first := w.halt(c1, r)
		repeat := w.submit(c2, r)[0]
		w.run(60 * ms)
		c1.resume()
		since := w.now
		w.await(first, repeat)
		w.require(first.signed() && repeat.signed(), "they got %v and %v", first.Refusal, repeat.Refusal)
		w.require(w.now-since < 30*ms && takeovers() == 0 && sharesIn(replies) == 4, "they took %v more, %d takeovers and %d shares", w.now-since, takeovers(), sharesIn(replies))
	})
}

func TestAPreEmptedCoordinatorAwaitsTheResult(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		takeovers, r := w.watchTakeovers(), w.fresh(c1)
		first := w.halt(c1, r)
		release := w.hold(func(pc parcel) bool { return pc.kind == wire.TypeShares && pc.to.owner == c2 })
		moved := w.resend(c2, r, 2)
		w.run(20 * ms)
		c1.resume()
		w.run(30 * ms)
		release()
		w.await(first, moved)
		w.require(first.signed() && moved.signed() && takeovers() == 0, "they got %v and %v, after %d takeovers", first.Refusal, moved.Refusal, takeovers())
		w.reached(VoteRefused)
	})
}

// The lane's vote is stored by two members alone, which are then away. The other two deny that they have voted.
func TestNoBallotPassesOneThatDeclaredASeatWhichIsAway(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.stallCopying()
		r := w.fresh(c1)
		w.awayFor(set(5, 6, 7), func() {
			w.filter = storedByTwo
			w.shortly(wire.TypePropose, func() { w.kill(c1) })
			w.submit(c1, r)
			w.run(50 * ms)
		})
		w.first(1).pause()
		w.first(2).pause()
		w.filter = nil
		w.settle()
		for _, sending := range []uint32{0, 2, 3} {
			again := w.resend(c2, r, sending)
			w.await(again)
			w.require(again.inDoubt() && again.Refusal.Unheard == set(1, 2), "it got %v", again.Refusal)
		}
		w.first(1).resume()
		w.first(2).resume()
		w.settle()
		w.mustSign(c2, r)
		w.reached(Narrowed, DeclarationMet)
	})
}

// One party reports what would hold a ballot up for ever, if it were believed.
func TestOneLiarsPastStopsNoBallot(t *testing.T) {
	highest := ident.Ballot{Round: ident.LastRound, Serial: 1}
	for name, past := range map[string]wire.Past{
		"an invalid vote":    {Vote: wire.Vote{Ballot: highest, Signature: frost.Signature{1}}},
		"a dead declaration": {Declared: []wire.Declaration{{Ballot: highest, Seats: set(1, 2, 3, 7)}}},
	} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, _ *process) {
				r := w.fresh(c1)
				w.kill(w.first(7))
				w.sever(c1, 6)
				w.settle()
				lied := false
				w.censor = func(message wire.Message) {
					if m, ok := message.(*wire.Shares); ok && !lied {
						m.Pasts, lied = []wire.ItemPast{{Past: past}}, true
					}
				}
				c := w.submit(c1, r)[0]
				w.require(w.runUntil(50*ms, c.signed), "it got %v", c.Refusal)
			})
		})
	}
}

// Machine 7 is alone at its site. Its lane is 70 ms away and its second copy 50 ms, so three trips would take 190 ms.
func TestStoringTakesNoTripAfterTheVote(t *testing.T) {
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

// farFourth puts parties 1 and 2 beside the coordinators, and the rest on other continents.
func (w *world) farFourth(via *process) {
	near := func(p *process) bool { return p.peer.Party <= 2 }
	w.filter = func(pc parcel) bool {
		if near(pc.from()) == near(pc.to.owner) {
			return true
		}
		w.after(75*ms, pc.deliver)
		return false
	}
	w.run(5 * time.Second)
	w.mustCarry(1, via)
}

func TestACallIsInTimeWithItsFourthParty150msAway(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		w.farFourth(c1)
		c := w.submit(c1, w.fresh(c1))[0]
		w.require(w.runUntil(promise, c.signed), "it is late, or got %v", c.Refusal)
	})
}

func TestADistantLanesIDOutlastsItsCoordinatorAndOneSigner(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.farFourth(c1)
		r := w.fresh(c1)
		w.halt(c1, r)
		w.kill(c1)
		w.kill(w.first(1))
		w.settle()
		w.require(w.insistOn(c2, r).signed(), "it is not signed")
		w.reached(DeclarationMet)
	})
}

// Two callers' spends were admitted and released nothing, as when disks stall.
func TestACallIsSignedAfterTwoOthersHaveTimedOut(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		w.eaten = 1 << wire.TypeReceipt
		w.await(w.resend(c1, r, 2), w.resend(c2, r, 3))
		w.eaten = 0
		w.run(5 * time.Second)
		w.mustSign(c1, r)
	})
}

// The cancel marks the three that did not sign before the result reaches them.
func TestASignatureThatACancelRacedIsStoredByEveryParty(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.stallCopying()
		r, replies := w.fresh(c1), tap[*wire.Shares](w)
		w.halt(c1, r)
		w.after(30*ms, c1.resume)
		signature := w.mustSign(c2, cancelOf(r))
		w.settle()
		for _, reply := range (*replies)[:3] {
			w.kill(reply.from)
		}
		w.settle()
		w.require(w.mustSign(c2, lookupOf(r)) == signature, "the lookup got another signature")
	})
}

// Just four seats have voted, and no coordinator hears them. The referee sees to it that a later answer is their signature.
func TestNothingIsProposedWhileTheVotersAreUnheard(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.sever(c1, 5, 6, 7)
		w.settle()
		r := w.fresh(c1)
		w.loseResults()
		w.mustSign(c1, r)
		w.kill(c1)
		w.eaten = 0
		w.filter = func(pc parcel) bool {
			return pc.to.owner != c2 || pc.from().peer.Party > 4 || pc.kind != wire.TypeFindings && pc.kind != wire.TypeShares
		}
		published := tap[*wire.Publish](w)
		w.await(w.resend(c2, r, 2))
		w.require(len(*published) == 0, "a signature was proposed on three promises")
		w.filter = nil
		w.require(w.insistOn(c2, r).signed(), "it is not signed once they are heard")
	})
}
