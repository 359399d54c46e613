package results

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/party/results/sethash"
	"keelway.example/oncesig/internal/protocol/wire"
)

// listing is the stamps that the store has parts of, in the order in which it tells peers of them.
type listing struct {
	holdings map[ident.PanelID]*holding
	listed   []*holding // by place
	places   uint64     // given out
}

// holding is what the store has under one stamp.
type holding struct {
	stamp  ident.PanelID
	place  uint64
	closed bool // this run has had a table for it, and has written all of that
	lost   bool // this run has found some of its rows gone

	// part is set if it stands for all the stamps of that shelved part, which have the places up to its own.
	part *part

	own    []*section    // oldest first
	copies []*section    // oldest first
	expiry time.Duration // of all of those, which is the latest that any was given

	claims    *[ident.MaxParties + 1]uint64 // the rows that each peer vouches for
	allowance uint64                        // how many copies those make believable
}

// sections is the list in which the stamp's section of a part belongs.
func (h *holding) sections(p *part) *[]*section {
	if p.source != 0 {
		return &h.copies
	}
	return &h.own
}

func (s *Store) hold(stamp ident.PanelID) *holding {
	h := s.holdings[stamp]
	if h == nil {
		h = &holding{stamp: stamp}
		s.holdings[stamp] = h
		s.listLast(h)
	}
	return h
}

func (s *Store) ownUnder(stamp ident.PanelID) []*section {
	if h := s.holdings[stamp]; h != nil {
		return h.own
	}
	return nil
}

func (s *Store) listLast(h *holding) {
	s.places++
	h.place = s.places
	s.listed = append(s.listed, h)
}

func (s *Store) listPart(p *part, stamps uint64, closed bool) *holding {
	h := &holding{part: p, closed: closed}
	s.places += stamps - 1
	s.listLast(h)
	p.relisted = closed
	return h
}

func (s *Store) unlist(h *holding) {
	i := sort.Search(len(s.listed), func(i int) bool { return s.listed[i].place >= h.place })
	if i < len(s.listed)/2 {
		s.listed = without(s.listed, h)
	} else {
		s.listed = slices.Delete(s.listed, i, i+1)
	}
}

func (s *Store) forgetSections(p *part) {
	for _, c := range p.sections {
		c.pages = nil
		s.letGo(c)
	}
	p.sections = nil
}

// letGo forgets a section, and its stamp if that has no other.
func (s *Store) letGo(c *section) {
	h := c.holding
	list := h.sections(c.part)
	*list = without(*list, c)
	if h.allowance > 0 && len(h.copies) == 0 {
		h.claims, h.allowance, s.vouchedChanged = nil, 0, true
	}
	if len(h.copies)+len(h.own) == 0 {
		delete(s.holdings, h.stamp)
		s.unlist(h)
	}
}

// announce has a stamp whose table has gone listed again, to peers that have seen all the rest.
func (s *Store) announce(stamp ident.PanelID) {
	if h := s.holdings[stamp]; h != nil {
		h.closed = true
		s.unlist(h)
		s.listLast(h)
	}
}

// List answers a peer's question, but for the ticket, perhaps at once. The store must be Counted.
// The answer is nil if the disk has failed.
func (s *Store) List(peer ident.Party, m *wire.ListStamps, done func(*wire.StampList)) {
	list := &wire.StampList{Next: m.After}
	var stamps []ident.PanelID
	var parts []*part
	stretches := map[*part][2]int{}
	room := wire.MaxListedStamps
	rest := s.listed[sort.Search(len(s.listed), func(i int) bool { return s.listed[i].place > m.After }):]
	for i := 0; i < len(rest) && room > 0; i++ {
		h := rest[i]
		list.Next = h.place
		taken := 1
		switch {
		case !m.All && !h.closed:
		case h.part == nil:
			stamps = append(stamps, h.stamp)
		default:
			all := int(h.part.shelved.card().stamps)
			left := int(min(h.place-m.After, uint64(all)))
			taken = min(left, room)
			parts = append(parts, h.part)
			stretches[h.part] = [2]int{all - left, all - left + taken}
			list.Next -= uint64(left - taken)
		}
		room -= taken
	}
	list.More = len(rest) > 0 && list.Next < rest[len(rest)-1].place
	if m.All && len(s.unreadable) > 0 { // the peer gets the rest, and must not take it for all
		if list.More = true; len(rest) == 0 {
			done(nil)
			return
		}
	}
	s.readOutlines(parts, func(p *part, c *contents) {
		for i := stretches[p][0]; i < min(stretches[p][1], len(c.sections)); i++ {
			stamps = append(stamps, c.sections[i].stamp)
		}
	}, func(err error) {
		if err != nil {
			done(nil)
			return
		}
		s.describeAll(peer, stamps, list, done)
	})
}

func (s *Store) describeAll(peer ident.Party, stamps []ident.PanelID, list *wire.StampList, done func(*wire.StampList)) {
	s.Recall(stamps, func(err error) {
		if err != nil || !s.Counted() {
			done(nil)
			return
		}
		seen := map[ident.PanelID]bool{}
		for _, stamp := range stamps {
			if d := s.Describe(peer, stamp); d.Rows > 0 && !seen[stamp] {
				seen[stamp] = true
				list.Stamps = append(list.Stamps, d)
			}
		}
		done(list)
	})
}

// Describe is what the store has synced under a stamp, as a peer is told it. It counts shelved rows only after [Store.Recall].
func (s *Store) Describe(peer ident.Party, stamp ident.PanelID) wire.ListedStamp {
	d := wire.ListedStamp{Stamp: stamp}
	expiry := s.age()
	for _, c := range s.withHandles(stamp) {
		d.Rows += c.tally.rows
		d.Sum = sethash.Union(d.Sum, c.tally.sums[peer])
		expiry = max(expiry, s.due(c.part))
	}
	d.Vouched = d.Rows
	if h := s.holdings[stamp]; h != nil {
		copies := min(rowsIn(h.copies), d.Rows)
		d.Vouched -= copies - min(copies, h.allowance)
	}
	d.Age = max(s.age()+s.retention-expiry, 0)
	return d
}

// Receiving reports whether the party has a seat in the stamp, and still has every row that the seat stored.
func (s *Store) Receiving(stamp ident.PanelID) bool {
	t := s.tables[stamp]
	h := s.holdings[stamp]
	return t != nil && (h == nil || !h.lost)
}

// withHandles is a new list of the stamp's sections whose rows peers can use.
func (s *Store) withHandles(stamp ident.PanelID) []*section {
	sections := slices.Concat(s.recalled[stamp], s.ownUnder(stamp), s.copiesUnder(stamp))
	return slices.DeleteFunc(sections, func(c *section) bool { return c.part.version != version || c.part.good == 0 || c.part.evicted() })
}

// Uncopyable is how much longer the store will keep results without handles, which no peer can copy.
func (s *Store) Uncopyable() (life time.Duration) {
	for _, p := range s.parts {
		if p.version == version {
			break
		}
		life = max(life, s.due(p)-s.age())
	}
	return life
}

// Stretch is the outcome of a Read.
type Stretch struct {
	Rows int // that were visited
	Next wire.Position
	More bool
	Err  error // the disk may do better next time
}

// Overrun is the most rows that Read visits beyond those asked for.
const Overrun = page.Rows

// Read visits about so many of a stamp's synced rows, in a job, and then calls done in a step. Reads that each go
// on from the last one's Next, until there is no More, visit every row that was there at the first and is still.
func (s *Store) Read(stamp ident.PanelID, from wire.Position, most int, visit func(wire.Row), done func(Stretch)) {
	s.Recall([]ident.PanelID{stamp}, func(err error) {
		if err != nil {
			done(Stretch{Err: err})
			return
		}
		s.readRows(stamp, from, most, visit, done)
	})
}

func (s *Store) readRows(stamp ident.PanelID, from wire.Position, most int, visit func(wire.Row), done func(Stretch)) {
	sections := slices.DeleteFunc(s.withHandles(stamp), func(c *section) bool { return c.part.number < from.File || c.tally.rows == 0 })
	if len(sections) == 0 {
		s.host.After(0, func() { done(Stretch{}) })
		return
	}
	c := slices.MinFunc(sections, func(a, b *section) int { return cmp.Compare(a.part.number, b.part.number) })
	p := c.part
	r := &sectionRead{id: p.partID, size: p.good, stamp: stamp, list: c.list, pages: c.pages, most: most, visit: visit}
	if p.number == from.File {
		r.from = uint32(from.Offset)
	}
	// Peers fetch stamps in about the order of the sections, and those have their pages side by side.
	lastToBeRead := c.last || p.finished() && p.shelved == nil && c == p.sections[len(p.sections)-1]
	s.host.Work(host.IO, func() {
		r.run(s)
		if lastToBeRead && !r.More {
			s.disk.Uncache(p.path(logKind), r.size)
		}
	}, func() {
		if r.badIndex && !p.evicted() && r.list == c.list {
			s.reindex(p, r.Err)
		}
		if r.damaged && !p.evicted() {
			s.gone = p.path(logKind)
			s.damaged(p)
		}
		s.noteRead(p, pages.Failure(r.Err))
		r.More = r.More || len(sections) > 1
		done(r.Stretch)
	})
}

// sectionRead is the job of a Read.
type sectionRead struct {
	id    partID
	size  int64
	stamp ident.PanelID
	list  page.Extent
	pages *pageList // or nil, to read the list
	from  uint32
	most  int
	visit func(wire.Row)

	Stretch
	badIndex, damaged bool
}

// run passes over damaged pages.
func (r *sectionRead) run(s *Store) {
	reader := readers.Get().(*pages.Reader) //nolint:forcetypeassert // the pool holds nothing else
	defer readers.Put(reader)
	if r.pages == nil {
		r.pages = new(pageList)
		r.pages.offsets, r.Err = s.readList(reader, r.id, r.stamp, r.list)
		if r.Err != nil {
			r.badIndex = pages.Failure(r.Err) == nil
			return
		}
	}
	first, _ := slices.BinarySearch(r.pages.offsets, r.from)
	r.Next = wire.Position{File: r.id.number + 1}
	unvisited := r.pages.offsets[first:]
	err := reader.Visit(s.logs, r.id.file(s.box, logKind), r.size, unvisited, page.MaxBytes, func(offset int64, data []byte) bool {
		r.damaged = r.damaged || int64(unvisited[0]) != offset
		unvisited = unvisited[1:]
		if r.Rows >= r.most {
			r.Next = wire.Position{File: r.id.number, Offset: uint64(offset)}
			r.More = true
			return false
		}
		_, data = r.id.open(data)
		for i := range page.V3.Keys(data) {
			r.visit(page.V3.Row(data, i))
			r.Rows++
		}
		return true
	})
	r.Err = pages.Failure(err)
	r.damaged = r.damaged || r.Err == nil && !r.More && len(unvisited) > 0
}
