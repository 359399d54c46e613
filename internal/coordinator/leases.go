package coordinator

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/coordinator/pick"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

// How much to lease. An idle lane holds enough to carry the whole load until
// more can arrive, so that failing over never waits for commitments.
const (
	minIdle, minActive = 2, 3 // blocks
	maxIdlePairs       = 7 * ident.MaxBlockSize
	maxBlocks          = 64

	activeFor = time.Second
	// standbyRate is the load above which a standby coordinator leases like any other.
	standbyRate = 200
	// standbyKeep is how long it keeps the blocks of a lane that it has used.
	standbyKeep = 10 * time.Second
	stockPause  = 150 * time.Millisecond

	restockPrice  = 200 * time.Millisecond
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
	if m.Number < s.next || m.Number >= s.want || m.Block.Party != from.Party || len(m.Commitments) == 0 || len(m.LeaseTags) != len(l.members) {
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
	frugal := c.standby && rate < standbyRate
	var spare *lane
	if frugal {
		spare = c.spareLane(now)
	}
	// Idle lanes grow with the load one at a time: all at once, their commitments
	// would swamp the links just when the load has risen.
	growing := int(now/presence.Period) % max(len(c.lanes.list), 1)
	for i, l := range c.lanes.list {
		switch {
		case l.active(now) || !frugal && i == growing:
			c.lease(l, now, rate)
		case !frugal || l == spare:
			c.lease(l, now, 0)
		case l.usedAt == 0 || now-l.usedAt > standbyKeep:
			c.surrender(l)
		}
	}
}

// spareLane is the one lane that a standby coordinator keeps stocked, or nil.
// Commitments for all lanes of all cells would not fit in its memory.
func (c *Coordinator) spareLane(now time.Duration) (spare *lane) {
	var lowest pick.Rank
	for _, l := range c.lanes.list {
		if s := c.stamps.current; s == nil || !l.serving(now) || !s.holds(l) {
			continue
		}
		// A stocked lane is kept unless it has been failing.
		rank := c.rank(l, now)
		if !l.usable(now) {
			rank.Cost += restockPrice
		}
		if spare == nil || rank.Compare(lowest) < 0 {
			spare, lowest = l, pick.Rank{Tier: rank.Tier, Cost: rank.Cost - timing.SameCost}
		}
	}
	return spare
}

// stockFor has a standby coordinator lease one more lane that could take the request.
func (c *Coordinator) stockFor(r *request) {
	now := c.host.Now()
	if !c.standby || now < c.lanes.stockAt {
		return
	}
	for _, l := range c.lanes.list {
		if (r.allowed &^ r.objectors).Covers(l.Parties) && l.serving(now) && !l.active(now) && r.stamp.holds(l) {
			l.usedAt, c.lanes.stockAt = now+1, now+stockPause
			c.lease(l, now, 0)
			return
		}
	}
}

// surrender gives up a lane's blocks, which its members then burn.
func (c *Coordinator) surrender(l *lane) {
	for _, m := range l.members {
		if m.link != nil && m.done < m.want {
			m.drop()
			m.done, m.want = m.next, m.next
			c.host.Send(m.peer, &wire.Lease{Lane: l.id, Done: m.done, Want: m.want})
		}
	}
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
			target = minActive + int(l.rate.PerSecond(now)*timing.ActiveCover.Seconds())/m.size
		} else if m.size > 0 {
			target = max(minIdle, 1+int(min(rate*timing.IdleCover.Seconds(), maxIdlePairs))/m.size)
			// A lane that once carried the load would otherwise keep its share of memory.
			m.blocks = slices.Delete(m.blocks, 0, max(0, len(m.blocks)-max(minIdle, 1+maxIdlePairs/m.size)))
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
	leaseTags   [][]ident.Tag // by owner, then recipient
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
		taken.blocks, taken.leaseTags = append(taken.blocks, m.blocks[0].Block), append(taken.leaseTags, m.blocks[0].LeaseTags)
		taken.commitments = append(taken.commitments, m.blocks[0].Commitments[start:end])
		if end == size {
			m.blocks[0], m.blocks = nil, m.blocks[1:]
		}
	}
	l.offset = end % size
	return taken
}
