// Package panels opens panels on other processes' seats.
package panels

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each of an opening's two rounds waits for stragglers for patience, or for a far party's round trip and leeway.
const patience, leeway = 400 * time.Millisecond, 100 * time.Millisecond

// Opener opens one panel at a time on other processes' seats.
type Opener struct {
	Host    host.Host
	Links   *presence.Links
	current *opening
}

type opening struct {
	ticket  wire.Ticket
	asked   ident.Panel // every candidate; Number is zero until it answers
	panel   ident.Panel // those that answered, once the first round is over
	joined  ident.PartySet
	lost    ident.PartySet // candidates whose links have closed
	atLeast int
	done    func(*ident.Panel)
}

// Busy reports whether an opening is under way.
func (o *Opener) Busy() bool { return o.current != nil }

// Open asks each candidate for a seat, and then has those that gave one join
// the panel. It calls done with the panel, or with nil if too few took part.
func (o *Opener) Open(candidates ident.Panel, atLeast int, done func(*ident.Panel)) {
	op := &opening{ticket: host.NewTicket(o.Host), asked: candidates, atLeast: atLeast, done: done}
	o.current = op
	for i := range candidates.Seats {
		o.Host.Send(candidates.Peer(i), &wire.OpenSeat{Ticket: op.ticket, Kind: candidates.Kind})
	}
	o.Host.After(o.wait(&candidates), func() { o.join(op) })
}

func (o *Opener) wait(asked *ident.Panel) time.Duration {
	wait := patience
	for i := range asked.Seats {
		if l := o.Links.Find(asked.Peer(i)); l != nil {
			wait = max(wait, min(l.RoundTrip, presence.LongestTrip)+leeway)
		}
	}
	return wait
}

// Opened takes a candidate's seat number.
func (o *Opener) Opened(from ident.Peer, m *wire.SeatOpened) {
	op := o.current
	if op == nil || op.ticket != m.Ticket || op.asked.Index(from) < 0 {
		return
	}
	op.asked.Seats[op.asked.Index(from)].Number = m.Number
	o.advance(op)
}

// Lost stops waiting for a candidate whose link has closed.
func (o *Opener) Lost(peer ident.Peer) {
	if op := o.current; op != nil && op.asked.Index(peer) >= 0 {
		op.lost = op.lost.With(peer.Party)
		o.advance(op)
	}
}

// advance ends the present round, if no reply to it is awaited.
func (o *Opener) advance(op *opening) {
	if op.panel.Seats != nil {
		if (op.joined | op.lost).Covers(op.panel.Parties()) {
			o.finish(op)
		}
		return
	}
	for _, s := range op.asked.Seats {
		if s.Number == 0 && !op.lost.Has(s.Party) {
			return
		}
	}
	o.join(op)
}

func (o *Opener) join(op *opening) {
	if o.current != op || op.panel.Seats != nil {
		return
	}
	op.panel = ident.Panel{Kind: op.asked.Kind, Cell: op.asked.Cell, Owner: op.asked.Owner}
	for _, s := range op.asked.Seats {
		if s.Number != 0 && !op.lost.Has(s.Party) {
			op.panel.Seats = append(op.panel.Seats, s)
		}
	}
	if len(op.panel.Seats) < op.atLeast {
		o.finish(op)
		return
	}
	for i := range op.panel.Seats {
		o.Host.Send(op.panel.Peer(i), &wire.Join{Ticket: op.ticket, Panel: op.panel})
	}
	o.Host.After(o.wait(&op.panel), func() { o.finish(op) })
}

// Joined takes a seat's confirmation.
func (o *Opener) Joined(from ident.Peer, m *wire.Joined) {
	op := o.current
	if op == nil || op.ticket != m.Ticket || op.panel.Index(from) < 0 {
		return
	}
	op.joined = op.joined.With(from.Party)
	o.advance(op)
}

func (o *Opener) finish(op *opening) {
	if o.current != op {
		return
	}
	o.current = nil
	if op.joined.Len() < op.atLeast {
		op.done(nil)
		return
	}
	op.done(&op.panel)
}
