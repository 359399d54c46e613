package results

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/index"
)

// A day may have half a million stamps. So once enough have closed, their parts are shelved: the store writes a
// catalogue of them, and forgets their sections. A start reads no index of a shelved part. Whoever needs
// such a stamp goes to the disk for it (recall.go). A catalogue that is lost is made again from the indexes.

const (
	// closedSections is how many may stay in memory, by default. Each takes about 400 bytes.
	closedSections = 8 << 10
	// A new catalogue takes in the last one, up to this many times those sections. That
	// bounds the memory to write one, and leaves a lookup few to read.
	shelvingsToAShelf = 64
)

// shelves is the parts whose sections are not in memory.
type shelves struct {
	stacks       []*shelf // oldest first
	changes      int      // to which parts are shelved, and where
	shelving     bool
	shelveAfter  time.Duration
	mostSections int

	recalled map[ident.PanelID][]*section // in shelved parts
}

// shelf is the parts of one catalogue.
type shelf struct {
	*catalogue
	parts []*part // by position; nil for those that have left
	held  int
}

// shelved is the place of a part on its shelf.
type shelved struct {
	shelf    *shelf
	position int
	listed   *holding // stands for all its stamps
}

func (p *shelved) card() *card { return &p.shelf.cards[p.position] }

// LimitClosed says for how many sections of closed stamps the store has memory.
func (s *Store) LimitClosed(sections int) { s.mostSections = sections }

// openShelves reads the catalogues of earlier runs, and then has the parts counted that are in none.
func (s *Store) openShelves(catalogues []*catalogue) {
	s.counters++
	s.host.Work(host.IO, func() {
		var r pages.Reader
		for _, c := range catalogues {
			if s.readCatalogue(&r, c) != nil {
				c.cards = nil
			}
		}
	}, func() {
		uncounted := map[uint64]*part{}
		for _, p := range s.toCount {
			uncounted[p.number] = p
		}
		for _, c := range catalogues {
			s.addShelf(c, uncounted, false)
		}
		s.toCount = slices.DeleteFunc(s.toCount, func(p *part) bool { return p.shelved != nil })
		s.endCounts(nil)
	})
}

// addShelf shelves those of a catalogue's parts that are still as it says.
func (s *Store) addShelf(c *catalogue, byNumber map[uint64]*part, announced bool) {
	h := &shelf{catalogue: c, parts: make([]*part, len(c.cards))}
	s.stacks = append(s.stacks, h)
	s.bytes[indexKind] += c.size
	for i := range c.cards {
		card := &c.cards[i]
		p := byNumber[card.number]
		if p == nil || !card.fits(p) {
			continue
		}
		if p.shelved != nil {
			s.leaveShelf(p)
		} else {
			s.forgetSections(p)
			s.known(p)
			p.buckets = card.buckets
			p.shelved = &shelved{listed: s.listPart(p, card.stamps, announced)}
		}
		p.shelved.shelf = h
		p.shelved.position = i
		h.parts[i] = p
		h.held++
	}
	s.dropIfEmpty(h)
	s.shelvesChanged()
}

func (s *Store) shelvesChanged() {
	s.changes++
	s.recalled = nil
}

func (s *Store) leaveShelf(p *part) {
	h := p.shelved.shelf
	h.parts[p.shelved.position] = nil
	h.held--
	s.dropIfEmpty(h)
}

func (s *Store) dropIfEmpty(h *shelf) {
	if h.held == 0 {
		s.stacks = slices.DeleteFunc(slices.Clone(s.stacks), func(o *shelf) bool { return o == h }) // a job may have the old list
		s.bytes[indexKind] -= h.size
		s.strays = append(s.strays, h.path())
	}
}

// unshelve is for a part that is going, or whose sections are coming back to memory.
func (s *Store) unshelve(p *part) {
	if p.shelved != nil {
		s.leaveShelf(p)
		s.unlist(p.shelved.listed)
		p.shelved = nil
	}
}

// broughtBack notes that a part's sections are in memory, and have so many rows.
func (s *Store) broughtBack(p *part, rows uint64) {
	p.relisted = false
	if p.shelved == nil {
		return
	}
	if rows < p.shelved.card().rows {
		s.losses++
	}
	s.unshelve(p)
	s.shelvesChanged()
}

// distrustShelf has its parts counted as at a start.
func (s *Store) distrustShelf(h *shelf, err error) {
	s.host.Log().Warn("a catalogue of stamps is damaged; making it again", "file", h.path(), "error", err)
	for _, p := range h.parts {
		if p != nil {
			s.unshelve(p)
			s.opaque = append(s.opaque, p)
			s.wantCount(p)
		}
	}
	s.shelvesChanged()
	s.startCounts()
	s.starting = s.counters > 0
}

// closedParts is the oldest of those that could be shelved, and their sections.
func (s *Store) closedParts() (parts []*part, sections int) {
	for _, p := range s.parts {
		// A stamp's later records must go to later parts, and the writer sees only the sections in memory.
		if !p.finished() || sections >= 2*s.mostSections {
			break
		}
		if p.shared() && p.pins == 0 && len(p.sections) > 0 && p.size[indexKind] > 0 && !p.uncounted && !p.flawed {
			parts = append(parts, p)
			sections += len(p.sections)
		}
	}
	return parts, sections
}

// startShelving writes a catalogue, if one is due.
func (s *Store) startShelving() {
	if s.shelving || s.host.Now() < s.shelveAfter {
		return
	}
	parts, sections := s.closedParts()
	if sections < s.mostSections {
		return
	}
	w := &shelving{catalogue: &catalogue{number: s.next}, parts: map[uint64]*part{}}
	s.next++
	for _, p := range parts {
		w.add(p)
	}
	if n := len(s.stacks); n > 0 && float64(s.stacks[n-1].buckets)/index.EntrySpace < float64(shelvingsToAShelf*s.mostSections) {
		w.takeIn(s.stacks[n-1])
	}
	s.shelving = true
	changes := s.changes
	s.host.Work(host.IO, func() { w.run(s) }, func() {
		s.shelving = false
		if w.unread != nil && pages.Failure(w.unread) == nil {
			s.distrustShelf(w.old, w.unread)
		}
		if w.unread != nil || w.unwritten != nil || changes != s.changes {
			s.strays = append(s.strays, w.path())
			s.shelveAfter = s.host.Now() + indexPause
			return
		}
		s.addShelf(w.catalogue, w.parts, true)
		s.evict()
		s.startShelving()
	})
}

// shelving is the writing of one catalogue.
type shelving struct {
	*catalogue
	parts  map[uint64]*part
	stamps [][]ident.PanelID // of the first parts
	old    *shelf            // has the others, unless nil
	moved  map[uint32]uint32 // their new positions

	unread, unwritten error
}

func (w *shelving) add(p *part) {
	c := card{number: p.number, logSize: p.good, indexSize: p.size[indexKind], buckets: p.buckets, stamps: uint64(len(p.sections))}
	var stamps []ident.PanelID
	for _, section := range p.sections {
		stamps = append(stamps, section.holding.stamp)
		c.rows += section.tally.rows
	}
	w.parts[p.number] = p
	w.stamps = append(w.stamps, stamps)
	w.cards = append(w.cards, c)
}

func (w *shelving) takeIn(old *shelf) {
	w.old = old
	w.moved = map[uint32]uint32{}
	for i, p := range old.parts {
		if p != nil {
			w.parts[p.number] = p
			w.moved[uint32(i)] = uint32(len(w.cards))
			w.cards = append(w.cards, old.cards[i])
		}
	}
}

// run is the job.
func (w *shelving) run(s *Store) {
	var entries []index.Entry
	for position, stamps := range w.stamps {
		for _, stamp := range stamps {
			entries = append(entries, index.Entry{Tag: index.Tag(s.keys.stampKey(stamp)), Offset: uint32(position)})
		}
	}
	if w.old != nil {
		entries, w.unread = s.appendEntries(entries, w.old.catalogue, w.moved)
	}
	if w.unread == nil {
		w.unwritten = s.writeCatalogue(w.catalogue, entries)
	}
}
