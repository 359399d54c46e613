package flight

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/gx"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
)

// takeTurns spaces small batches more widely while many coordinators send them.
func (d *Dispatcher) takeTurns() {
	f := &d.flights
	f.phase = 0
	rate := d.Calls.Rate()
	if rate >= busyRate || d.Calls.InTurn() {
		return
	}
	switch senders := d.senders(); {
	case senders > gx.Turns && rate*timing.Heartbeat.Seconds() >= 1:
		f.spacing = timing.Heartbeat
		f.phase = time.Duration(d.Number) * timing.Spacing % timing.Heartbeat
	case senders > gx.Wide && rate*timing.WideSpacing.Seconds() >= 1:
		f.spacing = timing.WideSpacing
	}
}

// senders is how many coordinators are sending work, by the word of t parties.
func (d *Dispatcher) senders() int {
	var counts [ident.MaxParties]int
	for peer := range d.Links.Live(d.Cluster.Everyone()) {
		counts[peer.Party-1] = int(d.Links.Find(peer).Beat.Senders)
	}
	slices.Sort(counts[:])
	return counts[len(counts)-d.Cluster.Threshold]
}
