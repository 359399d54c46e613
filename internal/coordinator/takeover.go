package coordinator

import (
	"keelway.example/oncesig/internal/ident"
	"keelway.example/oncesig/internal/wire"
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
		switch vote := q.highestVote(seized); {
		case vote != nil:
			c.finish(q, vote)
			return false
		case last || c.bestLane(r.stamp, seized&^r.objectors) != nil:
			r.allowed = seized
			c.again(r)
			return true
		}
	}
	if !last {
		return false
	}
	r.noteRounds(q)
	viable, _ := c.seatsOf(r.stamp)
	// Seats that answer with a result which they have lost will never say more.
	hopeful := viable &^ seized &^ q.with(wire.Settled) &^ r.objectors
	switch {
	case hopeful != 0 && viable.Len() >= c.cluster.Threshold:
		c.sleep(r, pollPause, (*Coordinator).recall)
	case r.objectors != 0:
		c.refuse(r, c.objection(r, errDivided))
	default:
		c.salvage(r, errInDoubt)
	}
	return true
}

// highestVote is the vote of the highest ballot among the promises, if any has one.
func (q *inquiry) highestVote(seized ident.PartySet) (highest *wire.Vote) {
	for p := range seized.All() {
		vote := &q.findings[p].Vote
		if vote.Ballot != (ident.Ballot{}) && (highest == nil || vote.Ballot.Compare(highest.Ballot) > 0) {
			highest = vote
		}
	}
	return highest
}

// finish proposes a signature that may have been chosen. No other may be made,
// even if the seat has spoiled this one.
func (c *Coordinator) finish(q *inquiry, vote *wire.Vote) {
	r := q.request
	c.verify(q, r.call.Key, r.call.Message, vote.Signature, func(valid bool) {
		if !valid {
			c.refuse(r, errInDoubt)
			return
		}
		q.over = true
		c.inquiries.open--
		c.propose(r, vote.Signature)
	})
}
