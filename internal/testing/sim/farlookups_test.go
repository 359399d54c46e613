package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAFarLookupByIDGoesOnFromItsLastTry(t *testing.T) {
	for _, size := range []int{1, 5000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			warm(t, func(w *world, c1, _ *process) {
				w.stallCopying()
				w.heal(set(1, 2, 3, 4))
				w.settle()
				r := w.fresh(c1)
				r.message = strings.Repeat("pay", size)
				signature := w.mustSign(c1, r)
				w.settle()
				w.heal(w.cluster.Everyone())
				for p := range set(2, 3, 4).All() {
					w.replace(p, w.snapshots[p][0])
				}
				for w.run(3 * time.Second); c1.lag < 125*ms; w.run(300 * ms) {
					c1.lag += 25 * ms
				}
				w.run(3 * time.Second)
				c := w.ask(c1, lookupOf(r))
				for tries := 1; tries < 5 && !c.signed(); tries++ {
					c = w.ask(c1, lookupOf(r))
				}
				w.require(c.signed() && c.Signature == signature, "its fifth try got %v", c.Refusal)
			})
		})
	}
}
