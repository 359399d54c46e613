package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/known"
)

// The stamp has four seats left. All the connections of one are reset, and it links again a moment later.
func TestASeatWhoseLinksWereAllResetIsAwaited(t *testing.T) {
	known.Bug(t, "reset-seat-passes-for-ended", faultIn(t, func(w *world, c1, _ *process) error {
		r := w.fresh(c1)
		w.lastFour()
		w.heal(w.cluster.Everyone())
		w.run(3 * time.Second)
		w.referee.Threat.Broken = w.cluster.Everyone() // or it would end the run at the first false answer
		seat := w.first(4)
		for _, o := range w.all(func(o *process) bool { return o != seat }) {
			w.cuts = append(w.cuts, cut{seat, o}, cut{o, seat})
		}
		for _, e := range slices.Clone(seat.ends) {
			w.reset(e)
		}
		w.run(100 * ms)
		early := w.ask(c1, r)
		w.cuts = nil
		w.run(3 * time.Second)
		if w.mustSign(c1, r); early.final() {
			return fmt.Errorf("it was signed after %w", early.Refusal)
		}
		return nil
	}))
}
