// Package ask puts one question to several peers, and keeps track of whose answers are still to come.
// How the answers count is its caller's rule. All its methods are steps.
package ask

import (
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Poll is one question. A caller embeds it in what it keeps of the answers.
// It ends once, when nobody is awaited, or when its caller or a timer says so.
type Poll struct {
	// ByParty has the first of a party's incarnations to answer speak for them all.
	ByParty bool
	// Jobs is how many of the caller's could still decide the poll. It waits for those too, so call Review after each.
	Jobs int

	host    host.Host
	timers  host.Timers
	awaited []ident.Peer
	done    func() // nil once it has ended
}

func (p *Poll) poll() *Poll { return p }

// Book is the polls that are open.
type Book[P interface{ poll() *Poll }] map[wire.Ticket]P

// Composer makes the question to one peer.
type Composer func(wire.Ticket, ident.Peer) wire.Message

// Ask opens a poll, for at most some time. It calls done in a later step, when that ends.
func (b Book[P]) Ask(h host.Host, own P, peers []ident.Peer, patience time.Duration, compose Composer, done func()) {
	ticket, p := host.NewTicket(h), own.poll()
	b[ticket] = own
	p.host, p.awaited = h, slices.Clone(peers)
	p.done = func() {
		delete(b, ticket)
		done()
	}
	for _, peer := range peers {
		h.Send(peer, compose(ticket, peer))
	}
	if len(peers) == 0 {
		patience = 0
	}
	p.EndAfter(patience)
}

// Hear calls take if a poll awaits a peer's answer, which it then no longer does.
func (b Book[P]) Hear(ticket wire.Ticket, from ident.Peer, take func(P)) {
	b.excuse(ticket, from, func(own P) {
		if p := own.poll(); p.ByParty {
			p.awaited = slices.DeleteFunc(p.awaited, func(peer ident.Peer) bool { return peer.Party == from.Party })
		}
		take(own)
	})
}

// LinkDown waits no more for a peer. It calls lost, unless that is nil, with each poll that did.
func (b Book[P]) LinkDown(peer ident.Peer, lost func(P)) {
	for _, ticket := range slices.Sorted(maps.Keys(b)) {
		b.excuse(ticket, peer, lost)
	}
}

func (b Book[P]) excuse(ticket wire.Ticket, peer ident.Peer, then func(P)) {
	own, open := b[ticket]
	if !open || !slices.Contains(own.poll().awaited, peer) {
		return
	}
	p := own.poll()
	p.awaited = slices.DeleteFunc(p.awaited, func(other ident.Peer) bool { return other == peer })
	if then != nil {
		then(own)
	}
	p.Review()
}

// Awaited is the parties that owe an answer.
func (p *Poll) Awaited() (parties ident.PartySet) {
	for _, peer := range p.awaited {
		parties = parties.With(peer.Party)
	}
	return parties
}

// Open reports whether the poll has yet to end.
func (p *Poll) Open() bool { return p.done != nil }

// Review ends a poll that has nothing to wait for.
func (p *Poll) Review() {
	if len(p.awaited) == 0 && p.Jobs == 0 {
		p.End()
	}
}

// End does nothing if the poll has ended.
func (p *Poll) End() {
	if done := p.done; done != nil {
		p.done = nil
		p.timers.Drop()
		done()
	}
}

// EndAfter gives those that are awaited at most some more time.
func (p *Poll) EndAfter(wait time.Duration) { p.after(wait, p.End) }

func (p *Poll) after(wait time.Duration, f func()) {
	if p.Open() {
		p.timers.After(p.host, wait, f)
	}
}

// Watch ends the poll once it is not worth waiting for, as it finds after a first wait and then at intervals.
func (p *Poll) Watch(first, every time.Duration, worthwhile func() bool) {
	p.after(first, func() {
		if worthwhile() {
			p.Watch(every, every, worthwhile)
			return
		}
		p.End()
	})
}
