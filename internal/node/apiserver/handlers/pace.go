package handlers

import (
	"sync/atomic"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// A stream is worth waking for, and is told when to send, once it has sent a batch of
// hurryAt calls, or chatter batches within chatterTime. That is two for each of the
// longest periods, and a message costs far more than a call in it (journal/gateway-cpu.md).
const (
	hurryAt     = 8
	chatter     = 32
	chatterTime = 250 * time.Millisecond
)

// A stream is busy if it sends busyAt batches within chatterTime, and crowdAt such streams are a crowd.
// Their messages would then cost more than their calls, so they are asked to send fewer.
const busyAt, crowdAt = 6, 16

// A crowd is asked for a gap of over usualGap only while a call is expected to take longer than strained.
const usualGap, strained = 32 * time.Millisecond, 150 * time.Millisecond

// crowd counts the busy streams.
type crowd struct {
	round         atomic.Int64
	busy, counted atomic.Int32 // in this round, and in the last
}

// turn ends a round. It is to be called once in a chatterTime.
func (c *crowd) turn() {
	c.round.Add(1)
	c.counted.Store(c.busy.Swap(0))
}

// note counts one of a stream's batches.
func (c *crowd) note(p *pace) {
	if round := c.round.Load(); p.round != round {
		p.round, p.inRound = round, 0
	}
	if p.inRound++; p.inRound == busyAt {
		c.busy.Add(1)
	}
}

// gap is the time that streams should leave between batches. Calls that come together are answered
// together, so this saves as many writes as reads. It stays short of a heartbeat, which would be written anyway.
// A period that is long already is doubled only if calls are taking so long that cores must be short.
func (c *crowd) gap(period, expected time.Duration) time.Duration {
	switch {
	case c.counted.Load() < crowdAt:
		return 0
	case 2*period <= usualGap, 2*period < pb.Heartbeat && expected > strained:
		return 2 * period
	}
	return period
}

// pace is when a client does best to send, in microseconds on its own clock.
type pace struct {
	due    uint64
	period uint32

	hurried bool
	since   uint64 // when the first of the batches that are counted was sent
	batches int

	round   int64 // the crowd's
	inRound int
}

// chatters counts a batch, and reports whether the client would send fewer if it knew the pace.
func (p *pace) chatters(sent uint64) bool {
	if sent == 0 || sent-p.since > uint64(chatterTime.Microseconds()) {
		p.since, p.batches = sent, 0
	}
	p.batches++
	return p.batches >= chatter
}

// timed works out the pace from a batch that has just been submitted. The time
// that the batch took to get here is thus allowed for, with no common clock.
func (s *stream) timed(sent uint64, calls int) {
	p := &s.pace
	if s.api.streams.crowd.note(p); !p.hurried {
		if calls < hurryAt && !p.chatters(sent) {
			return // its batches are read at the server's pace, not at their own
		}
		s.pass.Hurry()
		p.hurried = true
	}
	if sent != 0 {
		next, period := s.api.signer.Pace()
		p.due, p.period = sent+uint64(next.Microseconds()), uint32(period.Microseconds())
	}
}
