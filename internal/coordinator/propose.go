package coordinator

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/ident"
	"keelway.example/oncesig/internal/wire"
)

// proposal is the second phase of Paxos for a batch of requests.
type proposal struct {
	ticket  wire.Ticket
	tallies []tally
	waiting []ident.Peer
	chosen  wire.Bits
	open    int
	until   time.Duration
}

type tally struct {
	request *request
	votes   ident.PartySet
	outbid  bool // a seat has a higher ballot, or the result
}

type proposals struct {
	unsent []*request
	list   []*proposal
}

// propose gives the request's ballot its one value. From here the request
// signs again only under a new ballot.
func (c *Coordinator) propose(r *request, signature frost.Signature) {
	r.value = signature
	c.proposals.unsent = append(c.proposals.unsent, r)
}

// sendProposals waits for no timer, and asks every party: the nearest t decide.
func (c *Coordinator) sendProposals(now time.Duration) {
	ps := &c.proposals
	for group := range slices.Chunk(ps.unsent, wire.MaxBatch) {
		p := &proposal{ticket: host.NewTicket(c.host), tallies: make([]tally, len(group)), chosen: wire.NewBits(len(group)), open: len(group)}
		m := &wire.Propose{Ticket: p.ticket, Proposals: make([]wire.Proposal, len(group))}
		for i, r := range group {
			p.tallies[i].request = r
			m.Proposals[i] = wire.Proposal{Outcome: wire.Outcome{Subject: r.subject(), MessageHash: r.call.MessageHash, Signature: r.value}, Turn: r.turn}
		}
		for _, l := range c.links.All() {
			if !l.Alive(now) {
				continue
			}
			for i, r := range group {
				m.Proposals[i].Tag = r.call.Tags[l.Peer.Party-1]
			}
			c.host.Send(l.Peer, m)
			p.waiting, p.until = append(p.waiting, l.Peer), max(p.until, now+l.RoundTrip+inquiryPatience)
		}
		ps.list = append(ps.list, p)
	}
	ps.unsent = nil
}

func (c *Coordinator) takeAccepted(from ident.Peer, m *wire.Accepted) {
	at := slices.IndexFunc(c.proposals.list, func(p *proposal) bool { return p.ticket == m.Ticket })
	if at < 0 {
		return
	}
	p := c.proposals.list[at]
	i := slices.Index(p.waiting, from)
	if i < 0 || len(m.Verdicts) != len(p.tallies) {
		return
	}
	p.waiting = slices.Delete(p.waiting, i, i+1)
	for i, verdict := range m.Verdicts {
		t := &p.tallies[i]
		switch {
		case p.chosen.Has(i):
		case verdict == wire.Voted:
			if t.votes = t.votes.With(from.Party); t.votes.Len() >= c.cluster.Threshold {
				p.chosen.Set(i)
				p.open--
				c.succeed(t.request, t.request.value)
			}
		case verdict == wire.Held || verdict == wire.Settled:
			t.outbid = true
		case verdict == wire.Closed:
			c.noteClosed(t.request.stamp, from)
		default:
			t.request.object(from.Party, verdict)
		}
	}
	if p.open == 0 || len(p.waiting) == 0 {
		c.proposals.list = slices.Delete(c.proposals.list, at, at+1)
		c.close(p)
		c.publish(0)
	}
}

func (c *Coordinator) expireProposals(now time.Duration) {
	c.proposals.list = slices.DeleteFunc(c.proposals.list, func(p *proposal) bool {
		if now >= p.until {
			c.close(p)
		}
		return now >= p.until
	})
}

// close publishes what was chosen, and moves the rest on.
func (c *Coordinator) close(p *proposal) {
	c.outbox.chosen = append(c.outbox.chosen, wire.Choice{Ticket: p.ticket, Which: p.chosen})
	for _, t := range p.tallies {
		r := t.request
		if r.answered {
			continue
		}
		switch _, reachable := c.seatsOf(r.stamp); {
		case t.outbid:
			c.recall(r) // answering a pre-emption at once would start a duel
		case len(p.waiting) > 0 && reachable.Len() >= c.cluster.Threshold:
			c.propose(r, r.value)
		default:
			c.sleep(r, pollPause, (*Coordinator).takeOver)
		}
	}
}
