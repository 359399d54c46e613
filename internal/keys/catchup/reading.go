package catchup

import (
	"cmp"
	"maps"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A party reads another's catalog once, and not at every link or start. The part before a checkpoint of the source's never
// changes, and has a hash. The reader keeps that bookmark, with the few runs before it of which it may need to hear more. It
// resumes there if the source still gives that hash. A source that lies about it only hides runs, which it could do anyway.

// reading is how much of a source's catalog the party has been through.
type reading struct {
	read      int            // entries, each of which is held or wanted
	received  int            // entries, some of which may have yet to be looked for in the index
	unchecked []store.Listed // those, unless they are being looked for
	checking  bool
	// open is the entries read whose runs are resident or lacking.
	open map[ident.Digest]store.Listed

	resuming *store.Reading // until the source has said whether it holds
	noted    int            // the position of the one that it resumed at, or that a checkpoint last took
	passed   wire.Bookmark  // the source's latest that is no further than read
}

func (c *Copier) readEntries(s *source, m *wire.Catalog) {
	if r := s.resuming; r != nil {
		if m.Total >= r.Position && m.State.Skipped.Position != r.Position {
			return
		}
		s.resuming = nil
		s.askAfter = 0
		if m.State.Skipped == r.Bookmark {
			s.received = r.Position
			s.noted = r.Position
			s.unchecked = slices.Clone(r.Open)
		}
	}
	seen := s.received - m.From
	if seen >= 0 && seen < len(m.Entries) && s.hasRoom() {
		for _, e := range m.Entries[seen:] {
			s.unchecked = append(s.unchecked, store.Listed{CatalogEntry: e, Position: s.received})
			s.received++
		}
		s.askAfter = 0
	}
	c.check(s)
}

func (s *source) hasRoom() bool { return len(s.wanted)+len(s.unchecked) < wire.MaxCatalogPage }

// check finds out which of the entries that a source has sent the party holds.
func (c *Copier) check(s *source) {
	if s.checking || s.read == s.received {
		return
	}
	entries := s.unchecked
	received := s.received
	ids := make([]ident.Digest, len(entries))
	for i, e := range entries {
		ids[i] = e.ID
	}
	s.unchecked = nil
	s.checking = true
	returned := false
	c.store.Finished(ids, func(finished map[ident.Digest]bool, err error) {
		s.checking = false
		if err != nil { // the next tick tries again
			s.unchecked = append(entries, s.unchecked...)
			return
		}
		for _, e := range entries {
			if !finished[e.ID] {
				c.noteOpen(s, e)
			}
		}
		s.read = received
		c.readStandings(s, s.state)
		if returned {
			c.check(s)
			c.heard()
		}
	})
	returned = true
}

func (c *Copier) noteOpen(s *source, e store.Listed) {
	s.open[e.ID] = e
	if c.store.Needs(e.ID) {
		s.wanted = append(s.wanted, wish{CatalogEntry: e.CatalogEntry, position: e.Position})
	}
	c.noteListed(s, e.ID, e.Position)
}

// noteBookmark keeps how far the party has read a source, leaving out some runs that the index is about to answer for.
func (c *Copier) noteBookmark(s *source, leaving map[ident.Digest]bool) {
	r := store.Reading{Cell: s.peer.Cell, Party: s.peer.Party, Bookmark: s.passed}
	for id, e := range s.open {
		if e.Position < r.Position && !leaving[id] {
			r.Open = append(r.Open, e)
		}
	}
	if r.Position > 0 && len(r.Open) <= maxOpen {
		slices.SortFunc(r.Open, func(a, b store.Listed) int { return cmp.Compare(a.Position, b.Position) })
		c.readings[s.peer.Identity()] = r
	}
}

// reviewBookmarks asks for a checkpoint if a start would have much to read again, as after a peer has got a new disk.
func (c *Copier) reviewBookmarks() {
	for _, s := range c.sources {
		if s.passed.Position > s.noted+maxOpen {
			c.store.Checkpoint()
		}
	}
}

// maxOpen is more than the runs between two checkpoints.
const maxOpen = 4 * wire.MaxCatalogPage

// Readings is [store.Events.Readings].
func (c *Copier) Readings(leaving map[ident.Digest]bool) []store.Reading {
	for _, s := range c.sources {
		c.noteBookmark(s, leaving)
		s.noted = s.passed.Position
	}
	maps.DeleteFunc(c.readings, func(_ ident.Peer, r store.Reading) bool { return c.manifest.Cell(r.Cell) == nil })
	return slices.SortedFunc(maps.Values(c.readings), func(a, b store.Reading) int {
		return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Party, b.Party))
	})
}

// Indexed is [store.Events.Indexed]. Afterwards, those runs would look as though the party lacked them.
func (c *Copier) Indexed(leaving map[ident.Digest]bool) {
	for _, s := range c.sources {
		c.pursue(s, c.host.Now())
		c.noteClaims(s)
		maps.DeleteFunc(s.open, func(id ident.Digest, _ store.Listed) bool { return leaving[id] })
	}
}

// page passes done the part of the party's own catalog that a query asks for, or else only its latest entries.
func (c *Copier) page(to ident.Peer, m *wire.CatalogQuery, done func(*wire.Catalog)) {
	if c.listingFor[to.Identity()] >= serveQuota {
		done(c.catalog(c.store.Recent(m.From, wire.MaxCatalogPage)))
		return
	}
	c.listingFor[to.Identity()]++
	c.store.Catalog(m.From, wire.MaxCatalogPage, func(l store.Listing, err error) {
		c.listingFor[to.Identity()]--
		if err != nil {
			l = store.Listing{From: c.store.Total()}
		}
		page := c.catalog(l)
		if m.Resume && err == nil {
			page.State.Skipped = wire.Bookmark{Position: l.From, Chain: l.Chain}
		}
		done(page)
	})
}
