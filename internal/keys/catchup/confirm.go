package catchup

import (
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// The lowest cell makes keys, and the second would if the first left the manifest. A party of
// the first confirms a run once its twin in the second has it on disk, and its twins take its
// word. Clients believe t parties, so every key that they know is in both cells. A cell that
// becomes one of the two is whole once it has copied all from one that was (rule 29).

// listing is what a source has said of a run that is not confirmed here.
type listing struct {
	id        ident.Digest
	position  int
	confirmed bool
	backed    bool   // the source had it on disk, while it took itself for this cell's second
	ledAt     uint64 // the revision under which the source was ready, and put it before any rival
}

func (c *Copier) noteListed(s *source, id ident.Digest, position int) {
	if r := c.store.Run(id); s.listed[id] == nil && (r == nil || r.Standing() != store.Confirmed) {
		l := &listing{id: id, position: position}
		s.listed[id], s.listings = l, append(s.listings, l)
	}
}

// backs reports whether a twin in that state copies this cell's keys, and makes none itself.
func (c *Copier) backs(state *wire.KeyState) bool {
	return state != nil && state.Maker == c.self.Cell && state.Second
}

func (c *Copier) readStandings(s *source, state *wire.KeyState) {
	if len(s.listings) == 0 {
		return
	}
	said := make(map[int]wire.UnconfirmedRun, len(state.Unconfirmed))
	for _, u := range state.Unconfirmed {
		said[u.Position] = u
	}
	for _, l := range s.listings {
		if u, unconfirmed := said[l.position]; l.position < state.Judged {
			l.confirmed = l.confirmed || !unconfirmed
			l.backed = l.backed || u.OnDisk && c.backs(state)
			if u.Leads && state.Ready {
				l.ledAt = max(l.ledAt, state.Revision)
			}
		}
	}
}

// adoptStandings acts on the runs that a source calls confirmed, as soon as the party has them.
func (c *Copier) adoptStandings(s *source) {
	s.listings = slices.DeleteFunc(s.listings, func(l *listing) bool {
		r := c.store.Run(l.id)
		switch {
		case r == nil:
			return false
		case l.confirmed && c.isTwin(s):
			c.store.Confirm(r)
		case l.confirmed:
			c.store.Claim(r)
		case r.Standing() != store.Confirmed:
			return false
		}
		delete(s.listed, l.id)
		return true
	})
}

// second reports whether there is no second cell, or a twin there passes a test.
func (c *Copier) second(test func(*source) bool) bool {
	cells := c.manifest.Cells
	return len(cells) == 1 || slices.ContainsFunc(c.sources, func(s *source) bool { return s.peer.Cell == cells[1].Number && test(s) })
}

// confirm confirms the runs that it can, if the party is in the cell that makes keys.
func (c *Copier) confirm() {
	if !c.Makes() {
		return
	}
	whole, current := c.Whole(), c.Current()
	for _, r := range c.store.Unconfirmed() {
		if c.late(r) { // its twins would take its word
			continue
		}
		// Another cell may have made a rival to a run of an earlier revision, and any one operator may have confirmed that.
		unrivalled := current && r.Claimed || whole && r.Revision == c.manifest.Revision && (r.Own || current) || c.unanimous(r)
		if unrivalled && c.store.Kept(r) &&
			c.second(func(s *source) bool { return s.listed[r.ID] != nil && s.listed[r.ID].backed }) &&
			c.store.Leads(r) {
			c.store.Confirm(r)
		}
	}
}

// ready reports whether the party is whole, and has all that its twin in the second cell lists.
func (c *Copier) ready() bool {
	return c.Whole() && c.second(func(s *source) bool { return c.backs(s.state) && c.has(s, s.total) })
}

// unanimous reports whether every party of the cell is ready under this revision, and puts a run before any rival.
// Whoever confirms the run will never say that of a rival, so no two are confirmed in this way.
func (c *Copier) unanimous(r *store.Run) bool {
	var ready ident.PartySet
	for _, s := range c.sources {
		if l := s.listed[r.ID]; l != nil && !c.isTwin(s) && l.ledAt == c.manifest.Revision {
			ready = ready.With(s.peer.Party)
		}
	}
	return ready.Len() == c.cluster.Parties-1 && c.ready() && !c.store.Rebuilding()
}

// Whole reports whether the party is in one of the two lowest cells, and has been given every
// key that was confirmed before its cell became one.
func (c *Copier) Whole() bool { return c.store.WholeAt() >= c.manifest.Revision }

func (c *Copier) reviewWhole() {
	since, is := c.manifest.KeyCell(c.self.Cell)
	if is && !c.Whole() && (since == 1 || c.store.WholeAt() >= max(since, 1) || c.copiedAll(since)) {
		c.store.SetWhole(c.manifest.Revision)
	}
	c.filled = c.filled || c.Whole()
}

// offeredWhole is the WholeAt that others may copy from. A party that has not caught up may have lost keys since.
func (c *Copier) offeredWhole() uint64 {
	if !c.Usable() {
		return 0
	}
	return c.store.WholeAt()
}

// copiedAll reports whether the party has all that was listed by sources that were whole up to a revision.
// One twin will do, since it is the same operator's. Of peers it takes t, since any one operator may lack a key.
func (c *Copier) copiedAll(since uint64) bool {
	if since == 0 {
		since = c.manifest.Revision
	}
	var whole ident.PartySet
	for _, s := range c.sources {
		if !c.has(s, s.total) {
			continue
		}
		// A source with an earlier revision might yet confirm a key without this cell.
		hadAll := s.state.WholeAt > 0 && s.state.WholeAt+1 >= since && s.state.Revision >= since
		switch {
		case c.isTwin(s) && hadAll:
			return true
		case !c.isTwin(s) && s.state.WholeAt >= since:
			whole = whole.With(s.peer.Party)
		}
	}
	return whole.Len() >= c.cluster.Threshold
}

// Unfilled is an error unless the party is whole.
func (c *Copier) Unfilled() error {
	if c.Whole() {
		return nil
	}
	return fmt.Errorf("cell %d has not copied the keys from a cell that has them all; start that cell, listed in the manifest, "+
		"or if it is lost for good, restore the latest backup to this one", c.self.Cell)
}

// MayMake is an error unless the party can tell which labels are free, and could confirm new keys for them.
func (c *Copier) MayMake() error {
	if err := c.Unfilled(); err != nil {
		return err
	}
	if !c.ready() {
		return c.errSecond()
	}
	return nil
}

// WhyUnconfirmed says what an unconfirmed run waits for.
func (c *Copier) WhyUnconfirmed(r *store.Run) error {
	switch {
	case !c.Whole():
		return c.Unfilled()
	case r.Revision != c.manifest.Revision && !c.unanimous(r):
		return errors.New("a key that was left unconfirmed under an earlier revision needs every party of the two lowest cells up, on this revision")
	case len(c.manifest.Cells) > 1:
		return c.errSecond()
	}
	return errors.New("it is catching up with its peers")
}

func (c *Copier) errSecond() error {
	return fmt.Errorf("cell %d must copy each new key, and is down, behind or on another revision of the manifest; mend that, or remove the cell",
		c.manifest.Cells[1].Number)
}
