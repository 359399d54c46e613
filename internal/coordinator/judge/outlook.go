package judge

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
)

// A coordinator is behind if its callers would miss the promise, and would clearly do better
// at others. Each tells the parties how long its callers wait, and the parties tell each what
// the quicker coordinators say. So if all are slow, none is behind.
const (
	// A coordinator falls behind at the first of these waits, and has caught up at the second.
	behindFrom = timing.Promise * 4 / 5
	caughtUpAt = timing.Promise * 3 / 5
	// clearlyBetter is how much sooner others must answer.
	clearlyBetter = 75 * time.Millisecond
	// A stall that is over before a balancer could act on it changes nothing.
	fallsWithin    = 100 * time.Millisecond
	recoversWithin = time.Second
)

type outlook struct {
	leastNear time.Duration // the shortest that the trip to a near party has ever been
	felt      time.Duration
	behind    bool
	agreedAt  time.Duration // when the measurements last bore behind out
	lookedAt  time.Duration
	// excusedUntil follows a silence of the parties. Their word on the others is then out of date, and those may have been held up too.
	excusedUntil time.Duration
}

// Look takes the latency of the lane that a request would get now, or zero if there is
// none, and reports whether this coordinator is behind.
func (j *Judge) Look(latency time.Duration) (behind bool) {
	o, now := &j.outlook, j.host.Now()
	// Just after a stall here every link looks late. That is one look, and shows nothing of the time before it.
	o.agreedAt += max(0, now-o.lookedAt-timing.Heartbeat)
	stalled := now-o.lookedAt > 2*timing.Heartbeat || j.Stalled()
	o.lookedAt = now
	if !stalled && j.parties(func(l *presence.Link) bool { return l.Quiet(now) <= timing.Heartbeat }).Len() < j.cluster.Threshold {
		o.excusedUntil = now + timing.Promise
	}
	if o.felt = 0; latency == 0 {
		return false // it is not ready, which says more
	}
	// A delay that even the near parties have gained is this machine's own, and its callers suffer it
	// once more. The nearest may be on the same machine.
	near := j.Near()
	o.leastNear = min(o.leastNear, near)
	o.felt = latency + 2*near - o.leastNear

	others := j.ranked(func(alive int) int { return alive / 2 }, func(l *presence.Link) time.Duration { return l.Beat.Felt })
	limit, patience := behindFrom, fallsWithin
	if o.behind && o.agreedAt < o.excusedUntil {
		patience = 0
	} else if o.behind {
		limit, patience = caughtUpAt, recoversWithin
	}
	if others >= behindFrom {
		patience = 0 // callers have nowhere better to go
	}
	if seems := o.felt > limit && others != 0 && others < min(behindFrom, o.felt-clearlyBetter); seems == o.behind {
		o.agreedAt = now
	} else if now-o.agreedAt > patience {
		o.behind, o.agreedAt = seems, now
	}
	return o.behind
}

// Near is the round trip to the second nearest party, which a signature takes before it is given (rule 30).
// One that is late is only as near as the farthest, so that calls which must move go where two are left.
func (j *Judge) Near() time.Duration {
	farthest := j.ranked(func(alive int) int { return alive }, j.trip)
	return j.ranked(func(int) int { return 1 }, func(l *presence.Link) time.Duration {
		if !j.passesForPrompt(j.lag(l)) {
			return farthest
		}
		return j.trip(l)
	})
}

// QuorumTrip is the round trip to the t nearest parties.
func (j *Judge) QuorumTrip() time.Duration {
	return j.ranked(func(int) int { return j.cluster.Threshold - 1 }, j.trip)
}

func (j *Judge) trip(l *presence.Link) time.Duration { return l.RoundTrip + j.host.Path(l.Peer).Delay }

// Nearer is the parties outside a lane through which its signatures would have two copies clearly sooner.
func (j *Judge) Nearer(members []ident.Peer) (others []ident.Peer) {
	takes := func(l *presence.Link) time.Duration { return j.trip(l) + max(0, j.lag(l)-timing.Slack) }
	second := func(int) int { return 1 }
	least, without := j.ranked(second, takes), j.ranked(second, func(l *presence.Link) time.Duration {
		if slices.Contains(members, l.Peer) {
			return takes(l)
		}
		return far
	})
	if least+timing.SameCost >= without {
		return nil
	}
	for _, l := range j.links.All() {
		if l.Alive(j.host.Now()) && takes(l) <= least && !slices.Contains(members, l.Peer) {
			others = append(others, l.Peer)
		}
	}
	return others
}

// Tardy reports whether this coordinator is behind, or may be falling behind. Look must then be called at every heartbeat.
func (j *Judge) Tardy() bool { return j.Felt() >= behindFrom }

// Felt is how long this coordinator's callers likely wait, less their own distance and its queue, or zero if it cannot sign.
// One that is still behind must not pass for a quick one, or all could send their callers away in turn.
func (j *Judge) Felt() time.Duration {
	if o := &j.outlook; o.behind && o.felt != 0 {
		return max(o.felt, behindFrom)
	}
	return j.outlook.felt
}
