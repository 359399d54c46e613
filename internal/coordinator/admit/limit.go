package admit

import (
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
)

const (
	// Least is the smallest limit. It is also what a small batch weighs, whose packets, wakes and syncs cost as much as so many calls.
	Least = 32
	// Each limit adds step to what its calls show, so all that meet one queue come to the same rate, as in FAST TCP.
	step = 24
	// A round of calls moves the limit by gain, and shows at most growth times its own size.
	gain, growth = 0.5, 3
	// A flood is from floodFrom times the most that has lately been answered, and in full from floodAt.
	floodFrom, floodAt = 1.25, 1.75
	// After so long without a sample, a limit is idle.
	idleAfter = time.Second
)

// Limit bounds the weight of the calls that are past a door, from their first step to their answer. An overload
// then waits at the door, where it is refused before any work. The zero value is at rest.
//
// By Little's law, a call's company and its time show the limit that would have met the aim. The limit
// rises toward that at once. It falls only while every call is late, since a stall delays some and a queue all.
type Limit struct {
	size float64
	held int

	offered, answered presence.Fading
	best              presence.Fading // the most that was answered in a second

	wait      time.Duration // of recent calls, beyond their trips
	floor     time.Duration // the part of that which fewer calls did not shorten
	queued    bool
	lateSince time.Duration // for every call, or zero
	fullest   Sample        // of those calls

	// These are times until which it is not idle, is pressed, and knows better than to rest.
	busyUntil, pressedUntil, knownUntil time.Duration
}

// Sample is what some calls show of the load. One that was slow for a reason of its own, or of its key or client, shows nothing (rule 45).
type Sample struct {
	Weight  int
	Company int           // what Held was once they were past the door
	Took    time.Duration // from then to their answer, which may be that time has run out
	Trips   time.Duration // the part of that which no load causes
}

func (s Sample) wait() time.Duration { return max(s.Took-s.Trips, 0) }

// Size is the weight that may be past the door. It is the resting one unless calls have lately shown another.
func (l *Limit) Size(now time.Duration, resting int) int {
	if now >= l.busyUntil {
		l.wait, l.floor, l.queued, l.lateSince, l.knownUntil = 0, 0, false, 0, 0
	}
	if now >= l.knownUntil {
		l.size = float64(resting)
	}
	return max(int(l.size), Least)
}

// Offer counts calls that come to the door.
func (l *Limit) Offer(now time.Duration, weight int) {
	l.offered.HalfLife, l.answered.HalfLife, l.best.HalfLife = timing.Promise/2, timing.Promise, 2*timing.Calm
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

// Observe learns from calls that are about to leave, while the door is at the given level.
func (l *Limit) Observe(now time.Duration, s Sample, door Level) {
	l.answered.Add(now, float64(s.Weight))
	l.best.Add(now, max(l.answered.PerSecond(now)-l.best.Value(now), 0))
	part := min(float64(s.Weight)/float64(s.Company), 1)
	l.busyUntil, l.floor = now+idleAfter, min(l.floor, s.wait())
	l.wait += time.Duration(float64(s.wait()-l.wait) * part)
	l.queued = l.wait-l.floor > timing.ShortQueue*3/4 || l.queued && l.wait-l.floor > timing.ShortQueue/3

	// A load that has lately been served may wait longer. Its delay is more likely a busy host's, which no refusal would shorten.
	flood := 0.0
	if door != Calm {
		flood = min(max(l.offered.PerSecond(now)/l.best.Value(now)-floodFrom, 0)/(floodAt-floodFrom), 1)
	}
	long := max(timing.LongQueue, timing.TwoTrips-s.Trips)
	aim := s.Trips + l.floor + long - time.Duration(flood*float64(long-timing.ShortQueue))
	ratio := min(float64(aim)/float64(max(s.Took, 1)), growth)
	shown := float64(s.Company)*ratio + step
	if shown >= float64(s.Company) {
		if l.lateSince = 0; shown > l.size {
			l.move(now, shown, part)
		}
		return
	}
	if l.lateSince == 0 {
		l.lateSince, l.fullest = now, s
	}
	if flood == 0 && now-l.lateSince < timing.Heartbeat {
		return
	}
	if s.Company >= l.fullest.Company {
		l.fullest = s
	} else if flood == 0 && 2*s.Company <= l.fullest.Company && s.wait() > l.fullest.wait()*3/4 && s.Took < timing.Hopeless {
		l.floor = s.wait()
	}
	company := float64(max(s.Company, l.held)) // the first calls of a leap had little
	l.size, l.pressedUntil = min(l.size, company), now+idleAfter
	l.move(now, min(company*ratio+step, l.size), min(part/ratio, 1/gain))
}

func (l *Limit) move(now time.Duration, to, part float64) {
	l.size += (to - l.size) * gain * part
	l.knownUntil = now + timing.Calm
}
