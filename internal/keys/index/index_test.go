package index

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/memdisk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newDir(d *memdisk.Disk, cache int64) *Dir {
	return &Dir{From: d, Box: seal.NewBox(&seal.Key{}, 1, 0), Path: "index", Stem: func(key []byte) []byte { return key }, Cache: Cache{Limit: cache}}
}

func keyOf(n int) string { return fmt.Sprintf("key-%d.", n) }

// write adds some rows, of keys below a bound, to a new segment and to a model.
func write(dir *Dir, d *memdisk.Disk, dice *rand.Rand, rows, bound int, model map[string]string) *Segment {
	b := NewBatch(dice.Uint64())
	for _, n := range dice.Perm(bound)[:rows] {
		model[keyOf(n)] = fmt.Sprintf("%0*d", dice.IntN(300), dice.Int())
		b.Add([]byte(keyOf(n)), []byte(model[keyOf(n)]))
	}
	return must(dir.Write(d, b))
}

func latest(set Set, key string) (found string, _ error) {
	err := set.Latest([]byte(key), func(_, value []byte) error {
		found = string(value)
		return nil
	})
	return found, err
}

func merge(d *memdisk.Disk, set, of Set) (Set, error) {
	m := &Merge{Of: of}
	for {
		merged, err := m.Step(d)
		if err != nil {
			return nil, err
		}
		if merged != nil {
			return m.Apply(set, merged), nil
		}
	}
}

func TestSegmentsAnswerAsAMapDoes(t *testing.T) {
	const bound = 3000
	for seed, segments := range map[uint64]int{0: 6, 1: 6, 2: 6, 3: 6, 1924: 7} {
		d := memdisk.New(nil)
		dir := newDir(d, 20<<10<<(seed%4*2))
		dice := rand.New(rand.NewPCG(seed, 0))
		model := map[string]string{}
		var set Set
		for range 11 {
			set = append(set, write(dir, d, dice, 1+dice.IntN(800), bound, model))
			if ripe := set.Ripe(1 << 30); ripe != nil {
				set = must(merge(d, set, ripe))
			}
		}
		for i := range len(set) - 3 { // this keeps their number logarithmic
			if newer := set[i+1:].Bytes(); newer > 2*set[i].Size {
				t.Errorf("seed %d: segment %d has %d bytes, and the newer ones %d", seed, i, set[i].Size, newer)
			}
		}
		for n := range bound {
			if got := must(latest(set, keyOf(n))); got != model[keyOf(n)] {
				t.Fatalf("seed %d: %s has %q, and should have %q", seed, keyOf(n), got, model[keyOf(n)])
			}
		}
		keys := slices.Sorted(maps.Keys(model))
		sc := set.Scan()
		must(0, sc.Seek(nil))
		for i := 0; i < len(keys); i++ {
			if dice.IntN(100) == 0 && i+1 < len(keys) {
				i = min(i+1+dice.IntN(50), len(keys)-1)
				must(0, sc.Seek([]byte(keys[i-1]+"~")))
			}
			if key, value := sc.Row(); string(key) != keys[i] || string(value) != model[keys[i]] {
				t.Fatalf("seed %d: a scan gives %q in place of %q", seed, key, keys[i])
			}
			must(0, sc.Next())
		}
		if key, _ := sc.Row(); key != nil || len(set) > segments || dir.Cache.Used() > dir.Cache.Limit {
			t.Errorf("seed %d: a scan ends with %q, of %d segments with %d bytes cached", seed, key, len(set), dir.Cache.Used())
		}
	}
}

// A host may put in a file any bytes, also those of another segment that is laid out the same.
func FuzzDamageHidesNoRow(f *testing.F) {
	sound := memdisk.New(nil)
	var segments [2]*Segment
	for side := range segments {
		b := NewBatch(1)
		for n := range 40 {
			b.Add([]byte(keyOf(100*(side+1)+n)), bytes.Repeat([]byte{'v'}, 100))
		}
		segments[side] = must(newDir(sound, 0).Write(sound, b))
	}
	own := must(sound.Read(segments[0].file.Name))
	other := must(sound.Read(segments[1].file.Name))
	for offset := 0; offset < len(own); offset += 97 {
		f.Add(uint16(offset), []byte{^own[offset]})
	}
	filter := segments[0].Top - int64(filterPageBytes)
	f.Add(uint16(filter), other[filter:segments[0].Top])
	f.Add(uint16(0), other)
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		data := slices.Clone(own)
		copy(data[int(offset)%len(data):], damage)
		d := memdisk.New(nil)
		must(0, d.Replace(segments[0].file.Name, data))
		s, err := newDir(d, 1<<20).Open(segments[0].Ref)
		for n := 0; n < 40 && err == nil; n++ {
			var value string
			value, err = latest(Set{s}, keyOf(100+n))
			if err == nil && len(value) != 100 {
				t.Fatalf("row %d reads %q", n, value)
			}
		}
		if bytes.Equal(data, own) == Damaged(err) {
			t.Errorf("the error is %v", err)
		}
	})
}

func TestAMergeThatRunsOutOfRoomLeavesNothingBehind(t *testing.T) {
	d := memdisk.New(nil)
	dir := newDir(d, 0)
	dice := rand.New(rand.NewPCG(1, 0))
	set := Set{write(dir, d, dice, 100, 1000, map[string]string{}), write(dir, d, dice, 100, 1000, map[string]string{})}
	d.SetCapacity(set.Bytes() + 1000)
	if _, err := merge(d, set, set); !errors.Is(err, memdisk.ErrFull) || Damaged(err) || d.Used() != set.Bytes() {
		t.Errorf("it ends with %v, and %d bytes where there were %d", err, d.Used(), set.Bytes())
	}
}

func FuzzABranchFindsThePageThatAWalkDoes(f *testing.F) {
	f.Add([]byte("k1 k2 k20 k3"), []byte("k"))
	f.Add([]byte("ka ka\x00 ka\x00\x00 kb"), []byte("l"))
	f.Add([]byte("p-a-long-head-1 p-a-long-head-2 p-a-long-head-3 p-z"), []byte("p-a-long-head-25"))
	f.Add([]byte("alone"), []byte("a"))
	f.Fuzz(func(t *testing.T, text, other []byte) {
		keys := slices.CompactFunc(slices.SortedFunc(bytes.SplitSeq(text, []byte(" ")), bytes.Compare), bytes.Equal)
		var page []byte
		for _, key := range keys {
			page = appendRow(page, key, nil)
		}
		b := parseBranch(page)
		for _, key := range slices.Concat(keys, [][]byte{other}) {
			want := 0
			for want+1 < len(keys) && bytes.Compare(keys[want+1], key) <= 0 {
				want++
			}
			if got := b.search(key); got != want {
				t.Errorf("%q is sought in page %d of %q, and not in %d", key, got, keys, want)
			}
		}
	})
}
