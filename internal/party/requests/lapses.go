package requests

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A ballot that declared few seats holds up all later ones once fewer than t of those are left. Only its owner can know
// that it never proposed. So a seat that has just told a later ballot of it asks the owner, and forgets it if that is so (rule 12).

// askOwners is for the findings of one inquiry.
func (b *Book) askOwners(in *inquiry, findings []wire.Finding) {
	var owners []ident.Peer
	var lists []wire.Lapses
	for _, f := range findings {
		if f.Past == nil {
			continue
		}
		q := &in.Questions[f.Index]
		for _, d := range f.Past.Declared {
			owner, linked := b.Owner(d.Ballot.Owner)
			if !linked || owner == in.asker || b.present(q.Stamp, d.Seats) >= b.Cluster.Threshold {
				continue
			}
			i := slices.Index(owners, owner)
			if i < 0 {
				i, owners, lists = len(owners), append(owners, owner), append(lists, wire.Lapses{})
			}
			lists[i].List = append(lists[i].List, wire.Lapse{Stamp: q.Stamp, Name: q.Name, Serial: d.Ballot.Serial})
		}
	}
	for i, owner := range owners {
		b.Host.Send(owner, &lists[i])
	}
}

// present counts those of some seats of a stamp that are this one, or alive.
func (b *Book) present(stamp ident.PanelID, seats ident.PartySet) int {
	alive := ident.PartySet(0).With(b.Self)
	for _, peer := range b.others(b.seat(stamp)) {
		alive = alive.With(peer.Party)
	}
	return (alive & seats).Len()
}

// Lapses takes a coordinator's word that some of its ballots never propose.
func (b *Book) Lapses(from ident.Peer, m *wire.Lapses) {
	for _, l := range m.List {
		if s := b.seat(l.Stamp); s != nil {
			s.Forget(b.Checker.Name(l.Name), from.Incarnation, l.Serial)
		}
	}
}
