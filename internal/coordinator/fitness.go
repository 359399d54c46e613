package coordinator

import (
	"maps"
	"slices"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
)

// fitness is what can keep a cell from signing although it has lanes.
type fitness struct {
	hung, cramped atomic.Bool
	keyRuns       atomic.Uint64
	roomless      atomic.Value // the starts of the IDs of clients for which too few parties have room
}

// Hung reports whether too few of the cell's disks answer for any signature to be stored. Any goroutine may call it.
func (c *Coordinator) Hung() bool { return c.hung.Load() }

// Cramped reports whether too few of the cell's parties have room for every client. Any goroutine may call it.
func (c *Coordinator) Cramped() bool { return c.cramped.Load() }

// NoRoomFor is Cramped for one client.
func (c *Coordinator) NoRoomFor(client ident.Client) bool {
	starts, _ := c.roomless.Load().([][3]byte)
	return slices.Contains(starts, client.Start())
}

// KeyRuns is how many runs of keys t of the cell's parties have. Any goroutine may call it.
func (c *Coordinator) KeyRuns() uint64 { return c.keyRuns.Load() }

func (c *Coordinator) reviewFitness() {
	hung, sound, refusing := 0, 0, 0
	refusals := map[[3]byte]int{}
	var runs [ident.MaxParties + 1]uint64
	for _, l := range c.links.All() {
		runs[l.Peer.Party] = max(runs[l.Peer.Party], l.Beat.KeyRuns)
		switch {
		case !l.Alive(c.host.Now()):
		case l.Beat.Hung:
			hung++
		case l.Beat.Ready:
			if sound++; len(l.Beat.NoRoomFor) > 0 {
				refusing++
			}
			for _, start := range l.Beat.NoRoomFor {
				refusals[start]++
			}
		}
	}
	c.hung.Store(hung > 0 && sound < ballot.Copies)
	quorum := c.relay.History().Latest().Threshold
	c.cramped.Store(refusing > 0 && sound-refusing < quorum)
	maps.DeleteFunc(refusals, func(_ [3]byte, parties int) bool { return sound-parties >= quorum })
	c.roomless.Store(slices.Collect(maps.Keys(refusals)))
	slices.Sort(runs[:])
	c.keyRuns.Store(runs[len(runs)-quorum])
}
