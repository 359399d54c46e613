package flight

import (
	"time"

	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/timing"
)

// This file applies the door's limit. Sizes are in weight: one for each request, and one more for each KiB.
const (
	// At rest, the coordinators that are sending have room for restingCell a second, and each for restingRate at most. That is room for a leap.
	restingCell, restingRate = 60000, 12000
	// handfulOfCalls may be sent, and hedged, while nothing is being signed.
	handfulOfCalls = 512
)

func resting(senders int, trips time.Duration) int {
	return int(float64(min(restingCell/max(senders, 1), restingRate)) * (trips + timing.ShortQueue*3/4).Seconds())
}

// limit is the weight that may be past the door.
func (d *Dispatcher) limit(now time.Duration) int {
	l, rest := &d.Calls.Limit, resting(d.senders(), d.flights.trips)
	size := l.Size(now, rest)
	if d.failingOver(now) {
		size = l.Failover(now, rest)
	}
	if d.intruding(now) {
		size = size * 2 / 3
	}
	// No batch can end until a party wakes. Many would only stand between it and the calls that are then still in time.
	if now-d.flights.strandedAt < timing.WideSpacing {
		size = min(size, handfulOfCalls)
	}
	return size
}

// intruding reports whether a leap is beside other clients' calls. They would meet its first queue, which is its longest.
func (d *Dispatcher) intruding(now time.Duration) bool {
	return d.picker.Surging(now) && d.Calls.Shared() && !d.failingOver(now)
}

// leaping reports whether the load has just leapt. The door shows that before any rate does, but a stall or a failover fills it too.
func (d *Dispatcher) leaping(now time.Duration) bool {
	usual := d.flights.rate.PerSecond(now) * timing.Heartbeat.Seconds()
	clump := float64(d.Calls.Waiting()-maxBatch/2) > usual && !d.Judge.StalledSince(d.flights.lastAt)
	return (clump || d.picker.Surging(now)) && !d.failingOver(now)
}

// room is the weight that may pass the door now.
func (d *Dispatcher) room(now time.Duration, limit int) int {
	calls, f := d.Calls, &d.flights
	room := limit - max(calls.Limit.Held(), f.load) // a batch whose calls have been refused is still with the parties
	wait, leap := calls.Limit.Wait(), d.leaping(now)
	if leap { // the longer its trips, the later its queue shows
		wait = max(wait, min(2*f.trips, timing.ShortQueue))
	}
	if leap || calls.Level() != admit.Calm {
		room = min(room, admit.Lump(limit, now-f.lastAt, f.trips+wait))
	}
	// The limit would learn of a party's long queue only once the late calls are answered, a backlog later.
	if f.queue > timing.QueueTarget*3/2 {
		room = 0
	}
	// The batches that fill it may have been lost. Once no call waits for them, only another can tell.
	if room <= 0 && calls.InFlight() == calls.Waiting() {
		return admit.Least
	}
	// Batches would shrink to nothing if they took whatever room there is.
	if room < min(calls.Waiting(), max(limit/16, admit.Least/2), maxBatch/2) {
		return 0
	}
	return room
}

// pressure is the door's level, or Crowded if a queue or a leap may be starving the parties. They would pass for dead.
func (d *Dispatcher) pressure(now time.Duration) admit.Level {
	f, level := &d.flights, d.Calls.Level()
	if alive := d.Judge.Alive().Len(); alive != f.alive {
		if alive < f.alive {
			f.lostUntil = now + timing.Burst
		}
		f.alive = alive
	}
	if !d.Judge.Shaken() || level == admit.Shedding { // a failover brings a queue and a leap of its own
		leap := d.picker.Surging(now) || d.Calls.Rate() > 2*f.rate.PerSecond(now)+briskRate
		f.starving = leap || d.Calls.Thrifty()
	}
	if f.starving {
		return max(level, admit.Crowded)
	}
	return level
}

// failingOver reports whether parties have just died, or have fallen silent while no load explained that.
func (d *Dispatcher) failingOver(now time.Duration) bool {
	return now < d.flights.lostUntil || d.Judge.Shaken() && !d.flights.starving
}

// mayHedge allows as many hedges as a failover takes, and few while a queue is why batches are late.
// The parties still work on a batch that is hedged, so more would make all batches late.
func (f *flights) mayHedge(now time.Duration, queued bool) bool {
	budget := handfulOfCalls + f.signed.Value(now)/2
	if queued {
		budget /= 8
	}
	return f.hedged.Value(now) < budget
}
