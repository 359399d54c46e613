package handover

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A call waits firstWait, and twice as long after each that timed out, for a slow link or party.
const firstWait, longestWait = 5 * time.Second, 2 * time.Minute

// calls pairs requests with their replies.
type calls struct {
	host  host.Host
	links []ident.Peer
	open  map[wire.Ticket]*call
	wait  time.Duration
}

type call struct {
	peers   []ident.Peer
	waiting []ident.Peer
	replies []*wire.HandoverReply
	done    func([]*wire.HandoverReply)
	// Once enough is true of the replies, the rest get only the time of grace.
	enough func([]*wire.HandoverReply) bool
	grace  time.Duration
}

// composer makes the request to one peer.
type composer func(wire.Ticket, ident.Peer) wire.Message

// ask passes done a reply for each peer, or nil where none came. It does so in a later step.
func (c *calls) ask(peers []ident.Peer, compose composer, done func([]*wire.HandoverReply)) *call {
	ticket := host.NewTicket(c.host)
	x := &call{peers: peers, replies: make([]*wire.HandoverReply, len(peers)), done: done}
	c.open[ticket] = x
	for _, peer := range peers {
		if slices.Contains(c.links, peer) {
			x.waiting = append(x.waiting, peer)
			c.host.Send(peer, compose(ticket, peer))
		}
	}
	wait := max(c.wait, firstWait)
	if len(x.waiting) == 0 {
		wait = 0
	}
	c.host.After(wait, func() {
		if c.open[ticket] != nil {
			c.wait = max(c.wait, min(2*wait, longestWait))
			c.finish(ticket)
		}
	})
	return x
}

func (c *calls) finish(ticket wire.Ticket) {
	if x := c.open[ticket]; x != nil {
		delete(c.open, ticket)
		x.done(x.replies)
	}
}

func (c *calls) settle(ticket wire.Ticket, from ident.Peer, reply *wire.HandoverReply) {
	x := c.open[ticket]
	if x == nil || !slices.Contains(x.waiting, from) {
		return
	}
	x.replies[slices.Index(x.peers, from)] = reply
	if x.waiting = slices.DeleteFunc(x.waiting, func(p ident.Peer) bool { return p == from }); len(x.waiting) == 0 {
		c.finish(ticket)
	} else if x.enough != nil && x.enough(x.replies) {
		c.host.After(x.grace, func() { c.finish(ticket) })
	}
}

// LinkUp implements host.Machine.
func (c *calls) LinkUp(peer ident.Peer) { c.links = append(c.links, peer) }

// LinkDown implements host.Machine.
func (c *calls) LinkDown(peer ident.Peer) {
	c.links = slices.DeleteFunc(c.links, func(p ident.Peer) bool { return p == peer })
	for _, ticket := range slices.Sorted(maps.Keys(c.open)) {
		c.settle(ticket, peer, nil)
	}
}

// Receive implements host.Machine.
func (c *calls) Receive(from ident.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.HandoverReply:
		c.settle(m.Ticket, from, m)
	case *wire.RunReply:
		c.settle(m.Ticket, from, &wire.HandoverReply{RunReply: *m})
	}
}

// refusal says why a party did not do as asked, or nothing if it did.
func refusal(age string, from ident.Peer, r *wire.HandoverReply) string {
	switch {
	case r == nil:
		return fmt.Sprintf("%s party %d did not answer", age, from.Party)
	case r.Verdict != wire.KeyDone:
		return fmt.Sprintf("%s party %d says %q", age, from.Party, r.Detail)
	}
	return ""
}
