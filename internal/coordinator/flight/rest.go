package flight

import (
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
)

// tendRest begins or ends a rest, in which the parties send few heartbeats (presence/rest.go).
func (d *Dispatcher) tendRest() {
	if d.Calls.InFlight() == 0 && !d.restless() {
		d.Links.Rest()
	}
	d.MindRest()
}

// restless reports whether there is reason to watch the parties with no call under way.
func (d *Dispatcher) restless() bool { return d.Calls.Rate() >= briskRate || d.Links.Warned() }

// MindRest ends a rest if need be. A call that is over within one sweep is not worth the beats.
func (d *Dispatcher) MindRest() {
	if !d.Links.Resting() {
		return
	}
	now := d.Host.Now()
	switch {
	case d.Calls.InFlight() == 0:
		d.rouseAt = 0
	case d.rouseAt == 0:
		d.rouseAt = max(now+timing.Spacing-time.Duration(d.expected.Load()), 1)
	}
	if d.rouseAt != 0 && now >= d.rouseAt || d.restless() {
		d.Links.Rouse()
	}
}
