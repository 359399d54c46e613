package coordinator

import (
	"slices"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/peers/panels"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// renewAfter keeps nearly all of a stamp's life ahead of whoever is handed it.
	renewAfter = 20 * time.Second
	// renewBy is the age from which a stamp gives way even to one with fewer seats.
	renewBy = renewAfter + 2*reopenPause
	// reopenPause follows an opening that left out a party which is up.
	reopenPause = 2 * time.Second

	maxStamps     = 8192
	stampIdle     = time.Minute
	unknownIdle   = time.Second
	describePause = 200 * time.Millisecond
)

// stamp is what this coordinator knows of a stamp's panel.
type stamp struct {
	id     ident.PanelID
	panel  ident.Panel    // empty until described
	closed ident.PartySet // parties that said they have no seat in it
	own    bool           // this coordinator opened it
	usedAt time.Duration
	askAt  time.Duration
}

type stamps struct {
	byID   map[ident.PanelID]*stamp
	list   []*stamp
	tidyAt time.Duration

	opener   panels.Opener
	current  *stamp
	openedAt time.Duration
	tried    ident.Panel // the candidates of the last opening
	triedAt  time.Duration
	handed   atomic.Pointer[ident.Stamp]
}

// Stamp is the stamp for new request IDs. Any goroutine may call it.
func (c *Coordinator) Stamp() (ident.Stamp, bool) {
	if s := c.stamps.handed.Load(); s != nil {
		return *s, true
	}
	return ident.Stamp{}, false
}

func (c *Coordinator) stampOf(id ident.PanelID, now time.Duration) *stamp {
	ss := &c.stamps
	s := ss.byID[id]
	if s == nil {
		if len(ss.list) >= maxStamps {
			return nil
		}
		s = ss.add(id)
		c.describe(s) // before it is needed, which may be in a failover
	}
	s.usedAt = now
	return s
}

func (ss *stamps) add(id ident.PanelID) *stamp {
	s := &stamp{id: id}
	ss.byID[id], ss.list = s, append(ss.list, s)
	return s
}

// tendStamps opens a new stamp when the present one is old, or lacks a party that is up.
func (c *Coordinator) tendStamps() {
	ss, now := &c.stamps, c.host.Now()
	if now >= ss.tidyAt {
		ss.tidyAt = now + unknownIdle
		ss.list = slices.DeleteFunc(ss.list, func(s *stamp) bool {
			idle := s != ss.current && (now-s.usedAt > stampIdle || s.panel.Seats == nil && now-s.usedAt > unknownIdle)
			if idle {
				delete(ss.byID, s.id)
			}
			return idle
		})
	}
	candidates := ident.Panel{Kind: ident.KindStamp, Cell: c.self.Cell}
	due, newcomer := ss.current == nil || now-ss.openedAt > renewAfter, false
	for peer := range c.links.Live(c.cluster.Everyone()) {
		candidates.Seats = append(candidates.Seats, ident.Seat{Party: peer.Party, Incarnation: peer.Incarnation})
		due = due || ss.current.panel.Index(peer) < 0 || ss.current.closed.Has(peer.Party)
		newcomer = newcomer || ss.tried.Index(peer) < 0
	}
	pause := reopenPause
	if newcomer || !c.Ready() {
		pause = presence.Period
	}
	if due && len(candidates.Seats) >= c.cluster.Threshold && !ss.opener.Busy() && now-ss.triedAt >= pause {
		ss.tried, ss.triedAt = candidates, now
		ss.opener.Open(candidates, c.cluster.Threshold, c.opened)
	}
}

func (c *Coordinator) opened(panel *ident.Panel) {
	ss := &c.stamps
	if panel == nil || c.Ready() && c.host.Now()-ss.openedAt < renewBy && c.narrows(panel) {
		return
	}
	ss.current, ss.openedAt = ss.add(panel.ID()), c.host.Now()
	ss.current.panel, ss.current.own, ss.current.usedAt = *panel, true, ss.openedAt+renewAfter
	c.review()
}

// narrows reports whether a panel gains no party on the present stamp, and loses one
// that may only have been slow. Its IDs would outlast fewer crashes.
func (c *Coordinator) narrows(panel *ident.Panel) bool {
	viable, reachable := c.seatsOf(c.stamps.current)
	return reachable.Covers(panel.Parties()) && viable != panel.Parties()
}

// unseated is the parties that are up and have no seat in the present stamp.
func (c *Coordinator) unseated() (parties []int) {
	for p := range (c.alive() &^ c.seated()).All() {
		parties = append(parties, int(p))
	}
	return parties
}

// seated is the seats of the present stamp that can be reached.
func (c *Coordinator) seated() (reachable ident.PartySet) {
	if s := c.stamps.current; s != nil {
		_, reachable = c.seatsOf(s)
	}
	return reachable
}

// hand offers the present stamp only while enough of its seats can be reached:
// an ID is never restamped, so one made now would be refused for long.
func (c *Coordinator) hand() {
	ss := &c.stamps
	if ss.current == nil {
		return
	}
	stamp := ident.Stamp{Cell: c.self.Cell, Panel: ss.current.id}
	if c.seated().Len() < c.cluster.Threshold {
		ss.handed.Store(nil)
	} else if old := ss.handed.Load(); old == nil || *old != stamp {
		ss.handed.Store(&stamp)
	}
}

// describe asks the parties for a stamp that another coordinator opened.
func (c *Coordinator) describe(s *stamp) {
	if now := c.host.Now(); now >= s.askAt {
		s.askAt = now + describePause
		for _, l := range c.links.All() {
			c.host.Send(l.Peer, &wire.Describe{Stamp: s.id})
		}
	}
}

func (c *Coordinator) takeDescribed(from ident.Peer, m *wire.Described) {
	s := c.stamps.byID[m.Stamp]
	switch {
	case s == nil:
	case m.Panel.Seats == nil:
		c.noteClosed(s, from)
	case s.panel.Seats == nil && m.Panel.Kind == ident.KindStamp && m.Panel.Cell == c.self.Cell &&
		m.Panel.Valid(c.cluster) && m.Panel.ID() == s.id:
		s.panel, s.closed = m.Panel, 0 // some that said no were other incarnations
		c.sweepAt = 0
	}
}

func (c *Coordinator) noteClosed(s *stamp, from ident.Peer) {
	if s.panel.Seats == nil || s.panel.Index(from) >= 0 {
		s.closed = s.closed.With(from.Party)
	}
}

// seatsOf returns the parties whose seats in the stamp may still exist, and
// those of them that can be reached now.
func (c *Coordinator) seatsOf(s *stamp) (viable, reachable ident.PartySet) {
	if s.panel.Seats == nil {
		return c.cluster.Everyone() &^ s.closed, c.alive() &^ s.closed
	}
	now := c.host.Now()
	for i, seat := range s.panel.Seats {
		peer := s.panel.Peer(i)
		if s.closed.Has(seat.Party) || c.ended(peer) {
			continue
		}
		if viable = viable.With(seat.Party); c.links.Find(peer).Alive(now) {
			reachable = reachable.With(seat.Party)
		}
	}
	return viable, reachable
}

// holds reports whether all the lane's members have open seats in the stamp.
func (s *stamp) holds(l *lane) bool {
	if l.heldBy != s && slices.ContainsFunc(l.members, func(m *member) bool { return s.panel.Index(m.peer) < 0 }) {
		return false
	}
	l.heldBy = s
	return l.Parties&s.closed == 0
}
