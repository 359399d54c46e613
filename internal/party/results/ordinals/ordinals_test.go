package ordinals

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
)

func TestNamesAgreeWithAMap(t *testing.T) {
	t.Parallel()
	for name, spread := range map[string]struct {
		n   int
		key func(r uint64) uint64
	}{
		"uniform":         {300_000, func(r uint64) uint64 { return r | 1 }},
		"all in one half": {20_000, func(r uint64) uint64 { return r | 1<<63 }},
		"one home":        {1000, func(r uint64) uint64 { return ^(r >> 40) }},
	} {
		t.Run(name, func(t *testing.T) {
			rng, twin := rand.New(rand.NewPCG(1, 2)), map[uint64]uint32{}
			var n Map
			for i := range uint32(spread.n) {
				key := spread.key(rng.Uint64())
				_, want := twin[key]
				if _, got := n.Find(key); got != want {
					t.Fatalf("find(%x) = %v", key, got)
				}
				if !want {
					n.Insert(key, i, true)
					twin[key] = i
				}
			}
			for key, want := range twin {
				if got, ok := n.Find(key); !ok || got != want {
					t.Fatalf("find(%x) = %d, %v; want %d", key, got, ok, want)
				}
			}
			if each := float64(n.Bytes()) / float64(spread.n); name == "uniform" && (each < slotBytes || each > 18) {
				t.Fatalf("%.1f bytes a name", each)
			}
		})
	}
}

// BenchmarkNames fills 18 million names into tables of 60,000 or into one,
// checking each first, with Go's map beside it for comparison.
func BenchmarkNames(b *testing.B) {
	const total = 18_000_000
	kinds := map[string]func() func(key uint64){
		"ours": func() func(uint64) {
			n := new(Map)
			return func(key uint64) {
				if _, ok := n.Find(key); !ok {
					n.Insert(key, 0, true)
				}
			}
		},
		"map": func() func(uint64) {
			m := map[uint64]uint32{}
			return func(key uint64) {
				if _, ok := m[key]; !ok {
					m[key] = 0
				}
			}
		},
	}
	for kind, fresh := range kinds {
		for _, size := range []int{60_000, total} {
			b.Run(fmt.Sprint(kind, "/", size), func(b *testing.B) {
				for b.Loop() {
					var tables []func(uint64)
					var puts []time.Duration
					for i := 0; i < total; i += 1000 {
						if i%size == 0 {
							tables = append(tables, fresh())
						}
						start := time.Now()
						for range 1000 {
							tables[len(tables)-1](rand.Uint64() | 1)
						}
						puts = append(puts, time.Since(start))
					}
					var stats runtime.MemStats
					runtime.GC()
					runtime.ReadMemStats(&stats)
					runtime.KeepAlive(tables)
					slices.Sort(puts)
					b.ReportMetric(float64(stats.HeapAlloc)/total, "B/name")
					b.ReportMetric(float64(puts[len(puts)*999/1000].Microseconds()), "p99.9-us/1000")
					b.ReportMetric(float64(puts[len(puts)-1].Microseconds()), "max-us/1000")
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*total), "ns/name")
			})
		}
	}
}
