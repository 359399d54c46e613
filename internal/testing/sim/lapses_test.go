package sim

import (
	"testing"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// lapsed is a request that was refused because no share arrived in time, although
// they were released. It returns a member of the last attempt too.
func (w *world) lapsed(via *process) (request, *process) {
	replies, r := tap[*wire.Shares](w), w.fresh(via)
	w.eaten = 1 << wire.TypeShares
	w.mustRefuse(via, r, service.Retry)
	w.run(200 * ms)
	w.eaten = 0
	return r, (*replies)[len(*replies)-1].from
}

// The coordinator lives, so it can abandon the attempt that no takeover could judge.
func TestAMemberDiesAfterARequestRanOutOfTime(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, member := w.lapsed(c1)
		w.kill(member)
		w.run(50 * ms)
		w.mustSign(c1, r)
		w.mustSign(c2, r)
	})
}

func TestAResumedBallotRunsOutOfTimeAgain(t *testing.T) {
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

func TestALapsedBallotIsNotResumedAfterATakeover(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, member := w.lapsed(c1)
		w.loseResults()
		w.mustSign(c2, r)
		w.kill(member)
		w.run(50 * ms)
		w.mustHaveDoubted(w.ask(c1, r))
	})
}

// The late signature may have reached a seat, and from there a caller.
func TestALapsedBallotIsNotResumedAfterItsLateSignature(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		published, r := tap[*wire.Publish](w), w.fresh(c1)
		replies := tap[*wire.Shares](w)
		release := w.hold(func(pc parcel) bool {
			m, _ := wire.Decode(pc.encoded)
			_, ok := m.(*wire.Shares)
			return ok
		})
		w.loseResults()
		w.mustRefuse(c1, r, service.Retry)
		release()
		w.run(100 * ms)
		w.require(len(*published) > 0, "no late signature was published")
		w.kill((*replies)[len(*replies)-1].from)
		w.run(50 * ms)
		w.mustHaveDoubted(w.ask(c1, r))
	})
}
