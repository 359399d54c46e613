package flight

import (
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
)

// tendRest lets the parties send few heartbeats while calls are few, and none is under way. A failure is then
// noticed a little later, so a handful of coordinators, whose beats cost next to nothing, rest only in others' cells.
func (d *Dispatcher) tendRest() {
	switch {
	case !d.Standby && d.Coordinators() <= handful:
		d.Links.Rouse()
	case d.Calls.InFlight() == 0 && d.Calls.Rate() < briskRate:
		d.Links.Rest()
		d.rouseAt = 0
	}
}

// Idle reports whether Tick has nothing to do for timing.Doze, unless something happens meanwhile.
func (d *Dispatcher) Idle() bool {
	leasing := d.lanes.short && d.lanes.idleAt < d.Host.Now()+timing.Doze
	return d.Links.Calm() && d.Ready() && !d.Judge.Tardy() && !leasing && !d.Calls.Busy() && len(d.flights.list) == 0
}

// endRest asks for them again once a call is at stake. One that ends within a sweep is not worth the beats.
func (d *Dispatcher) endRest() {
	if d.Calls.InFlight() == 0 {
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
