package call

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// No caller is given a signature until two parties have synced it (rule 30), however it was made
// or found. A party acknowledges each row of a publication that it has synced. If that word does
// not come, the signature is published again and the parties are asked (lodge.go).
const (
	// A keeper forgets a signature once t parties have synced it. For spreadFor that word also waits
	// for the other parties, since a lookup by ID must still find t when some have failed.
	spreadFor = 500 * time.Millisecond
	// listenFor is how long acknowledgements are awaited.
	listenFor = 1500 * time.Millisecond
)

// deposit is a request's signature, from when it is taken for good. No later try may follow it.
type deposit struct {
	signed    bool
	signature frost.Signature
	holders   ident.PartySet // have synced it
	awaited   ident.PartySet // were sent it while on time, and have not replied
	passTo    ident.PartySet // take no publication of it, so its one holder is to send them copies
	copied    bool           // a party has synced such a copy, and so had that holder
	spread    bool           // it has left for the parties that did not make it
	found     bool           // it came from the parties' replies, and not from a batch or a caller
	unclaimed bool           // a caller handed it over, and no party has yet shown that this ID made it
	given     bool           // its caller knows that two parties have it
}

// consignment is the rows of one publication.
type consignment struct {
	ticket wire.Ticket
	to     ident.Peer
	at     time.Duration
	rows   []*Request // nil once it is acknowledged
}

type custody struct {
	consigned map[wire.Ticket]*consignment
	// Both are oldest first. The overdue are no longer waited for, but may still be acknowledged.
	fresh, overdue []*consignment
}

// hold makes a verified signature the request's.
func (r *Request) hold(signature frost.Signature) { r.signed, r.signature = true, signature }

// consign sends a publication, whose rows are those of the requests.
func (t *Table) consign(to ident.Peer, m *wire.Publish, rows []*Request) {
	m.Ticket = host.NewTicket(t.Host)
	c := &consignment{ticket: m.Ticket, to: to, at: t.Host.Now(), rows: rows}
	t.consigned[c.ticket], t.fresh = c, append(t.fresh, c)
	if t.Judge.Punctual().Has(to.Party) {
		for _, r := range rows {
			r.awaited = r.awaited.With(to.Party)
		}
	}
	t.Host.Send(to, m)
}

// Synced takes a party's acknowledgement.
func (t *Table) Synced(from ident.Peer, m *wire.Synced) {
	if c := t.consigned[m.Ticket]; c != nil && c.to == from {
		delete(t.consigned, c.ticket)
		t.credit(c, m.Rows)
		c.rows = nil
	}
}

// credit stops waiting for a consignment's party, which has synced the given rows.
func (t *Table) credit(c *consignment, synced wire.Bits) {
	for i, r := range c.rows {
		if r.awaited = r.awaited.Without(c.to.Party); synced.Has(i) {
			r.holders = r.holders.With(c.to.Party)
		}
	}
	t.spreadClaimed(c.rows...)
	for _, r := range c.rows {
		t.review(r)
	}
}

// expireConsignments gives up on acknowledgements that are late.
func (t *Table) expireConsignments(now time.Duration) {
	for len(t.fresh) > 0 && (t.fresh[0].rows == nil || now-t.fresh[0].at >= spreadFor) {
		if c := t.fresh[0]; c.rows != nil {
			t.credit(c, nil)
			t.overdue = append(t.overdue, c)
		}
		t.fresh[0], t.fresh = nil, t.fresh[1:]
	}
	for len(t.overdue) > 0 && now-t.overdue[0].at >= listenFor {
		delete(t.consigned, t.overdue[0].ticket)
		t.overdue[0], t.overdue = nil, t.overdue[1:]
	}
}

// review tells a request's caller whatever its holders now allow.
func (t *Table) review(r *Request) {
	if r.holders.Len() >= ballot.Copies || r.copied {
		t.give(r)
	}
	if r.given && r.keeper != nil && r.holders.Len() >= t.Cluster.Threshold && r.awaited == 0 && (r.spread || r.found) {
		r.keeper.Stored(r.Call)
		r.keeper = nil
	}
}

// give lets a request's caller use its signature, unless that caller has been refused.
func (t *Table) give(r *Request) {
	switch {
	case r.given || r.answered() && r.Call.Refusal != nil:
		return
	case !r.answered():
		t.answer(r, r.signature, nil)
		t.finish(r)
	case r.keeper != nil: // the answer was an offer
		r.keeper.Synced(r.Call)
	}
	r.given = true
}

// awaitAcknowledgements leaves a request whose signature is being published to wait for the parties' word.
func (t *Table) awaitAcknowledgements(r *Request) {
	t.Rest(r, max(timing.Straggler, timing.Deadline/2-r.Age(t.Host.Now())))
}

// mayPublish reports whether a seat that did not sign would take a result under the request's tags.
func (r *Request) mayPublish() bool {
	return r.Call.Op == service.Sign || r.Call.Op == service.HandOver
}
