package sim

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
)

func TestACoordinatorReportsARollbackOfEveryParty(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.settle()
		all, old := []ident.Party{1, 2, 3, 4, 5, 6, 7}, map[ident.Party]*disk{}
		for _, p := range all {
			old[p] = w.snapshot(p)
		}
		w.mustCarry(2, c1)
		w.settle()
		w.killAll(all...)
		for _, p := range all {
			w.replace(p, old[p])
		}
		w.demandProgress(recovery)
		w.reached(RollbackAlarm)
	})
}
