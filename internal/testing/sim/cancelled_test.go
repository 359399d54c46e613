package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A cancel comes when three members have released shares, and the fourth has yet to.
func TestALookupOfAnAttemptThatACancelStoppedIsInDoubt(t *testing.T) {
	for name, number := range map[string]uint32{"the first try": 1, "a second try on the same lane": 2} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				w.heal(set(1, 2, 3, 4))
				w.settle()
				r, spends := w.fresh(c1), tap[*wire.Spend](w)
				if number == 2 {
					w.mustOffer(c1, r, 1)
					*spends = nil
				}
				release := w.hold(func(pc parcel) bool { return isReceiptOf(pc, c1, *spends) && pc.to.owner.peer == (*spends)[0].to })
				w.shortly(wire.TypeSpend, c1.pause)
				w.sendTry(c1, r, try(number))
				w.run(20 * ms)
				w.mustDoubt(c2, cancelOf(r), set(5, 6, 7))
				release()
				w.mustDoubt(c2, lookupOf(r), set(5, 6, 7))
				w.mustDoubt(c2, matchOf(r), set(5, 6, 7))
			})
		})
	}
}

// A caller holds the signature of a cancelled ID, and the cancel did not hear one member.
func TestALookupOfACancelledIDWaitsWhileAResultMayAppear(t *testing.T) {
	begin := func(w *world) (r request, member, c2 *process) {
		c1, c2 := w.open()
		replies, r := tap[*wire.Shares](w), w.fresh(c1)
		w.takeSilently(w.mustOffer(c1, r, 1))
		w.kill(c1)
		member = (*replies)[0].from
		w.filter = func(pc parcel) bool { return pc.kind != wire.TypeFindings || pc.from() != member }
		w.mustRefuse(c2, cancelOf(r), service.Retry)
		w.filter = nil
		w.mustRefuse(c2, lookupOf(r), service.Retry)
		return r, member, c2
	}
	t.Run("its members rebuild it", func(t *testing.T) {
		scenario(t, func(w *world) {
			r, _, c2 := begin(w)
			w.run(10 * time.Second)
			w.mustSign(c2, lookupOf(r))
		})
	})
	t.Run("a member restarts, and nobody hands it over", func(t *testing.T) {
		scenario(t, func(w *world) {
			r, member, c2 := begin(w)
			w.restart(member)
			w.settle()
			w.mustRefuse(c2, lookupOf(r), service.Retry)
			w.run(10 * time.Second)
			w.mustDoubt(c2, lookupOf(r), 0)
		})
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
