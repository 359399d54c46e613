package store

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Share is a party's part in one key. It never changes or moves.
type Share struct {
	run      *Run // nil unless the share is in the table
	label    string
	group    string
	id       ident.Key
	position uint32 // of its run in the catalog
	column   uint16 // its position in the transcript

	Secret frost.KeyShare
	Point  curve.Eighth // the group key
	Public ident.Digest // hash of the key's commitments, hence of all verification shares
	Bond   frost.Bond   // of Secret to Public
}

func (s *Share) set(key *dkg.Key) {
	s.id = key.ID
	s.Secret = key.Secret
	s.Point = key.Point
	s.Public = key.Public
	s.Bond = key.Bond
}

// Key is the ID of the share's key.
func (s *Share) Key() ident.Key { return s.id }

// Group is that of the share's key.
func (s *Share) Group() string { return s.group }

// Entry describes the share's key.
func (s *Share) Entry() wire.KeyEntry { return wire.KeyEntry{ID: s.id, Group: s.group, Label: s.label} }

// Name is the label that the key was made for.
func (s *Share) Name() Name { return Name{s.group, s.label} }

// Position is that of the key's run in the catalog.
func (s *Share) Position() int { return int(s.position) }

// Column is the key's position in its transcript.
func (s *Share) Column() int { return int(s.column) }

type slot = atomic.Pointer[Share]

// hashTable is for one writer and any readers.
// It is split into shards so that growing one never holds up a step for long.
type hashTable [64]struct {
	slots atomic.Pointer[[]slot]
	used  int
}

// probe returns the first slot on hash's path that is empty or matches, and
// what was in it.
func (x *hashTable) probe(hash uint64, match func(*Share) bool) (*slot, *Share) {
	slots := x[hash%uint64(len(x))].slots.Load()
	if slots == nil {
		return nil, nil
	}
	return probe(*slots, hash, match)
}

func probe(slots []slot, hash uint64, match func(*Share) bool) (*slot, *Share) {
	for i := hash >> 32; ; i++ {
		at := &slots[i&uint64(len(slots)-1)]
		if s := at.Load(); s == nil || match(s) {
			return at, s
		}
	}
}

// insert adds a share that matches none in the table.
func (x *hashTable) insert(s *Share, hashOf func(*Share) uint64) {
	put := func(slots []slot, hash uint64, s *Share) {
		at, _ := probe(slots, hash, func(*Share) bool { return false })
		at.Store(s)
	}
	hash := hashOf(s)
	shard := &x[hash%uint64(len(x))]
	var old []slot
	if slots := shard.slots.Load(); slots != nil {
		old = *slots
	}
	shard.used++
	if 2*shard.used > len(old) {
		grown := make([]slot, max(8, 2*len(old)))
		for i := range old {
			if other := old[i].Load(); other != nil {
				put(grown, hashOf(other), other)
			}
		}
		shard.slots.Store(&grown)
	}
	put(*shard.slots.Load(), hash, s)
}

// become takes another's shares in place of its own. A reader finds throughout any that both have.
func (x *hashTable) become(other *hashTable) {
	for i := range x {
		x[i].slots.Store(other[i].slots.Load())
		x[i].used = other[i].used
	}
}

// Table holds all the shares of some runs: those that are not in the index yet, and those that share a label or a key with
// another run or a lock. So if it has a label or a key at all, it has every run with that. Steps change it, and jobs may read it meanwhile.
type Table struct {
	seed    maphash.Seed // decides where things lie, never what is returned
	byKey   hashTable
	byLabel hashTable

	// For steps only.
	whole    []*Run // whose shares it has
	contests map[Name]*contest
	order    *order
	memory   int64
}

func newTable() *Table {
	return &Table{seed: maphash.MakeSeed(), contests: map[Name]*contest{}, order: new(order)}
}

func (t *Table) idHash(id *ident.Key) uint64 { return maphash.Bytes(t.seed, id[:]) }

func (t *Table) keyHash(s *Share) uint64 { return t.idHash(&s.id) }

func (t *Table) labelHash(s *Share) uint64 { return maphash.Comparable(t.seed, s.Name()) }

func (t *Table) probeID(id *ident.Key) (*slot, *Share) {
	return t.byKey.probe(t.idHash(id), func(s *Share) bool { return s.id == *id })
}

func (t *Table) find(id ident.Key) *Share {
	_, s := t.probeID(&id)
	return s
}

func (t *Table) probeLabel(name Name) (*slot, *Share) {
	return t.byLabel.probe(maphash.Comparable(t.seed, name), func(s *Share) bool { return s.Name() == name })
}

// Sharing is what chooses between two sharings of one key. A handover that is repeated
// leaves two. So does an import that was stranded in a lost cell.
type Sharing struct {
	Standing Standing
	Labelled bool
	Rank     Rank
	Revision uint64
	Run      ident.Digest
}

// Compare puts first the sharing that is used, and gives the key its group and label.
func (x Sharing) Compare(y Sharing) int {
	labelled := 0
	switch {
	case x.Labelled && !y.Labelled:
		labelled = -1
	case y.Labelled && !x.Labelled:
		labelled = 1
	}
	later := cmp.Compare(y.Revision, x.Revision)
	return cmp.Or(cmp.Compare(y.Standing, x.Standing), labelled, cmp.Compare(x.Rank, y.Rank), later, bytes.Compare(x.Run[:], y.Run[:]))
}

func (s *Share) sharing() Sharing {
	return Sharing{Standing: s.run.Standing(), Labelled: s.label != "", Rank: s.run.Rank(), Revision: s.run.Revision, Run: s.run.ID}
}

func preference(a, b *Share) int { return a.sharing().Compare(b.sharing()) }

// add holds the shares of one run, never overwriting any (rules 20 and 23). It returns how many of their keys it lacked.
func (t *Table) add(r *Run, shares []Share) (lacked int) {
	r.shares = shares
	t.whole = append(t.whole, r)
	t.memory += sharesMemory(shares)
	for i := range shares {
		s := &shares[i]
		s.run = r
		if other := t.find(s.id); other != nil {
			t.contend(keyName(s.id), s, other)
		} else {
			lacked++
			t.byKey.insert(s, t.keyHash)
		}
		if s.label != "" {
			t.enter(s)
		}
	}
	return lacked
}

// retain drops the shares of all runs but some, which must include those that share a label or a key.
func (t *Table) retain(keep func(*Run) bool) {
	var byKey, byLabel hashTable
	var whole []*Run
	for _, r := range t.whole {
		if !keep(r) {
			r.shares = nil // they are not wiped, since a batch may be signing with them
			continue
		}
		whole = append(whole, r)
		for i := range r.shares {
			s := &r.shares[i]
			if !r.Contested() || t.find(s.id) == s {
				byKey.insert(s, t.keyHash)
			}
			if _, named := t.probeLabel(s.Name()); named == s {
				byLabel.insert(s, t.labelHash)
			}
		}
	}
	t.byKey.become(&byKey)
	t.byLabel.become(&byLabel)
	t.whole = whole
	t.order = new(order)
	t.memory = 0
	for _, r := range whole {
		t.memory += sharesMemory(r.shares)
	}
}
