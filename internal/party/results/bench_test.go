package results_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// BenchmarkStore is the time for one record, all jobs included: Has, Put, the
// write, its share of the index and of 2% read back. Time runs at 30,000
// records a second, with a stamp for each 60,000. Waiting for syncs counts too,
// so point TMPDIR at a memory file system to see the CPU's part.
func BenchmarkStore(b *testing.B) {
	for _, size := range []int{1, 32, 1000} {
		b.Run(fmt.Sprint("put=", size), func(b *testing.B) {
			d := openDisk(b)
			keys := results.Keys{Peers: map[ident.Party]seal.Key{2: {2}, 3: {3}, 4: {4}, 5: {5}, 6: {6}, 7: {7}}}
			h, message := hosttest.New(1), make([]byte, 250)
			store := results.Open(h, wal.Open(h, d, box), box, keys, 256<<20, time.Hour)
			var table *results.Table
			var recs []results.Record
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if i%60_000 == 0 {
					if table != nil {
						table.Close()
					}
					table = store.Begin(stamp(i / 60_000))
				}
				if recs == nil {
					recs = make([]results.Record, 0, size)
				}
				var r results.Record
				if h.Random(r.Name[:]); i%7 < 4 {
					r.Result = wire.Result{HasMessage: true, Message: message}
				}
				if table.Has(r.Name) {
					b.Fatal("has a new name")
				}
				if recs = append(recs, r); len(recs) < size {
					continue
				}
				table.Put(recs)
				h.Advance(time.Duration(size) * time.Second / 30_000)
				for range (i+size)/50 - i/50 {
					store.Get([]results.Query{{Stamp: stamp(i / 60_000), Name: recs[rand.IntN(size)].Name, Bare: true}}, func(got []*results.Record) {
						if got[0] == nil {
							b.Fatal("lost a result")
						}
					})
					h.Run()
				}
				recs = nil
			}
		})
	}
}

// BenchmarkFirstGetAfterCrash is the time to start and to rebuild the index of
// the largest part, which the first Get for it waits for.
func BenchmarkFirstGetAfterCrash(b *testing.B) {
	d, box, h := memdisk.New(nil), seal.NewBox(&seal.Key{}, 1, 0), hosttest.New(1)
	table := results.Open(h, wal.Open(h, d, box), box, results.Keys{}, 1<<40, time.Hour).Begin(stamp(1))
	for i := 0; d.Used() < 127<<20; i += 1000 {
		put(table, 1, i, i+1000)
		h.Advance(20 * time.Millisecond)
	}
	for b.Loop() {
		h := hosttest.New(2)
		results.Open(h, wal.Open(h, d.Snapshot(), box), box, results.Keys{}, 1<<40, time.Hour).Get([]results.Query{{Stamp: stamp(1), Name: record(1, 0).Name}}, func(got []*results.Record) {
			if got[0] == nil {
				b.Fatal("lost a result")
			}
		})
		h.Run()
	}
}

// BenchmarkStart is the time until a store serves lookups, and the memory that it then holds, with a day's stamps.
func BenchmarkStart(b *testing.B) {
	for _, coordinators := range []int{2, 100} {
		b.Run(fmt.Sprint("coordinators=", coordinators), func(b *testing.B) { benchmarkStart(b, coordinators*3/2) })
	}
}

func benchmarkStart(b *testing.B, stampsInEach int) {
	const parts = 24 * 120
	d := openDisk(b)
	h := hosttest.New(1)
	store := results.Open(h, wal.Open(h, d, box), box, results.Keys{}, 1<<40, 48*time.Hour)
	for part := range parts {
		for s := part * stampsInEach; s < (part+1)*stampsInEach; s++ {
			table := store.Begin(ident.PanelID{byte(s), byte(s >> 8), byte(s >> 16)})
			put(table, 1, 0, 1)
			table.Close()
		}
		h.Advance(10 * time.Millisecond)
	}
	h.Advance(2 * time.Second)
	for b.Loop() {
		h = hosttest.New(2)
		store = results.Open(h, wal.Open(h, d, box), box, results.Keys{}, 1<<40, 48*time.Hour)
		h.Run()
		store.Recall([]ident.PanelID{{1}}, func(error) {})
		h.Run()
		if !store.Counted() || store.Describe(2, ident.PanelID{1}).Rows != 1 {
			b.Fatal("lost a stamp")
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&memory)
	runtime.KeepAlive(store)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
}

// BenchmarkOldID is the lookup of a signature that is not in the kernel's memory. It needs TMPDIR on a real disk.
func BenchmarkOldID(b *testing.B) {
	const rows = 200_000
	d := openDisk(b)
	h := hosttest.New(1)
	store := results.Open(h, wal.Open(h, d, box), box, results.Keys{}, 1<<40, 48*time.Hour)
	table := store.Begin(stamp(1))
	put(table, 1, 0, rows)
	table.Close()
	h.Advance(2 * time.Second)
	files, _ := d.List(results.Dir)
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	for b.Loop() {
		for _, f := range files {
			d.Uncache(results.Dir+"/"+f.Name, f.Size)
		}
		store.Get([]results.Query{{Stamp: stamp(1), Name: record(1, rand.IntN(rows)).Name, Bare: true}}, func(got []*results.Record) {
			if got[0] == nil {
				b.Fatal("lost a result")
			}
		})
		h.Run()
	}
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	b.ReportMetric(float64(after.Inblock-before.Inblock)*512/float64(b.N), "read-B/op")
}

func openDisk(b *testing.B) *disk.Dir {
	d, err := disk.Open(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { d.Close() })
	return d
}
