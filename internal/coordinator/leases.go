package coordinator

import (
	"time"

	"keelway.example/oncesig/internal/frost"
	"keelway.example/oncesig/internal/ident"
	"keelway.example/oncesig/internal/wire"
)

// How much to lease. An idle lane holds enough to carry the whole load until
// more can arrive, so that failing over never waits for commitments.
const (
	idleCover, activeCover = 0.3, 0.4 // seconds of load
	minIdle, minActive     = 2, 3     // blocks
	maxIdlePairs           = 10 * ident.MaxBlockSize
	maxBlocks              = 64

	activeFor = time.Second
	// standbyRate is the load above which a standby coordinator leases like any other.
	standbyRate = 200

	askAgainAfter = 500 * time.Millisecond
	giveUpAfter   = 2 * time.Second
)

// supply is the blocks leased from one member for one lane.
type supply struct {
	blocks     []*wire.Leased
	size       int    // of the last block
	next       uint64 // number after the last block received
	done, want uint64 // as last sent
	askedAt    time.Duration
	movedAt    time.Duration
}

// drop gives up every block held or on its way.
func (s *supply) drop() {
	s.blocks, s.next = nil, max(s.next, s.want)
}

func (c *Coordinator) takeLeased(from ident.Peer, m *wire.Leased) {
	l := c.lanes.byID[m.Lane]
	if l == nil || l.member(from) < 0 {
		return
	}
	s := &l.members[l.member(from)].supply
	if m.Number < s.next || m.Number >= s.want || m.Block.Party != from.Party || len(m.Commitments) == 0 {
		return
	}
	s.blocks, s.size, s.next, s.movedAt = append(s.blocks, m), len(m.Commitments), m.Number+1, c.host.Now()
	if len(s.blocks) == 1 {
		c.sweepAt = 0 // requests may be waiting for a lane
		if !c.Ready() {
			c.review()
		}
	}
}

func (c *Coordinator) tendLeases() {
	now := c.host.Now()
	rate := c.flights.rate.PerSecond(now)
	var spare *lane
	if c.standby && rate < standbyRate {
		spare = c.standbyLane(now)
	}
	for _, l := range c.lanes.list {
		if spare == nil || l == spare || l.active(now) {
			c.lease(l, now, rate)
		}
	}
}

// standbyLane is the one lane that a standby coordinator keeps stocked.
func (c *Coordinator) standbyLane(now time.Duration) *lane {
	best := &lane{}
	for _, l := range c.lanes.list {
		if l.usable(now) && c.stamps.current != nil && c.stamps.current.holds(l) && c.door.live == 0 {
			return l
		}
		if l.formed(now) && best.members == nil {
			best = l
		}
	}
	if c.door.live > 0 && len(c.door.sleepers) > 0 {
		return nil // a request's stamp needs some other lane
	}
	return best
}

func (l *lane) active(now time.Duration) bool { return l.usedAt != 0 && now-l.usedAt < activeFor }

// lease tells each member what this coordinator has finished with and wants.
func (c *Coordinator) lease(l *lane, now time.Duration, rate float64) {
	if !l.formed(now) {
		return
	}
	for _, m := range l.members {
		target := minIdle
		if m.size > 0 && l.active(now) {
			target = minActive + int(rate*activeCover)/m.size
		} else if m.size > 0 {
			target = max(minIdle, 1+int(min(rate*idleCover, maxIdlePairs))/m.size)
		}
		if m.next >= m.want {
			m.movedAt = now
		} else if now-m.movedAt > giveUpAfter && len(m.blocks) == 0 {
			m.drop()
			m.movedAt = now
		}
		done := m.next
		if len(m.blocks) > 0 {
			done = m.blocks[0].Number
		}
		want := max(m.want, done+uint64(min(target, maxBlocks)))
		if done != m.done || want != m.want || m.next < want && now-m.askedAt > askAgainAfter {
			m.done, m.want, m.askedAt = done, want, now
			c.host.Send(m.peer, &wire.Lease{Lane: l.id, Done: done, Want: want})
		}
	}
}

// nonces is a run of pairs at one offset in a block of each member.
type nonces struct {
	blocks      []ident.Block
	offset      int
	commitments [][]frost.Commitment // by member
}

// take removes up to n pairs from a usable lane, for good. The members' blocks
// advance together, and a batch never runs past the end of one.
func (l *lane) take(n int) nonces {
	size := ident.MaxBlockSize
	for _, m := range l.members {
		size = min(size, len(m.blocks[0].Commitments))
	}
	start := min(l.offset, size-1)
	end := min(start+n, size)
	taken := nonces{offset: start}
	for _, m := range l.members {
		taken.blocks = append(taken.blocks, m.blocks[0].Block)
		taken.commitments = append(taken.commitments, m.blocks[0].Commitments[start:end])
		if end == size {
			m.blocks[0], m.blocks = nil, m.blocks[1:]
		}
	}
	l.offset = end % size
	return taken
}
