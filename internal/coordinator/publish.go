package coordinator

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/wire"
)

// publishBatches is how many batches' results travel together under load.
const publishBatches = 5

// outbox is chosen signatures that the seats have yet to be told of. If they
// never are, a takeover finds the same signature in their votes.
type outbox struct {
	chosen []wire.Choice
	dueAt  time.Duration
}

// publish sends the outbox to every party, if it is overdue by the given time.
// The best moment is just after a batch is answered: sent with the next one,
// results would hold it up. A party without the seat ignores them.
func (c *Coordinator) publish(overdue time.Duration) {
	o, now := &c.outbox, c.host.Now()
	if len(o.chosen) == 0 || now < o.dueAt+overdue {
		return
	}
	if spacing := c.flights.spacing; spacing > 0 {
		o.dueAt = host.Next(now, publishBatches*spacing)
	}
	for chosen := range slices.Chunk(o.chosen, wire.MaxBatch) {
		m := &wire.Publish{Chosen: chosen}
		for _, l := range c.links.All() {
			if l.Alive(now) {
				c.host.Send(l.Peer, m)
			}
		}
	}
	o.chosen = nil
}
