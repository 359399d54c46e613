package call

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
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
	t.ask(r, wire.Takeover, 0)
}

func (t *Table) seized(q *inquiry) (moved bool) {
	if t.tryResult(q) {
		return false
	}
	r, quorum := q.request, t.Cluster.Threshold
	if complete := q.findings.Complete(wire.Seized, quorum); complete != nil && !q.spoilt {
		return t.reviveUnrivalled(q, complete)
	}
	if seats := q.findings.Afresh(quorum); seats != 0 && (q.quiet || t.Lanes.Has(r.Stamp, seats&^r.Objectors)) {
		r.allowed, r.askFirst = seats, false
		t.Again(r)
		return true
	}
	if !q.last {
		return false
	}
	switch r.ballot.Meet(&q.findings); {
	case r.disputes && !q.question.Disputes:
		t.takeOver(r) // with the message, so that the seats can see their results to be invalid
	case q.with(wire.Held) != 0: // by a higher ballot
		t.Rest(r, timing.Poll)
	default:
		return t.conclude(q, nil)
	}
	return true
}

// reviveUnrivalled is revive after a canvass (ratify.go), for which the replies to a takeover or a cancel will do.
func (t *Table) reviveUnrivalled(q *inquiry, attempt *wire.Attempt) (moved bool) {
	switch r := q.request; {
	case !t.canvassed(q):
	case t.yields(q, ballot.Origin{Ballot: attempt.Ballot}, r.arrivedAt):
		t.Rest(r, timing.Poll)
		return true
	default:
		t.revive(q, attempt)
	}
	return false
}

// revive rebuilds the signature of a complete attempt. A caller may hold it, so no
// other may be made, even if a member's share is now wrong.
func (t *Table) revive(q *inquiry, attempt *wire.Attempt) {
	r := q.request
	var shares []frost.Share
	for member := range attempt.Members.All() {
		shares = append(shares, q.findings[member].Kept.Share)
	}
	z, _ := t.Binding.Sum(shares) // a bad sum fails verification
	signature := frost.Signature(append(attempt.R[:len(attempt.R):len(attempt.R)], z[:]...))
	t.verify(q, r.Call.Key, r.Call.Path, r.Call.Message, signature, func(valid bool) {
		if !valid {
			q.spoilt = true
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
	t.ask(r, wire.Cancel, t.holderTime())
}

func (t *Table) cancelled(q *inquiry) (moved bool) {
	if t.tryResult(q) {
		return false
	}
	if complete := q.findings.Complete(wire.Cancelled, t.Cluster.Threshold); complete != nil && !q.spoilt {
		return t.reviveUnrivalled(q, complete)
	}
	return t.conclude(q, nil)
}
