package store

import (
	"sync"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/protocol/wire"
)

func fill(t *Table, from, to int) {
	for run := from; run < to; run++ {
		t.add(&Run{Position: run}, fakeRun(run, dkg.MaxKeys).sharesAt(run))
	}
}

func TestJobsFindKeysWhileTheTableGrowsAndShrinks(t *testing.T) {
	table := newTable()
	fill(table, 0, 1)
	var readers sync.WaitGroup
	readers.Go(func() {
		for i := range 50000 {
			id := fakeID(i % dkg.MaxKeys)
			if s := table.find(id); s == nil || s.id != id {
				t.Errorf("key %d went missing", i%dkg.MaxKeys)
				return
			}
			if s := table.find(fakeID(i)); s != nil && s.label != fakeLabel(i) {
				t.Errorf("key %d was seen half made", i)
			}
		}
	})
	for run := 1; run < 20; run += 4 {
		fill(table, run, run+4)
		table.retain(func(r *Run) bool { return r.Position == 0 })
	}
	readers.Wait()
}

func TestShareIsNeverOverwritten(t *testing.T) {
	table := newTable()
	s := fakeRun(0, 1)
	table.add(new(Run), s.sharesAt(0))
	before := *table.find(s.keys[0].ID)
	s.keys[0].Public[0]++
	s.group = "other"
	lacked := table.add(&Run{CatalogEntry: wire.CatalogEntry{ID: ident.Digest{1}}}, s.sharesAt(1))
	if *table.find(s.keys[0].ID) != before || lacked != 0 {
		t.Error("the share changed")
	}
}

func FuzzShareLog(f *testing.F) {
	want := fakeRun(0, 2)
	want.keys[1].Bond = frost.NewBond(&want.keys[1].Secret, want.keys[1].Public) // reading makes it
	v := newFiles(nil)
	f.Add(recovered(v, want).writes.frame)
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
			newTable().add(new(Run), s.sharesAt(0))
		}
	})
}

func FuzzRoot(f *testing.F) {
	st := open(memdisk.New(nil), tiny)
	st.add(fakeRun(0, 1))
	st.root.readings = []Reading{{Bookmark: st.Bookmark(), Open: []Listed{{Position: 1}}}}
	f.Add(codec.Append(nil, st.root.fields))
	f.Fuzz(func(t *testing.T, b []byte) {
		if x := new(root); codec.Decode(b, x.fields) == nil && codec.Decode(codec.Append(nil, x.fields), new(root).fields) != nil {
			t.Error("what was read cannot be written and read again")
		}
	})
}
