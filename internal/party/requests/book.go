// Package requests is a party's seats in stamps. It takes spends' names, results and
// questions to the right seat, where package names applies the rules, and does what needs
// a clock, a disk or a peer: it holds questions, reads and verifies results, tells of votes,
// asks for the results of orphans, and closes stamps.
//
// A seat that has no room to hold a question or a cancel says that it has not looked, and is asked
// again.
//
// When its stamp closes, a seat stops serving at once, and stays for up to five seconds more if it has
// orphans.
package requests

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/names"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

const (
	// reviewEvery is how often stamps' ages and memory are looked at.
	reviewEvery = 500 * time.Millisecond
	// LeastLife is long enough for a stamp to be handed out, and for its last calls to end.
	LeastLife = 30 * time.Second
	// tidyFor is the longest that a stamp which is due to close waits for its orphans.
	tidyFor = 5 * time.Second
	// joinWithin is longer than a coordinator takes to open a stamp. A seat that has joined none by then is dropped.
	joinWithin = 3 * time.Second
)

// Config is what a book is built from.
type Config struct {
	Host    host.Host
	Self    ident.Party
	Cluster ident.Cluster
	Binding frost.Binding
	Seats   *safety.Seats
	Store   *results.Store
	Checker *check.Checker
	// Piggyback sends a message with the next packet to its peer, which is never long in coming.
	Piggyback func(ident.Peer, wire.Message)
	// Alive reports whether a peer answers.
	Alive func(ident.Peer) bool
	// Replaced reports whether a party's incarnation is out of reach while another answers for the party.
	Replaced func(ident.Peer) bool
	// Owner is the coordinator with an incarnation, if it is linked.
	Owner func(ident.Incarnation) (ident.Peer, bool)
	// HeardAt is when a peer was last known to be running, or zero.
	HeardAt func(ident.Peer) time.Duration
	// SilentFrom is as in [names.Config].
	SilentFrom func(ident.Incarnation) time.Duration
	// CutOff, if set, reports whether too few peers answer for the party to be sure of hearing of a revocation.
	CutOff func() bool
	// Copying, if set, reports whether the party has yet to copy what some peer has.
	Copying func() bool
	// Crowded reports whether steps should leave what they can to jobs.
	Crowded func() bool
	// Strained reports whether spends wait for cores.
	Strained func() bool

	// A stamp's seat is dropped at this age, or when all take this many bytes.
	Life   time.Duration
	Memory int64
}

// Book holds the names of every stamp that this incarnation sits in.
type Book struct {
	Config
	stamps     map[ident.PanelID]*stamp
	order      []*stamp // oldest first
	unjoined   []unjoined
	barred     map[uint16]bool // coordinators that may add nothing until there is room
	reviewedAt time.Duration
	// When a stamp was last closed for want of memory, and at what age.
	cutAt, cutAge time.Duration

	unpaid    unpaid
	gathering gathering
	checking  map[uint16]int // published results that are in jobs, by coordinator
	holding   holding
	reads     reads
	rivals    map[uint16]int // results being verified, by the coordinator that raised the doubt
	orphans   orphans
	spreading spreading
	hearsay   hearsay
	buried    buried
}

type stamp struct {
	*names.Stamp
	seat              *safety.Seat
	openedAt, woundAt time.Duration
}

// unjoined is a seat that has yet to be told its stamp. While there is one, no stamp is surely closed here.
type unjoined struct {
	seat     *safety.Seat
	openedAt time.Duration
}

// NewBook returns an empty book.
func NewBook(cfg Config) *Book {
	return &Book{
		Config: cfg, stamps: map[ident.PanelID]*stamp{}, barred: map[uint16]bool{},
		unpaid: unpaid{byID: map[batchID]*names.Batch{}}, checking: map[uint16]int{}, spreading: spreading{bytes: map[uint16]int64{}},
		holding: holding{on: map[*names.Entry][]*held{}, by: map[uint16]int{}},
		reads:   reads{by: map[ident.Peer]int{}, whole: map[ident.Peer]int{}}, rivals: map[uint16]int{},
	}
}

// Expect notes a seat that has been opened for a stamp.
func (b *Book) Expect(seat *safety.Seat) {
	b.unjoined = append(b.unjoined, unjoined{seat, b.Host.Now()})
	seat.OnDrop = func() { b.stopExpecting(seat) }
}

func (b *Book) stopExpecting(seat *safety.Seat) {
	b.unjoined = slices.DeleteFunc(b.unjoined, func(u unjoined) bool { return u.seat == seat })
}

// Begin starts keeping names for a seat that has just joined a stamp.
func (b *Book) Begin(seat *safety.Seat) {
	b.stopExpecting(seat)
	s := &stamp{seat: seat, openedAt: b.Host.Now(), Stamp: names.New(names.Config{
		Panel: seat.Panel(), Self: b.Self, Threshold: b.Cluster.Threshold, Table: b.Store.Begin(seat.ID()), Barred: b.barred, Changed: b.holding.changed,
		SilentFrom: b.SilentFrom,
		Refuses:    func(c ident.Client) bool { return b.Store.Refuses(c.Start()) },
	})}
	b.stamps[seat.ID()], b.order = s, append(b.order, s)
	seat.OnDrop = func() {
		delete(b.stamps, seat.ID())
		b.order = slices.DeleteFunc(b.order, func(o *stamp) bool { return o == s })
		s.Close()
	}
}

// seat returns the stamp, or nil if this incarnation has no seat in it.
func (b *Book) seat(id ident.PanelID) *names.Stamp {
	if s := b.stamps[id]; s != nil {
		return s.Stamp
	}
	return nil
}

// Panel is the panel of an open stamp, or an empty one.
func (b *Book) Panel(id ident.PanelID) ident.Panel {
	if s := b.stamps[id]; s != nil && s.Open() {
		return s.seat.Panel()
	}
	return ident.Panel{}
}

// Tick sees to orphans, to news that was never sent, and to the stamps' ages and memory.
func (b *Book) Tick() {
	b.adopt()
	b.askAboutOrphans()
	b.spread()
	if b.Host.Now()-b.reviewedAt >= reviewEvery {
		b.Expire()
	}
}

// Expire closes stamps, whole, while they are too old, or take too much memory (rule 14).
// Each stops serving at once, and its seat is dropped when it has no orphan left.
func (b *Book) Expire() {
	now := b.Host.Now()
	b.reviewedAt = now
	for len(b.unjoined) > 0 && now-b.unjoined[0].openedAt > joinWithin {
		b.Seats.Drop(b.unjoined[0].seat)
	}
	for _, s := range b.order {
		if s.Open() && now-s.openedAt > b.Life {
			b.wind(s)
		}
	}
	b.makeRoom()
	for _, s := range slices.Clone(b.order) {
		if !s.Open() && (!s.Untidy() || now-s.woundAt >= tidyFor) {
			b.Seats.Drop(s.seat)
		}
	}
}

func (b *Book) wind(s *stamp) {
	s.woundAt = b.Host.Now()
	s.Wind()
	b.orphans.list = append(b.orphans.list, s.Relist()...)
}

// Size counts open stamps and their names.
func (b *Book) Size() (stamps, names int) {
	for _, s := range b.order {
		if s.Open() {
			stamps, names = stamps+1, names+s.Table.Len()
		}
	}
	return stamps, names
}

// Unfinished reports whether [names.Stamp.Unfinished] holds for any stamp.
func (b *Book) Unfinished(from, to time.Duration) bool {
	return slices.ContainsFunc(b.order, func(s *stamp) bool { return s.Unfinished(from, to) })
}

// Tidy reports whether every signature that this party has helped to make is with its store, or has been asked for in vain.
func (b *Book) Tidy() bool {
	return len(b.checking) == 0 && b.orphans.verifying == 0 && !slices.ContainsFunc(b.order, func(s *stamp) bool { return s.Untidy() })
}
