package party

import (
	"runtime"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestTheLargestPolicyIsRecordedWholeInLittleMemory(t *testing.T) {
	const keys = 64_000
	c := fixture.Seeded(1)
	err := c.Amend(1, func(r *policy.Rules) {
		for i := range keys {
			r.Disabled = append(r.Disabled, ident.Key{1, byte(i), byte(i >> 8)})
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	events := policyEvents(c.Policies[0], nil, true)
	runtime.ReadMemStats(&after)
	recorded := map[ident.Key]bool{}
	for _, e := range events {
		for _, k := range e.Keys {
			recorded[k.ID] = true
		}
	}
	if took := after.TotalAlloc - before.TotalAlloc; len(recorded) != keys || took > 12<<20 {
		t.Errorf("%d keys are recorded, with %d MiB", len(recorded), took>>20)
	}
}
