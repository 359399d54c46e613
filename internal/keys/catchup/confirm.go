package catchup

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// The lowest cell makes keys, and the second would if the first left the manifest. A party of
// the first confirms a run once its twin in the second has it on disk, and its twins take its
// word. Clients believe t parties, so every key that they know is in both cells (rule 29).

// listing is what a source has said of a run that is not settled here.
type listing struct {
	id        ident.Digest
	position  int
	confirmed bool
	rank      store.Rank
	presumed  bool        // the source restored it from a backup that does not say
	backed    bool        // the source had it on disk, while it took itself for this cell's second
	ledAt     uint64      // the revision under which the source was ready, and put it before any rival
	ledAfter  wire.Ticket // the last refresh that it had answered by then
}

func (c *Copier) noteListed(s *source, id ident.Digest, position int) {
	if r := c.store.Run(id); s.listed[id] == nil && (r == nil || !r.Settled()) {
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
			if rank := store.Rank(u.Rank); (!unconfirmed || rank > 0) && (!l.confirmed || rank < l.rank) {
				l.confirmed, l.rank = true, rank
			}
			l.presumed = l.presumed || u.Presumed
			l.backed = l.backed || u.OnDisk && c.backs(state)
			if u.Leads && state.Ready {
				if l.ledAt = max(l.ledAt, state.Revision); state == s.state {
					l.ledAfter = s.echoed
				}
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
		case r.Settled():
		case l.confirmed && l.rank > 0:
			c.store.Claim(r, s.peer.Party, l.rank)
			return false
		case l.confirmed && c.isTwin(s):
			c.store.Confirm(r)
		case l.confirmed:
			// One of t is honest, and has confirmed it in the usual way.
			if c.store.Claim(r, s.peer.Party, 0); r.Backers() >= c.cluster.Threshold {
				c.store.Confirm(r)
			}
		default:
			r.Presumed = r.Presumed || l.presumed && c.isTwin(s)
			return false
		}
		delete(s.listed, l.id)
		return true
	})
}

// adoptClaims confirms what a peer has, for a party that has nothing but that peer's word for having every key.
func (c *Copier) adoptClaims(peer ident.Party) {
	for _, r := range c.store.Unsettled() {
		if r.Vouched = r.Vouched || r.Claimants.Has(peer); r.Vouched && !r.Contested() { // a rival waits for the other peers' word
			c.store.Confirm(r)
		}
	}
}

// twinIn reports whether a twin in that cell passes a test.
func (c *Copier) twinIn(cell ident.Cell, test func(*source) bool) bool {
	return slices.ContainsFunc(c.sources, func(s *source) bool { return s.peer.Cell == cell && test(s) })
}

// second reports whether there is no second cell, or a twin there passes a test.
func (c *Copier) second(test func(*source) bool) bool {
	cells := c.manifest.Cells
	return len(cells) == 1 || c.twinIn(cells[1].Number, test)
}

// confirm confirms the runs that it can.
func (c *Copier) confirm() {
	var ready []*store.Run
	c.reviewProposals()
	for _, r := range c.store.Unsettled() {
		if r.Standing() == store.Unconfirmed && (c.attested(r) || c.proposed[r] && len(c.manifest.Cells) == 1 || c.Makes() && c.confirmable(r)) {
			ready = append(ready, r)
		}
	}
	c.store.ConfirmBehind(c.propose(ready))
	maps.DeleteFunc(c.favoured, func(r *store.Run, _ wire.Ticket) bool { return r.Standing() == store.Confirmed })
}

// attested reports whether a twin or t peers have confirmed a run that is outvoted here.
func (c *Copier) attested(r *store.Run) bool {
	return r.Outvoted() && (r.Claimants.Has(c.self.Party) || r.Claimants.Len() >= c.cluster.Threshold) && !c.store.Disputed(r)
}

// confirmable reports whether a party of the cell that makes keys may confirm a run by its own judgement.
func (c *Copier) confirmable(r *store.Run) bool {
	if c.late(r) { // its twins would take its word
		return false
	}
	backed := r.Vouched || c.second(func(s *source) bool { return s.listed[r.ID] != nil && s.listed[r.ID].backed })
	if !backed || !c.store.Kept(r) || !c.released(r) || c.forestalled(r) {
		return false
	}
	// A peer that has a run may be about to deliver its rival.
	current := c.Current() && (!r.Claimed() || !slices.ContainsFunc(c.sources, c.delivering))
	if current && r.Claimed() && !c.store.Disputed(r) && len(c.store.Blockers(r)) == 0 && c.believable(r) {
		return true
	}
	junior := r.Claimed() && r.Backers() == 0
	// Another cell may have made a rival to a run of an earlier revision, and any one operator may have confirmed that.
	unrivalled := c.Whole() && r.Revision == c.manifest.Revision && (r.Own || current && !junior) || c.unanimous(r, 0) ||
		r.Presumed && !r.Contested() && c.assurance == wire.Certain && c.ready()
	return unrivalled && c.store.Leads(r)
}

// believable reports whether a few peers' claims on a run are enough. Where another cell has made keys too,
// a liar could otherwise have two stranded runs confirmed, each while the other's party is away.
func (c *Copier) believable(r *store.Run) bool {
	return c.original() || r.Revision == c.manifest.Revision || r.Vouched || r.Outvoted() || c.unanimous(r, r.Claimants)
}

// delivering reports whether a source lists more than the party has, and is new or has lately delivered.
func (c *Copier) delivering(s *source) bool { return c.host.Now() < s.hopeUntil && !c.settled(s) }

// ready reports whether the party is whole, and has all that its twin in the second cell lists.
func (c *Copier) ready() bool {
	return c.Whole() && c.second(func(s *source) bool { return c.backs(s.state) && c.has(s, s.total) })
}

// unanimous reports whether every party of the cell, besides some, is ready under this revision, and puts a run before any rival.
// That word may be old, so [Copier.released] keeps two rivals from being confirmed in this way.
func (c *Copier) unanimous(r *store.Run, besides ident.PartySet) bool {
	ready := besides.Without(c.self.Party)
	for _, s := range c.sources {
		if l := s.listed[r.ID]; l != nil && !c.isTwin(s) && l.ledAt == c.manifest.Revision {
			ready = ready.With(s.peer.Party)
		}
	}
	return ready.Len() == c.cluster.Parties-1 && c.ready() && !c.store.Rebuilding()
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
	case r.Claimed() && c.store.Disputed(r):
		return errors.New("its peers do not agree which of two keys has one of the labels; start every party (docs/runbook.md#label_clash)")
	case r.Revision != c.manifest.Revision && !c.unanimous(r, 0):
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
