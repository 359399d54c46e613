package sim

import "testing"

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		if r := Run(seed, Options{}); r.Err != nil {
			b.Fatalf("seed %d: %v", seed, r.Err)
		}
	}
}
