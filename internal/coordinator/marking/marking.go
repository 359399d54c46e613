// Package marking is a coordinator's side of witnessing job stores in one cell (rule 40).
package marking

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

const (
	// patience is how long a poll waits for parties that are linked and silent.
	patience = 900 * time.Millisecond
	// A poll that t parties have answered waits lateDisks for t to sync, so that any t have its marks after a power
	// cut. Then it makes do with as many disks as a signature has (rule 30), or one slow disk could make all jobs late.
	lateDisks, disks = 20 * time.Millisecond, 2
	carryEvery       = time.Second
)

// Desk shows marks to all the linked parties of a cell. Its methods are steps.
type Desk struct {
	// Carry, if set, is passed each party's whole list, page by page, again and again.
	Carry func(*wire.MarkCopy)
	// Trip is the round trip to the t nearest parties.
	Trip func() time.Duration

	host      host.Host
	threshold int
	parties   func() []ident.Peer
	polls     map[wire.Ticket]*poll
	carryAt   time.Duration
	places    map[ident.Peer]uint64 // of the page that each party has been asked for
	readings  map[ident.Peer]*reading
}

// Gateway is the one who shows a store's marks.
type Gateway struct {
	*mark.Key
	// Relayed names a client's store, whose Key is nil. Each of its polls hears whole lists.
	Relayed mark.Store
}

// Ear takes a party's reply to one poll: the marks that its gateway had not heard when that began. It must check their tags.
type Ear func([]mark.Tagged)

// reading is how far a gateway has heard the list of one run of a party.
type reading struct {
	gateway  *Gateway
	password mark.Password
	place    uint64
}

type poll struct {
	awaited                []ident.Peer
	held, synced, overflow ident.PartySet
	timed, late            bool // as to lateDisks
	gateway                *Gateway
	hear                   Ear
	done                   func(*service.Refusal)
}

// New returns a desk with no poll under way.
func New(h host.Host, threshold int, parties func() []ident.Peer) *Desk {
	return &Desk{
		host: h, threshold: threshold, parties: parties,
		polls: map[wire.Ticket]*poll{}, places: map[ident.Peer]uint64{}, readings: map[ident.Peer]*reading{},
	}
}

// Show succeeds once t parties hold the marks, and enough have synced them. So of any two polls, one
// hears of the other's marks, if its gateway has not before.
func (d *Desk) Show(g *Gateway, marks []mark.Signed, hear Ear, done func(*service.Refusal)) {
	ticket, p := host.NewTicket(d.host), &poll{awaited: d.parties(), gateway: g, hear: hear, done: done}
	d.polls[ticket] = p
	for _, peer := range p.awaited {
		if g.Key == nil {
			d.host.Send(peer, &wire.ShowMarks{Ticket: ticket, Store: g.Relayed, Marks: marks})
			continue
		}
		r := d.readings[peer]
		if r == nil || r.gateway != g {
			r = &reading{gateway: g, password: g.Password(peer)}
			d.readings[peer] = r
		}
		d.host.Send(peer, &wire.ShowMarks{Ticket: ticket, Store: g.Store(), Password: r.password, After: r.place, Marks: marks})
	}
	d.host.After(patience, func() { d.finish(ticket) })
	d.review(ticket, p)
}

// Kept takes a party's reply.
func (d *Desk) Kept(from ident.Peer, m *wire.MarksKept) {
	p := d.polls[m.Ticket]
	if p == nil || !slices.Contains(p.awaited, from) || m.Keeping == wire.MarksHeld && p.held.Has(from.Party) {
		return
	}
	p.hear(m.Marks)
	if r := d.readings[from]; r != nil && r.gateway == p.gateway {
		r.place = max(r.place, m.Upto)
	}
	switch m.Keeping {
	case wire.MarksHeld:
		p.held = p.held.With(from.Party)
	case wire.MarksSynced:
		p.held, p.synced = p.held.With(from.Party), p.synced.With(from.Party)
	case wire.MarksOverflow:
		p.overflow = p.overflow.With(from.Party)
	}
	if m.Keeping != wire.MarksHeld {
		p.awaited = slices.DeleteFunc(p.awaited, func(peer ident.Peer) bool { return peer == from })
	}
	d.review(m.Ticket, p)
}

// LinkDown waits no more for a party.
func (d *Desk) LinkDown(peer ident.Peer) {
	delete(d.places, peer)
	delete(d.readings, peer)
	for _, ticket := range slices.Sorted(maps.Keys(d.polls)) {
		d.Kept(peer, &wire.MarksKept{Ticket: ticket, Keeping: wire.MarksRefused})
	}
}

func (d *Desk) enough(p *poll) bool { return p.held.Len() >= d.threshold && p.synced.Len() >= disks }

func (d *Desk) review(ticket wire.Ticket, p *poll) {
	switch {
	case p.synced.Len() >= d.threshold || p.late && d.enough(p) || len(p.awaited) == 0:
		d.finish(ticket)
	case p.held.Len() >= d.threshold && !p.timed:
		p.timed = true
		d.host.After(lateDisks, func() {
			p.late = true
			d.review(ticket, p)
		})
	}
}

func (d *Desk) finish(ticket wire.Ticket) {
	p := d.polls[ticket]
	if p == nil {
		return
	}
	delete(d.polls, ticket)
	if d.enough(p) {
		p.done(nil)
		return
	}
	why := fmt.Sprintf("only %d parties have witnessed the job store, and %d have synced that; try again shortly", p.held.Len(), p.synced.Len())
	if p.overflow != 0 {
		why = fmt.Sprintf("parties %v witness no more job stores for this gateway; if this lasts, give it a new coordinator's card", p.overflow)
	}
	p.done(&service.Refusal{Code: service.Retry, Message: why})
}

// Tick must be called several times a second.
func (d *Desk) Tick() {
	if d.Carry == nil || d.host.Now() < d.carryAt {
		return
	}
	d.carryAt = d.host.Now() + carryEvery
	for _, peer := range d.parties() {
		d.fetch(peer, 0)
	}
}

func (d *Desk) fetch(peer ident.Peer, after uint64) {
	d.places[peer] = after
	d.host.Send(peer, &wire.FetchMarks{After: after})
}

// Copied takes a page of a party's list.
func (d *Desk) Copied(from ident.Peer, m *wire.MarkCopy) {
	if after, asked := d.places[from]; !asked || after != m.After {
		return
	}
	if delete(d.places, from); len(m.Marks) > 0 {
		d.Carry(m)
	}
	if m.More {
		d.fetch(from, m.Upto)
	}
}

// Deliver gives the parties a page that was collected in an earlier epoch.
func (d *Desk) Deliver(m *wire.MarkCopy) {
	for _, peer := range d.parties() {
		d.host.Send(peer, m)
	}
}
