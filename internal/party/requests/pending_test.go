package requests

import (
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/party/results"
)

// The two halves of a name are XORed, so names that repeat a byte in both share a hash.
func TestPendingAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, names := range []int{3, 12, 250} {
		var table pending
		model := map[results.Name]*entry{}
		for range 20_000 {
			twin := byte(random.IntN(3))
			name := results.Name{0: byte(random.IntN(names)), 1: twin, 9: twin}
			e := model[name]
			if got := table.find(name); got != e || table.count != len(model) {
				t.Fatalf("%x: found %p among %d, want %p among %d", name, got, table.count, e, len(model))
			}
			if e == nil {
				model[name] = &entry{name: name}
				table.add(model[name])
			} else if random.IntN(2) == 0 {
				table.remove(e)
				delete(model, name)
			}
		}
	}
}
