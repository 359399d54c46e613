package index

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
)

func TestAnOverfullBucketSpills(t *testing.T) {
	box, key := seal.NewBox(&seal.Key{}, 1, 0), uint64(7<<40)
	var entries []Entry
	var want []uint32
	for i := range uint32(3 * bucketEntries) {
		entries, want = append(entries, Entry{Tag(key), i}), append(want, i)
	}
	index := Build(box, "a.idx", entries)
	got, err := Open(index, box, "a.idx", int64(len(index)), 2).Search(new(pages.Reader), key)
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d offsets, %v", len(got), err)
	}
}

func FuzzIndex(f *testing.F) {
	box, key := seal.NewBox(&seal.Key{}, 1, 0), uint64(7<<40)
	f.Add([]byte(Build(box, "a.idx", []Entry{{Tag(key), 42}})))
	f.Fuzz(func(t *testing.T, index []byte) {
		got, err := Open(pages.Image(index), box, "a.idx", int64(len(index)), 2).Search(new(pages.Reader), key)
		if err == nil && !slices.Equal(got, []uint32{42}) {
			t.Fatalf("a forged index gave %v", got)
		}
	})
}
