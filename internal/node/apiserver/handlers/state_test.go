package handlers

import (
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestASuccessorIsReadOnceForAllItsOperators(t *testing.T) {
	old := fixture.Seeded(1)
	next, err := old.Succeed(rand.NewChaCha8([32]byte{}), 2, 3, old.Manifest.Cluster().Everyone())
	if err != nil {
		t.Fatal(err)
	}
	r, text, readings := successorReader{turn: make(chan struct{}, 8)}, string(next.Manifest.Bytes()), 0
	charge := func(int) *refusal.Refusal {
		readings++
		return nil
	}
	for range 7 {
		if _, no := r.read(old.Manifest, text, charge); no != nil || readings != 1 {
			t.Fatalf("after %d readings it gives %v", readings, no)
		}
	}
	if _, no := r.read(fixture.Seeded(2).Manifest, text, charge); no == nil {
		t.Error("it passes for another epoch's successor")
	}
}
