package catchup

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// To say that a key does not exist, or that a list is whole, a party may need word that is newer
// than the question (rule 29). Outside the cell that makes keys, that comes from its twin there.
// Inside, it comes from its peers, and is needed only while they may have finished a run before it.

const (
	peerWait   = 300 * time.Millisecond
	twinWait   = 2 * peerWait // since the twin may have to ask its peers
	maxWaiting = 4096
)

// waiter takes an assurance, and the peers that were needed for a round and did not answer it.
type waiter func(a wire.Assurance, silent ident.PartySet)

// round is one question to the sources that can settle it, for all who asked before it began.
type round struct {
	echo    wire.Ticket
	asked   []*source
	answers map[*source]*wire.Catalog
	waiters []waiter
	overdue bool
}

type asking struct {
	round   *round
	waiters []waiter       // for the next round
	silent  ident.PartySet // in the last
}

// assure is [Copier.Assure], but takes it that the second cell has not begun to make keys.
func (c *Copier) assure(done waiter) {
	switch {
	case c.succeeded():
		done(wire.Unassured, 0)
	case c.Makes() && !c.Informed():
		done(wire.Unassured, 0)
	case c.Makes() && (c.assurance == wire.Unassured || c.store.Unfinished() == 0 && !c.anyUnconfirmed(func(*store.Run) bool { return true })):
		done(c.assurance, 0)
	case len(c.waiters) >= maxWaiting || c.awaiting():
		done(wire.Unassured, 0)
	default:
		c.waiters = append(c.waiters, done)
		c.reviewRound()
	}
}

func (c *Copier) anyUnconfirmed(test func(*store.Run) bool) bool {
	return slices.ContainsFunc(c.store.Unsettled(), func(r *store.Run) bool { return r.Standing() == store.Unconfirmed && test(r) })
}

// answer serves a page of the catalog. A twin that wants an echo is also told how far it can rely on that.
func (c *Copier) answer(to ident.Peer, m *wire.CatalogQuery) {
	send := func(a wire.Assurance) {
		c.page(to, m, func(page *wire.Catalog) {
			page.State.Echo = m.Echo
			page.State.Assurance = a
			c.host.Send(to, page)
		})
	}
	if m.Echo != 0 && to.Cell != c.self.Cell && c.Makes() {
		c.Assure(send)
		return
	}
	send(wire.Unassured)
}

func (c *Copier) readEcho(s *source, m *wire.Catalog) {
	if r := c.round; r != nil && m.State.Echo == r.echo && slices.Contains(r.asked, s) {
		r.answers[s] = m
	}
}

// reviewRound ends the round if it can, and begins the next if anyone waits for it.
func (c *Copier) reviewRound() {
	for c.round != nil || len(c.waiters) > 0 {
		if c.round == nil {
			c.beginRound()
		}
		r := c.round
		heard, word, answered := c.tallyRound(r)
		assurance, final := c.judge(r, heard, word, answered)
		if !final && !r.overdue {
			return
		}
		silent := c.peers() &^ heard
		c.round, c.silent = nil, silent
		for _, done := range r.waiters {
			done(assurance, silent)
		}
	}
}

func (c *Copier) beginRound() {
	r := &round{echo: host.NewTicket(c.host) | 1, answers: map[*source]*wire.Catalog{}, waiters: c.waiters}
	c.round, c.waiters = r, nil
	for _, s := range c.sources {
		if s.peer.Cell == c.Maker() {
			r.asked = append(r.asked, s)
			c.host.Send(s.peer, s.query(r.echo))
		}
	}
	wait := twinWait
	if c.Makes() {
		wait = peerWait
	}
	c.host.After(wait, func() {
		r.overdue = true
		c.reviewRound()
	})
}

// tallyRound returns the parties whose answers to a round this one has caught up with, the least that any is sure of, and whether no other can answer.
func (c *Copier) tallyRound(r *round) (heard ident.PartySet, word wire.Assurance, final bool) {
	word, final = wire.Certain, true
	for _, s := range r.asked {
		switch m := r.answers[s]; {
		case m != nil && c.has(s, m.Total) && m.State.Judged == m.Total && !c.lacksConfirmed(s, m.Total):
			heard, word = heard.With(s.peer.Party), min(word, m.State.Assurance)
		case slices.Contains(c.sources, s):
			final = false
		}
	}
	return heard, word, final
}

// judge says what a round has shown so far, and whether waiting could add to that.
func (c *Copier) judge(r *round, heard ident.PartySet, word wire.Assurance, final bool) (wire.Assurance, bool) {
	switch {
	case !c.Makes() && heard != 0 && slices.ContainsFunc(r.asked, c.isTwin):
		return word, true
	case !c.Makes() || !c.Informed() || heard.Len() < c.cluster.Threshold-1:
		return wire.Unassured, final
	case c.anyUnconfirmed(c.mayBeKnown):
		return wire.Unassured, false
	case !final:
		return min(c.assurance, wire.Listable), false
	}
	return c.assurance, true
}

// mayBeKnown reports whether a client may know a run that is unconfirmed here. A cell that
// made keys before this one showed them once they were on this one's disks, and may have been lost before it said so.
// So may this cell, on disks that it has lost since.
func (c *Copier) mayBeKnown(r *store.Run) bool {
	return r.Claimed() || r.Presumed || r.Forgotten || c.rebuilt && !r.Own || !c.original() && r.Revision < c.makingSince
}

// lacksConfirmed reports whether the party has only a lock on one of the first so many runs that a source calls confirmed,
// or has yet to find the place of a junior one.
func (c *Copier) lacksConfirmed(s *source, runs int) bool {
	return slices.ContainsFunc(s.listings, func(l *listing) bool {
		r := c.store.Resident(l.id)
		return l.confirmed && l.position < runs && (r == nil || r.Standing() != store.Confirmed)
	})
}
