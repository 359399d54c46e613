package store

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
	Bond   frost.Bond   // of Secret to Public

	id        ident.Key
	run       uint32 // position in the catalog
	group     uint32
	labelAt   uint32 // in the text of its run, so that it does not grow with the table
	column    uint16 // position in the transcript
	labelSize uint8
}

// Key is the ID of the share's key.
func (s *Share) Key() ident.Key { return s.id }

// Column is the key's position in its transcript.
func (s *Share) Column() int { return int(s.column) }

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

const sharesPerChunk = 341 // just fills eight pages

// Table holds every share. Steps add to it, and jobs may read it meanwhile.
type Table struct {
	seed    maphash.Seed     // decides where things lie, never what is returned
	chunks  growing[[]Share] // as a pointer, each would be read for its nil check: a cache miss
	text    growing[[]byte]  // the labels of each run, end to end
	groups  growing[string]
	runs    growing[*Run] // the catalog
	byID    index
	byLabel index

	// For steps only.
	count       uint32 // of keys
	size        uint32 // in shares, of which a key may have several
	contests    map[Name]*contest
	textBytes   int64
	groupNumber map[string]uint32
}

func newTable() *Table {
	return &Table{seed: maphash.MakeSeed(), groupNumber: map[string]uint32{}, contests: map[Name]*contest{}}
}

// Runs is the catalog: every run in the table, in the order that they came.
func (t *Table) Runs() []*Run { return t.runs.all() }

// RunOf returns the run that a share came from.
func (t *Table) RunOf(s *Share) *Run { return t.runs.all()[s.run] }

// ShareOf returns the share of a run's key i.
func (t *Table) ShareOf(r *Run, i int) *Share { return t.at(r.first + uint32(i)) }

// Count is the number of keys. It is for steps only.
func (t *Table) Count() int { return int(t.count) }

// Size is the number of shares, of which a key may have several. It is for steps only.
func (t *Table) Size() uint32 { return t.size }

// IDs returns the key of each of the first so many shares.
func (t *Table) IDs(size uint32) []ident.Key {
	ids := make([]ident.Key, size)
	for position := range size {
		ids[position] = t.at(position).id
	}
	return ids
}

func (t *Table) at(position uint32) *Share {
	return &t.chunks.all()[position/sharesPerChunk][position%sharesPerChunk]
}

// Group returns the group of a share's key.
func (t *Table) Group(s *Share) string { return t.groups.all()[s.group] }

func (t *Table) label(s *Share) []byte {
	return t.text.all()[s.run][s.labelAt:][:s.labelSize]
}

// Entry describes a share's key.
func (t *Table) Entry(s *Share) wire.KeyEntry {
	return wire.KeyEntry{ID: s.id, Group: t.Group(s), Label: string(t.label(s))}
}

func (t *Table) idHash(id *ident.Key) uint64 { return maphash.Bytes(t.seed, id[:]) }

func (t *Table) labelHash(group uint32, label []byte) uint64 {
	return maphash.Bytes(t.seed, label) + uint64(group)*0x9e3779b97f4a7c15
}

func (t *Table) probeID(id *ident.Key) (*atomic.Uint32, uint32) {
	return t.byID.probe(t.idHash(id), func(p uint32) bool { return t.at(p).id == *id })
}

// Find returns the party's share of a key, or nil.
func (t *Table) Find(id ident.Key) *Share {
	_, v := t.probeID(&id)
	if v == 0 {
		return nil
	}
	return t.at(v - 1)
}

func (t *Table) probeLabel(group uint32, label []byte) (*atomic.Uint32, uint32) {
	return t.byLabel.probe(t.labelHash(group, label), func(p uint32) bool {
		s := t.at(p)
		return s.group == group && bytes.Equal(t.label(s), label)
	})
}

// supersedes reports which of two sharings of one key is used, and gives the key its group. A handover that
// is repeated leaves two. So does an import that was stranded in a lost cell, which a later one must outrank.
func (t *Table) supersedes(s, other *Share) bool {
	x, y := t.RunOf(s), t.RunOf(other)
	switch {
	case (s.labelSize > 0) != (other.labelSize > 0):
		return s.labelSize > 0
	case x.Revision != y.Revision:
		return x.Revision > y.Revision
	}
	return bytes.Compare(x.ID[:], y.ID[:]) < 0
}

// add holds the keys of one run side by side, never overwriting a share (rules 20 and 23).
func (t *Table) add(r *Run, group string, labels []string, keys []dkg.Key) {
	number, ok := t.groupNumber[group]
	if !ok {
		number = uint32(len(t.groupNumber))
		t.groupNumber[group] = number
		t.groups.add(group)
	}
	r.Position, r.first = len(t.Runs()), t.size
	t.runs.add(r)
	text := []byte(strings.Join(labels, ""))
	t.text.add(text)
	t.textBytes += int64(cap(text))
	var labelAt uint32
	for i := range keys {
		key := &keys[i]
		if t.size%sharesPerChunk == 0 {
			t.chunks.add(make([]Share, sharesPerChunk))
		}
		position, s := t.size, t.at(t.size)
		t.size++
		*s = Share{
			Secret: key.Secret, Point: key.Point, Public: key.Public, Bond: key.Bond, id: key.ID, run: uint32(r.Position), group: number,
			labelAt: labelAt, column: uint16(i), labelSize: uint8(len(labels[i])),
		}
		labelAt += uint32(s.labelSize)
		if slot, other := t.probeID(&s.id); other != 0 {
			if t.supersedes(s, t.at(other-1)) {
				slot.Store(position + 1)
			}
		} else {
			t.count++
			t.byID.insert(position, func(p uint32) uint64 { return t.idHash(&t.at(p).id) })
		}
		if labels[i] != "" {
			t.enter(position, Name{group, labels[i]})
		}
	}
}
