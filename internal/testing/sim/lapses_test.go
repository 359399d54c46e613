package sim

import (
	"errors"
	"testing"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
)

// lapsed is a request whose ballot declared only its lane, and that was refused because no share arrived in time.
// It returns a member too.
func (w *world) lapsed(via *process) (request, *process) {
	replies, r := tap[*wire.Shares](w), w.fresh(via)
	w.awayFor(set(5, 6, 7), func() {
		w.eaten = 1 << wire.TypeShares
		w.mustRefuse(via, r, service.Retry)
		w.run(200 * ms)
		w.eaten = 0
	})
	return r, (*replies)[0].from
}

// Only the coordinator knows that the ballot never proposed.
func TestAMemberDiesAfterARequestRanOutOfTime(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, member := w.lapsed(c1)
		w.kill(member)
		w.run(50 * ms)
		w.mustHaveDoubted(w.ask(c2, r))
		w.mustSign(c1, r)
		w.mustSign(c2, r)
	})
}

// Each knows only of its own ballot that it never proposed.
func TestAMemberDiesAfterARequestRanOutOfTimeAtTwoCoordinators(t *testing.T) {
	var miss error
	r := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
		c1, c2 := w.open()
		r := w.fresh(c1)
		w.awayFor(set(5, 6, 7), func() {
			w.eaten = 1 << wire.TypeShares
			w.mustRefuse(c1, r, service.Retry)
			w.mustRefuse(c2, r, service.Retry)
			w.run(200 * ms)
			w.eaten = 0
		})
		w.kill(w.first(1))
		w.run(50 * ms)
		if c := w.ask(c2, r); !c.signed() && !w.ask(c1, r).signed() {
			w.mustHaveDoubted(c)
			miss = errors.New("one party has died, and neither coordinator can sign the ID")
		}
	})
	if r.Err != nil {
		t.Fatal(r.Err)
	}
	known.Bug(t, "lapsed-ballots-leave-doubt", miss)
}

func TestALapsedRequestRunsOutOfTimeAgain(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r, member := w.lapsed(c1)
		w.kill(member)
		w.eaten = 1 << wire.TypeReceipt
		for range 3 {
			w.mustPutOff(c1, r)
		}
		w.eaten = 0
		w.mustSign(c1, r)
	})
}

// The late signature reaches one member, whose vote chooses it, and which is then away.
func TestALapsedBallotIsNotDisregardedAfterItsLateSignature(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.stallCopying()
		proposed, r := tap[*wire.Propose](w), w.fresh(c1)
		w.awayFor(set(5, 6, 7), func() {
			release := w.hold(func(pc parcel) bool { return pc.kind == wire.TypeShares })
			w.mustRefuse(c1, r, service.Retry)
			release()
			w.filter = func(pc parcel) bool {
				return pc.kind != wire.TypePublish && !informs(pc) && (pc.kind != wire.TypePropose || pc.to.owner.peer.Party == 1)
			}
			w.run(100 * ms)
		})
		w.require(len(*proposed) > 0, "no late signature was proposed")
		w.first(1).pause()
		w.filter = nil
		w.settle()
		w.mustHaveDoubted(w.ask(c1, r))
		w.first(1).resume()
		w.mustGiveOne(r, c1, c2)
	})
}
