package requests

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/names"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Ratify has the seats shut later tries out of some of a batch's names, as in [names.Batch.Ratify].
func (b *Book) Ratify(from ident.Peer, m *wire.RatifyBatch) {
	reply := &wire.BatchRatified{RatifyBatch: *m, Asker: from.Incarnation}
	batch := b.unpaid.byID[batchID{from.Incarnation, m.Ticket}]
	if batch == nil {
		b.Host.Send(from, reply)
		return
	}
	reply.Ratified = batch.Ratify(m.Items)
	b.Host.Send(from, reply)
	for i := range batch.Lane.Seats {
		switch member := batch.Lane.Peer(i); {
		case !m.Forward.Has(member.Party):
		case member.Party == b.Self:
			b.Ratified(member, reply)
		default:
			b.Host.Send(member, reply)
		}
	}
}

// Ratified takes a member's word on the signatures of a batch.
func (b *Book) Ratified(from ident.Peer, m *wire.BatchRatified) {
	if batch := b.unpaid.byID[batchID{m.Asker, m.Ticket}]; batch != nil {
		batch.Heard(from, m.Ratified)
		b.publishRatified(batch)
	}
}

// publishIfRatified keeps a publication with its batch. If a member never ratifies it, it goes unanswered.
func (b *Book) publishIfRatified(from ident.Peer, m *wire.Publish) {
	if len(m.Sums) != 1 {
		return
	}
	if batch := b.unpaid.byID[batchID{from.Incarnation, m.Sums[0].Ticket}]; batch != nil {
		batch.Hold(&wire.Publish{Ticket: m.Ticket, Reply: m.Reply, Sums: m.Sums})
		b.publishRatified(batch)
	}
}

func (b *Book) publishRatified(batch *names.Batch) {
	from, ratified := batch.TakeRatified()
	for _, m := range ratified {
		b.Publish(from, m)
	}
}
