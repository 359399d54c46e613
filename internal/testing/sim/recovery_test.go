package sim

import "testing"

// Each scenario here once kept healthy parties from signing.

// The coordinator forgets its leases. The parties see the new connections before
// they miss the old ones, and so remember theirs.
func TestOnlyTheCoordinatorNoticesABrokenLink(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.heal(set(1, 2, 3, 4))
		w.settle()
		w.mustCarry(16, c1)
		for _, e := range c1.ends {
			w.close(e, 0)
			w.close(e.far, 400*ms)
		}
		w.run(500 * ms)
		w.demandProgress(recovery)
	})
}

func TestEveryMessageArrivesTwice(t *testing.T) {
	scenario(t, func(w *world) {
		w.duplication = 1
		c1, c2 := w.open()
		w.mustCarry(8, c1, c2)
	})
}

// orphan has a request signed by a coordinator that dies before it publishes.
func (w *world) orphan(via *process) request {
	w.loseResults()
	r := w.fresh(via)
	w.mustSign(via, r)
	w.kill(via)
	w.eaten = 0
	return r
}

// The second coordinator takes the request for a repeat, so it meets the other
// ballot before it has had any reason to ask who sits in the stamp.
func TestATakeoverUnderAStampThatIsNewToTheCoordinator(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		earlier := w.fresh(c1)
		w.mustSign(c1, earlier)
		w.mustCarry(1, c2)
		w.settle()
		w.mustSign(c2, earlier)
		c1 = w.restart(c1)
		w.settle()
		w.mustSign(c2, w.orphan(c1))
	})
}

func TestOneDistantPartyHoldsUpNoTakeover(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		for far := w.first(7); far.lag < 550*ms; w.run(300 * ms) {
			far.lag += 25 * ms
		}
		w.settle()
		w.mustSign(c2, w.orphan(c1))
	})
}
