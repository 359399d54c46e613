package coordinator

import (
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxRoundStep keeps one lying party from using up the rounds.
const maxRoundStep = 1 << 16

func (r *request) noteRounds(q *inquiry) {
	for p := range q.with(wire.Held).All() {
		r.highRound = max(r.highRound, min(q.findings[p].Round, r.turn.Round+maxRoundStep))
	}
}

// takeOver sends every seat a new, higher ballot, and decides once on the
// replies to it (rule 13).
func (c *Coordinator) takeOver(r *request) {
	if r.stamp.panel.Seats == nil {
		c.again(r) // which finds out who the seats are
		return
	}
	c.newBallot(r, max(r.highRound, r.turn.Round)+1)
	r.allowed, r.takeoverAt = 0, 0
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
	r, seized := q.request, q.with(wire.Seized)
	if seized.Len() >= c.cluster.Threshold {
		complete, open := q.attempts(seized, c.cluster.Threshold)
		switch {
		case complete != nil:
			c.revive(q, complete)
			return false
		case !open && (last || c.bestLane(r.stamp, seized&^r.objectors) != nil):
			r.allowed = seized
			c.again(r)
			return true
		}
	}
	if !last {
		return false
	}
	r.noteRounds(q)
	viable, reachable := c.seatsOf(r.stamp)
	// Seats that answer with a result which they have lost will never say more.
	hopeful := viable &^ seized &^ q.with(wire.Settled) &^ r.objectors
	switch {
	case r.disputes && !q.disputes:
		c.takeOver(r) // with the message, so that the seats can see their results to be invalid
	case hopeful&reachable != 0:
		c.sleep(r, pollPause, (*Coordinator).recall)
	case hopeful != 0:
		c.refuse(r, errSeatAway)
	case r.objectors&^(r.rivals()&^q.admitters(seized)) != 0:
		c.refuse(r, c.objection(r, errDivided))
	case q.answered.Covers(c.alive()):
		c.giveUp(q, errInDoubt)
	default:
		c.salvage(r, errInDoubt)
	}
	return true
}

// admitters is the members of the attempts whose shares are kept. They admitted
// this very message, so one that now says it knows another is lying.
func (q *inquiry) admitters(seized ident.PartySet) (members ident.PartySet) {
	for p := range seized.All() {
		members |= q.findings[p].Kept.Members
	}
	return members
}

// attempts examines the shares that the seized seats keep. It returns an
// attempt of which they hold every share, and whether any other is not dead.
func (q *inquiry) attempts(seized ident.PartySet, threshold int) (complete *wire.Attempt, open bool) {
	for p := range seized.All() {
		attempt := &q.findings[p].Kept.Attempt
		if !attempt.Members.Has(p) || attempt.Members.Len() != threshold {
			continue // it keeps none
		}
		dead := false
		for member := range (attempt.Members & seized).All() {
			dead = dead || q.findings[member].Kept.Attempt != *attempt
		}
		switch {
		case dead:
		case seized.Covers(attempt.Members):
			complete = attempt
		default:
			open = true
		}
	}
	return complete, open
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
