package sim

import (
	"slices"
	"testing"
	"time"
)

// The stamp has four seats left. All the connections of one are reset, and it links again a moment later.
func TestASeatWhoseLinksWereAllResetIsAwaited(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.fresh(c1)
		w.lastFour()
		w.heal(w.cluster.Everyone())
		w.run(3 * time.Second)
		seat := w.first(4)
		for _, o := range w.all(func(o *process) bool { return o != seat }) {
			w.cuts = append(w.cuts, cut{seat, o}, cut{o, seat})
		}
		for _, e := range slices.Clone(seat.ends) {
			w.reset(e)
		}
		w.run(100 * ms)
		w.mustDoubt(c1, r, set(4))
		w.cuts = nil
		w.run(3 * time.Second)
		w.mustSign(c1, r)
	})
}
