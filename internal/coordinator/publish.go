package coordinator

import (
	"time"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// publishBatches is how many batches' results travel together under load.
const publishBatches = 4

// outbox is verified signatures that the seats have yet to be told of. If they
// never are, a takeover finds the same signature in the shares that they keep.
type outbox struct {
	requests []*request
	outcomes []wire.Outcome
	dueAt    time.Duration
}

func (o *outbox) add(r *request, signature frost.Signature) {
	o.requests = append(o.requests, r)
	o.outcomes = append(o.outcomes, wire.Outcome{Subject: r.subject(), MessageHash: r.call.MessageHash, Signature: signature})
}

// publish sends the outbox to every party, if it is overdue by the given time.
// The best moment is just after a batch is answered: sent with the next one,
// results would hold it up. A party without the seat ignores them.
func (c *Coordinator) publish(overdue time.Duration) {
	o, now := &c.outbox, c.host.Now()
	if len(o.requests) == 0 || now < o.dueAt+overdue && len(o.requests) < wire.MaxBatch {
		return
	}
	if spacing := c.flights.spacing; spacing > 0 {
		o.dueAt = host.Next(now, publishBatches*spacing)
	}
	for start := 0; start < len(o.requests); start += wire.MaxBatch {
		m := &wire.Publish{Outcomes: o.outcomes[start:min(start+wire.MaxBatch, len(o.outcomes))]}
		for _, l := range c.links.All() {
			if !l.Alive(now) {
				continue
			}
			for i := range m.Outcomes {
				m.Outcomes[i].Tag = o.requests[start+i].call.Tags[l.Peer.Party-1]
			}
			c.host.Send(l.Peer, m)
		}
	}
	clear(o.requests)
	o.requests, o.outcomes = o.requests[:0], o.outcomes[:0]
}
