package handlers

import (
	"time"

	"keelway.example/oncesig/internal/node/apiserver/crowd"
)

// A stream is worth waking for, and is told when to send, once it has sent a batch of
// hurryAt calls, or chatter batches within chatterTime. That is two for each of the
// longest periods, and a message costs far more than a call in it (journal/gateway-cpu.md).
const (
	hurryAt     = 8
	chatter     = 32
	chatterTime = 250 * time.Millisecond
)

// pace is when a client does best to send, in microseconds on its own clock.
type pace struct {
	due    uint64
	period uint32

	hurried bool
	since   uint64 // when the first of the batches that are counted was sent
	batches int

	inCrowd crowd.Member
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
	if s.api.streams.crowd.Note(&p.inCrowd); !p.hurried {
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
