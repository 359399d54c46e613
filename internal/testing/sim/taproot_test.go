package sim

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestAStoppedTaprootKeySignsNothingBeneathIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes long under the race detector")
	}
	t.Parallel()
	result := play(1, shape{4, 7, frost.BIP445}, Options{}, func(w *world) {
		via, _ := w.open()
		w.referee.Threat.Denying = true
		at := func(path string) request {
			r := w.fresh(via)
			r.key, r.path = w.confirmed[0], path
			return r
		}
		stored := at("3/4/7/tr")
		w.mustSign(via, stored)
		w.revoke(func(r *policy.Rules) {
			r.Clients[0].Own = []string{policy.AnyGroup}
			r.Disabled = []ident.Key{solver.TaprootChild(stored.key, "3/4")}
		}, w.cluster.Everyone())
		w.settle()
		w.mustFreeze("1/5")
		for _, path := range []string{"1/5", "1/5/tr", "1/5/7/tr", "1/05/tr", "3/4", "3/4/tr", "3/4/7/tr"} {
			w.mustRefuse(via, at(path), service.Denied)
		}
		stored.op = service.Lookup
		w.mustRefuse(via, stored, service.Denied)
		for _, path := range []string{"tr", "1/tr", "1/50/tr", "3/tr"} {
			w.mustSign(via, at(path))
		}
	})
	if result.Err != nil {
		t.Error(result.Err)
	}
}
