package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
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

// Only the coordinator knows that the ballot never proposed, and no seat can ask it.
func TestAMemberDiesAfterARequestRanOutOfTime(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, member := w.lapsed(c1)
		w.kill(member)
		w.run(50 * ms)
		w.eaten = 1 << wire.TypeLapses
		w.mustHaveDoubted(w.ask(c2, r))
		w.mustSign(c1, r)
		w.mustSign(c2, r)
	})
}

// Each knows only of its own ballot that it never proposed.
func TestAMemberDiesAfterARequestRanOutOfTimeAtTwoCoordinators(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"it stays away": func(w *world) { w.kill(w.first(1)) },
		"three restart": func(w *world) {
			for p := range set(1, 2, 3).All() {
				w.restart(w.first(p))
			}
			w.run(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				r := w.fresh(c1)
				w.awayFor(set(5, 6, 7), func() {
					w.eaten = 1 << wire.TypeShares
					w.mustRefuse(c1, r, service.Retry)
					w.mustRefuse(c2, r, service.Retry)
					w.run(200 * ms)
					w.eaten = 0
				})
				lose(w)
				w.run(50 * ms)
				w.mustSign(c2, r)
			})
		})
	}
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

// The late signature reaches two members, whose votes choose it, and which are then away.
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
				return storedByTwo(pc)
			}
			w.run(100 * ms)
		})
		w.require(len(*proposed) > 0, "no late signature was proposed")
		w.first(1).pause()
		w.first(2).pause()
		w.filter = nil
		w.settle()
		w.mustHaveDoubted(w.ask(c2, r))
		w.mustHaveDoubted(w.ask(c1, r))
		w.first(1).resume()
		w.first(2).resume()
		w.mustGiveOne(r, c1, c2)
	})
}

// storedByTwo lets a proposal reach parties 1 and 2 alone, and nothing tell any other of it.
func storedByTwo(pc parcel) bool {
	return pc.to.owner.peer.Party <= 2 || pc.kind != wire.TypePublish && pc.kind != wire.TypePropose && !informs(pc)
}

// The repeat's ballot declares its lane, and is left when two members show their result. Those two then die.
func TestABallotThatFoundAResultHoldsUpNoOther(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.stallCopying()
		r := w.fresh(c1)
		w.sever(c1, 5, 6, 7)
		w.settle()
		w.filter = func(pc parcel) bool { return pc.to.owner.peer.Party <= 2 || !informs(pc) }
		signature := w.mustSign(c1, r)
		w.awayFor(set(5, 6, 7), func() { w.await(w.resend(c2, r, 2)) })
		w.killAll(1, 2)
		w.settle()
		w.filter = nil
		w.require(w.mustSign(c2, r) == signature, "the request got another signature")
		w.reached(DeclarationMet)
	})
}
