package call

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/wire"
)

// lookUp finds what an ID yielded, and never signs (rule 14).
func (t *Table) lookUp(r *Request) {
	t.ask(r, questions[r.Call.Op], t.holderTime(), t.everyone())
}

func (t *Table) found(q *inquiry) (moved bool) {
	r, quorum, byID := q.request, t.Cluster.Threshold, q.question.Purpose == wire.Lookup
	if byID && t.tryVouched(q) || !byID && t.tryResult(q) {
		return false
	}
	// A result reaches the parties that did not sign it a little later.
	spreading := r.Age(t.Host.Now()) < timing.Straggler
	held := q.with(wire.Held) != 0
	shared, pending := ballot.Prospects(&q.findings)
	switch why, settled := t.objection(r, nil), q.with(wire.Settled)&^q.invalid; {
	case why != nil:
		t.object(r, why)
	case !q.last:
		return false
	case byID && settled != 0 && (settled|q.waiting).Len() >= quorum && q.waiting != 0 && r.Age(t.Host.Now()) < timing.Hopeless:
		return false // a party that is slow to read may make up the number
	case settled != 0 && spreading:
		t.Rest(r, timing.Poll)
	case byID && settled.Len() >= quorum && q.answered == t.Cluster.Everyone() && !q.anyMessage():
		t.refuse(r, errDropped)
	case byID && settled != 0:
		t.refuse(r, errUnvouched)
	case q.untried() != 0:
		t.refuse(r, errDivided)
	case (held || shared) && !pending && q.with(wire.Cancelled).Len() >= quorum:
		t.refuse(r, errCancelled) // every lane has one of those seats
	case held || pending || shared && q.with(wire.Closed).Len() < quorum:
		t.refuse(r, errUnderWay)
	case settled == 0 && !shared && (q.with(wire.Vacant)|q.with(wire.Cancelled)).Len() >= quorum && !q.rivalSigned():
		t.refuse(r, errNotFound)
	case q.incomplete(quorum):
		t.Rest(r, timing.Poll)
	case (t.Cluster.Everyone() &^ q.with(wire.Closed) &^ settled).Len() >= quorum:
		t.refuse(r, errStampApart)
	default:
		t.giveUp(q, errClosed)
	}
	return true
}

// anyMessage reports whether a result came with its message.
func (q *inquiry) anyMessage() bool {
	for p := range q.untried().All() {
		if q.findings[p].Result.HasMessage {
			return true
		}
	}
	return false
}

// tryVouched verifies a result for a caller that has only the ID, and answers with it. A signature
// does not name its ID, so t parties must report the same one. It reports whether it found one to try.
func (t *Table) tryVouched(q *inquiry) bool {
	for p := range q.untried().All() {
		result := q.findings[p].Result
		if !result.HasMessage || q.reporting(result).Len() < t.Cluster.Threshold {
			continue
		}
		t.verify(q, result.Key, result.Path, result.Message, result.Signature, func(valid bool) {
			result.HasMessage = false // so that it is tried once
			if r := q.request; valid && !r.answered() {
				r.Call.Key, r.Call.Path, r.Call.Message, r.Call.MessageHash = result.Key, result.Path, result.Message, sha256.Sum256(result.Message)
				t.recover(q, result.Signature)
			}
		})
		return true
	}
	return false
}

// reporting is the parties that report a result.
func (q *inquiry) reporting(result *wire.Result) (set ident.PartySet) {
	for p := range q.untried().All() {
		if o := q.findings[p].Result; o.Signature == result.Signature && o.Key == result.Key && o.Path == result.Path {
			set = set.With(p)
		}
	}
	return set
}
