package results

import (
	"math"
	"sort"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/prefetch"
	"keelway.example/oncesig/internal/party/results/ordinals"
	"keelway.example/oncesig/internal/party/results/recent"
)

// Table is the names of one open stamp, and their results.
//
// A name gets a number when it is reserved, before it has a result, so that the
// large table in memory is touched once for each. Records get ordinals in the order
// in which they are written. A reservation turns the one into the other.
type Table struct {
	store    *Store
	stamp    ident.PanelID
	closed   bool
	nameless bool // it has closed, and freed its memory

	// A table of copies has no names. It has their source, and the store's age when the newest was made.
	source ident.Party
	newest time.Duration
	copies *part // that they go to

	names        ordinals.Map
	known        int           // names
	numbers      uint32        // given out, and so the next name's
	reservations []reservation // by first number
	count        uint32        // ordinals given out, and so the next record's

	unwritten []*batch // the first of these may be with the writer
	recent    recent.List
	portion   *portion   // of the write that is being taken
	sections  []*section // its own, oldest first
}

// reservation says that the names numbered from first have the ordinals from ordinal.
type reservation struct{ first, ordinal uint32 }

const (
	unplaced         = math.MaxUint32
	reservationBytes = 8
)

// Reservation stands for some names that were reserved together.
type Reservation int

// Rows is the results of a reservation's names, in the form that their owner keeps
// them in. It is read in jobs, and so must not change.
type Rows interface {
	// Record fills in the record at a position, or reports that there is none. It
	// may use the room in r.Undo.
	Record(position int, r *Record) bool
}

type records []Record

func (rs records) Record(position int, r *Record) bool {
	room := r.Undo[:0]
	*r = rs[position]
	r.Undo = append(room, r.Undo...)
	return r.Name != Name{}
}

// batch is the records of one reservation.
type batch struct {
	table  *Table
	serial uint64 // its place among all the store's batches
	first  uint32
	size   int
	rows   Rows
	bytes  int64 // of their messages
}

// memory is about what the batch keeps from being freed while it waits.
func (b *batch) memory() int64 { return batchMemory + int64(b.size)*recordMemory + b.bytes }

// Begin returns an empty table for a stamp, closing any that it had.
func (s *Store) Begin(stamp ident.PanelID) *Table {
	if old := s.tables[stamp]; old != nil {
		old.Close()
	}
	t := &Table{store: s, stamp: stamp}
	s.tables[stamp] = t
	return t
}

// Reserve gives each of n names a position, and calls known for those that the table
// already has, which keep the one that they had. It is wrong about a name with
// probability Len/2^64. If name gives nil, the position is left empty.
func (t *Table) Reserve(n int, name func(position int) *Name, known func(position int)) Reservation {
	var soon prefetch.List
	var keys [64]uint64
	for start := 0; start < n; start += len(keys) {
		group := keys[:min(n-start, len(keys))]
		for i := range group {
			group[i] = 0
			if name := name(start + i); name != nil {
				group[i] = name.Key()
				t.names.Expect(&soon, group[i])
			}
		}
		soon.Fetch()
		for i, key := range group {
			switch {
			case key == 0:
			case t.names.Insert(key, t.numbers+uint32(start+i), known == nil):
				t.known++
			case known != nil:
				known(start + i)
			}
		}
	}
	t.reservations = append(t.reservations, reservation{t.numbers, unplaced})
	t.numbers += uint32(n)
	return Reservation(len(t.reservations) - 1)
}

// Move is Reserve for names that are to have new positions, whether or not they had any.
func (t *Table) Move(n int, name func(position int) *Name) Reservation {
	return t.Reserve(n, name, nil)
}

// Find says, from memory, where a name was last reserved.
func (t *Table) Find(name Name) (r Reservation, position int, ok bool) {
	number, ok := t.names.Find(name.Key())
	if !ok {
		return 0, 0, false
	}
	i := sort.Search(len(t.reservations), func(i int) bool { return t.reservations[i].first > number }) - 1
	return Reservation(i), int(number - t.reservations[i].first), true
}

// Place gives a reservation its records, once. They can be read at once. If the disk
// is far behind, their messages, which come to the given bytes, are dropped. So are
// they themselves, well after Behind has said so. It then reports false, and Find still knows their names.
func (t *Table) Place(r Reservation, rows Rows, bytes int64) bool {
	if t.closed {
		return false
	}
	end := t.numbers
	if next := int(r) + 1; next < len(t.reservations) {
		end = t.reservations[next].first
	}
	b := batch{first: t.count, size: int(end - t.reservations[r].first), rows: rows, bytes: bytes}
	t.reservations[r].ordinal = t.count
	t.count += uint32(b.size)
	return t.store.enqueue(t, b)
}

// Put adds records, and keeps recs. One whose name the table has replaces the earlier. It reports as Place does.
func (t *Table) Put(recs []Record) bool {
	if t.closed || len(recs) == 0 {
		return false
	}
	var bytes int64
	for i := range recs {
		bytes += int64(len(recs[i].Result.Message))
	}
	return t.Place(t.Move(len(recs), func(i int) *Name { return &recs[i].Name }), records(recs), bytes)
}

// ordinal is that of a name's record, if there is a table and the name's reservation has been placed.
func (t *Table) ordinal(name Name) (uint32, bool) {
	if t == nil {
		return 0, false
	}
	r, position, ok := t.Find(name)
	if !ok || t.reservations[r].ordinal == unplaced {
		return 0, false
	}
	return t.reservations[r].ordinal + uint32(position), true
}

// Len is the number of names.
func (t *Table) Len() int { return t.known }

// Memory is the size of the table's index, in bytes.
func (t *Table) Memory() int64 { return t.names.Bytes() + int64(cap(t.reservations))*reservationBytes }

// Close frees the table's memory, as soon as its records are written. Get still
// serves its results, until they expire.
func (t *Table) Close() {
	t.closed = true
	if t.store.logErr != nil {
		t.forgetNames()
	}
	t.store.hurry(t.last())
	t.retire()
}

// forgetNames frees a closed table's memory. Any records that have yet to be written cannot be found until they are.
func (t *Table) forgetNames() {
	t.names = ordinals.Map{}
	t.reservations = nil
	t.nameless = true
}

// retire lets go of a closed table once its records are written.
func (t *Table) retire() {
	if !t.closed || len(t.unwritten) > 0 {
		return
	}
	for _, c := range t.sections {
		if c.part.pins--; c.part.pins == 0 {
			t.store.finish(c.part)
		}
	}
	t.forgetNames()
	t.recent = nil
	t.sections = nil
	t.store.finish(t.copies)
	if t.store.tables[t.stamp] == t {
		delete(t.store.tables, t.stamp)
		t.store.announce(t.stamp)
	}
}

// signed reports whether this party had a hand in any of the batch's records.
func (b *batch) signed() bool {
	var r Record
	for i := range b.size {
		if b.rows.Record(i, &r) && (r.Result.HasMessage || len(r.Undo) > 0) {
			return true
		}
	}
	return false
}
