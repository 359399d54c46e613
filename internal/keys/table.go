package keys

import (
	"bytes"
	"hash/maphash"
	"strings"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Share is a party's part in one key. It never changes or moves, and holds no
// pointer, so that a million of them cost the garbage collector nothing.
type Share struct {
	Secret frost.KeyShare
	Point  curve.Eighth // the group key
	Public ident.Digest // hash of the key's commitments, hence of all verification shares

	id        ident.Key
	run       uint32 // position in the catalog
	group     uint32
	labelAt   uint32
	column    uint16 // position in the transcript
	labelSize uint8
}

// growing is a list that one goroutine appends to while others read it.
type growing[T any] struct{ items atomic.Pointer[[]T] }

func (g *growing[T]) all() []T {
	if items := g.items.Load(); items != nil {
		return *items
	}
	return nil
}

func (g *growing[T]) add(item T) {
	items := append(g.all(), item)
	g.items.Store(&items)
}

// index is a hash table of positions plus one, for one writer and any readers.
// It is split into shards so that growing one never holds up a step for long.
type index [64]struct {
	slots atomic.Pointer[[]atomic.Uint32]
	used  int
}

// probe returns the first slot on hash's path that is empty or matches, and
// what was in it.
func (x *index) probe(hash uint64, match func(position uint32) bool) (*atomic.Uint32, uint32) {
	slots := x[hash%uint64(len(x))].slots.Load()
	if slots == nil {
		return nil, 0
	}
	return probe(*slots, hash, match)
}

func probe(slots []atomic.Uint32, hash uint64, match func(position uint32) bool) (*atomic.Uint32, uint32) {
	for i := hash >> 32; ; i++ {
		slot := &slots[i&uint64(len(slots)-1)]
		if v := slot.Load(); v == 0 || match(v-1) {
			return slot, v
		}
	}
}

// insert adds a position that matches none in the index.
func (x *index) insert(position uint32, hashOf func(position uint32) uint64) {
	put := func(slots []atomic.Uint32, hash uint64, position uint32) {
		slot, _ := probe(slots, hash, func(uint32) bool { return false })
		slot.Store(position + 1)
	}
	hash := hashOf(position)
	shard := &x[hash%uint64(len(x))]
	var old []atomic.Uint32
	if slots := shard.slots.Load(); slots != nil {
		old = *slots
	}
	if shard.used++; 2*shard.used > len(old) {
		grown := make([]atomic.Uint32, max(8, 2*len(old)))
		for i := range old {
			if v := old[i].Load(); v != 0 {
				put(grown, hashOf(v-1), v-1)
			}
		}
		shard.slots.Store(&grown)
	}
	put(*shard.slots.Load(), hash, position)
}

const (
	sharesPerChunk = 372 // just fills eight pages
	textPerChunk   = 16 << 10
)

// table holds every share. Steps add to it, and jobs may read it meanwhile.
type table struct {
	seed    maphash.Seed     // decides where things lie, never what is returned
	chunks  growing[[]Share] // as a pointer, each would be read for its nil check: a cache miss
	text    growing[*[textPerChunk]byte]
	groups  growing[string]
	byID    index
	byLabel index

	// For steps only.
	count       uint32                      // of keys
	size        uint32                      // in shares, of which a key may have several
	prefer      func(run, over uint32) bool // which of two sharings of a key to use; nil means the first
	textUsed    uint32
	groupNumber map[string]uint32
}

func newTable() *table { return &table{seed: maphash.MakeSeed(), groupNumber: map[string]uint32{}} }

func (t *table) at(position uint32) *Share {
	return &t.chunks.all()[position/sharesPerChunk][position%sharesPerChunk]
}

func (t *table) group(s *Share) string { return t.groups.all()[s.group] }

func (t *table) label(s *Share) []byte {
	return t.text.all()[s.labelAt/textPerChunk][s.labelAt%textPerChunk:][:s.labelSize]
}

func (t *table) entry(s *Share) wire.KeyEntry {
	return wire.KeyEntry{ID: s.id, Group: t.group(s), Label: string(t.label(s))}
}

func (t *table) idHash(id *ident.Key) uint64 { return maphash.Bytes(t.seed, id[:]) }

func (t *table) labelHash(group uint32, label []byte) uint64 {
	return maphash.Bytes(t.seed, label) + uint64(group)*0x9e3779b97f4a7c15
}

func (t *table) probeID(id *ident.Key) (*atomic.Uint32, uint32) {
	return t.byID.probe(t.idHash(id), func(p uint32) bool { return t.at(p).id == *id })
}

func (t *table) find(id *ident.Key) *Share {
	_, v := t.probeID(id)
	if v == 0 {
		return nil
	}
	return t.at(v - 1)
}

func (t *table) probeLabel(group uint32, label []byte) (*atomic.Uint32, uint32) {
	return t.byLabel.probe(t.labelHash(group, label), func(p uint32) bool {
		s := t.at(p)
		return s.group == group && bytes.Equal(t.label(s), label)
	})
}

// named returns the share with a label, or nil. It is for steps only.
func (t *table) named(group, label string) *Share {
	if number, ok := t.groupNumber[group]; ok {
		if _, v := t.probeLabel(number, []byte(label)); v != 0 {
			return t.at(v - 1)
		}
	}
	return nil
}

// add holds the keys of one run side by side, never overwriting a share (rules 20 and 23). It
// returns how many of their labels were already taken, which only a rollback of
// every party can cause. All parties then give the label to the lowest key ID.
func (t *table) add(run int, group string, labels []string, keys []dkg.Key) (clashes int) {
	number, ok := t.groupNumber[group]
	if !ok {
		number = uint32(len(t.groupNumber))
		t.groupNumber[group] = number
		t.groups.add(group)
	}
	for i := range keys {
		key := &keys[i]
		if t.size%sharesPerChunk == 0 {
			t.chunks.add(make([]Share, sharesPerChunk))
		}
		position, s := t.size, t.at(t.size)
		t.size++
		*s = Share{
			Secret: key.Secret, Point: key.Point, Public: key.Public, id: key.ID, run: uint32(run), group: number,
			labelAt: t.addText(labels[i]), column: uint16(i), labelSize: uint8(len(labels[i])),
		}
		if slot, other := t.probeID(&s.id); other != 0 {
			if t.prefer != nil && t.prefer(s.run, t.at(other-1).run) {
				slot.Store(position + 1)
			}
			continue
		}
		t.count++
		t.byID.insert(position, func(p uint32) uint64 { return t.idHash(&t.at(p).id) })
		slot, rival := t.probeLabel(number, t.label(s))
		if rival == 0 {
			t.byLabel.insert(position, func(p uint32) uint64 { return t.labelHash(t.at(p).group, t.label(t.at(p))) })
			continue
		}
		clashes++
		if bytes.Compare(s.id[:], t.at(rival - 1).id[:]) < 0 {
			slot.Store(position + 1)
		}
	}
	return clashes
}

func (t *table) addText(label string) (at uint32) {
	if end := uint32(len(t.text.all())) * textPerChunk; t.textUsed+uint32(len(label)) >= end {
		t.text.add(new([textPerChunk]byte))
		t.textUsed = end
	}
	at = t.textUsed
	t.textUsed += uint32(copy(t.text.all()[at/textPerChunk][at%textPerChunk:], label))
	return at
}

// compare orders two positions as wire.KeyEntry.Compare orders their entries.
func (t *table) compare(a, b uint32) int {
	x, y := t.at(a), t.at(b)
	if x.group != y.group {
		return strings.Compare(t.group(x), t.group(y))
	}
	if c := bytes.Compare(t.label(x), t.label(y)); c != 0 {
		return c
	}
	return bytes.Compare(x.id[:], y.id[:])
}
