package requests

import (
	"maps"
	"time"

	"keelway.example/oncesig/internal/ident"
	"keelway.example/oncesig/internal/wire"
)

const (
	offerLife = 2 * time.Second
	maxOffers = 1 << 14
)

type offerID struct {
	owner  ident.Incarnation
	ticket wire.Ticket
}

// offer is a batch of proposals, kept so that news of their choice can be a bitmap.
type offer struct {
	proposals []wire.Proposal
	decisions []decision
	at        time.Duration
}

// Accept votes for each proposal whose name no higher ballot holds.
func (b *Book) Accept(owner ident.Incarnation, m *wire.Propose, w Warden) []wire.Verdict {
	verdicts := make([]wire.Verdict, len(m.Proposals))
	o := &offer{proposals: m.Proposals, decisions: make([]decision, len(m.Proposals)), at: b.host.Now()}
	for i := range m.Proposals {
		p := &m.Proposals[i]
		d, verdict := b.vet(&p.Outcome, w)
		if d.stamp != nil {
			verdict = b.vote(&Bid{Stamp: p.Stamp, Name: d.name, Digest: d.digest, Ballot: p.Turn.Ballot(owner)}, p)
		}
		o.decisions[i], verdicts[i] = d, verdict
	}
	if len(b.offers) < maxOffers {
		b.offers[offerID{owner, m.Ticket}] = o
	}
	return verdicts
}

func (b *Book) vote(bid *Bid, p *wire.Proposal) wire.Verdict {
	_, e, verdict := b.bind(bid)
	switch {
	case e == nil:
		return verdict
	case e.holder.Compare(bid.Ballot) > 0:
		return wire.Held
	}
	e.holder, e.vote = bid.Ballot, wire.Vote{Ballot: bid.Ballot, Signature: p.Signature}
	return wire.Voted
}

// Learn stores the proposals that their coordinator knows to be chosen. A vote
// alone is never stored: a higher ballot may yet choose another signature.
func (b *Book) Learn(owner ident.Incarnation, chosen []wire.Choice) {
	st := settlement{seen: map[named]bool{}}
	for _, choice := range chosen {
		id := offerID{owner, choice.Ticket}
		o := b.offers[id]
		if o == nil {
			continue
		}
		delete(b.offers, id)
		for i, d := range o.decisions {
			if d.stamp != nil && choice.Which.Has(i) && b.stamps[d.stamp.seat.ID] == d.stamp {
				st.add(d, &o.proposals[i].Outcome)
			}
		}
	}
	b.commit(&st)
}

func (b *Book) expireOffers() {
	now := b.host.Now()
	maps.DeleteFunc(b.offers, func(_ offerID, o *offer) bool { return now-o.at > offerLife })
}
