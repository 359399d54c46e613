package results

import (
	"slices"
	"sort"

	"keelway.example/oncesig/internal/crypto/frost"
)

// Most repeats come within a second or two, when a result has been written and has left
// the kernel's cache. So the latest signatures also stay in a ring in memory.
const (
	recentRows  = 1 << 17 // four seconds of 30,000 a second, in 11 MiB
	recentChunk = 256
)

// recentRow has a zero key if its position had no record.
type recentRow struct {
	key       uint64
	request   Fingerprint
	signature frost.Signature
}

// ring is rows by a count that never wraps. A write's job fills those that were set
// aside for it, which steps read only once it has ended.
type ring struct {
	chunks [recentRows / recentChunk]*[recentChunk]recentRow // made as they are needed
	next   uint64
}

// stretch says that size records, from an ordinal on, are in the ring from a row on.
type stretch struct {
	first, size uint32
	row         uint64
}

func (r *ring) at(row uint64) *recentRow {
	return &r.chunks[row%recentRows/recentChunk][row%recentChunk]
}

func (r *ring) holds(s stretch) bool { return r.next-s.row <= recentRows }

// setAside makes room for a write's batches, unless some were dropped from between them.
func (r *ring) setAside(batches []batch) stretch {
	s := stretch{first: batches[0].first, row: r.next}
	for _, b := range batches {
		if b.first != s.first+s.size || s.size > recentRows {
			return stretch{}
		}
		s.size += uint32(b.size)
	}
	r.next += uint64(s.size)
	for row := s.row / recentChunk * recentChunk; row < r.next; row += recentChunk {
		if chunk := &r.chunks[row%recentRows/recentChunk]; *chunk == nil {
			*chunk = new([recentChunk]recentRow)
		}
	}
	return s
}

// put runs in the writer's job. The record is nil if the position has none.
func (r *ring) put(s stretch, ordinal uint32, record *Record) {
	if s.size == 0 {
		return
	}
	row := r.at(s.row + uint64(ordinal-s.first))
	if row.key = 0; record != nil {
		*row = recentRow{record.Name.key(), record.Request, record.Result.Signature}
	}
}

// remember notes a stretch that has been filled.
func (t *Table) remember(s stretch) {
	if s.size > 0 {
		t.recent = append(t.recent, s)
	}
	if held := slices.IndexFunc(t.recent, t.store.ring.holds); held > 0 {
		t.recent = t.recent[held:]
	}
}

// Recent answers a query from memory, or returns nil. That says nothing of what is on the disk.
func (s *Store) Recent(q Query) *Record {
	t := s.tables[q.Stamp]
	if t == nil {
		return nil
	}
	ordinal, ok := t.ordinal(q.Name)
	if !ok {
		return nil
	}
	if r := t.findUnwritten(q.Name, ordinal); r != nil || !q.Bare {
		return r
	}
	i := sort.Search(len(t.recent), func(i int) bool { return t.recent[i].first > ordinal }) - 1
	if i < 0 || ordinal-t.recent[i].first >= t.recent[i].size || !s.ring.holds(t.recent[i]) {
		return nil
	}
	row := s.ring.at(t.recent[i].row + uint64(ordinal-t.recent[i].first))
	if row.key != q.Name.key() {
		return nil
	}
	r := &Record{Name: q.Name, Request: row.request, Bare: true, UndoLost: true}
	r.Result.Signature = row.signature
	return r
}
