package judge

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
)

const (
	// probation is the half-life of what a party's silence counts against its lanes.
	probation = time.Second
	// stallMemory is how long a silence that has ended shows that its party is prone to them.
	stallMemory = 3 * probation
	// stallHalfLife is how soon the longest stall is forgotten, as a measure of the next.
	stallHalfLife = 10 * time.Second
	// sameMoment is how far apart beats seem that were due together.
	sameMoment = 2 * time.Millisecond
)

// stalls is what is known of one party's recent silences.
type stalls struct {
	risk       presence.Fading // what they count against its lanes
	quiet      time.Duration   // at the last look
	underWay   bool
	proneUntil time.Duration
}

// noteQuiet takes how overdue a party's beat is.
func (j *Judge) noteQuiet(p ident.Party, quiet time.Duration) {
	now := j.host.Now()
	s := &j.stalls[p]
	if quiet < s.quiet && s.quiet < timing.Promise {
		j.longest.Add(now, max(0, float64(s.quiet)-j.longest.Value(now)))
	}
	if s.quiet = quiet; s.underWay && quiet <= timing.Slack {
		s.underWay = false
		s.proneUntil = now + stallMemory
	}
	if quiet <= timing.SharedSilence || j.Stalled() {
		return
	}
	if quiet > j.slack {
		s.underWay = quiet < timing.Promise // a longer one is a failure, which says nothing of stalls to come
	}
	if quiet > timing.Silence || j.jitter == 0 {
		s.risk.HalfLife = probation
		s.risk.Add(now, max(0, float64(min(2*(quiet-timing.Slack), timing.Promise))-s.risk.Value(now)))
	}
}

// longestLikely is the longest that a party which has only stalled is likely to be overdue.
func (j *Judge) longestLikely() time.Duration {
	return max(2*timing.Slack, time.Duration(2*j.longest.Value(j.host.Now())))
}

// stallsAreUsual reports whether every lane has a member that has lately stalled and woken. A brief silence
// then says neither that a party has died nor which will stall next, and to flee it only lengthens the trips.
func (j *Judge) stallsAreUsual() bool {
	prone := 0
	for i := range j.stalls {
		if j.host.Now() < j.stalls[i].proneUntil {
			prone++
		}
	}
	return prone > j.cluster.Parties-j.cluster.Threshold
}

// Jitter is what each wait for a party may lose to stalls, without anything being wrong.
func (j *Judge) Jitter() time.Duration { return j.jitter }
