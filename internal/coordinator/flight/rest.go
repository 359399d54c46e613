package flight

import (
	"time"

	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/timing"
)

// A coordinator that takes turns in a crowd rests under load too. Replies show that its lane is there, and the
// parties warn it of one another's failures. So it needs their beats only once replies fail to come (journal/rounds.md).

// tendRest lets the parties send few heartbeats while calls are few, and none is under way. A failure is then
// noticed a little later, so a handful of coordinators, whose beats cost next to nothing, rest only in others' cells.
func (d *Dispatcher) tendRest() {
	switch {
	case !d.Standby && d.Coordinators() <= handful:
		d.Links.Rouse()
	case d.takesTurns() && !d.Judge.Shaken():
		d.Links.Rest()
	case d.Calls.InFlight() == 0 && d.Calls.Rate() < briskRate:
		d.Links.Rest()
		d.rouseAt = 0
	}
}

// Heard notes that a party has replied to something.
func (d *Dispatcher) Heard() { d.flights.heardAt = d.Host.Now() }

// awaiting reports whether some call is with the parties.
func (d *Dispatcher) awaiting() bool { return d.Calls.InFlight() > d.Calls.Waiting() }

// takesTurns reports whether it is one of a crowd on near lanes, and the parties are no slower to reply than batches take.
func (d *Dispatcher) takesTurns() bool {
	f, now := &d.flights, d.Host.Now()
	unanswered := d.awaiting() && now-f.heardAt > min(f.longest(), timing.WideSpacing)+timing.Slack
	return f.spacing > timing.Heartbeat && now < f.lastAt+beatsKept*f.spacing && !unanswered && d.Calls.Level() == admit.Calm
}

// Routine reports whether it takes its turns and all is well, so that Tick may wait for timing.Doze.
func (d *Dispatcher) Routine() bool { return d.takesTurns() && d.calm() }

func (d *Dispatcher) calm() bool {
	leasing := d.lanes.short && d.lanes.idleAt < d.Host.Now()+timing.Doze
	return d.Links.Calm() && d.Ready() && !d.Judge.Tardy() && !leasing
}

// Idle reports whether Tick has nothing to do for timing.Doze, unless something happens meanwhile.
func (d *Dispatcher) Idle() bool {
	return d.calm() && !d.Calls.Busy() && len(d.flights.list) == 0
}

// endRest asks for them again once a call is at stake. One that ends within a sweep is not worth the beats.
func (d *Dispatcher) endRest() {
	if !d.awaiting() {
		d.Heard() // nothing is owed
	}
	if d.Calls.InFlight() == 0 || d.takesTurns() {
		d.rouseAt = 0
		return
	}
	now := d.Host.Now()
	if d.rouseAt == 0 {
		d.rouseAt = max(now+timing.Spacing-time.Duration(d.expected.Load()), 1)
	}
	if d.Links.Resting() && (now >= d.rouseAt || d.Calls.Rate() >= briskRate) {
		d.Links.Rouse()
	}
}
