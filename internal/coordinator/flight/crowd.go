package flight

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
)

// A party takes in batches one at a time, and each costs it as much as several requests do. So above
// many senders, small batches are timing.WideSpacing apart, and above presence.Crowd a whole heartbeat.
// A hundred coordinators then send about 2,000 a second. See journal/many-coordinators.md.
const many = 16

// pacedFrom is the requests a second from which one of a crowd asks its callers to send on the beat. Waking
// for each call is then most of its work. Fewer could be from a few callers that have begun to wait in turn.
const pacedFrom = 150

// takeTurns widens the spacing accordingly. It never makes a call wait that would find no company.
func (d *Dispatcher) takeTurns() {
	f := &d.flights
	f.phase = 0
	rate := d.Calls.Rate()
	if rate >= busyRate || d.Calls.InTurn() {
		return
	}
	switch senders := d.senders(); {
	case senders > presence.Crowd && rate*timing.Heartbeat.Seconds() >= 1:
		f.spacing = timing.Heartbeat
		f.phase = time.Duration(d.Number) * timing.Spacing % timing.Heartbeat // a third of them on each usual beat
		if rate >= pacedFrom {
			f.pace = timing.Spacing
		}
	case senders > many && rate*timing.WideSpacing.Seconds() >= 1:
		f.spacing = timing.WideSpacing
	}
}

// senderLoad is about the requests a second that cost a party's step what one sender's batches do.
const senderLoad = 200

// load is the rate by which lanes are picked. Each of a crowd is light, but together they swamp one lane as a heavy one does.
func (d *Dispatcher) load() float64 {
	senders := d.senders()
	if senders <= presence.Crowd {
		return d.Calls.Rate()
	}
	return max(d.Calls.Rate(), float64(senders*senderLoad))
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
