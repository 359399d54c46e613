package sim

import (
	"errors"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/testing/sim/referee"
)

// Every disk goes back, and the referee is told only of some.
func TestASignatureIsDemandedWhileOneDiskShouldHaveIt(t *testing.T) {
	if testing.Short() {
		t.Skip("a scenario runs in one goroutine, and takes long under the race detector")
	}
	t.Parallel()
	for told, want := range map[ident.PartySet]error{set(1, 2, 3, 4, 5, 6): referee.ErrFalseRefusal, set(1, 2, 3, 4, 5, 6, 7): nil} {
		err := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
			c1, _ := w.open()
			w.mustSign(c1, w.fresh(c1))
			w.settle()
			for p := range w.cluster.Everyone().All() {
				w.replace(p, w.snapshots[p][0])
			}
			w.run(recovery)
			w.referee.Threat.Tampered = told
			w.demandSignatures()
		}).Err
		if !errors.Is(err, want) {
			t.Errorf("with the disks of %v put back: %v", told, err)
		}
	}
}
