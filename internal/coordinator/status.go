package coordinator

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

const statusPatience = 500 * time.Millisecond

// poll gathers the parties' accounts of themselves.
type poll struct {
	waiting []ident.Peer
	parties []status.Party
	done    func(status.Cell)
}

// Local is the coordinator's account of itself.
func (c *Coordinator) Local() status.Coordinator {
	s := c.totals
	s.Version, s.RefusedTotal = status.Version, maps.Clone(s.RefusedTotal)
	s.Cell, s.Ready, s.InFlight = int(c.self.Cell), c.Ready(), c.door.live
	s.Links, s.Alarms = c.links.Status(), c.alarms.Status()
	for _, l := range c.lanes.list {
		if l.usable(c.host.Now()) {
			s.Lanes++
		}
	}
	return s
}

// Status asks every party how it is, and calls done with the answers that come.
func (c *Coordinator) Status(done func(status.Cell)) {
	ticket, p := host.NewTicket(c.host), &poll{done: done}
	c.polls[ticket] = p
	for _, l := range c.links.All() {
		if l.Alive(c.host.Now()) {
			p.waiting = append(p.waiting, l.Peer)
			c.host.Send(l.Peer, &wire.StatusQuery{Ticket: ticket})
		}
	}
	c.host.After(statusPatience, func() { c.endPoll(ticket) })
}

func (c *Coordinator) takeStatus(from ident.Peer, m *wire.StatusReply) {
	p := c.polls[m.Ticket]
	if p == nil || !slices.Contains(p.waiting, from) {
		return
	}
	var s status.Party
	if json.Unmarshal(m.JSON, &s) == nil {
		s.Party, s.Cell, s.Incarnation = int(from.Party), int(from.Cell), from.Incarnation.String()
		p.parties = append(p.parties, s)
	}
	if p.waiting = slices.DeleteFunc(p.waiting, func(o ident.Peer) bool { return o == from }); len(p.waiting) == 0 {
		c.endPoll(m.Ticket)
	}
}

func (c *Coordinator) endPoll(ticket wire.Ticket) {
	if p := c.polls[ticket]; p != nil {
		delete(c.polls, ticket)
		slices.SortStableFunc(p.parties, func(a, b status.Party) int { return a.Party - b.Party })
		p.done(status.Cell{Coordinator: c.Local(), Parties: p.parties})
	}
}
