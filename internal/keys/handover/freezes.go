package handover

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// freezeCarrier brings the two epochs to the same table of freezes, without which the old
// parties sign no estate (rule 36). Within an epoch, the parties pass records on by themselves.
type freezeCarrier struct {
	sumTicket wire.Ticket
	sums      []tableSum // since that was sent

	// The log that is being copied.
	from, to ident.Peer
	ticket   wire.Ticket
	page     *wire.FreezeReply
	until    time.Duration // when it is given up
}

type tableSum struct {
	party  ident.Peer
	digest ident.Digest
}

// carryFreezes acts on the sums of the last pass, and asks for new ones.
func (c *Courier) carryFreezes() {
	f := &c.freezes
	if c.host.Now() < f.until {
		return
	}
	if len(f.sums) > 0 {
		source := f.sums[host.Uint64(c.host)%uint64(len(f.sums))]
		lacking := slices.DeleteFunc(f.sums, func(s tableSum) bool { return s.party.Cell == source.party.Cell || s.digest == source.digest })
		if len(lacking) > 0 {
			f.from = source.party
			f.to = lacking[host.Uint64(c.host)%uint64(len(lacking))].party
			c.stepOfCopy(f.from, wire.FreezeCall{Step: wire.FreezeFetch})
		}
	}
	f.sums = nil
	if f.sumTicket == 0 {
		f.sumTicket = host.NewTicket(c.host) // for all, since a sum may take longer than a pass
	}
	for _, party := range c.links {
		c.host.Send(party, &wire.FreezeCall{Ticket: f.sumTicket, Step: wire.FreezeSum})
	}
}

func (c *Courier) stepOfCopy(party ident.Peer, m wire.FreezeCall) {
	m.Ticket = host.NewTicket(c.host)
	c.freezes.ticket = m.Ticket
	c.freezes.until = c.host.Now() + max(c.wait, firstWait)
	c.host.Send(party, &m)
}

// Receive implements host.Machine.
func (c *Courier) Receive(from ident.Peer, message wire.Message) {
	m, ours := message.(*wire.FreezeReply)
	f := &c.freezes
	switch listing, is := message.(*wire.Listing); {
	case is && listing.Ask:
		c.list(from)
	case c.known.Facts.Answer(c.host, from, message):
	case !ours:
		c.calls.Receive(from, message)
	case m.Ticket == f.sumTicket && m.Verdict == wire.FreezeDone:
		c.takeSum(from, m)
	case m.Ticket != f.ticket:
	case from == f.from && m.Verdict == wire.FreezeDone:
		f.page = m
		c.stepOfCopy(f.to, wire.FreezeCall{Step: wire.FreezeStore, Records: m.Records})
	case from == f.to && f.page != nil && f.page.More: // its verdict says only whether it would sign for them
		c.stepOfCopy(f.from, wire.FreezeCall{Step: wire.FreezeFetch, After: f.page.Last})
	default:
		f.until = 0
	}
}

// takeSum shows the old parties what a new one has signed for.
func (c *Courier) takeSum(from ident.Peer, m *wire.FreezeReply) {
	f := &c.freezes
	if slices.ContainsFunc(f.sums, func(s tableSum) bool { return s.party == from }) {
		return
	}
	f.sums = append(f.sums, tableSum{from, m.Digest})
	c.showSum(from, m)
}

func (c *Courier) showSum(from ident.Peer, m *wire.FreezeReply) {
	for _, party := range c.links {
		if from.Cell == c.next.cell && party.Cell == c.old.cell {
			c.host.Send(party, &wire.FreezeCall{Step: wire.FreezeCarried, Party: from.Party, Digest: m.Digest, Signature: m.Signature})
		}
	}
}

// list tells a party of the freezes that the courier's owner has kept, which it takes before it serves this link (rule 41).
func (c *Courier) list(to ident.Peer) {
	_, head := c.known.Facts.Freezes()
	c.host.Send(to, &wire.Listing{Freezes: head, FreezeWeight: head.Version})
}

// LinkDown implements host.Machine. It takes back what a new party has signed for, since that may return without its disk.
func (c *Courier) LinkDown(peer ident.Peer) {
	c.calls.LinkDown(peer)
	c.showSum(peer, new(wire.FreezeReply))
}
