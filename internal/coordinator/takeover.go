package coordinator

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// takeOver sends every seat a new, higher ballot, and decides once on the
// replies to it (rule 13).
func (c *Coordinator) takeOver(r *request) {
	if r.stamp.panel.Seats == nil {
		c.again(r) // which finds out who the seats are
		return
	}
	if c.resume(r) {
		return
	}
	r.ballot = c.ballots.Above(r.ballot)
	r.allowed, r.takeoverAt, r.tried = 0, 0, 0
	r.takeovers++
	c.totals.TakeoversTotal++
	seats := make([]ident.Peer, len(r.stamp.panel.Seats))
	for i := range seats {
		seats[i] = r.stamp.panel.Peer(i)
	}
	c.ask(r, wire.Takeover, seats, c.judgeTakeover)
}

func (c *Coordinator) judgeTakeover(q *inquiry, last bool) bool {
	if c.tryResults(q) {
		return false
	}
	r := q.request
	switch d := ballot.Decide(&q.findings, c.cluster.Threshold); {
	case d.Complete != nil:
		c.revive(q, d.Complete)
		return false
	case d.Afresh != 0 && (last || c.bestLane(r.stamp, d.Afresh&^r.objectors) != nil):
		r.allowed = d.Afresh
		c.again(r)
		return true
	}
	if !last {
		return false
	}
	r.ballot.Meet(&q.findings)
	seats := ballot.Seats{Objectors: r.objectors, Rivals: r.rivals()}
	seats.Viable, seats.Reachable = c.seatsOf(r.stamp)
	switch impasse := ballot.Stuck(&q.findings, seats); {
	case r.disputes && !q.disputes:
		c.takeOver(r) // with the message, so that the seats can see their results to be invalid
	case impasse == ballot.Contested:
		c.sleep(r, timing.Poll, (*Coordinator).recall)
	case impasse == ballot.SeatAway:
		c.refuse(r, errSeatAway)
	case impasse == ballot.Divided:
		c.refuse(r, c.objection(r, errDivided))
	case q.answered.Covers(c.alive()):
		c.giveUp(q, errInDoubt)
	default:
		c.salvage(r, errInDoubt)
	}
	return true
}

// revive rebuilds the signature of a complete attempt. Its coordinator may have
// returned it, so no other may be made, even if a member's share is now wrong.
func (c *Coordinator) revive(q *inquiry, attempt *wire.Attempt) {
	r := q.request
	var shares []frost.Share
	for member := range attempt.Members.All() {
		shares = append(shares, q.findings[member].Kept.Share)
	}
	z, _ := frost.Sum(shares) // a bad sum fails verification
	signature := frost.Signature(append(attempt.R[:len(attempt.R):len(attempt.R)], z[:]...))
	c.verify(q, r.call.Key, r.call.Path, r.call.Message, signature, func(valid bool) {
		if !valid {
			c.refuse(r, errInDoubt)
			return
		}
		c.outbox.add(parcel{requests: []*request{r}, signatures: []frost.Signature{signature}})
		c.succeed(r, signature)
	})
}
