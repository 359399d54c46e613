package pick

import (
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
)

const (
	// A heavy load that is surgeFactor times what it lately was is a surge, and counts as one for surgeFor.
	surgeFactor = 1.5
	surgeFor    = 2 * timing.Promise
)

// surge notices a leap in the load. The queues that it builds are reported only a few
// round trips later, and on a full link they hold up the very beats that would report them.
type surge struct {
	usual     float64 // requests a second
	at, until time.Duration
}

func (s *surge) note(now time.Duration, rate float64) {
	if s.at != 0 && rate > max(heavyRate, surgeFactor*s.usual) {
		s.until = now + surgeFor
	}
	s.usual += (rate - s.usual) * min(float64(now-s.at)/float64(timing.Promise), 1)
	s.at = now
}

// Surging reports whether the load has just leapt. It is then shared out without waiting for
// a queue to show, and delays are more likely its doing than a party's or the network's.
func (p *Picker) Surging(now time.Duration) bool { return now < p.surge.until }
