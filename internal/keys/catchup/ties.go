package catchup

import (
	"bytes"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A cell that has lost its disks can make a second run for a label under the same revision, and the first can then come back.
// Their ballots tie. If a client knows one of them, t operators had that one in the second cell before they had the other.

// arrivals is what the peers have said of a run that ties with a rival.
type arrivals struct {
	said  ident.PartySet
	first ident.PartySet // whose operators had it before each such rival
}

func tied(r, rival *store.Run) bool {
	return rival.Standing() == store.Unconfirmed && rival.Ballot == r.Ballot
}

// winsTie reports whether the party may vote for a run although a rival has the same ballot.
func (c *Copier) winsTie(r, rival *store.Run) bool {
	lowerID := bytes.Compare(r.ID[:], rival.ID[:]) < 0
	if r.Ballot.Round > 0 { // every party signed for both, so none has confirmed either
		return lowerID
	}
	if r.Claimed() != rival.Claimed() { // a peer that has confirmed one never votes for the other
		return r.Claimed()
	}
	if c.withheld(rival) { // which may be why r was made
		return true
	}
	own, ownKnown := c.firstWith(r)
	other, otherKnown := c.firstWith(rival)
	return ownKnown && otherKnown && (own > other || own == other && lowerID)
}

// firstWith counts the operators that had a run first, once all have said.
func (c *Copier) firstWith(r *store.Run) (operators int, known bool) {
	t := c.tallies[r]
	first, known := c.hadFirst(r)
	if t == nil || !known || t.said.Len() < c.cluster.Parties-1 {
		return 0, false
	}
	if first {
		return t.first.Len() + 1, true
	}
	return t.first.Len(), true
}

// hadFirst reports whether this operator had a run before each rival that it ties with, if there is one and the party can tell.
func (c *Copier) hadFirst(r *store.Run) (first, known bool) {
	own, placed := c.arrival(r)
	if !placed || r.Standing() != store.Unconfirmed {
		return false, false
	}
	first = true
	for rival := range c.store.Rivals(r) {
		if !tied(r, rival) {
			continue
		}
		other, placed := c.arrival(rival)
		if !placed {
			return false, false
		}
		known = true
		first = first && own < other
	}
	return first, known
}

// arrival is a run's position at the party that would have backed it. That is the twin in the second cell, unless that cell came later.
func (c *Copier) arrival(r *store.Run) (position int, placed bool) {
	cells := c.manifest.Cells
	if len(cells) == 1 {
		return r.Position, true
	}
	if since, _ := c.manifest.KeyCell(cells[1].Number); since > r.Revision {
		return r.Position, true
	}
	for _, s := range c.sources {
		if l := s.listed[r.ID]; l != nil && s.peer.Cell == cells[1].Number {
			return l.position, true
		}
	}
	return 0, false
}

func (c *Copier) noteArrivals(peer ident.Party, said []wire.Arrival) {
	for _, a := range said {
		t := c.tallies[c.store.Resident(a.Run)]
		if t == nil {
			continue
		}
		t.said = t.said.With(peer)
		t.first = t.first.Without(peer)
		if a.First {
			t.first = t.first.With(peer)
		}
	}
}
