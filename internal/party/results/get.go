package results

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/index"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Query asks for one result.
type Query struct {
	Stamp ident.PanelID
	Name  Name
	// Bare says that the signature will do, which spares reading the details.
	Bare bool
	// Small spares reading a large message.
	Small bool

	// Copies asks for the copies under the name, in place of the party's own result. [Store.CopiesOf] makes such a query.
	Copies *Copies

	// Unread is set by Get if it gives no record, and yet cannot say that there is none.
	Unread bool
}

// get is a call of Get in progress.
type get struct {
	queries []Query
	found   []*Record
	from    []uint64 // the number of the part that each was found in
	probes  int
	done    func([]*Record)
}

// probe is the search of one part for some names.
type probe struct {
	get    *get
	part   *part
	sought []sought

	// Where to look: in index or entries if there are any, else at each name's offset.
	size      int64
	entries   []index.Entry
	index     pages.Source
	indexSize int64
	last      bool // the index is fresh, so there is no better one to wait for
	partial   bool // it covers only what could be read of the log

	files    [indexKind]pages.File
	badIndex error
	damaged  bool // a page of the log is not where it was written
}

type sought struct {
	query  int
	offset uint32
	result *Record
	copies Copies
	err    error
}

var readers = sync.Pool{New: func() any { return new(pages.Reader) }}

// Get looks up results of open and closed stamps, and of earlier runs. In a later
// step, done gets one for each query, or nil. The caller bounds the calls in progress.
func (s *Store) Get(queries []Query, done func([]*Record)) {
	var stamps []ident.PanelID
	for i := 0; i < len(queries) && (len(s.stacks) > 0 || s.starting); i++ {
		q := &queries[i]
		if _, known := s.tables[q.Stamp].ordinal(q.Name); !known && q.Copies == nil {
			stamps = append(stamps, q.Stamp)
		}
	}
	slices.SortFunc(stamps, func(a, b ident.PanelID) int { return bytes.Compare(a[:], b[:]) })
	changes := s.changes
	s.locate(slices.Compact(stamps), func(shelved map[ident.PanelID][]*part, err error) {
		if changes != s.changes { // a stamp that was open may have been shelved
			s.Get(queries, done)
			return
		}
		s.get(queries, shelved, err != nil, done)
	})
}

// get is given the shelved parts that may have the stamps, unless they are unknown.
func (s *Store) get(queries []Query, shelved map[ident.PanelID][]*part, unknown bool, done func([]*Record)) {
	g := &get{queries: queries, found: make([]*Record, len(queries)), from: make([]uint64, len(queries)), done: done}
	var ready, indexed []*probe
	byPart := map[*part]*probe{}
	for i, q := range queries {
		t := s.tables[q.Stamp]
		if q.Copies != nil {
			t = nil
		}
		ordinal, known := t.ordinal(q.Name)
		if known {
			if g.found[i] = t.findUnwritten(q.Name, ordinal); g.found[i] != nil {
				continue
			}
		}
		queries[i].Unread = t == nil && s.unlisted != nil || t != nil && t.nameless
		var candidates []*part
		if !known {
			candidates = s.candidates(&q, t, shelved[q.Stamp])
			queries[i].Unread = queries[i].Unread || unknown
		} else if c := t.sectionWith(ordinal); c != nil {
			if offset, ok := c.pageOf(ordinal); ok {
				ready = append(ready, &probe{get: g, part: c.part, size: c.part.good, sought: []sought{{query: i, offset: offset}}})
				continue
			}
			candidates = append(candidates, c.part)
		}
		for _, p := range candidates {
			if byPart[p] == nil {
				byPart[p] = &probe{get: g, part: p}
				indexed = append(indexed, byPart[p])
			}
			byPart[p].sought = append(byPart[p].sought, sought{query: i})
		}
	}
	if g.probes = len(ready) + len(indexed); g.probes == 0 {
		s.host.After(0, g.finish)
	}
	// The newest record counts, so a job need not look for a name in older parts once it has found one.
	slices.SortFunc(indexed, func(a, b *probe) int { return compareParts(b.part, a.part) })
	for _, pr := range indexed {
		if s.aimAtIndex(pr) {
			ready = append(ready, pr)
		}
	}
	s.read(ready)
}

// MayHold reports whether a Get under a stamp is likely to read the disk.
func (s *Store) MayHold(stamp ident.PanelID) bool {
	return s.holdings[stamp] != nil || len(s.stacks) > 0
}

// Recent answers a query from memory, or returns nil. That says nothing of what is on the disk.
func (s *Store) Recent(q Query) *Record {
	t := s.tables[q.Stamp]
	ordinal, ok := t.ordinal(q.Name)
	if !ok {
		return nil
	}
	if row := t.recent.Find(&s.ring, ordinal, q.Name.Key()); row != nil && q.Bare {
		return &Record{Name: q.Name, Request: row.Request, Result: wire.Result{Signature: row.Signature}, Bare: true, UndoLost: true}
	}
	return t.findUnwritten(q.Name, ordinal)
}

// findUnwritten looks among the records that have yet to reach the disk.
func (t *Table) findUnwritten(name Name, ordinal uint32) *Record {
	i := sort.Search(len(t.unwritten), func(i int) bool { return t.unwritten[i].first > ordinal })
	if i == 0 {
		return nil
	}
	b := t.unwritten[i-1]
	if n := int(ordinal - b.first); n < b.size {
		if r := new(Record); b.rows.Record(n, r) && r.Name == name {
			if r.Unsynced = true; !r.Result.HasMessage {
				r.Result.MessageHash = ident.Digest{}
			}
			return r
		}
	}
	return nil
}

// candidates returns the parts that may hold a name which its stamp's table t, if any, does not know.
func (s *Store) candidates(q *Query, t *Table, shelved []*part) (parts []*part) {
	sections := s.copiesUnder(q.Stamp)
	if q.Copies == nil {
		sections = s.ownUnder(q.Stamp)
		parts = slices.Concat(s.opaque, shelved)
	}
	for _, c := range sections {
		if t != nil && !t.nameless && len(t.sections) > 0 && c.part.number >= t.sections[0].part.number {
			break // an open table knows all that it wrote itself
		}
		if c.part.good > 0 {
			parts = append(parts, c.part)
		}
	}
	return parts
}

// sectionWith returns the section to which a record was last written, or nil.
func (t *Table) sectionWith(ordinal uint32) *section {
	for _, c := range slices.Backward(t.sections) {
		if c.first <= ordinal && c.part.good > 0 {
			return c
		}
	}
	return nil
}

// pageOf is the offset of the page that holds a record, if the section still knows where its pages are.
func (c *section) pageOf(ordinal uint32) (offset uint32, ok bool) {
	if c.pages == nil {
		return 0, false
	}
	i := sort.Search(len(c.pages.ordinals), func(i int) bool { return c.pages.ordinals[i] > ordinal })
	if i == 0 {
		return 0, false
	}
	return c.pages.offsets[i-1], true
}

// aimAtIndex points the probe at its part's index, or leaves it to wait for one.
func (s *Store) aimAtIndex(pr *probe) bool {
	p := pr.part
	if p.entries != nil { // the indexer may be waiting for a sync
		pr.index, pr.entries, pr.size = nil, p.entries, p.good
		return true
	}
	if p.size[indexKind] > 0 || p.evicted() {
		pr.index, pr.indexSize, pr.size, pr.last = s.disk, p.buckets, p.good, p.evicted()
		return true
	}
	p.waiting = append(p.waiting, pr)
	s.wantIndex(p)
	s.startIndex()
	return false
}

// maxReaders leaves most of the threads for disk work to the journal and the writers.
const maxReaders = 16

// read is a job that reads, and the step that follows it.
type read struct {
	job  func(*pages.Reader)
	done func()
}

func (s *Store) startRead(job func(*pages.Reader), done func()) {
	if s.readers == maxReaders {
		s.unread = append(s.unread, read{job, done})
		return
	}
	s.readers++
	s.host.Work(host.IO, func() {
		r := readers.Get().(*pages.Reader) //nolint:forcetypeassert // the pool holds nothing else
		defer readers.Put(r)
		job(r)
	}, func() {
		s.readers--
		if len(s.unread) > 0 {
			next := s.unread[0]
			s.unread[0] = read{}
			s.unread = s.unread[1:]
			s.startRead(next.job, next.done)
		}
		done()
	})
}

func (s *Store) read(probes []*probe) {
	if len(probes) == 0 {
		return
	}
	s.startRead(func(r *pages.Reader) {
		foundIn := map[*Query]uint64{}
		for _, pr := range probes {
			s.search(r, pr, foundIn)
		}
	}, func() {
		var again []*probe
		for _, pr := range probes {
			if pr.damaged && !pr.part.evicted() {
				s.gone = pr.part.path(logKind)
				s.damaged(pr.part)
			}
			if pr.badIndex == nil || pr.last {
				pr.answer()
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

// search runs in a job. It finds the part's newest record of each name, unless foundIn has the number of a newer part.
func (s *Store) search(r *pages.Reader, pr *probe, foundIn map[*Query]uint64) {
	table := index.Open(pr.index, s.box, pr.part.path(indexKind), pr.indexSize, len(pr.sought))
	for k := range indexKind {
		pr.files[k] = pr.part.file(s.box, k)
	}
	listed := pr.list()
	pr.badIndex = nil
	for i := range pr.sought {
		one := &pr.sought[i]
		q, offsets := &pr.get.queries[one.query], []uint32{one.offset}
		if foundIn[q] > pr.part.number {
			continue
		}
		key := pr.part.key(&q.Stamp, q.Name.Key())
		if pr.index != nil {
			if offsets, pr.badIndex = table.Search(r, key); pr.badIndex != nil {
				return
			}
		} else if listed != nil {
			offsets = listed[index.Tag(key)]
		}
		slices.Sort(offsets)
		if q.Copies != nil {
			one.copies, one.err = s.fetchCopies(r, pr, q, slices.Compact(offsets))
			continue
		}
		for _, offset := range slices.Backward(offsets) {
			if one.result, one.err = s.fetch(r, pr, q, offset); one.result != nil || one.err != nil {
				break
			}
		}
		if one.result != nil {
			foundIn[q] = pr.part.number
		}
	}
}

// list finds the pages of the sought names' tags among the probe's entries, in one pass.
func (pr *probe) list() map[uint32][]uint32 {
	if pr.entries == nil {
		return nil
	}
	listed := make(map[uint32][]uint32, len(pr.sought))
	var likely [1 << 12]bool
	for _, one := range pr.sought {
		q := &pr.get.queries[one.query]
		tag := index.Tag(pr.part.key(&q.Stamp, q.Name.Key()))
		listed[tag], likely[tag%uint32(len(likely))] = nil, true
	}
	for _, e := range pr.entries {
		if !likely[e.Tag%uint32(len(likely))] {
			continue
		}
		if offsets, ok := listed[e.Tag]; ok {
			listed[e.Tag] = append(offsets, e.Offset)
		}
	}
	return listed
}

// fetch reads a record from one page of a log, with whatever is left of its details.
func (s *Store) fetch(r *pages.Reader, pr *probe, q *Query, offset uint32) (*Record, error) {
	id := pr.part.partID
	data, err := r.Read(s.logs, pr.files[logKind], pr.size, int64(offset), page.MaxBytes)
	if err != nil {
		pr.damaged = pr.damaged || pages.Failure(err) == nil
		return nil, pages.Failure(err)
	}
	stamp, data := id.open(data)
	if stamp != q.Stamp {
		return nil, nil
	}
	if id.version == 1 {
		return page.FindV1(data, q.Name), nil
	}
	record, position := id.layout().FindRow(data, q.Name)
	if record == nil || q.Bare {
		return record, nil
	}
	read := func(k kind, at page.Extent) ([]byte, error) {
		return r.Read(s.disk, pr.files[k], int64(at.Offset)+int64(at.Length), int64(at.Offset), int(at.Length))
	}
	var all page.Details
	head := page.ReadHead(data)
	if data, err = read(detailsOf(head.Busy), head.Details); err == nil && codec.Decode(data, all.Fields) == nil && position < len(all) {
		record.Complete(&all[position])
		if large := all[position].Large; q.Small {
			record.Skipped = large.Length > 0
		} else if data, err = read(largeKind, large); err == nil {
			record.SetMessage(data)
		}
	}
	if err = pages.Failure(err); err != nil {
		return nil, err
	}
	return record, nil
}

func (s *Store) distrustIndex(p *part, err error) {
	if p.size[indexKind] > 0 {
		s.host.Log().Warn("an index of stored results is damaged; rebuilding it", "file", p.path(indexKind), "error", err)
		s.resize(p, indexKind, 0)
	}
}

// reindex has an index that could not be read built again.
func (s *Store) reindex(p *part, err error) {
	s.distrustIndex(p, err)
	s.wantIndex(p)
	s.startIndex()
}

func (pr *probe) answer() {
	g := pr.get
	for _, one := range pr.sought {
		if all := g.queries[one.query].Copies; all != nil {
			all.add(one.copies)
		}
		if one.result != nil && pr.part.number >= g.from[one.query] {
			one.result.Skipped = one.result.Skipped && pr.part.size[largeKind] > 0 // or it has been dropped
			g.found[one.query], g.from[one.query] = one.result, pr.part.number
		}
		if one.err != nil || (pr.partial || pr.badIndex != nil) && !pr.part.evicted() {
			g.queries[one.query].Unread = true
		}
	}
	if g.probes--; g.probes == 0 {
		g.finish()
	}
}

func (g *get) finish() {
	for i, r := range g.found {
		g.queries[i].Unread = g.queries[i].Unread && r == nil
	}
	g.done(g.found)
}
