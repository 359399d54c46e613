package safety

import (
	"math"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
)

// A requester's quotas of seats (rule 15). Past one, its own least recently
// used seat is dropped.
const (
	maxUnjoined = 8
	maxReserves = 8
	maxStamps   = 512
)

// Seat is a piece of RAM that belongs to at most one panel, for good (rule 1).
type Seat struct {
	// OnDrop, if set, is called when the seat is dropped.
	OnDrop func()

	_       noCopy
	number  uint64
	panel   ident.Panel // empty until joined
	id      ident.PanelID
	born    uint32 // blocks, in a lane
	account account
	joined  bool
	dropped bool
	grants  grants
}

// Number is the seat's within its incarnation.
func (s *Seat) Number() uint64 { return s.number }

// ID is its panel's.
func (s *Seat) ID() ident.PanelID { return s.id }

// Panel returns a copy of its panel, which is empty until it has joined one.
func (s *Seat) Panel() ident.Panel { return clonePanel(&s.panel) }

func clonePanel(p *ident.Panel) ident.Panel {
	twin := *p
	twin.Seats = slices.Clone(p.Seats)
	return twin
}

// Dropped reports whether the seat has been given up, and so refuses for ever.
func (s *Seat) Dropped() bool { return s.dropped }

// Requester is who asked for the seat, without its incarnation.
func (s *Seat) Requester() ident.Peer { return s.account.requester }

// grant records a claim on all the spans, and reports whether it overlaps none
// granted before (rule 2). A refused claim burns its spans just the same.
func (s *Seat) grant(spans ...ident.Span) bool {
	granted := s.joined && !s.dropped
	if !granted {
		return false
	}
	for _, span := range spans {
		granted = s.grants.add(span) && granted
	}
	return granted
}

// free reports whether grant would succeed.
func (s *Seat) free(span ident.Span) bool { return s.joined && !s.dropped && s.grants.free(span) }

// Full reports whether the seat can take no claim on a new panel of birth, or is running out of
// serials for its own blocks. Its lane should then give way to a new one.
func (s *Seat) Full() bool { return len(s.grants) >= maxLines || s.born > math.MaxUint32/2 }

// account is what a seat counts against.
type account struct {
	requester ident.Peer // without its incarnation, so that restarts earn nothing
	kind      ident.Kind
	joined    bool
}

func (a account) quota() int {
	switch {
	case a.kind == ident.KindLane:
		return 0 // the party opens these itself, and bounds them
	case !a.joined:
		return maxUnjoined
	case a.kind == ident.KindReserve:
		return maxReserves
	}
	return maxStamps
}

// Seats is every seat of one incarnation.
type Seats struct {
	_        noCopy
	self     ident.Peer
	cluster  ident.Cluster
	last     uint64
	unjoined map[uint64]*Seat
	byPanel  map[ident.PanelID]*Seat
	accounts map[account][]*Seat // least recently used first
}

// NewSeats returns no seats. Only those of an [Incarnation] can grant anything.
func NewSeats(self ident.Peer, cluster ident.Cluster) *Seats {
	return &Seats{
		self: self, cluster: cluster,
		unjoined: map[uint64]*Seat{}, byPanel: map[ident.PanelID]*Seat{}, accounts: map[account][]*Seat{},
	}
}

// Open returns a seat whose number this incarnation has never used.
func (ss *Seats) Open(requester ident.Peer, kind ident.Kind) *Seat {
	ss.last++
	s := &Seat{number: ss.last, grants: grants{}}
	ss.unjoined[s.number] = s
	ss.charge(s, account{requester: requester.Identity(), kind: kind})
	return s
}

// Join binds the seat that the panel lists for this incarnation. It returns nil
// unless the requester opened that seat, for that kind, and it is still unjoined.
func (ss *Seats) Join(requester ident.Peer, panel ident.Panel) *Seat {
	i := panel.Index(ss.self)
	if i < 0 || !panel.Valid(ss.cluster) || panel.Kind == ident.KindReserve && panel.Owner != requester.Party {
		return nil
	}
	s := ss.unjoined[panel.Seats[i].Number]
	if s == nil || s.account != (account{requester: requester.Identity(), kind: panel.Kind}) {
		return nil
	}
	delete(ss.unjoined, s.number)
	s.panel, s.id, s.joined = clonePanel(&panel), panel.ID(), true
	ss.byPanel[s.id] = s
	ss.charge(s, account{requester: requester.Identity(), kind: panel.Kind, joined: true})
	return s
}

// reserve returns this incarnation's seat in one of owner's reserves, or nil.
func (ss *Seats) reserve(id ident.PanelID, owner ident.Party) *Seat {
	s := ss.byPanel[id]
	if s == nil || s.panel.Kind != ident.KindReserve || s.panel.Owner != owner {
		return nil
	}
	ss.charge(s, s.account)
	return s
}

// Drop gives a seat up for ever.
func (ss *Seats) Drop(s *Seat) {
	if s.dropped {
		return
	}
	s.dropped, s.grants = true, nil
	delete(ss.unjoined, s.number)
	delete(ss.byPanel, s.id)
	ss.uncharge(s)
	if s.OnDrop != nil {
		s.OnDrop()
	}
}

// charge makes s the most recently used seat of an account.
func (ss *Seats) charge(s *Seat, a account) {
	ss.uncharge(s)
	s.account = a
	if a.quota() == 0 {
		return
	}
	ss.accounts[a] = append(ss.accounts[a], s)
	if held := ss.accounts[a]; len(held) > a.quota() {
		ss.Drop(held[0])
	}
}

func (ss *Seats) uncharge(s *Seat) {
	if held, ok := ss.accounts[s.account]; ok {
		ss.accounts[s.account] = slices.DeleteFunc(held, func(o *Seat) bool { return o == s })
	}
}
