package results

import (
	"slices"
	"sort"
	"sync"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

// Beyond this many reads in progress, further ones find nothing.
const maxProbes = 1 << 17

// Query asks for one result.
type Query struct {
	Stamp ident.PanelID
	Name  Name
	// Bare says that the signature will do, which spares reading the details.
	Bare bool
}

// get is a call of Get in progress.
type get struct {
	found  []*Record
	from   []uint64 // the number of the part that each was found in
	probes int
	done   func([]*Record)
}

// probe is the search of one part for one name.
type probe struct {
	get   *get
	query int
	name  Name
	bare  bool
	part  *part

	// Where to look: in index or entries if there are any, else at offset.
	size      int64
	offset    uint32
	entries   []entry
	index     pages.Source
	indexSize int64
	last      bool // the index is fresh, so there is no better one to wait for

	result   *Record
	badIndex error
}

var readers = sync.Pool{New: func() any { return new(pages.Reader) }}

// Get looks up results of open and closed stamps, and of earlier runs. In a
// later step, done gets one for each query: nil where it is absent or damaged.
func (s *Store) Get(queries []Query, done func([]*Record)) {
	g := &get{found: make([]*Record, len(queries)), from: make([]uint64, len(queries)), done: done}
	var ready []*probe
	for i, q := range queries {
		if s.probes >= maxProbes {
			break
		}
		ordinal, known := uint32(0), false
		t := s.tables[q.Stamp]
		if t != nil {
			ordinal, known = t.names.find(q.Name.key())
		}
		if known {
			if g.found[i] = t.findUnwritten(q.Name, ordinal); g.found[i] != nil {
				continue
			}
		}
		for _, p := range s.candidates(q.Stamp, t, ordinal, known) {
			pr := &probe{get: g, query: i, name: q.Name, bare: q.Bare, part: p}
			g.probes++
			s.probes++
			if known && pr.aimAt(ordinal) || s.aimAtIndex(pr) {
				ready = append(ready, pr)
			}
		}
	}
	if g.probes == 0 {
		s.host.After(0, func() { done(g.found) })
	}
	s.read(ready)
}

// findUnwritten looks among the records that have yet to reach the disk.
func (t *Table) findUnwritten(name Name, ordinal uint32) *Record {
	i := sort.Search(len(t.unwritten), func(i int) bool { return t.unwritten[i].first > ordinal })
	if i == 0 {
		return nil
	}
	b := t.unwritten[i-1]
	if n := int(ordinal - b.first); n < len(b.records) && b.records[n].Name == name {
		result := b.records[n]
		return &result
	}
	return nil
}

// candidates returns the parts that may hold a name, given what its stamp's
// table t, if any, knows of it.
func (s *Store) candidates(stamp ident.PanelID, t *Table, ordinal uint32, known bool) []*part {
	if known {
		i := sort.Search(len(t.parts), func(i int) bool { return t.parts[i].first > ordinal })
		if i == 0 || t.parts[i-1].good == 0 {
			return nil
		}
		return t.parts[i-1 : i]
	}
	all := s.byStamp[stamp]
	if t != nil && len(t.parts) > 0 {
		// An open table knows all that it wrote itself.
		return all[:sort.Search(len(all), func(i int) bool { return all[i].number >= t.parts[0].number })]
	}
	return all
}

// aimAt points the probe at the page that holds a record, if the part still
// knows where its pages are.
func (pr *probe) aimAt(ordinal uint32) bool {
	marks := pr.part.marks
	i := sort.Search(len(marks), func(i int) bool { return marks[i].ordinal > ordinal })
	if i > 0 {
		pr.offset, pr.size = marks[i-1].offset, pr.part.good
	}
	return i > 0
}

// aimAtIndex points the probe at its part's index, or leaves it to wait for one.
func (s *Store) aimAtIndex(pr *probe) bool {
	p := pr.part
	if p.entries != nil { // the indexer may be waiting for a sync
		pr.entries, pr.size = p.entries, p.good
		return true
	}
	if p.size[indexKind] > 0 || p.evicted() {
		pr.index, pr.indexSize, pr.size, pr.last = s.disk, p.size[indexKind], p.good, p.evicted()
		return true
	}
	p.waiting = append(p.waiting, pr)
	s.wantIndex(p)
	s.startIndex()
	return false
}

func (s *Store) read(probes []*probe) {
	if len(probes) == 0 {
		return
	}
	s.host.Work(host.IO, func() {
		r := readers.Get().(*pages.Reader) //nolint:forcetypeassert // the pool holds nothing else
		defer readers.Put(r)
		for _, pr := range probes {
			s.search(r, pr)
		}
	}, func() {
		var again []*probe
		for _, pr := range probes {
			if pr.badIndex == nil || pr.last {
				s.answer(pr)
				continue
			}
			s.distrustIndex(pr.part, pr.badIndex)
			if s.aimAtIndex(pr) {
				again = append(again, pr)
			}
		}
		s.read(again)
	})
}

// search runs in a job. It finds the part's newest record of the name.
func (s *Store) search(r *pages.Reader, pr *probe) {
	var offsets []uint32
	switch {
	case pr.index != nil:
		offsets, pr.badIndex = searchIndex(r, pr.index, s.box, pr.part.partID, pr.indexSize, pr.name)
	case pr.entries != nil:
		tag := tagOf(pr.name.key())
		for _, e := range pr.entries {
			if e.tag == tag {
				offsets = append(offsets, e.offset)
			}
		}
	default:
		offsets = append(offsets, pr.offset)
	}
	slices.Sort(offsets)
	for _, offset := range slices.Backward(offsets) {
		if pr.result = s.fetch(r, pr, offset); pr.result != nil {
			return
		}
	}
}

// fetch reads a record from one page of a log, with whatever is left of its details.
func (s *Store) fetch(r *pages.Reader, pr *probe, offset uint32) *Record {
	id, size, name := pr.part.partID, pr.size, pr.name
	page, err := r.Read(s.disk, id.file(s.box, logKind), size, int64(offset), maxPageBytes)
	if err != nil {
		return nil
	}
	if id.v1 {
		return findV1(page, name)
	}
	record, position := findRow(page, name)
	if record == nil || pr.bare {
		return record
	}
	read := func(k kind, at extent) ([]byte, error) {
		return r.Read(s.disk, id.file(s.box, k), int64(at.offset)+int64(at.length), int64(at.offset), int(at.length))
	}
	var all pageDetails
	if page, err = read(detailsKind, readHead(page).details); err != nil || codec.Decode(page, all.fields) != nil || position >= len(all) {
		return record
	}
	record.complete(&all[position])
	if message, err := read(largeKind, all[position].large); err == nil {
		record.setMessage(message)
	}
	return record
}

func (s *Store) distrustIndex(p *part, err error) {
	if p.size[indexKind] > 0 {
		s.host.Log().Warn("an index of stored results is damaged; rebuilding it", "file", p.path(indexKind), "error", err)
		s.resize(p, indexKind, 0)
	}
}

func (s *Store) answer(pr *probe) {
	g := pr.get
	if pr.result != nil && pr.part.number >= g.from[pr.query] {
		g.found[pr.query], g.from[pr.query] = pr.result, pr.part.number
	}
	s.probes--
	if g.probes--; g.probes == 0 {
		g.done(g.found)
	}
}
