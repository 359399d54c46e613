// Package stamp is what a coordinator knows of stamps: it opens its own, and learns the seats of others.
package stamp

import (
	"slices"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/judge"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/panels"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// renewAfter keeps nearly all of a stamp's life ahead of whoever is handed it.
	renewAfter = 20 * time.Second
	// renewBy is the age from which a stamp gives way even to one with fewer seats.
	renewBy = renewAfter + 2*reopenPause
	// withdrawAt is the age from which a stamp is not handed out. A party may close it two seconds later.
	withdrawAt = renewBy + 2*reopenPause
	// gatherFor is how long the other parties have to come into reach, once t have.
	gatherFor = 600 * time.Millisecond
	// reopenPause follows an opening that left out a party which is up.
	reopenPause = 2 * time.Second

	// A party that has been unready for unreadyFor, while t others were ready, gets no seat. It may answer
	// no question, and to deny a signature takes every seat's word (rule 45).
	unreadyFor = 10 * time.Second

	maxStamps     = 8192
	stampIdle     = time.Minute
	unknownIdle   = time.Second
	describePause = 200 * time.Millisecond
)

// Stamp is what this coordinator knows of a stamp's panel.
type Stamp struct {
	id     ident.PanelID
	panel  ident.Panel    // empty until described
	closed ident.PartySet // parties that said they have no seat in it
	own    bool           // this coordinator opened it
	usedAt time.Duration
	askAt  time.Duration
}

// Config is what a book is built from.
type Config struct {
	Host    host.Host
	Cell    ident.Cell
	Cluster ident.Cluster
	Links   *presence.Links
	Judge   *judge.Judge
	// Ready reports whether a new ID could be signed now.
	Ready func() bool
	// Renewed is called when there is a new stamp for new IDs.
	Renewed func()
}

// Book is the stamps that one coordinator has lately met in one cell.
type Book struct {
	Config
	byID   map[ident.PanelID]*Stamp
	list   []*Stamp
	tidyAt time.Duration

	opener    panels.Opener
	current   *Stamp
	openedAt  time.Duration
	tried     ident.Panel // the candidates of the last opening
	triedAt   time.Duration
	tooFewAt  time.Duration                       // when fewer than t parties were last in reach
	excusedAt [ident.MaxParties + 1]time.Duration // when each party was last ready or out of reach, or fewer than t were ready
	handed    atomic.Pointer[offer]
}

type offer struct {
	stamp ident.Stamp
	until time.Duration
}

// Handed is the stamp for new request IDs. Any goroutine may call it.
func (b *Book) Handed() (ident.Stamp, bool) {
	// A process that wakes from a pause is asked before its first step.
	if o := b.handed.Load(); o != nil && b.Host.Clock() < o.until {
		return o.stamp, true
	}
	return ident.Stamp{}, false
}

// New returns a book with no stamp.
func New(cfg Config) *Book {
	return &Book{Config: cfg, byID: map[ident.PanelID]*Stamp{}, opener: panels.Opener{Host: cfg.Host, Links: cfg.Links}, tooFewAt: cfg.Host.Now()}
}

// Opener takes the parties' replies about a stamp that is being opened.
func (b *Book) Opener() *panels.Opener { return &b.opener }

// Current is this coordinator's newest stamp, or nil if that may be about to close.
func (b *Book) Current() *Stamp {
	if b.Host.Now()-b.openedAt >= withdrawAt {
		return nil
	}
	return b.current
}

func (b *Book) find(id ident.PanelID) *Stamp {
	if b.current != nil && b.current.id == id {
		return b.current
	}
	return b.byID[id]
}

// Own reports whether this coordinator opened a stamp.
func (b *Book) Own(id ident.PanelID) bool {
	s := b.find(id)
	return s != nil && s.own
}

// Of returns the stamp with an ID, or nil if it is new and the book is full of stamps that parties have described.
func (b *Book) Of(id ident.PanelID) *Stamp {
	s := b.find(id)
	if s == nil {
		if len(b.list) >= maxStamps && !b.makeRoom() {
			return nil
		}
		s = b.add(id)
		b.Describe(s) // before it is needed, which may be in a failover
	}
	s.usedAt = b.Host.Now()
	return s
}

// Seats is the parties that were given seats in a stamp, or every party if that is not known.
func (b *Book) Seats(id ident.PanelID) ident.PartySet {
	if s := b.find(id); s != nil && s.Described() {
		return s.Parties()
	}
	return b.Cluster.Everyone()
}

// makeRoom forgets the older half of the stamps that nobody has described. Any client can make those up,
// and must not shut out the stamps of other coordinators (rule 33).
func (b *Book) makeRoom() bool {
	unknown := 0
	for _, s := range b.list {
		if !s.Described() {
			unknown++
		}
	}
	left := (unknown + 1) / 2
	b.forget(func(s *Stamp) bool {
		if s.Described() {
			return false
		}
		left--
		return left >= 0
	})
	return unknown > 0
}

func (b *Book) forget(gone func(*Stamp) bool) {
	b.list = slices.DeleteFunc(b.list, func(s *Stamp) bool {
		if !gone(s) {
			return false
		}
		delete(b.byID, s.id)
		return true
	})
}

func (b *Book) add(id ident.PanelID) *Stamp {
	s := &Stamp{id: id}
	b.byID[id], b.list = s, append(b.list, s)
	return s
}

// Tend opens a new stamp when the present one is old, lacks a party that is wanted, or has one that is not.
func (b *Book) Tend() {
	now := b.Host.Now()
	if now >= b.tidyAt {
		b.tidyAt = now + unknownIdle
		b.forget(func(s *Stamp) bool {
			return s != b.current && (now-s.usedAt > stampIdle || s.panel.Seats == nil && now-s.usedAt > unknownIdle)
		})
	}
	candidates := ident.Panel{Kind: ident.KindStamp, Cell: b.Cell}
	wanted := b.wanted()
	due, newcomer := b.current == nil || now-b.openedAt > renewAfter || !wanted.Covers(b.current.Parties()), false
	for peer := range b.Links.Live(wanted) {
		candidates.Seats = append(candidates.Seats, ident.Seat{Party: peer.Party, Incarnation: peer.Incarnation})
		due = due || b.current.panel.Index(peer) < 0 || b.current.closed.Has(peer.Party)
		newcomer = newcomer || b.tried.Index(peer) < 0
	}
	pause := reopenPause
	if newcomer || !b.Ready() {
		pause = presence.Period
	}
	if len(candidates.Seats) < b.Cluster.Threshold {
		b.tooFewAt = now
	}
	// Callers that have been waiting all take the first stamp, and one restart would close it if it had only t seats.
	gathered := len(candidates.Seats) == wanted.Len() || now-b.tooFewAt >= gatherFor
	if due && gathered && !b.opener.Busy() && now-b.triedAt >= pause {
		b.tried, b.triedAt = candidates, now
		b.opener.Open(candidates, b.Cluster.Threshold, b.opened)
	}
}

// wanted is the parties that are to have seats in a new stamp, if they are in reach.
func (b *Book) wanted() ident.PartySet {
	now, ready, wanted := b.Host.Now(), b.Judge.Ready(), b.Cluster.Everyone()
	unready := b.Judge.Alive() &^ ready &^ b.Judge.Full() // one that is full still answers
	for p := range wanted.All() {
		if !unready.Has(p) || ready.Len() < b.Cluster.Threshold {
			b.excusedAt[p] = now
		} else if now-b.excusedAt[p] > unreadyFor {
			wanted = wanted.Without(p)
		}
	}
	return wanted
}

func (b *Book) opened(panel *ident.Panel) {
	if panel == nil || b.Ready() && b.Host.Now()-b.openedAt < renewBy && b.narrows(panel) {
		return
	}
	b.current, b.openedAt = b.add(panel.ID()), b.Host.Now()
	b.current.panel, b.current.own, b.current.usedAt = *panel, true, b.openedAt+renewAfter
	b.Renewed()
}

// narrows reports whether a panel gains no party on the present stamp, and loses one
// that may only have been slow. Its IDs would outlast fewer crashes.
func (b *Book) narrows(panel *ident.Panel) bool {
	return b.Reachable(b.current).Covers(panel.Parties()) && b.current.Parties()&b.wanted()&^b.current.closed != panel.Parties()
}

// Unseated is the parties that are up and have no seat in the present stamp.
func (b *Book) Unseated() (parties []int) {
	for p := range (b.Judge.Alive() &^ b.seated()).All() {
		parties = append(parties, int(p))
	}
	return parties
}

// seated is the seats of the present stamp that can be reached.
func (b *Book) seated() (reachable ident.PartySet) {
	if s := b.current; s != nil {
		reachable = b.Reachable(s)
	}
	return reachable
}

// Hand offers the present stamp only while enough of its seats can be reached, and are ready or only lack room (rule 45):
// an ID is never restamped, so one made now would be refused for long.
func (b *Book) Hand() {
	if b.current == nil {
		return
	}
	o := offer{ident.Stamp{Cell: b.Cell, Panel: b.current.id}, b.openedAt + withdrawAt}
	if (b.seated() & (b.Judge.Ready() | b.Judge.Full())).Len() < b.Cluster.Threshold {
		b.handed.Store(nil)
	} else if old := b.handed.Load(); old == nil || *old != o {
		b.handed.Store(&o)
	}
}

// Describe asks the parties for a stamp that another coordinator opened.
func (b *Book) Describe(s *Stamp) {
	if now := b.Host.Now(); now >= s.askAt {
		s.askAt = now + describePause
		for _, l := range b.Links.All() {
			b.Host.Send(l.Peer, &wire.Describe{Stamp: s.id})
		}
	}
}

// Described takes a party's word on a stamp.
func (b *Book) Described(from ident.Peer, m *wire.Described) {
	s := b.byID[m.Stamp]
	switch {
	case s == nil:
	case m.Panel.Seats == nil:
		s.Hear(from, wire.Closed)
	case s.panel.Seats == nil && m.Panel.Kind == ident.KindStamp && m.Panel.Cell == b.Cell &&
		m.Panel.Valid(b.Cluster) && m.Panel.ID() == s.id:
		s.panel, s.closed = m.Panel, 0 // some that said no were other incarnations
	}
}

// Hear notes what a peer's verdict shows of its seat. One that was asked
// before it had joined says that it is closed, and later that it is open.
func (s *Stamp) Hear(from ident.Peer, verdict wire.Verdict) {
	if s.Described() && !s.Includes(from) {
		return
	}
	switch verdict {
	case wire.Closed:
		s.closed = s.closed.With(from.Party)
	case wire.Vacant, wire.Held, wire.Promised, wire.Cancelled:
		s.closed = s.closed.Without(from.Party)
	default:
	}
}

// Reachable is the parties in reach that may have open seats in the stamp. It steers requests, and no answer rests on it.
func (b *Book) Reachable(s *Stamp) (parties ident.PartySet) {
	if !s.Described() {
		return b.Judge.Alive() &^ s.closed
	}
	now := b.Host.Now()
	for i, seat := range s.panel.Seats {
		if b.Links.Find(s.panel.Peer(i)).Alive(now) {
			parties = parties.With(seat.Party)
		}
	}
	return parties &^ s.closed
}

// Described reports whether the stamp's seats are known.
func (s *Stamp) Described() bool { return s.panel.Seats != nil }

// Parties is those that were given seats in a stamp that has been described.
func (s *Stamp) Parties() ident.PartySet { return s.panel.Parties() }

// Closed is the parties that have said that they have no seat in the stamp.
func (s *Stamp) Closed() ident.PartySet { return s.closed }

// Includes reports whether a peer was given a seat in the stamp.
func (s *Stamp) Includes(peer ident.Peer) bool { return s.panel.Index(peer) >= 0 }

// Spares is the seats outside a lane that could likely sign in a member's place: those that are up and not barren,
// and those that only this coordinator has lost.
func (b *Book) Spares(s *Stamp, lane, barren ident.PartySet) (spares ident.PartySet) {
	up := b.Judge.Punctual()
	if b.Judge.Shaken() {
		up = b.Judge.Prompt()
	}
	up &= b.Reachable(s)
	for i, seat := range s.panel.Seats {
		switch p := seat.Party; {
		case (lane | s.closed).Has(p):
		case up.Has(p) && !barren.Has(p), !up.Has(p) && b.Judge.HeardElsewhere(s.panel.Peer(i)):
			spares = spares.With(p)
		}
	}
	return spares
}
