package requests

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/names"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Propose has the seats vote for some of a batch's signatures, and tells the other members (rule 12).
func (b *Book) Propose(from ident.Peer, m *wire.Propose) {
	id := batchID{from.Incarnation, m.Spend}
	batch, word := b.unpaid.byID[id], &wire.Voted{Ticket: m.Ticket, Spend: m.Spend, Owner: from.Incarnation}
	var p *names.Proposal
	if batch != nil {
		p, word.Rows = batch.Vote(m, b.Host.Now(), func(s *names.Stamp, turn wire.Turn, row *names.Published) bool {
			voted, _ := b.vote(from, s, turn, row)
			return voted
		})
	}
	if m.Tell || word.Rows.Len() < len(m.Sums) {
		b.Host.Send(from, word)
	}
	if p == nil {
		return
	}
	// At once, or this party might give the signature and die before any other could know it to be chosen.
	for i := range batch.Lane.Seats {
		if member := batch.Lane.Peer(i); member.Party != b.Self {
			b.Host.Send(member, word)
		}
	}
	b.count(id, batch, p)
}

// Voted takes another member's votes.
func (b *Book) Voted(from ident.Peer, m *wire.Voted) {
	id := batchID{m.Owner, m.Spend}
	if batch := b.unpaid.byID[id]; batch != nil && from.Party != b.Self {
		if p := batch.Heard(from, m); p != nil {
			b.count(id, batch, p)
		}
	}
}

// count stores what a proposal has chosen, once that is known.
func (b *Book) count(id batchID, batch *names.Batch, p *names.Proposal) {
	chosen, ended := batch.Decide(p)
	if !ended {
		return
	}
	k := b.keeping(batch.Sender().Coordinator, len(p.Sums))
	if batch.Store(p, chosen, k); batch.Paid() {
		delete(b.unpaid.byID, id)
	}
	b.awaitNews(batch, p, chosen)
	b.unpaid.lastPaid = batch.ReleasedAt
	b.acknowledge(batch.Sender(), p.Ticket, p.Reply, k)
	b.wake()
}

// vote is for one name. A seat that has stored the signature knows that it was chosen, which is as good as a vote.
func (b *Book) vote(from ident.Peer, s *names.Stamp, turn wire.Turn, p *names.Published) (voted, stored bool) {
	switch s.Vote(from, turn, p, b.Host.Now()) {
	case names.Kept:
		return true, false
	case names.Rival:
		stored = matches(b.Store.Recent(bare(s, p)), p)
		return stored, stored
	default:
		return false, false
	}
}

// voteWhole has the seats vote for signatures that they may not have signed. Only the coordinator counts these votes.
func (b *Book) voteWhole(from ident.Peer, m *wire.Publish, outcomes *names.Outcomes, k *names.Keeping) {
	word := &wire.Voted{Ticket: m.Ticket, Rows: wire.NewBits(len(m.Outcomes))}
	outcomes.Each(b.seat, func(row int, s *names.Stamp, p *names.Published) {
		voted, stored := b.vote(from, s, m.Outcomes[row].Turn, p)
		if voted {
			word.Rows.Set(row)
		}
		if stored {
			k.Keep(s, row, p)
		}
	})
	b.Host.Send(from, word)
}
