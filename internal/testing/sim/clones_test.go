package sim

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
)

// Every copy of party 1 gets the receipts for every batch, so all of them release.
// Only rule 8's digest keeps their shares the same.
func TestMemoryClonesReleaseTheSameBatches(t *testing.T) {
	scenario(t, func(w *world) {
		w.attackers.cloneable = set(1)
		c1, _ := w.open()
		for _, p := range []ident.Party{5, 6, 7} {
			w.kill(w.first(p))
		}
		w.settle()
		w.cloneMemory(w.first(1))
		w.cloneMemory(w.first(1))
		for range 16 {
			child := w.fresh(c1)
			child.path = "child"
			w.await(w.submit(c1, w.fresh(c1), child)...)
		}
		w.reached(ClonesSigned)
	})
}
