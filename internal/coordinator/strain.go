package coordinator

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
func (c *Coordinator) Strain() Strain { return Strain(c.strain.Load()) }

func (c *Coordinator) gauge(now time.Duration) Strain {
	var delays []time.Duration
	for peer := range c.links.Live(c.cluster.Everyone()) {
		delays = append(delays, c.links.Find(peer).Beat.Delay)
	}
	if len(delays) < c.cluster.Threshold {
		return Busy
	}
	// The slowest may just have a bad disk, and lanes avoid it.
	slices.Sort(delays)
	switch delay, level := delays[len(delays)-2], c.level(now); {
	case delay > swampedDelay && level == admit.Shedding:
		return Swamped
	case delay < easyDelay && level == admit.Calm && c.Ready():
		return Easy
	}
	return Busy
}
