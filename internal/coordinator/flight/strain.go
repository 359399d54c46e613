package flight

import (
	"time"

	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/timing"
)

// Strain is how hard the cell's parties are working, as far as a coordinator can tell.
type Strain uint32

// The strains, least first.
const (
	Easy     Strain = iota // they hardly have a queue
	Roomy                  // they have room for more
	Busy                   // none of the others
	Crowded                // calls wait for room here
	Swamped                // they have a long queue
	Stricken               // some have just been lost, under a heavy load
)

// The delays at the parties, for disk and cores, that divide the strains.
const easyDelay, roomyDelay, swampedDelay = 8 * time.Millisecond, timing.WideSpacing, timing.QueueTarget / 2

// heavyRate is a cell's requests a second from which those may be why it is slow.
const heavyRate = 1000

// Strain may be called from any goroutine.
func (d *Dispatcher) Strain() Strain { return Strain(d.strain.Load()) }

func (d *Dispatcher) gauge() Strain {
	delay, level := d.Judge.CellQueue(), d.Calls.Level()
	switch loaded := level != admit.Calm || d.cellRate() >= heavyRate; {
	case !d.Ready():
		return Busy
	case loaded && d.Judge.Outage():
		return Stricken
	case loaded && delay > swampedDelay:
		return Swamped
	case level != admit.Calm && (d.Host.Wait() > timing.Slack || d.Judge.Stalled()): // no other cell would mend that
		return Busy
	case level != admit.Calm:
		return Crowded
	case d.flights.queue < easyDelay:
		return Easy
	case delay < roomyDelay:
		return Roomy
	}
	return Busy
}
