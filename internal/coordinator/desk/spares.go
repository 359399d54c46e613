package desk

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	sparesAhead = wire.SpareQuota / 2 // parties still need those that were just used up
	sparesLife  = 30 * time.Second    // half as long as parties keep one
	sparesWait  = time.Second         // for one to be made; and before the next, if one was not
)

// spareSet is keys that the parties deal and check while small runs are crowded, so that
// the next runs need only give them labels. It only saves time, so it is never mended.
type spareSet struct {
	ticket  wire.Ticket
	peers   []ident.Peer
	step    wire.Type // zero once it is ready
	replies []*wire.RunReply
	used    int
}

// dealAhead has sets of spares made on the approval of a run that has just started.
func (d *Desk) dealAhead(c *creation) {
	for len(d.spares) < sparesAhead && d.host.Now() >= d.sparesAfter {
		s := &spareSet{ticket: host.NewTicket(d.host), peers: c.peers, step: wire.TypeDeal, replies: make([]*wire.RunReply, len(c.peers))}
		d.spares = append(d.spares, s)
		for i, peer := range s.peers {
			m := c.deal(i)
			m.Ticket, m.Ahead = s.ticket, true
			d.host.Send(peer, m)
		}
		d.host.After(sparesWait, func() {
			if s.step != 0 {
				d.dropSpares(s)
			}
		})
		d.host.After(sparesLife, func() { d.dropSpares(s) })
	}
}

func (d *Desk) dropSpares(s *spareSet) {
	d.spares = slices.DeleteFunc(d.spares, func(o *spareSet) bool { return o == s })
}

// sparesReply reports whether m is about a set of spares.
func (d *Desk) sparesReply(from ident.Peer, m *wire.RunReply) bool {
	i := slices.IndexFunc(d.spares, func(s *spareSet) bool {
		return s.ticket == m.Ticket && s.step != 0 && s.step == m.Step && slices.Contains(s.peers, from)
	})
	if i < 0 {
		return false
	}
	s := d.spares[i]
	switch s.replies[from.Party-1] = m; {
	case m.Verdict != wire.KeyDone:
		d.spares, d.sparesAfter = nil, d.host.Now()+sparesWait
	case slices.Contains(s.replies, nil):
	case s.step == wire.TypeDeal:
		for i, peer := range s.peers {
			d.host.Send(peer, checkFor(i, s.ticket, s.replies))
		}
		s.step, s.replies = wire.TypeCheck, make([]*wire.RunReply, len(s.peers))
	default:
		s.step, s.replies = 0, nil
		d.dispatch()
	}
	return true
}

func (d *Desk) hasSpares() bool {
	return slices.ContainsFunc(d.spares, func(s *spareSet) bool { return s.step == 0 })
}

// draw sets aside keys for a small run. The few that it passes over in a set of spares are wasted.
func (d *Desk) draw(c *creation) (ticket wire.Ticket, first int) {
	keys := len(c.request.Labels)
	for _, s := range slices.Clone(d.spares) {
		switch {
		case s.step != 0 || keys > wire.SpareKeys/2:
		case s.used+keys > wire.SpareKeys || !slices.Equal(s.peers, c.peers):
			d.dropSpares(s)
		default:
			s.used += keys
			return s.ticket, s.used - keys
		}
	}
	return 0, 0
}

// checkFor is the Check for the party at index i, given everyone's answers to a Deal.
func checkFor(i int, ticket wire.Ticket, dealt []*wire.RunReply) *wire.Check {
	m := &wire.Check{Ticket: ticket}
	for _, reply := range dealt {
		m.Dealings = append(m.Dealings, reply.Dealing)
	}
	m.Dealings[i] = nil
	return m
}
