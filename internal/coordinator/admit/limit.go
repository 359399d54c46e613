package admit

import (
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
)

const (
	// Least is the smallest limit. It is also what a small batch weighs, whose packets, wakes and syncs cost as much as so many calls.
	Least = 32
	// Each limit adds step to what its calls show, so all that meet one queue come to the same rate.
	step = 24
	// A round of calls moves the limit by gain, and shows at most growth times its own size.
	gain, growth = 0.75, 3
	// A limit that calls press keeps no more room than spare times their company.
	spare = 1.25
	// A load is a flood from floodFrom times the usual one, and in full from floodAt. Each round forgets a part of the usual one.
	floodFrom, floodAt, forgetting = 1.15, 1.5, 0.01
	// A flood keeps at most mostQueued in the queue, as in FAST TCP. All meet the same one, so whoever gets most gives way first.
	mostQueued = 800
	// A load that is left so little company for a second, while its servers are idle, is no flood and has met a floor.
	starved = 5 * Least
	// A door that is offered more than modestRate is the less lenient.
	modestRate = 7500
	// A wait of queueFrom is a queue, until it has halved.
	queueFrom = timing.Promise / 5
	// A failover may bring twice the calls, on a longer lane, and a round's backlog.
	inherited = 3
	// After so long without a sample, a limit is idle.
	idleAfter = time.Second
)

// Limit bounds the weight of the calls that are past a door, from their first step to their answer. An overload
// then waits at the door, where it is refused before any work. The zero value is at rest. See journal/one-limit.md.
//
// By Little's law, a call's company and its time show the limit that would have met the aim. The limit
// rises toward that at once. It falls only while every call is late, since a stall delays some and a queue all.
type Limit struct {
	size          float64
	held, resting int

	offered, answered presence.Fading
	usual             float64 // the most that has lately been answered in a second, with no wait at the door

	wait      time.Duration // of recent calls, beyond their trips
	floor     time.Duration // the part of that which fewer calls did not shorten
	queued    bool
	lateSince time.Duration // for every call, or zero
	fullest   Sample        // of those calls
	fedAt     time.Duration // when the door last was not shedding, or a call had more company than starved, or servers that were not idle
	// These are when the door was last calm, when a call last met less than a flood's queue, and when one met next to none.
	calmAt, shortAt, drainedAt time.Duration

	// These are times until which it is not idle, is pressed, and knows better than to rest.
	busyUntil, pressedUntil, knownUntil time.Duration
}

// Sample is what some calls show of the load. One that was slow for a reason of its own, or of its key or client, shows nothing (rule 45).
type Sample struct {
	Weight  int
	Company int           // what Held was once they were past the door
	Took    time.Duration // from then to their answer, which may be that time has run out
	Trips   time.Duration // the part of that which is no wait
	Detour  time.Duration // the part of Trips that the nearest parties would have saved
	Busy    bool          // those who served them report a queue, so no wait is a floor
	Idle    bool          // they report next to none
	// Intruding says that they are part of a leap beside other clients' calls, which must not raise the limit.
	Intruding bool
}

func (s Sample) wait() time.Duration { return max(s.Took-s.Trips, 0) }

// aim is how long the calls should have taken, where so many are answered in a second.
// A lenient one is for a delay that is more likely a busy host's, which no refusal would shorten.
func (s Sample) aim(rate, leniency float64) time.Duration {
	nearest := s.Trips - s.Detour
	queue := min(max(time.Duration(mostQueued/max(rate, 1)*float64(time.Second)), timing.Spacing), timing.ShortQueue)
	short := max(min(s.Trips+queue, timing.TwoTrips), nearest+queue, s.Trips+queue/2) // a detour leaves less time to wait
	long := max(timing.TwoTrips, nearest+timing.LongQueue, short)
	return short + time.Duration(leniency*float64(long-short))
}

// Size is the weight that may be past the door. It is the resting one unless calls have lately shown another.
func (l *Limit) Size(now time.Duration, resting int) int {
	if now >= l.busyUntil {
		l.wait, l.floor, l.queued, l.lateSince, l.knownUntil, l.fedAt = 0, 0, false, 0, 0, now
	}
	if l.resting = resting; now >= l.knownUntil {
		l.size = float64(resting)
	}
	return max(int(l.size), Least)
}

// Lump is the most of a limit to send while calls wait for room, so long after the last, where a call takes a round.
// Answers come in lumps. If each were replaced at once, all calls would travel together, and the parties idle in between.
func Lump(limit int, since, round time.Duration) int {
	return max(int(1.5*float64(limit)*float64(min(since, timing.Heartbeat))/float64(max(round, timing.Spacing))), 2*Least)
}

// Offer counts calls that come to the door.
func (l *Limit) Offer(now time.Duration, weight int) {
	l.offered.HalfLife, l.answered.HalfLife = timing.Promise/2, timing.Promise
	l.offered.Add(now, float64(weight))
}

// Enter counts calls that pass the door. Leave must follow.
func (l *Limit) Enter(weight int) { l.held += weight }

// Leave frees their room.
func (l *Limit) Leave(weight int) { l.held -= weight }

// Held is the weight that is past the door.
func (l *Limit) Held() int { return l.held }

// Pressed reports whether a queue has just made the limit fall.
func (l *Limit) Pressed(now time.Duration) bool { return now < l.pressedUntil }

// Queued reports whether calls meet a queue past the door.
func (l *Limit) Queued(now time.Duration) bool { return l.queued && now < l.busyUntil }

// Wait is how much longer than their trips calls have lately taken.
func (l *Limit) Wait() time.Duration { return l.wait }

// Failover is Size while other doors' callers come here. Their calls and their backlog are no flood.
func (l *Limit) Failover(now time.Duration, resting int) int {
	l.Offer(now, 0) // there may have been none
	l.usual = max(l.usual, l.offered.PerSecond(now))
	if l.Pressed(now) {
		return l.Size(now, resting)
	}
	return max(l.Size(now, resting), inherited*resting)
}

// Observe learns from calls that are about to leave, while the door is at the given level.
func (l *Limit) Observe(now time.Duration, s Sample, door Level) {
	part := min(float64(s.Weight)/float64(max(s.Company, Least)), 1) // a lone call is no round
	l.busyUntil, l.floor = now+idleAfter, min(l.floor, s.wait())
	if s.Busy {
		l.floor = 0
	}
	l.wait += time.Duration(float64(s.wait()-l.wait) * part)
	if s.Company > starved || !s.Idle || door != Shedding {
		l.fedAt = now
	} else if now-l.fedAt >= idleAfter {
		l.fedAt, l.floor, l.usual, l.size = now, s.wait(), l.offered.PerSecond(now), max(l.size, float64(l.resting))
	}
	queue := l.wait-l.floor > queueFrom
	l.queued = queue || l.queued && l.wait-l.floor > queueFrom/2

	l.answered.Add(now, float64(s.Weight))
	flood, offered, rate := 0.0, l.offered.PerSecond(now), l.answered.PerSecond(now)
	switch {
	case l.fits(now, s, door, rate):
		l.usual = max(l.usual*(1-forgetting*part), rate)
	case door == Shedding:
		flood = min(max(offered/max(l.usual, 1)-floodFrom, 0)/(floodAt-floodFrom), 1)
	}
	ratio := min(((1-flood)*float64(l.floor)+float64(s.aim(rate, (1-flood)*min(modestRate/offered, 1))))/float64(max(s.Took, 1)), growth)
	shown := float64(s.Company)*ratio + step
	late := shown < float64(s.Company)
	if !late {
		l.lateSince = 0
	} else if l.lateSince == 0 {
		l.lateSince, l.fullest = now, s
	}
	company := float64(max(s.Company, l.held)) // the first calls of a leap had little
	switch {
	case late && (flood > 0 || now-l.lateSince >= timing.Heartbeat):
		l.size, l.pressedUntil = min(l.size, company*spare), now+idleAfter
		if flood == 0 && l.findsFloor(s) {
			l.floor, l.size = s.wait(), max(l.size, l.usual*s.Took.Seconds())
			return
		}
	case s.Intruding, shown <= l.size && (late || !queue):
		return
	}
	if shown < l.size {
		shown = min(company*ratio+step, l.size)
	}
	l.size += (shown - l.size) * min(gain*part/min(ratio, 1), 1) // a long round counts as several
	if late || queue || int(shown) > l.resting {
		l.knownUntil = now + timing.Calm
	}
}

// fits reports whether the load is one that can be served: the door is calm, or no queue stands behind it. Its waits are then
// a stall's or a loss's. If they made it a flood, the door would shed for good, and never learn that it is usual.
func (l *Limit) fits(now time.Duration, s Sample, door Level, rate float64) bool {
	if door == Calm {
		l.calmAt = now
		return true
	}
	if queue := s.aim(rate, 0) - s.Trips; s.Busy {
		l.drainedAt = 0
	} else if s.wait() < queue {
		if l.shortAt = now; s.Idle && 3*s.wait() < queue && now-l.calmAt > idleAfter { // a flood's first calls meet none, nor do those after its first cut
			l.drainedAt = now
		}
	}
	return l.drainedAt > 0 && now-l.drainedAt < 2*idleAfter && now-l.shortAt < timing.Promise
}

// Refused learns that those who serve the calls have had no room for some.
func (l *Limit) Refused(now time.Duration, company int) {
	l.size = min(l.size, float64(company)/2)
	l.busyUntil, l.pressedUntil, l.knownUntil = now+idleAfter, now+idleAfter, now+timing.Calm
}

// findsFloor reports whether a late call's wait is no queue's, since half the company has hardly shortened it.
func (l *Limit) findsFloor(s Sample) bool {
	if s.Company >= l.fullest.Company {
		l.fullest = s
	}
	return !s.Busy && 2*s.Company <= l.fullest.Company && s.wait() > max(l.fullest.wait()*3/4, timing.LongQueue) && s.Took < timing.Hopeless
}
