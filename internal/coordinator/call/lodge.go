package call

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// questions is what each kind of call may ask about its signature, with the tags that it has.
var questions = [...]wire.Purpose{
	service.Sign: wire.Recall, service.HandOver: wire.Recall, service.Lookup: wire.Lookup, service.Match: wire.Match, service.Cancel: wire.Cancel,
}

// recover takes a verified signature that an inquiry has found or rebuilt. The inquiry goes on, to learn who has synced it.
func (t *Table) recover(q *inquiry, signature frost.Signature) {
	r := q.request
	if r.answered() {
		return
	}
	r.hold(signature)
	r.holders, r.found = q.synced(signature), true
	if t.review(r); !r.answered() {
		t.republish(r)
	}
}

// republish sends a signature at once to the parties that are not known to have synced it. A lookup's
// tags store nothing, and a cancel's only where a seat released a share.
func (t *Table) republish(r *Request) {
	if r.mayPublish() || r.Call.Op == service.Cancel {
		t.announce(news{request: r})
	}
}

// lodge takes the next step for a signature that too few parties have acknowledged.
func (t *Table) lodge(r *Request) {
	t.republish(r)
	t.ask(r, questions[r.Call.Op], 0)
}

// lodged decides on a request that has its signature, and waits for the parties to have it too.
func (t *Table) lodged(q *inquiry) (moved bool) {
	r := q.request
	r.holders |= q.synced(r.signature)
	t.review(r)
	age := r.Age(t.Host.Now())
	switch why := t.objection(r); {
	case r.answered():
	case why != nil:
		t.object(r, why)
	case !q.last:
		return false
	case q.takers()&^r.holders != 0 || r.holders == 0 && r.Call.Op != service.HandOver:
		t.Rest(r, max(timing.Slack, age/2))
	case r.holders != 0:
		t.give(r) // no other party in reach can take a copy
	default:
		return t.conclude(q, nil)
	}
	return true
}

// takers is the parties that have the request's signature, or would store it if it were published.
func (q *inquiry) takers() ident.PartySet {
	r := q.request
	takers := q.holding(r.signature)
	for p := range q.answered.All() {
		switch f := q.findings[p]; f.Verdict {
		case wire.Vacant, wire.Held, wire.Seized, wire.Superseded, wire.Cancelled:
			if r.mayPublish() || r.Call.Op == service.Cancel && f.Kept.Members != 0 {
				takers = takers.With(p)
			}
		default:
		}
	}
	return takers
}

// holding is the parties that report a signature as their result.
func (q *inquiry) holding(signature frost.Signature) (set ident.PartySet) {
	for p := range q.untried().All() {
		if q.findings[p].Result.Signature == signature {
			set = set.With(p)
		}
	}
	return set
}

// synced is those of them that have it on their disks.
func (q *inquiry) synced(signature frost.Signature) (set ident.PartySet) {
	for p := range q.holding(signature).All() {
		if q.findings[p].Synced {
			set = set.With(p)
		}
	}
	return set
}
