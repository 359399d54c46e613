package sim

import (
	"testing"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/policy"
)

// A party remembers the last group that it let a client use.
func TestUsingOneKeyDoesNotOpenADisabledOneOfItsGroup(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.fresh(c1)
		stopped, _ := w.newRequest(c1, w.confirmed[0])
		other, _ := w.newRequest(c1, w.confirmed[1])
		w.mustSign(c1, stopped)
		w.settle()
		w.revoke(func(r *policy.Rules) { r.Disabled = w.confirmed[:1] }, set(1, 2, 3, 4))
		w.settle()
		w.mustSign(c1, other)
		w.settle()
		for p := range set(1, 2, 3).All() {
			w.kill(w.first(p))
		}
		w.settle()
		w.mustSign(c2, other)
		w.mustRefuse(c2, stopped, service.Denied)
	})
}
