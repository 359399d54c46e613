package handover

import (
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/ask"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A call waits firstWait, and twice as long after each that timed out, for a slow link or party.
const firstWait, longestWait = 5 * time.Second, 2 * time.Minute

// calls pairs requests with their replies.
type calls struct {
	host  host.Host
	links []ident.Peer
	open  ask.Book[*call]
	wait  time.Duration
	marks wire.MarkCopy // the last page that was asked for
}

type call struct {
	ask.Poll
	peers   []ident.Peer
	replies []*wire.HandoverReply
	// Once enough is true of the replies, the rest get only the time of grace.
	enough func([]*wire.HandoverReply) bool
	grace  time.Duration
}

// ask passes done a reply for each peer, or nil where none came. It does so in a later step.
func (c *calls) ask(peers []ident.Peer, compose ask.Composer, done func([]*wire.HandoverReply)) *call {
	x := &call{peers: peers, replies: make([]*wire.HandoverReply, len(peers))}
	linked := slices.DeleteFunc(slices.Clone(peers), func(peer ident.Peer) bool { return !slices.Contains(c.links, peer) })
	began, wait := c.host.Now(), max(c.wait, firstWait)
	c.open.Ask(c.host, x, linked, wait, compose, func() {
		if c.host.Now()-began >= wait {
			c.wait = max(c.wait, min(2*wait, longestWait))
		}
		done(x.replies)
	})
	return x
}

func (c *calls) settle(from ident.Peer, reply *wire.HandoverReply) {
	c.open.Hear(reply.Ticket, from, func(x *call) {
		x.replies[slices.Index(x.peers, from)] = reply
		if x.enough != nil && x.enough(x.replies) {
			x.EndAfter(x.grace)
		}
	})
}

// LinkUp implements host.Machine.
func (c *calls) LinkUp(peer ident.Peer) { c.links = append(c.links, peer) }

// LinkDown implements host.Machine.
func (c *calls) LinkDown(peer ident.Peer) {
	c.links = slices.DeleteFunc(c.links, func(p ident.Peer) bool { return p == peer })
	c.open.LinkDown(peer, nil)
}

// Receive implements host.Machine.
func (c *calls) Receive(from ident.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.HandoverReply:
		c.settle(from, m)
	case *wire.RunReply:
		c.settle(from, &wire.HandoverReply{RunReply: *m})
	case *wire.MarkCopy:
		if c.open[m.Ticket] != nil {
			c.marks = *m
		}
		c.settle(from, doneWith(m.Ticket))
	case *wire.MarksKept:
		switch m.Keeping {
		case wire.MarksSynced:
			c.settle(from, doneWith(m.Ticket))
		case wire.MarksOverflow, wire.MarksRefused:
			c.settle(from, &wire.HandoverReply{RunReply: wire.RunReply{Ticket: m.Ticket, Verdict: wire.KeyLater, Detail: noRoomForMarks}})
		}
	}
}

func doneWith(t wire.Ticket) *wire.HandoverReply {
	return &wire.HandoverReply{RunReply: wire.RunReply{Ticket: t, Verdict: wire.KeyDone}}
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
