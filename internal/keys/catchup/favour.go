package catchup

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A peer may confirm a stranded run on this party's word that it leads. A rival that comes later, or a
// liar's claim, can change the party's mind. It then confirms the rival only on word from every peer that is
// newer than its own last word for the first. Of two parties that each did so, each would have spoken after the other.

// openFavoured allows for what an earlier incarnation may have said.
func (c *Copier) openFavoured() {
	c.favoured = map[*store.Run]wire.Ticket{}
	for _, r := range c.store.Unsettled() {
		if r.Standing() == store.Unconfirmed && r.Revision != c.manifest.Revision {
			c.favoured[r] = 0
		}
	}
}

// favour reports whether to tell peers that a run leads, and remembers it if so. One that is behind a confirmed rival does not.
func (c *Copier) favour(r *store.Run) bool {
	leads := c.Makes() && (r.Revision != c.manifest.Revision || r.Contested()) && (!r.Outvoted() || !r.Claimed()) && c.store.First(r) && !c.forestalled(r)
	if leads && c.ready() {
		c.favoured[r] = c.refreshes
	}
	return leads
}

// released reports whether a run may be confirmed before its rivals: it must lead, and no peer may be able to confirm one of them on
// what this party has said. Rivals that one cell made, or that a restore vouches for, come of lost keys, and may both be confirmed.
func (c *Copier) released(r *store.Run) bool {
	if !r.Contested() || r.Outvoted() || r.Vouched || c.original() {
		return true
	}
	since, spoke := wire.Ticket(0), false
	for rival := range c.store.Rivals(r) {
		if rival.Standing() != store.Unconfirmed || rival.Outvoted() || rival.Revision == r.Revision {
			continue
		}
		if !c.store.First(r) {
			return false
		}
		if at, ok := c.favoured[rival]; ok {
			since, spoke = max(since, at), true
		}
	}
	var agreed ident.PartySet
	for _, s := range c.sources {
		if !c.isTwin(s) && c.agreesAfter(s, r, since) {
			agreed = agreed.With(s.peer.Party)
		}
	}
	return !spoke || agreed.Len() == c.cluster.Parties-1
}

// agreesAfter reports whether a peer has put a run first, or still called it confirmed, since a later refresh than some.
// A claim alone may be from an incarnation that died before it had recorded it.
func (c *Copier) agreesAfter(s *source, r *store.Run, refresh wire.Ticket) bool {
	if l := s.listed[r.ID]; l != nil && !l.confirmed {
		return l.ledAt == c.manifest.Revision && l.ledAfter > refresh
	}
	return r.Claimants.Has(s.peer.Party) && s.echoed > refresh && s.read >= s.total
}
