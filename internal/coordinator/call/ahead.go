package call

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/wire"
)

// To ratify a signature takes a trip to the farthest member, and to store it a trip to the second nearest. If that one
// is far too, the two trips together make calls late. So it gets the sums ahead, hears from the other members itself
// that they have ratified them, and has them stored by the time that the coordinator hears so (rule 12).

// sendAhead does that for the signatures of a parcel that have just been taken, and returns the members that it sent them to.
func (t *Table) sendAhead(p *Parcel) ident.PartySet {
	to := t.farHolders(p.members)
	if len(to) == 0 {
		return 0
	}
	rows, sums := p.collect(func(e *entry) bool {
		r := e.request
		return p.taken.Has(e.index) && r.state == taken && r.offer == p && !r.canvass
	})
	if len(rows) == 0 {
		return 0
	}
	m := &wire.Publish{Ticket: t.expect(nil, to...), Sums: []wire.Sums{sums}, IfRatified: true}
	t.published.byTicket[m.Ticket].ahead = rows
	for _, peer := range to {
		t.Host.Send(peer, m)
	}
	return partiesOf(to)
}

// farHolders is those of the two nearest members that are not close by.
func (t *Table) farHolders(members []ident.Peer) []ident.Peer {
	distances, far := make([]time.Duration, 0, ident.MaxParties), ident.PartySet(0)
	for _, peer := range members {
		l := t.Links.Find(peer)
		if l == nil {
			return nil
		}
		if distances = append(distances, l.Distance); l.Distance > timing.SameCost {
			far = far.With(peer.Party)
		}
	}
	far &= quickest(members, distances)
	return slices.DeleteFunc(slices.Clone(members), func(peer ident.Peer) bool { return !far.Has(peer.Party) })
}

// countAhead adds the members that have stored a signature ahead to its holders, once it is published.
func (t *Table) countAhead(r *Request) {
	if r.group != nil && !r.group.holders.Covers(r.heldAhead) {
		g := r.ownGroup()
		g.holders |= r.heldAhead
		t.review(g)
	}
}
