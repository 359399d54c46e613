package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/disk"
)

var (
	benchKeys = flag.Int("keys", 1_000_000, "how many keys BenchmarkStore has")
	benchEach = flag.Int("each", 1000, "how many of them to a run")
)

func BenchmarkStore(b *testing.B) {
	keys := *benchKeys
	d := must(disk.Open(b.TempDir()))
	defer d.Close()
	writeLogs(d, keys / *benchEach, *benchEach)
	began := time.Now()
	st := open(d, LimitsFor(0))
	st.tick()
	b.Logf("indexing took %v a key, and %d bytes, in %d segments", time.Since(began)/time.Duration(keys), st.segments.Bytes()/int64(keys), len(st.segments))
	x := searcher{st.segments}
	ids := make([]ident.Key, 1<<18)
	names := make([]Name, len(ids))
	for i := range ids {
		ids[i] = fakeID(rand.IntN(keys))
		names[i] = Name{"g", fakeLabel(rand.IntN(keys))}
	}
	for _, way := range []struct {
		name string
		do   func(i int)
	}{
		{"start", func(int) { open(d, LimitsFor(0)) }},
		{"by ID", func(i int) { must(x.share(ids[i])) }},
		{"by label", func(i int) { must(x.named(names[i])) }},
		{"absent", func(i int) { must(x.named(Name{"other", names[i].Label})) }},
		{"batch of 128", func(i int) {
			st.Load(ids[i*128%len(ids):][:128], func([]Loaded) {})
			st.h.Advance(LoadWait)
		}},
		{"in RAM", func(i int) { st.Cached(ids[i%60000]) }},
	} {
		b.Run(fmt.Sprint(keys, "/", way.name), func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				way.do(i % len(ids))
			}
		})
	}
}
