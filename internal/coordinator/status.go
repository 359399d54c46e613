package coordinator

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	statusPatience = presence.LongestTrip + 100*time.Millisecond
	// statusPause is the least time between the starts of two polls. Anyone may
	// ask for the status, and each poll costs every party a long reply.
	statusPause = 25 * time.Millisecond
)

// poll gathers the parties' accounts of themselves. There is one at a time. Who
// asks meanwhile waits for the next, and so never gets news older than the call.
type poll struct {
	ticket  wire.Ticket
	waiting []ident.Peer
	parties []status.Party
	callers []func(status.Cell)
	later   []func(status.Cell)
	pausing bool
}

// Local is the coordinator's account of itself.
func (c *Coordinator) Local() status.Coordinator {
	s := c.totals
	s.Version, s.RefusedTotal = status.Version, maps.Clone(s.RefusedTotal)
	s.Cell, s.Ready, s.InFlight = int(c.self.Cell), c.Ready(), c.calls.InFlight()
	s.Hindrance, s.Unseated = c.dispatcher.Lately(), c.stamps.Unseated()
	s.Links, s.Alarms = c.links.Status(), c.alarms.Status()
	s.Lanes = c.dispatcher.Usable()
	return s
}

// Status asks every party how it is, and calls done with the answers that come.
// Callers share the result, and must not change it.
func (c *Coordinator) Status(done func(status.Cell)) {
	c.poll.later = append(c.poll.later, done)
	c.startPoll()
}

func (c *Coordinator) startPoll() {
	p := &c.poll
	if p.pausing || p.callers != nil || p.later == nil {
		return
	}
	ticket := host.NewTicket(c.host)
	*p = poll{ticket: ticket, callers: p.later, pausing: true}
	for _, l := range c.links.All() {
		if l.Alive(c.host.Now()) {
			p.waiting = append(p.waiting, l.Peer)
			c.host.Send(l.Peer, &wire.StatusQuery{Ticket: ticket})
		}
	}
	c.host.After(statusPause, func() {
		p.pausing = false
		c.startPoll()
	})
	c.host.After(statusPatience, func() { c.endPoll(ticket) })
}

func (c *Coordinator) takeStatus(from ident.Peer, m *wire.StatusReply) {
	p := &c.poll
	if m.Ticket != p.ticket || !slices.Contains(p.waiting, from) {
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
	p := &c.poll
	if ticket != p.ticket || p.callers == nil {
		return
	}
	slices.SortStableFunc(p.parties, func(a, b status.Party) int { return a.Party - b.Party })
	cell, callers := status.Cell{Coordinator: c.Local(), Parties: p.parties}, p.callers
	p.waiting, p.callers = nil, nil
	for _, done := range callers {
		done(cell)
	}
	c.startPoll()
}
