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
