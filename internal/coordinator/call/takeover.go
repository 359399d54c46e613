package call

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// takeOver sends every seat a new, higher ballot with no try, and decides once on
// the replies to it (rule 13). Parties without a seat are asked too, for their results.
func (t *Table) takeOver(r *Request) {
	if r.askFirst, r.contested = true, true; !r.Stamp.Described() {
		t.Stamps.Describe(r.Stamp)
		t.Rest(r, 0)
		return
	}
	r.ballot, r.try = t.ballots.Above(r.ballot), ident.Try{}
	r.allowed, r.shunned, r.blockers = 0, 0, 0
	t.Totals.TakeoversTotal++
	t.ask(r, wire.Takeover, 0, t.Stamps.Reach(r.Stamp))
}

func (t *Table) seized(q *inquiry) (moved bool) {
	if t.tryResult(q) {
		return false
	}
	r := q.request
	switch d := ballot.Decide(&q.findings, t.Cluster.Threshold); {
	case d.Complete != nil:
		t.revive(q, d.Complete, errInDoubt)
		return false
	case d.Afresh != 0 && (q.quiet || t.Lanes.Has(r.Stamp, d.Afresh&^r.objectors)):
		r.allowed, r.askFirst = d.Afresh, false
		t.Again(r)
		return true
	case !q.last:
		return false
	}
	r.ballot.Meet(&q.findings)
	seats := ballot.Seats{Objectors: r.objectors, Rivals: r.rivals | r.stoppers}
	seats.Viable, seats.Reachable = t.Stamps.Seats(r.Stamp)
	switch impasse := ballot.Stuck(&q.findings, seats); {
	case r.disputes && !q.question.Disputes:
		t.takeOver(r) // with the message, so that the seats can see their results to be invalid
	case impasse == ballot.Contested:
		t.Rest(r, timing.Poll)
	case impasse == ballot.SeatAway:
		t.refuse(r, errSeatAway)
	case impasse == ballot.Divided:
		t.object(r, t.objection(r, errDivided))
	default:
		t.giveUp(q, errInDoubt)
	}
	return true
}

// revive rebuilds the signature of a complete attempt. A caller may hold it, so no
// other may be made, even if a member's share is now wrong.
func (t *Table) revive(q *inquiry, attempt *wire.Attempt, otherwise *service.Refusal) {
	r := q.request
	var shares []frost.Share
	for member := range attempt.Members.All() {
		shares = append(shares, q.findings[member].Kept.Share)
	}
	z, _ := frost.Sum(shares) // a bad sum fails verification
	signature := frost.Signature(append(attempt.R[:len(attempt.R):len(attempt.R)], z[:]...))
	t.verify(q, r.Call.Key, r.Call.Path, r.Call.Message, signature, func(valid bool) {
		if !valid {
			t.refuse(r, otherwise)
			return
		}
		t.recover(q, signature)
	})
}

// cancel has every seat mark the name cancelled, for good (rule 13).
func (t *Table) cancel(r *Request) {
	if r.Stamp == nil && t.trusts(r) && !t.findStamp(r) {
		return
	}
	t.ask(r, wire.Cancel, 0, t.everyone())
}

func (t *Table) cancelled(q *inquiry) (moved bool) {
	if t.tryResult(q) {
		return false
	}
	r, quorum, marked := q.request, t.Cluster.Threshold, q.with(wire.Cancelled)
	complete, shared := ballot.Remains(&q.findings, quorum)
	switch why := t.objection(r, nil); {
	case why != nil:
		t.object(r, why)
	case complete != nil:
		t.revive(q, complete, errUnclear)
		return false
	case !q.last:
		return false
	case marked.Len() >= quorum && !shared && q.with(wire.Settled)&^q.invalid == 0 && !q.rivalSigned():
		t.refuse(r, errNeverSigned)
	case (t.Cluster.Everyone() &^ marked &^ r.rivals &^ t.gone(q)).Len() >= quorum:
		t.refuse(r, errStampApart) // the others could still sign it
	default:
		t.giveUp(q, errUnclear)
	}
	return true
}

// gone is the parties whose seats will never again admit the request.
func (t *Table) gone(q *inquiry) ident.PartySet {
	gone := q.with(wire.Closed) | q.with(wire.Settled)&^q.invalid
	if s := q.request.Stamp; s != nil {
		viable, _ := t.Stamps.Seats(s)
		gone |= t.Cluster.Everyone() &^ viable
	}
	return gone
}
