// Package recent keeps a party's latest signatures in a ring in memory. Most repeats and
// hand-overs come within seconds, when a result has been written and has left the kernel's cache.
package recent

import (
	"slices"
	"sort"
	"unsafe"

	"keelway.example/oncesig/internal/crypto/frost"
)

const (
	ringRows  = 1 << 18 // eight seconds of 30,000 a second, in 22 MiB
	chunkRows = 256
)

// Row has a zero key if its position had no record.
type Row struct {
	Key       uint64
	Request   [12]byte
	Signature frost.Signature
}

// Ring is rows by a count that never wraps. A job fills those that were set aside
// for it, which steps read only once it has ended. The zero value is empty.
type Ring struct {
	chunks [ringRows / chunkRows]*[chunkRows]Row // made as they are needed
	next   uint64
	halved int // how often its size is
}

// Stretch says that some records, from an ordinal on, are in the ring from a row on.
type Stretch struct {
	first, size uint32
	row         uint64
}

// Fit makes the ring, before its first use, small enough for the given memory.
func (r *Ring) Fit(bytes int64) {
	for r.rows() > chunkRows && int64(r.rows())*int64(unsafe.Sizeof(Row{})) > bytes {
		r.halved++
	}
}

func (r *Ring) rows() uint64 { return ringRows >> r.halved }

func (r *Ring) at(s Stretch, ordinal uint32) *Row {
	row := s.row + uint64(ordinal-s.first)
	return &r.chunks[row%r.rows()/chunkRows][row%chunkRows]
}

// Holds reports whether no later stretch has taken any of its rows.
func (r *Ring) Holds(s Stretch) bool { return r.next-s.row <= r.rows() }

// SetAside makes room for the records with ordinals from first up to end, if the ring has so much.
func (r *Ring) SetAside(first, end uint32) Stretch {
	if uint64(end-first) > r.rows() {
		return Stretch{}
	}
	s := Stretch{first, end - first, r.next}
	r.next += uint64(s.size)
	for row := s.row / chunkRows * chunkRows; row < r.next; row += chunkRows {
		if chunk := &r.chunks[row%r.rows()/chunkRows]; *chunk == nil {
			*chunk = new([chunkRows]Row)
		}
	}
	return s
}

// Clear empties a stretch. It suits the job that is to fill it.
func (r *Ring) Clear(s Stretch) {
	for i := range s.size {
		r.at(s, s.first+i).Key = 0
	}
}

// Put fills in one row of a stretch.
func (r *Ring) Put(s Stretch, ordinal uint32, row Row) {
	if s.size > 0 {
		*r.at(s, ordinal) = row
	}
}

// List is one table's stretches, by rising ordinal.
type List []Stretch

// Add notes a stretch that has been filled, and forgets those that have been written over.
func (l *List) Add(r *Ring, s Stretch) {
	if s.size > 0 {
		*l = append(*l, s)
	}
	if held := slices.IndexFunc(*l, r.Holds); held > 0 {
		*l = (*l)[held:]
	}
}

// Find returns the row of a record, if the ring still has it.
func (l List) Find(r *Ring, ordinal uint32, key uint64) *Row {
	i := sort.Search(len(l), func(i int) bool { return l[i].first > ordinal }) - 1
	if i < 0 || ordinal-l[i].first >= l[i].size || !r.Holds(l[i]) || r.at(l[i], ordinal).Key != key {
		return nil
	}
	return r.at(l[i], ordinal)
}
