// Package ordinals is a compact hash table from evenly spread keys, which are not zero, to small
// numbers. It holds tens of millions, which the garbage collector need not scan.
package ordinals

import (
	"math/bits"
	"slices"

	"keelway.example/oncesig/internal/host/prefetch"
)

// slot takes 12 bytes, and is empty if its key is zero.
type slot struct{ high, low, ordinal uint32 }

func (s slot) key() uint64 { return uint64(s.high)<<32 | uint64(s.low) }

const (
	slotBytes = 12
	// A shard that would outgrow this splits, so no insert moves more than this.
	maxShardNames = 8192
	// Runs never wrap round; they spill into this many slots past the last home.
	spillSlots = 16
)

// shard is a linear-probing table kept in key order, so that a miss stops at
// the first larger key and growing is one pass. It is 73% to 88% full.
type shard struct {
	slots []slot
	homes uint64
	count uint64
	depth int // its keys agree in this many leading bits
}

func (s *shard) home(key uint64) int {
	home, _ := bits.Mul64(key<<s.depth, s.homes)
	return int(home)
}

// seek returns where key is, or belongs.
func (s *shard) seek(key uint64) int {
	i := s.home(key)
	// An empty slot's key wraps round to the largest.
	for i < len(s.slots) && s.slots[i].key()-1 < key-1 {
		i++
	}
	return i
}

func (s *shard) insert(key uint64, ordinal uint32, replace bool) (added bool) {
	at := s.seek(key)
	if at < len(s.slots) && s.slots[at].key() == key {
		if replace {
			s.slots[at].ordinal = ordinal
		}
		return false
	}
	end := at
	for end < len(s.slots) && s.slots[end].key() != 0 {
		end++
	}
	if end == len(s.slots) {
		s.slots = append(s.slots, slot{})
	}
	copy(s.slots[at+1:end+1], s.slots[at:end])
	s.slots[at] = slot{uint32(key >> 32), uint32(key), ordinal}
	s.count++
	return true
}

// newShard spreads out the count keys in ordered.
func newShard(ordered []slot, count uint64, depth int) *shard {
	s := &shard{count: count, depth: depth}
	// The allocator rounds sizes up, and the slack might as well hold names.
	s.slots = slices.Grow(s.slots, int(count*11/8)+2*spillSlots)
	s.slots = s.slots[:cap(s.slots)]
	s.homes = uint64(len(s.slots) - spillSlots)
	next := 0
	for _, old := range ordered {
		if old.key() == 0 {
			continue
		}
		next = max(next, s.home(old.key()))
		if next == len(s.slots) {
			s.slots = append(s.slots, slot{})
		}
		s.slots[next] = old
		next++
	}
	return s
}

// Map maps keys to ordinals by extendible hashing. Only the directory holds
// pointers, one for some thousands of names. The zero value is empty.
type Map struct {
	directory []*shard // by the key's leading depth bits
	depth     int
	bytes     int64
}

// Find returns a key's ordinal.
func (n *Map) Find(key uint64) (ordinal uint32, ok bool) {
	if n.directory == nil {
		return 0, false
	}
	s := n.directory[key>>(64-n.depth)]
	if i := s.seek(key); i < len(s.slots) && s.slots[i].key() == key {
		return s.slots[i].ordinal, true
	}
	return 0, false
}

// Expect adds the first cache lines of a search for key, in which most runs end.
func (n *Map) Expect(soon *prefetch.List, key uint64) {
	if n.directory == nil {
		return
	}
	s := n.directory[key>>(64-n.depth)]
	for home, i := s.home(key), 0; i < spillSlots; i += 64 / slotBytes {
		prefetch.Start(soon, &s.slots[home+i])
	}
}

// Insert adds a key. One that is there keeps its ordinal, unless replace is set.
func (n *Map) Insert(key uint64, ordinal uint32, replace bool) (added bool) {
	if n.directory == nil {
		n.directory = []*shard{{}}
	}
	s := n.directory[key>>(64-n.depth)]
	if s.count*8 >= s.homes*7 {
		n.grow(s, key)
		s = n.directory[key>>(64-n.depth)]
	}
	before := cap(s.slots)
	added = s.insert(key, ordinal, replace)
	n.bytes += int64(cap(s.slots)-before) * slotBytes
	return added
}

// Bytes is the memory that the keys take.
func (n *Map) Bytes() int64 { return n.bytes }

// grow makes room in s, which is where key belongs.
func (n *Map) grow(s *shard, key uint64) {
	n.bytes -= int64(cap(s.slots)) * slotBytes
	var cut int
	var below uint64
	if s.count >= maxShardNames {
		middle := (key>>(63-s.depth) | 1) << (63 - s.depth)
		cut = s.seek(middle)
		for _, old := range s.slots[:cut] {
			below += min(old.key(), 1)
		}
	}
	if below == 0 || below == s.count {
		n.place(newShard(s.slots, s.count, s.depth), key)
		return
	}
	if s.depth == n.depth {
		doubled := make([]*shard, 2*len(n.directory))
		for i := range doubled {
			doubled[i] = n.directory[i/2]
		}
		n.directory, n.depth = doubled, n.depth+1
	}
	bit := uint64(1) << (63 - s.depth)
	n.place(newShard(s.slots[:cut], below, s.depth+1), key&^bit)
	n.place(newShard(s.slots[cut:], s.count-below, s.depth+1), key|bit)
}

// place makes s the shard for key and for all keys that start as it does.
func (n *Map) place(s *shard, key uint64) {
	width := 1 << (n.depth - s.depth)
	first := int(key>>(64-n.depth)) &^ (width - 1)
	for i := range width {
		n.directory[first+i] = s
	}
	n.bytes += int64(cap(s.slots)) * slotBytes
}
