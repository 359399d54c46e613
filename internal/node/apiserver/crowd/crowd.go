// Package crowd counts a coordinator's busy streams. The messages of many cost more
// than the calls in them, so a crowd is asked to send fewer (journal/gateway-cpu.md).
package crowd

import (
	"sync/atomic"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// Round is the time over which streams are counted.
const Round = 250 * time.Millisecond

// A stream is busy if it sends busyAt batches in a round, and crowdAt such streams are a crowd.
const busyAt, crowdAt = 6, 16

// A crowd is asked for a gap of over usualGap only while a call is expected to take longer than strained.
const usualGap, strained = 32 * time.Millisecond, 150 * time.Millisecond

// Where distance alone takes farFrom, calls have no time to spare for a gap, unless the crowd is largeAt streams or cores are short.
const farFrom, largeAt = 120 * time.Millisecond, 3 * crowdAt

// Count is safe for concurrent use.
type Count struct {
	round         atomic.Int64
	busy, counted atomic.Int32 // in this round, and in the last
}

// Member is one stream's part in a Count.
type Member struct {
	round   int64
	batches int
}

// Turn ends a round.
func (c *Count) Turn() {
	c.round.Add(1)
	c.counted.Store(c.busy.Swap(0))
}

// Note counts one of a stream's batches.
func (c *Count) Note(m *Member) {
	if round := c.round.Load(); m.round != round {
		m.round, m.batches = round, 0
	}
	if m.batches++; m.batches == busyAt {
		c.busy.Add(1)
	}
}

// Gap is the time that streams should leave between batches. Calls that come together are answered
// together, so this saves as many writes as reads. It stays short of a heartbeat, which would be written anyway.
// A period that is long already is doubled only if calls are taking so long that cores must be short.
func (c *Count) Gap(period, expected, floor time.Duration) time.Duration {
	switch counted := c.counted.Load(); {
	case counted < crowdAt, counted < largeAt && floor >= farFrom && expected < floor+pb.Heartbeat:
		return 0
	case 2*period <= usualGap, 2*period < pb.Heartbeat && expected > strained:
		return 2 * period
	}
	return period
}
