package flight

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/coordinator/admit"
)

// Strain is how hard the cell's parties are working, as far as a coordinator can tell.
type Strain uint32

// The strains.
const (
	Easy    Strain = iota // they have room for more
	Busy                  // neither of the others
	Swamped               // requests are being shed, and the parties' queues are why
)

// The delays at the parties, for disk and cores, that divide the strains.
const easyDelay, swampedDelay = 8 * time.Millisecond, 20 * time.Millisecond

// Strain may be called from any goroutine.
func (d *Dispatcher) Strain() Strain { return Strain(d.strain.Load()) }

func (d *Dispatcher) gauge() Strain {
	var delays []time.Duration
	for peer := range d.Links.Live(d.Cluster.Everyone()) {
		delays = append(delays, d.Links.Find(peer).Beat.Delay)
	}
	if len(delays) < d.Cluster.Threshold {
		return Busy
	}
	// The slowest may just have a bad disk, and lanes avoid it.
	slices.Sort(delays)
	switch delay, level := delays[len(delays)-2], d.Calls.Level(); {
	case delay > swampedDelay && level == admit.Shedding:
		return Swamped
	case delay < easyDelay && level == admit.Calm && d.Ready():
		return Easy
	}
	return Busy
}
