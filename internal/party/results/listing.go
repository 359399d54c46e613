package results

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/page"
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

	own    []*part       // oldest first
	copies []*part       // oldest first
	expiry time.Duration // of all of those, which is the latest that any was given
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

func (s *Store) ownUnder(stamp ident.PanelID) []*part {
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

// letGo forgets a stamp if its last part has gone.
func (s *Store) letGo(stamp ident.PanelID) {
	h := s.holdings[stamp]
	if len(h.copies)+len(h.own) == 0 {
		delete(s.holdings, stamp)
		s.listed = without(s.listed, h)
	}
}

// announce has a stamp whose table has gone listed again, to peers that have seen all the rest.
func (s *Store) announce(stamp ident.PanelID) {
	if h := s.holdings[stamp]; h != nil {
		h.closed = true
		s.listed = without(s.listed, h)
		s.listLast(h)
	}
}

// List answers a peer's question, but for the ticket. The store must be Counted.
func (s *Store) List(peer ident.Party, m *wire.ListStamps) *wire.StampList {
	list := &wire.StampList{Next: m.After}
	rest := s.listed[sort.Search(len(s.listed), func(i int) bool { return s.listed[i].place > m.After }):]
	for _, h := range rest[:min(len(rest), wire.MaxListedStamps)] {
		list.Next = h.place
		if !m.All && !h.closed {
			continue
		}
		if stamp := s.Describe(peer, h.stamp); stamp.Rows > 0 {
			list.Stamps = append(list.Stamps, stamp)
		}
	}
	list.More = len(rest) > wire.MaxListedStamps
	return list
}

// Describe is what the store has synced under a stamp, as a peer is told it.
func (s *Store) Describe(peer ident.Party, stamp ident.PanelID) wire.ListedStamp {
	d := wire.ListedStamp{Stamp: stamp}
	expiry := s.age()
	for _, p := range s.withHandles(stamp) {
		d.Rows += p.tally.rows
		d.Sum += p.tally.sums[peer]
		expiry = max(expiry, s.due(p))
	}
	d.Age = max(s.age()+s.retention-expiry, 0)
	return d
}

// Receiving reports whether the party has a seat in the stamp, and still has every row that the seat stored.
func (s *Store) Receiving(stamp ident.PanelID) bool {
	t := s.tables[stamp]
	h := s.holdings[stamp]
	return t != nil && !t.late && (h == nil || !h.lost)
}

// withHandles is a new list of the stamp's parts whose rows peers can use.
func (s *Store) withHandles(stamp ident.PanelID) []*part {
	parts := slices.Concat(s.ownUnder(stamp), s.copiesUnder(stamp))
	return slices.DeleteFunc(parts, func(p *part) bool { return p.version != version || p.good == 0 })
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

var errEnough = errors.New("enough rows were read")

// Read visits about so many of a stamp's synced rows, in a job, and then calls done in a step. Reads that each go
// on from the last one's Next, until there is no More, visit every row that was there at the first and is still.
func (s *Store) Read(stamp ident.PanelID, from wire.Position, most int, visit func(wire.Row), done func(Stretch)) {
	parts := slices.DeleteFunc(s.withHandles(stamp), func(p *part) bool { return p.number < from.File })
	if len(parts) == 0 {
		s.host.After(0, func() { done(Stretch{}) })
		return
	}
	p := slices.MinFunc(parts, func(a, b *part) int { return cmp.Compare(a.number, b.number) })
	size := p.good
	finished := p.table == nil
	var start int64
	if p.number == from.File {
		start = int64(min(from.Offset, uint64(size)))
	}
	end := min(start+int64(most)*int64(page.V3), size) // it reads the pages that begin before this
	var read Stretch
	s.host.Work(host.IO, func() {
		read.Rows, read.Err = s.readPages(p.partID, start, end, size, visit)
		if finished {
			s.disk.Uncache(p.path(logKind), end)
		}
	}, func() {
		read.Next = wire.Position{File: p.number, Offset: uint64(end)}
		if end == size {
			read.Next = wire.Position{File: p.number + 1}
		}
		read.More = end < size || len(parts) > 1
		done(read)
	})
}

// readPages runs in a job. It passes over damage, and over the rest of a page that began before start.
func (s *Store) readPages(id partID, start, end, size int64, visit func(wire.Row)) (rows int, err error) {
	r := readers.Get().(*pages.Reader) //nolint:forcetypeassert // the pool holds nothing else
	defer readers.Put(r)
	_, err = r.Scan(s.disk, id.file(s.box, logKind), min(end+int64(page.MaxBytes), size), start, func(offset int64, data []byte) error {
		if offset >= end {
			return errEnough
		}
		for i := range page.V3.Keys(data) {
			visit(page.V3.Row(data, i))
			rows++
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return rows, nil
	}
	return rows, failure(err)
}
