package spill

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
)

const pageBytes = 4 << 10

// Table finds a sorter's records by their beginnings, with one read. It keeps 16 bytes in memory for each
// page of them, so their first eight bytes should differ, as those of hashes do. It is safe for concurrent use.
type Table struct {
	pages Sorter   // each of whose runs follows the last in order
	heads []uint64 // of each page's first record
}

// Table copies the records that the sorter has now.
func (s *Sorter) Table() (*Table, error) {
	t := new(Table)
	if s.file == nil {
		s.sort()
		t.pages.data = slices.Clone(s.data)
		t.pages.spans = slices.Clone(s.spans)
		return t, s.err
	}
	t.pages.Memory = pageBytes
	for record := range s.All() {
		if len(t.pages.spans) == 0 {
			t.heads = append(t.heads, headOf(record))
		}
		t.pages.Add(record)
	}
	return t, cmp.Or(s.err, t.pages.err)
}

// Find returns the records that have a prefix of eight bytes or more, in order. The caller must not change them.
func (t *Table) Find(prefix []byte) (found [][]byte, _ error) {
	s := &t.pages
	head := headOf(prefix)
	first, _ := slices.BinarySearch(t.heads, head)
	for i := max(0, first-1); i < len(s.ends) && t.heads[i] <= head; i++ {
		page, err := t.page(i)
		if err != nil {
			return nil, err
		}
		for len(page) > 0 {
			size, n := binary.Uvarint(page)
			record := page[n:][:size]
			if bytes.HasPrefix(record, prefix) {
				found = append(found, record)
			}
			page = page[n+len(record):]
		}
	}
	// The last records are in memory.
	at := sort.Search(len(s.spans), func(i int) bool { return bytes.Compare(s.record(s.spans[i]), prefix) >= 0 })
	for ; at < len(s.spans) && bytes.HasPrefix(s.record(s.spans[at]), prefix); at++ {
		found = append(found, s.record(s.spans[at]))
	}
	return found, nil
}

func (t *Table) page(i int) ([]byte, error) {
	var start int64
	if i > 0 {
		start = t.pages.ends[i-1]
	}
	page := make([]byte, t.pages.ends[i]-start)
	_, err := t.pages.file.ReadAt(page, start)
	t.pages.keystream(i).XORKeyStream(page, page)
	return page, err
}

// Close frees the table's room.
func (t *Table) Close() { t.pages.Close() }
