package coordinator

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/peers/ask"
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

// polling gathers the parties' accounts of themselves, one poll at a time. Who
// asks meanwhile waits for the next, and so never gets news older than the call.
type polling struct {
	open    ask.Book[*poll]
	later   []func(status.Cell)
	pausing bool
}

type poll struct {
	ask.Poll
	parties []status.Party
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
	if p.pausing || len(p.open) > 0 || p.later == nil {
		return
	}
	var alive []ident.Peer
	for _, l := range c.links.All() {
		if l.Alive(c.host.Now()) {
			alive = append(alive, l.Peer)
		}
	}
	q, callers := new(poll), p.later
	*p = polling{open: ask.Book[*poll]{}, pausing: true}
	c.host.After(statusPause, func() {
		p.pausing = false
		c.startPoll()
	})
	p.open.Ask(c.host, q, alive, statusPatience, func(t wire.Ticket, _ ident.Peer) wire.Message { return &wire.StatusQuery{Ticket: t} }, func() {
		slices.SortStableFunc(q.parties, func(a, b status.Party) int { return a.Party - b.Party })
		cell := status.Cell{Coordinator: c.Local(), Parties: q.parties}
		for _, done := range callers {
			done(cell)
		}
		c.startPoll()
	})
}

func (c *Coordinator) takeStatus(from ident.Peer, m *wire.StatusReply) {
	c.poll.open.Hear(m.Ticket, from, func(q *poll) {
		var s status.Party
		if json.Unmarshal(m.JSON, &s) == nil {
			s.Party, s.Cell, s.Incarnation = int(from.Party), int(from.Cell), from.Incarnation.String()
			q.parties = append(q.parties, s)
		}
	})
}
