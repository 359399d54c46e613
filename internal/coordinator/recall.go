package coordinator

import (
	"crypto/ed25519"
	"crypto/sha256"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// verify checks a signature outside the step, holding the inquiry meanwhile.
func (c *Coordinator) verify(q *inquiry, key ident.Key, path string, message []byte, signature frost.Signature, then func(valid bool)) {
	var valid bool
	q.checking = true
	c.host.Work(host.Sign, func() {
		signer, err := service.SigningKey(key, path)
		valid = err == nil && ed25519.Verify(signer[:], message, signature[:])
	}, func() {
		q.checking = false
		then(valid)
		c.consider(q)
		c.advance()
	})
}

// tryResults verifies a stored result against the request, if one has come, and
// answers with it (rule 14). It reports whether it found one to try.
func (c *Coordinator) tryResults(q *inquiry) bool {
	r := q.request
	for p := range q.with(wire.Settled).All() {
		result := q.findings[p].Result
		if result == nil {
			continue
		}
		q.findings[p].Result = nil
		c.verify(q, r.call.Key, r.call.Path, r.call.Message, result.Signature, func(valid bool) {
			r.disputes = r.disputes || !valid
			if valid {
				c.totals.RecalledTotal++
				c.door.learn(r, true)
				c.succeed(r, result.Signature)
			}
		})
		return true
	}
	return false
}

// recallFrom asks one party that has said it has the result.
func (c *Coordinator) recallFrom(r *request, peer ident.Peer) {
	c.ask(r, wire.Recall, []ident.Peer{peer}, func(q *inquiry, last bool) bool {
		if c.tryResults(q) || !last {
			return false
		}
		c.recall(r)
		return true
	})
}

// blocked returns when a request that has met another ballot may take over.
func (c *Coordinator) blocked(r *request) time.Duration {
	if r.takeoverAt == 0 {
		jitter := time.Duration(host.Uint64(c.host) % uint64(timing.HoldSpread<<min(r.takeovers, 2)))
		r.takeoverAt = c.host.Now() + min(timing.Straggler+c.flights.window.Latency(), timing.LongestHold) + jitter
	}
	return r.takeoverAt
}

// recall asks every party about a name that another ballot has touched. It
// polls for that ballot's result, and takes over if none comes.
func (c *Coordinator) recall(r *request) {
	c.blocked(r)
	askedAt := c.host.Now()
	c.ask(r, wire.Recall, c.everyone(), func(q *inquiry, last bool) bool {
		if c.tryResults(q) {
			return false
		}
		r.ballot.Meet(&q.findings)
		switch now := c.host.Now(); {
		case c.objection(r, nil) != nil:
			c.refuse(r, c.objection(r, nil))
		case !last:
			return false
		case now >= r.takeoverAt || q.with(wire.Held) == 0 && q.with(wire.Settled) != 0:
			c.takeOver(r)
		case r.takeoverAt-now < timing.Poll+now-askedAt:
			// Another poll would end after the takeover is due, and that finds a result too.
			c.sleep(r, r.takeoverAt-now, (*Coordinator).takeOver)
		default:
			c.sleep(r, timing.Poll, (*Coordinator).recall)
		}
		return true
	})
}

// canvass learns every party's objection at once. Trying lane after lane would burn
// nonces in each, and would never hear the parties that have no seat in the stamp.
func (c *Coordinator) canvass(r *request) {
	r.canvassed = true
	c.ask(r, wire.Recall, c.everyone(), func(q *inquiry, last bool) bool {
		switch why := c.objection(r, nil); {
		case why != nil:
			c.refuse(r, why)
		case last || (q.answered&^r.objectors).Len() >= c.cluster.Threshold:
			c.again(r)
		default:
			return false
		}
		return true
	})
}

// salvage looks for a stored result where nothing new can be signed.
func (c *Coordinator) salvage(r *request, otherwise *service.Refusal) {
	c.ask(r, wire.Recall, c.everyone(), func(q *inquiry, last bool) bool {
		if c.tryResults(q) || !last {
			return false
		}
		c.giveUp(q, otherwise)
		return true
	})
}

// giveUp refuses a request for which every party was asked, and none had a result.
func (c *Coordinator) giveUp(q *inquiry, why *service.Refusal) {
	switch {
	case q.incomplete(c.cluster.Threshold):
		why = errDeadline
	case why.Code != service.OutcomeUnknown && why != errDivided:
	case q.rivalSigned():
		// The ID is lost either way, and one party may hold the last copy of its result.
		// To say that there is none would invite a signature on the changed message.
		why = errConflict
	case why == errDivided && q.with(wire.Conflict) != 0:
		why = errInDoubt
	}
	c.refuse(q.request, c.objection(q.request, why))
}

// rivalSigned reports whether a party has a share or a result for another message.
func (q *inquiry) rivalSigned() bool {
	for p := range q.with(wire.Conflict).All() {
		if !q.findings[p].Unsigned {
			return true
		}
	}
	return false
}

// incomplete reports whether a party that did not answer might have had the result.
func (q *inquiry) incomplete(threshold int) bool {
	return q.waiting != 0 || q.answered.Len() < threshold
}

// lookup finds what an ID yielded, for a caller that has only the ID. With no
// request to check it against, a result counts only if t parties report it.
func (c *Coordinator) lookup(r *request) {
	t := c.cluster.Threshold
	c.ask(r, wire.Lookup, c.everyone(), func(q *inquiry, last bool) bool {
		result, votes := q.likeliest()
		if votes >= t {
			c.offer(q, result)
			return false
		}
		underWay := q.with(wire.Held)|q.with(wire.Settled) != 0
		patience := timing.Straggler
		if q.with(wire.Held) != 0 {
			patience = timing.LookupPatience
		}
		switch {
		case c.objection(r, nil) != nil:
			c.refuse(r, c.objection(r, nil))
		case !last:
			return false
		case q.with(wire.Vacant).Len() >= t:
			c.refuse(r, errNotFound)
		case q.with(wire.Settled).Len() >= t && c.host.Now()-r.arrivedAt > patience:
			c.refuse(r, errDropped) // a member that missed the result holds the name until the stamp closes
		case underWay && c.host.Now()-r.arrivedAt > patience:
			c.refuse(r, errUnvouched)
		case underWay || q.incomplete(t):
			c.sleep(r, timing.Poll, (*Coordinator).lookup)
		case (c.cluster.Everyone() &^ q.with(wire.Closed)).Len() >= t:
			c.refuse(r, errStampApart)
		default:
			c.refuse(r, errClosed)
		}
		return true
	})
}

// likeliest is the result, among those that came with their message, that the
// most parties report.
func (q *inquiry) likeliest() (best *wire.Result, most int) {
	settled := q.with(wire.Settled)
	for p := range settled.All() {
		result, votes := q.findings[p].Result, 0
		if result == nil || !result.HasMessage {
			continue
		}
		for other := range settled.All() {
			if o := q.findings[other].Result; o != nil && o.Signature == result.Signature && o.Key == result.Key && o.Path == result.Path {
				votes++
			}
		}
		if votes > most {
			best, most = result, votes
		}
	}
	return best, most
}

// offer answers a lookup with a result, if it verifies.
func (c *Coordinator) offer(q *inquiry, result *wire.Result) {
	result.HasMessage = false // so that it is tried once
	c.verify(q, result.Key, result.Path, result.Message, result.Signature, func(valid bool) {
		if r := q.request; valid && !r.answered {
			r.call.Key, r.call.Path, r.call.Message, r.call.MessageHash = result.Key, result.Path, result.Message, sha256.Sum256(result.Message)
			c.succeed(r, result.Signature)
		}
	})
}
