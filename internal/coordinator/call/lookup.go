package call

import (
	"crypto/sha256"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// lookUp finds what an ID yielded, and never signs (rule 14).
func (t *Table) lookUp(r *Request) {
	t.ask(r, questions[r.Call.Op], t.holderTime())
}

// takeRoom reports whether a lookup may bring a large message from a party (rule 33). Half
// of the room is kept for those that are known to have one, so that others cannot crowd them out.
func (is *inquiries) takeRoom(sent *sentInquiry, question uint16) bool {
	room := wire.MaxWhole / 2
	if sent.inquiries[question].request.large {
		room = wire.MaxWhole
	}
	if is.whole[sent.peer] >= room {
		return false
	}
	is.whole[sent.peer]++
	sent.whole = append(sent.whole, question)
	return true
}

// freeRoom gives back the room of the questions that will bring nothing more.
func (is *inquiries) freeRoom(sent *sentInquiry, over func(question uint16) bool) {
	before := len(sent.whole)
	if sent.whole = slices.DeleteFunc(sent.whole, over); len(sent.whole) == before {
		return
	}
	if is.whole[sent.peer] -= before - len(sent.whole); is.whole[sent.peer] == 0 {
		delete(is.whole, sent.peer)
	}
}

func every(uint16) bool { return true }

func (t *Table) found(q *inquiry) (moved bool) {
	if byID := q.question.Purpose == wire.Lookup; byID && t.tryVouched(q) || !byID && t.tryResult(q) {
		return false
	}
	if r := q.request; r.Call.Op == service.Lookup && r.guess == nil && q.quiet {
		if r.guess = q.likeliest(t.Cluster.Threshold); r.guess != nil {
			t.Again(r)
			return true
		}
	}
	return t.conclude(q, nil)
}

// likeliest is the result with a message that most parties report, if those that have lost
// the keys of their results would make that t. A power cut loses the last second's.
func (q *inquiry) likeliest(t int) (best *wire.Result) {
	most := t - 1 - (q.with(wire.Settled) &^ q.untried()).Len()
	for p := range q.untried().All() {
		if result := q.findings[p].Result; result.HasMessage && q.reporting(result).Len() > most {
			best, most = result, q.reporting(result).Len()
		}
	}
	return best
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
