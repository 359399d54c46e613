package sim

import (
	"fmt"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A cancel comes when three members have released shares, and the fourth has yet to.
func TestALookupOfAnAttemptThatACancelStoppedIsInDoubt(t *testing.T) {
	for name, again := range map[string]bool{"the first spend": false, "a second spend on the same lane": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				w.heal(set(1, 2, 3, 4))
				w.settle()
				r, spends := w.fresh(c1), tap[*wire.Spend](w)
				if again {
					w.eaten = 1 << wire.TypeShares
					w.mustPutOff(c1, r)
					w.eaten, *spends = 0, nil
				}
				release := w.hold(func(pc parcel) bool { return isReceiptOf(pc, c1, *spends) && pc.to.owner.peer == (*spends)[0].to })
				w.shortly(wire.TypeSpend, c1.pause)
				w.resend(c1, r, 2)
				w.run(20*ms + timing.Live)
				w.mustDoubt(c2, cancelOf(r), set(5, 6, 7))
				release()
				w.mustDoubt(c2, lookupOf(r), set(5, 6, 7))
				w.mustDoubt(c2, matchOf(r), set(5, 6, 7))
			})
		})
	}
}

// A signature is chosen, and its coordinator dies. Then the seats that have the vote are down to one.
func TestACancelFinishesAVoteThroughOneMember(t *testing.T) {
	for dead := range 4 {
		t.Run(fmt.Sprint(dead, " dead"), func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				replies, r := tap[*wire.Shares](w), w.fresh(c1)
				w.haltAfterVote(c1, r)
				w.kill(c1)
				for _, reply := range (*replies)[:dead] {
					w.kill(reply.from)
				}
				w.settle()
				w.mustRefuse(c2, lookupOf(r), service.Retry)
				signature := w.mustSign(c2, cancelOf(r))
				w.require(w.mustSign(c2, r) == signature, "the request got another signature")
			})
		})
	}
}

// The cancel's coordinator dies too, before it has proposed.
func TestARequestFinishesTheVoteOnACancelledName(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		w.haltAfterVote(c1, r)
		w.kill(c1)
		w.inquire(c2, cancelOf(r), wire.Cancel, wire.Turn{})
		spends := tap[*wire.Spend](w)
		w.mustSign(c2, r)
		w.require(len(*spends) <= w.cluster.Threshold, "it spent again and again")
	})
}

// Two seats have cancelled the ID under another message, and the rest under its own.
func TestCancelsOfDifferentMessagesAddUp(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r := w.fresh(c1)
		w.mustCarry(1, c1, c2)
		cancelAt := func(r request, parties ident.PartySet) {
			w.filter = func(pc parcel) bool { return pc.kind != wire.TypeInquiry || parties.Has(pc.to.owner.peer.Party) }
			w.mustRefuse(c1, cancelOf(r), service.Retry)
			w.filter = nil
			w.settle()
		}
		rival := r
		rival.message += " again"
		cancelAt(rival, set(1, 2))
		cancelAt(r, set(3, 4))
		w.eaten = 1 << wire.TypeOrphans // so the cancels are not passed on, and the other three could sign with a liar
		w.mustDoubt(c2, r, 0)
		cancelAt(r, set(5, 6, 7))
		w.mustRefuse(c2, r, service.Cancelled)
		w.mustRefuse(c2, cancelOf(r), service.NeverSigned)
		w.mustRefuse(c2, cancelOf(rival), service.NeverSigned)
	})
}

// One seat knows the ID under another message and three have cancelled it. The other message needs only the three that are left.
func TestAnIDIsNotCalledCancelledWhileSeatsOutOfReachCanSignItsRival(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r := w.fresh(c1)
		w.mustCarry(1, c1, c2)
		rival := r
		rival.message += " again"
		w.sever(c2, 2, 3, 4)
		w.settle()
		w.filter = func(pc parcel) bool {
			return pc.kind != wire.TypeSpend && pc.kind != wire.TypeInquiry || pc.to.owner.peer.Party == 1
		}
		w.mustRefuse(c2, rival, service.Retry)
		w.filter = func(pc parcel) bool {
			return pc.kind != wire.TypeInquiry || set(2, 3, 4).Has(pc.to.owner.peer.Party)
		}
		w.mustRefuse(c1, cancelOf(r), service.Retry)
		w.filter = nil
		w.sever(c1, 6, 7)
		w.settle()
		w.mustRefuse(c1, r, service.Retry)
		w.mustSign(c2, rival)
	})
}
