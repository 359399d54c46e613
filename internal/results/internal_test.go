package results

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/pages"
	"keelway.example/oncesig/internal/seal"
	"keelway.example/oncesig/internal/wire"
)

func TestNamesAgreeWithAMap(t *testing.T) {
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
					n.insert(key, i)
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
		entries, want = append(entries, entry{name.tag(), i}), append(want, i)
	}
	index := buildIndex(box, partID{}, entries)
	got, err := searchIndex(new(pages.Reader), image(index), box, partID{}, int64(len(index)), name)
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d offsets, %v", len(got), err)
	}
}

func FuzzPage(f *testing.F) {
	f.Add(appendRecord(nil, &Record{Name: Name{1}, Result: wire.Result{HasMessage: true, Message: []byte("hello")}}))
	f.Fuzz(func(t *testing.T, page []byte) {
		for name := range records(page) {
			r := findRecord(page, name)
			if r != nil && findRecord(appendRecord(nil, &Record{Name: name, Result: *r}), name) == nil {
				t.Fatal("a record that was read cannot be stored again")
			}
		}
	})
}

func FuzzIndex(f *testing.F) {
	box, name := seal.NewBox(&seal.Key{}, 1, 0), Name{7}
	f.Add(buildIndex(box, partID{}, []entry{{name.tag(), 42}}))
	f.Fuzz(func(t *testing.T, index []byte) {
		got, err := searchIndex(new(pages.Reader), image(index), box, partID{}, int64(len(index)), name)
		if err == nil && !slices.Equal(got, []uint32{42}) {
			t.Fatalf("a forged index gave %v", got)
		}
	})
}

func FuzzPartID(f *testing.F) {
	f.Add(partID{number: 9}.path(logSuffix)[len(Dir)+1:])
	f.Fuzz(func(t *testing.T, file string) {
		if id, ok := parsePartID(file, logSuffix); ok && (id.number >= 1<<47 || len(file) != 65) {
			t.Fatalf("accepted %q", file)
		}
	})
}
