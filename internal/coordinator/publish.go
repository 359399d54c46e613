package coordinator

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// publishBatches is how many batches' results travel together under load.
	publishBatches = 4
	// maxUnsent is the most bytes waiting for a link that one dispatch explains.
	maxUnsent = 512 << 10
)

// outbox is verified signatures that the seats have yet to be told of. If they
// never are, a takeover finds the same signature in the shares that they keep.
type outbox struct {
	parcels []parcel
	count   int
	dueAt   time.Duration
	whole   []wire.Outcome // scratch
}

// parcel is the signatures of one batch, or one that a takeover rebuilt.
type parcel struct {
	requests   []*request
	signatures []frost.Signature
	lane       *lane // whose members need only the sums; nil after a takeover
	sums       wire.Sums
}

func (o *outbox) add(p parcel) {
	if len(p.requests) > 0 {
		o.parcels, o.count = append(o.parcels, p), o.count+len(p.requests)
	}
}

func newParcel(b *batch, size int) parcel {
	return parcel{
		requests: make([]*request, 0, size), signatures: make([]frost.Signature, 0, size), lane: b.lane,
		sums: wire.Sums{Ticket: b.ticket, Signed: wire.NewBits(len(b.requests)), Sums: make([]frost.Share, 0, size)},
	}
}

// put adds the signature of the batch's request at the index. Indexes must rise.
func (p *parcel) put(index int, r *request, signature frost.Signature) {
	p.requests, p.signatures = append(p.requests, r), append(p.signatures, signature)
	p.sums.Signed.Set(index)
	p.sums.Sums = append(p.sums.Sums, frost.Share(signature[len(frost.Share{}):]))
}

// publish sends the outbox to every party, if it is overdue by the given time.
// The best moment is just after a batch is answered: sent with the next one,
// results would hold it up. A party without the seat ignores them.
func (c *Coordinator) publish(overdue time.Duration) {
	o, now := &c.outbox, c.host.Now()
	if o.count == 0 || now < o.dueAt+overdue && o.count < wire.MaxBatch/2 {
		return
	}
	if spacing := c.flights.spacing; spacing > 0 {
		o.dueAt = host.Next(now, publishBatches*spacing)
	}
	for parcels := o.parcels; len(parcels) > 0; {
		n, size := 1, len(parcels[0].requests)
		for n < len(parcels) && size+len(parcels[n].requests) <= wire.MaxBatch {
			n, size = n+1, size+len(parcels[n].requests)
		}
		for _, l := range c.links.All() {
			if !l.Alive(now) {
				continue
			}
			behind := c.picker.InOutage() && c.picker.Silent(l.Lag(now)) || c.host.Path(l.Peer).Unsent > maxUnsent
			if m := o.message(l.Peer, parcels[:n], behind); len(m.Sums)+len(m.Outcomes) > 0 {
				c.host.Send(l.Peer, m)
			}
		}
		parcels = parcels[n:]
	}
	o.parcels, o.count = slices.Delete(o.parcels, 0, len(o.parcels)), 0
}

// message is valid until the next call. A party that has likely died, or whose link is behind,
// hears only of what it signed. Otherwise, the less it were used the more it would be
// sent, and it would never catch up.
func (o *outbox) message(to ident.Peer, parcels []parcel, behind bool) *wire.Publish {
	m := &wire.Publish{Outcomes: o.whole[:0]}
	for i := range parcels {
		p := &parcels[i]
		if p.lane != nil && p.lane.member(to) >= 0 {
			m.Sums = append(m.Sums, p.sums)
			continue
		}
		if behind && p.lane != nil {
			continue
		}
		for j, r := range p.requests {
			m.Outcomes = append(m.Outcomes, wire.Outcome{
				Subject: r.subject(), MessageHash: r.call.MessageHash, Signature: p.signatures[j], Tag: r.call.Tags[to.Party-1],
			})
		}
	}
	o.whole = m.Outcomes
	return m
}
