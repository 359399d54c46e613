package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func fakeID(i int) ident.Key { return sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i))) }

// fakeRun has keys with labels of 20 bytes, and no real shares.
func fakeRun(number, size int) *shareSet {
	s := &shareSet{id: ident.Digest(fakeID(-number)), group: "g"}
	for i := number * size; i < (number+1)*size; i++ {
		s.labels, s.keys = append(s.labels, fmt.Sprintf("customer-%011d", i)), append(s.keys, dkg.Key{ID: fakeID(i)})
	}
	return s
}

func fill(t *Table, from, to int) {
	for run := from; run < to; run++ {
		s := fakeRun(run, dkg.MaxKeys)
		t.add(new(Run), s.group, s.labels, s.keys)
	}
}

func heap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestTableIsSmall(t *testing.T) {
	before, table := heap(), newTable()
	fill(table, 0, 70) // just after the indexes have doubled
	order := table.ExtendOrder(nil, table.count)
	if perKey := (heap() - before) / int64(len(order)); perKey > 266 {
		t.Errorf("%d bytes a key", perKey)
	}
	runtime.KeepAlive(table)
	runtime.KeepAlive(order)
}

func TestJobsFindKeysWhileTheTableGrows(t *testing.T) {
	table := newTable()
	fill(table, 0, 1)
	var readers sync.WaitGroup
	readers.Go(func() {
		for i := range 50000 {
			id, later := fakeID(i%dkg.MaxKeys), fakeID(i)
			if s := table.Find(id); s == nil || s.id != id {
				t.Errorf("key %d went missing", i%dkg.MaxKeys)
				return
			}
			if s := table.Find(later); s != nil && table.Entry(s).Label != fmt.Sprintf("customer-%011d", i) {
				t.Errorf("key %d was seen half made", i)
			}
		}
	})
	fill(table, 1, 20)
	readers.Wait()
}

func TestShareIsNeverOverwritten(t *testing.T) {
	table, s := newTable(), fakeRun(0, 1)
	table.add(new(Run), s.group, s.labels, s.keys)
	before := *table.Find(s.keys[0].ID)
	s.keys[0].Public[0]++
	table.add(&Run{CatalogEntry: wire.CatalogEntry{ID: ident.Digest{1}}}, "other", s.labels, s.keys)
	if *table.Find(s.keys[0].ID) != before || table.count != 1 {
		t.Error("the share changed")
	}
}

func fakeFiles(v *Files, s *shareSet) writes {
	return v.pack(&dkg.Transcript{ID: s.id, Run: dkg.Run{Group: s.group, Labels: s.labels}}, nil, s.keys).writes
}

func FuzzShareLog(f *testing.F) {
	c, want := fixture.Seeded(1), fakeRun(0, 2)
	want.keys[1].Bond = frost.NewBond(&want.keys[1].Secret, want.keys[1].Public) // reading makes it
	v := NewFiles(nil, nil, c.Parties[0], 0)
	f.Add(fakeFiles(v, want).frame)
	f.Add(codec.Append(nil, want.fields))
	f.Fuzz(func(t *testing.T, b []byte) {
		d := memdisk.New(nil)
		_ = d.Replace(shareDir+"/0", b)
		_, _ = readShares(v.shares, d, func(s *shareSet) {
			if s.id != want.id || s.keys[1] != want.keys[1] {
				t.Fatal("a record that was never sealed was read")
			}
		})
		if s := new(shareSet); codec.Decode(b, s.fields) == nil {
			newTable().add(new(Run), s.group, s.labels, s.keys)
		}
	})
}

func BenchmarkFind(b *testing.B) {
	for _, runs := range []int{60, 1000} {
		b.Run(fmt.Sprint(runs*dkg.MaxKeys), func(b *testing.B) {
			table, ids := newTable(), make([]ident.Key, runs*dkg.MaxKeys)
			fill(table, 0, runs)
			for i := range ids {
				ids[i] = fakeID(i * 7919 % len(ids))
			}
			for i := 0; b.Loop(); i++ {
				table.Find(ids[i%len(ids)])
			}
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	for _, shape := range [][2]int{{60, 1000}, {1000, 1000}, {60000, 1}} {
		b.Run(fmt.Sprintf("%d runs of %d", shape[0], shape[1]), func(b *testing.B) {
			c, d := fixture.Seeded(1), must(disk.Open(b.TempDir()))
			defer d.Close()
			v := NewFiles(d, nil, c.Parties[0], 0)
			var group []*Recovered
			for run := range shape[0] {
				f := fakeFiles(v, fakeRun(run, shape[1]))
				group = append(group, &Recovered{writes: f})
			}
			if err := v.Save(group...); err != nil {
				b.Fatal(err)
			}
			before := heap()
			var k *Store
			for b.Loop() {
				k = Open(hosttest.New(1), NewFiles(d, nil, c.Parties[0], 0), Events{})
			}
			b.ReportMetric(float64(heap()-before)/float64(k.Count()), "B/key")
		})
	}
}
