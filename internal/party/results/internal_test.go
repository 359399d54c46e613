package results

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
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
			var n names
			for i := range uint32(spread.n) {
				key := spread.key(rng.Uint64())
				_, want := twin[key]
				if _, got := n.find(key); got != want {
					t.Fatalf("find(%x) = %v", key, got)
				}
				if !want {
					n.insert(key, i, true)
					twin[key] = i
				}
			}
			for key, want := range twin {
				if got, ok := n.find(key); !ok || got != want {
					t.Fatalf("find(%x) = %d, %v; want %d", key, got, ok, want)
				}
			}
			if each := float64(n.bytes) / float64(spread.n); name == "uniform" && (each < slotBytes || each > 18) {
				t.Fatalf("%.1f bytes a name", each)
			}
		})
	}
}

func TestAnOverfullBucketSpills(t *testing.T) {
	box, name := seal.NewBox(&seal.Key{}, 1, 0), Name{7}
	var entries []entry
	var want []uint32
	for i := range uint32(3 * bucketEntries) {
		entries, want = append(entries, entry{tagOf(name.key()), i}), append(want, i)
	}
	index := buildIndex(box, partID{}, entries)
	got, err := searchIndex(new(pages.Reader), image(index), box, partID{}, int64(len(index)), name, map[int][]byte{})
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d offsets, %v", len(got), err)
	}
}

func FuzzPage(f *testing.F) {
	name := Name{1}
	f.Add(appendRow(make([]byte, headBytes), &Record{Name: name}))
	f.Add(codec.Append(nil, (&pageDetails{{hasMessage: true, message: []byte("hello")}, {large: extent{1, 2}}}).fields))
	f.Add(codec.Append(append(name[:], 0, 0, 0, 130), new(Record).fieldsV1))
	f.Fuzz(func(t *testing.T, page []byte) {
		findV1(page, name)
		if r, i := findRow(page, name); r != nil && !bytes.HasPrefix(page[headBytes+i*rowBytes:], appendRow(nil, r)) {
			t.Fatal("a row that was read is stored otherwise")
		}
		var read, again pageDetails
		if codec.Decode(page, read.fields) == nil && (codec.Decode(codec.Append(nil, read.fields), again.fields) != nil || !reflect.DeepEqual(read, again)) {
			t.Fatal("details do not survive a round trip")
		}
	})
}

func FuzzIndex(f *testing.F) {
	box, name := seal.NewBox(&seal.Key{}, 1, 0), Name{7}
	f.Add(buildIndex(box, partID{}, []entry{{tagOf(name.key()), 42}}))
	f.Fuzz(func(t *testing.T, index []byte) {
		got, err := searchIndex(new(pages.Reader), image(index), box, partID{}, int64(len(index)), name, map[int][]byte{})
		if err == nil && !slices.Equal(got, []uint32{42}) {
			t.Fatalf("a forged index gave %v", got)
		}
	})
}

func FuzzPartID(f *testing.F) {
	f.Add(partID{number: 9}.path(logKind)[len(Dir)+1:])
	f.Fuzz(func(t *testing.T, file string) {
		if id, _, ok := parsePartID(file); ok && (id.number >= 1<<numberBits || len(file) != map[bool]int{true: 65, false: 68}[id.v1]) {
			t.Fatalf("accepted %q", file)
		}
	})
}

// BenchmarkNames fills 18 million names into tables of 60,000 or into one,
// checking each first, with Go's map beside it for comparison.
func BenchmarkNames(b *testing.B) {
	const total = 18_000_000
	kinds := map[string]func() func(key uint64){
		"ours": func() func(uint64) {
			n := new(names)
			return func(key uint64) {
				if _, ok := n.find(key); !ok {
					n.insert(key, 0, true)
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

// Backlog is how many records wait for the disk.
func Backlog(s *Store) int64 { return s.backlog.records }
