package coordinator

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/coordinator/window"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// batch is one spend.
type batch struct {
	window.Batch
	ticket   wire.Ticket
	lane     *lane
	requests []*request
	nonces   nonces
	combined []frost.Commitment
	attempts uint32 // the highest among its requests

	replies []*wire.Shares // by member
	replied int
	late    bool // it has been held against its lane
}

// signing is a request for which every member released a share.
type signing struct {
	index  int
	shares []frost.Share
}

func (b *batch) missing() ident.PartySet {
	var set ident.PartySet
	for i, m := range b.lane.members {
		if b.replies[i] == nil {
			set = set.With(m.peer.Party)
		}
	}
	return set
}

func (c *Coordinator) takeShares(from ident.Peer, m *wire.Shares) {
	b := c.flights.byTicket[m.Ticket]
	if b == nil {
		return
	}
	i := b.lane.member(from)
	if i < 0 || b.replies[i] != nil {
		return
	}
	b.replies[i] = m
	b.replied++
	switch {
	case m.Fault == wire.FaultReceipts && len(m.Verdicts) == len(b.requests):
		// The member that lacks a key says which, so every reply is wanted.
		m.Shares, m.Verdicts = nil, slices.Clone(m.Verdicts)
		for j, v := range m.Verdicts {
			if v == wire.Released {
				m.Verdicts[j] = wire.Withheld
			}
		}
	case m.Fault != wire.NoFault || !b.wellFormed(i):
		c.faulted(b, i)
		return
	}
	if b.replied == len(b.replies) {
		c.flights.remove(b)
		c.collect(b)
	}
}

func (b *batch) wellFormed(member int) bool {
	m, released := b.replies[member], 0
	for _, v := range m.Verdicts {
		if v == wire.Released {
			released++
		}
	}
	return len(m.Verdicts) == len(b.requests) && len(m.Shares) == released && (member != 0 || len(m.Points) == released)
}

// faulted handles a member's refusal of a whole batch.
func (c *Coordinator) faulted(b *batch, i int) {
	m := b.lane.members[i]
	if b.replies[i].Fault == wire.FaultNonces && len(m.blocks) > 0 && m.blocks[0].Block == b.nonces.blocks[i] {
		for _, m := range b.lane.members {
			m.drop()
		}
	}
	if b.replies[i].Fault == wire.FaultBusy {
		c.flights.window.Refused(b.Batch, c.host.Now())
	}
	c.fail(b.lane)
	c.picker.Suspect(ident.PartySet(0).With(m.peer.Party), c.host.Now())
	c.flights.remove(b)
	c.flights.window.End(b.Batch)
	for _, r := range b.requests {
		// The pause keeps a party that refuses at once from burning nonces as fast.
		c.sleep(r, time.Duration(r.ballot.Attempt-1)*timing.Spacing, (*Coordinator).again)
	}
}

// collect sorts a batch's requests by what the members said, and verifies the
// signatures of those that all of them signed.
func (c *Coordinator) collect(b *batch) {
	t := len(b.replies)
	signings := make([]signing, 0, len(b.requests))
	candidates := make([]frost.Candidate, 0, len(b.requests))
	shares := make([]frost.Share, 0, t*len(b.requests))
	var next [ident.MaxParties]int // each member's next share
	for i, r := range b.requests {
		start := len(shares)
		for j, reply := range b.replies {
			if reply.Verdicts[i] == wire.Released {
				shares = append(shares, reply.Shares[next[j]])
				next[j]++
			}
		}
		if len(shares)-start < t {
			c.unsigned(b, i)
			continue
		}
		points := &b.replies[0].Points[next[0]-1]
		signings = append(signings, signing{index: i, shares: shares[start:]})
		candidates = append(candidates, frost.Candidate{Key: curve.Encoded(r.call.Key), Path: r.call.Path, KeyPoint: points.Key, R: points.R, Message: r.call.Message})
	}
	if len(signings) == 0 {
		c.conclude(b, nil, nil, nil)
		return
	}
	var entropy [32]byte
	c.host.Random(entropy[:])
	var signatures []frost.Signature
	var valid []bool
	c.host.Work(host.Sign, func() {
		for i := range signings {
			candidates[i].Z, _ = frost.Sum(signings[i].shares) // a bad sum fails verification
		}
		signatures, valid = frost.Finish(candidates, entropy)
	}, func() {
		c.conclude(b, signings, signatures, valid)
		c.publish(0)
		c.advance()
	})
}

// conclude answers and publishes the verified signatures (rule 12).
func (c *Coordinator) conclude(b *batch, signings []signing, signatures []frost.Signature, valid []bool) {
	c.flights.window.End(b.Batch)
	c.observe(b, c.host.Now())
	if bad := slices.Index(valid, false); bad >= 0 {
		c.blame(b, signings[bad])
	} else if len(signings) > 0 {
		b.lane.Worked()
		c.flights.window.Signed(b.Batch, c.host.Now())
	}
	var doubted ident.PartySet // refused a request that others have now signed
	signed := newParcel(b, len(signings))
	for i, s := range signings {
		r := b.requests[s.index]
		if !valid[i] {
			c.again(r)
			continue
		}
		if r.lapse != nil && !r.lapse.end() {
			continue // a later try has abandoned this attempt
		}
		c.totals.SignedTotal++
		c.door.learn(r, false)
		doubted |= r.doubted
		signed.put(s.index, r, signatures[i])
		c.succeed(r, signatures[i])
	}
	c.outbox.add(signed)
	c.picker.Suspect(doubted&^b.lane.Parties, c.host.Now())
}

// unsigned moves on a request that some member gave no share for.
func (c *Coordinator) unsigned(b *batch, i int) {
	r := b.requests[i]
	var settled *member
	held, explained := false, false
	for j, reply := range b.replies {
		m, verdict := b.lane.members[j], reply.Verdicts[i]
		r.object(m.peer.Party, verdict)
		switch verdict {
		case wire.Withheld, wire.Released:
			continue
		case wire.Settled:
			if settled == nil || m.nearer(settled) {
				settled = m
			}
		case wire.Held, wire.Superseded:
			held = true
		case wire.Closed:
			c.noteClosed(r.stamp, m.peer)
		default:
		}
		r.doubted, explained = r.doubted.With(m.peer.Party), true
	}
	switch {
	case r.answered:
	case settled != nil:
		c.recallFrom(r, settled.peer)
	case held:
		c.recall(r)
	case r.barrers().Len() > 1 && !r.canvassed:
		c.canvass(r)
	case explained:
		c.again(r)
	default:
		c.fail(b.lane)
		c.sleep(r, time.Duration(r.ballot.Attempt-1)*timing.Spacing, (*Coordinator).again)
	}
}

func (m *member) nearer(o *member) bool {
	return m.link != nil && (o.link == nil || m.link.RoundTrip < o.link.RoundTrip)
}
