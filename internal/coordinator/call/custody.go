package call

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A caller keeps a signature until it hears that t parties have stored it (rule 12). To have
// sent it is not enough: a link may lose it, or deliver it after the members have stopped
// waiting. So the parties are asked. If they never confirm it, the caller hands it over.
const (
	// A coordinator that has more than auditRate calls a second asks once in an auditPeriod.
	auditRate, auditPeriod = 20, 2 * timing.Heartbeat
	// auditFor is how long it goes on asking, at longer and longer intervals.
	auditFor = 1500 * time.Millisecond
)

// consignment is signatures under one stamp that travel to each party in one message. A
// party has all of them or none, so it is asked about one, and whether that came another way.
type consignment struct {
	sample            *Request
	calls             []*service.Call
	holders, seatless ident.PartySet
	sentAt, askAt     time.Duration
}

type custody struct {
	consignments []*consignment
	auditAt      time.Duration
}

// consign adds a signature to the consignment for its stamp, among those from the given one on.
func (t *Table) consign(r *Request, from int) {
	if r.Call.Keeper == nil {
		return
	}
	for _, c := range t.consignments[from:] {
		if c.sample.Call.ID.Stamp == r.Call.ID.Stamp {
			c.calls = append(c.calls, r.Call)
			return
		}
	}
	now := t.Host.Now()
	t.consignments = append(t.consignments, &consignment{
		sample: &Request{Call: r.Call}, calls: []*service.Call{r.Call}, sentAt: now, askAt: max(now, t.outbox.newsAt) + timing.Slack,
	})
}

// recover answers with a signature that no batch here made, which the given parties are known to have stored.
func (t *Table) recover(r *Request, signature frost.Signature, holders ident.PartySet) {
	if r.answered() {
		return
	}
	if t.succeed(r, signature); holders.Len() < t.Cluster.Threshold {
		t.consign(r, len(t.consignments))
	} else if r.Call.Keeper != nil {
		r.Call.Keeper.Stored(r.Call)
	}
}

// audit asks about the consignments that are due.
func (t *Table) audit(now time.Duration) {
	if now < t.auditAt && t.Rate() > auditRate {
		return
	}
	t.auditAt = host.Next(now, auditPeriod)
	t.consignments = slices.DeleteFunc(t.consignments, func(c *consignment) bool { return c.calls == nil || now-c.sentAt > auditFor })
	for _, c := range t.consignments {
		if t.confirm(c); c.calls != nil && now >= c.askAt {
			c.askAt = now + max(now-c.sentAt, t.Lanes.Latency())
			t.pose(c.sample, wire.Recall, 0, t.Links.Live(t.Cluster.Everyone()&^c.holders&^c.seatless)).consignment = c
		}
	}
}

// audited takes the replies so far about a consignment.
func (t *Table) audited(q *inquiry) {
	c := q.consignment
	for p := range q.holding(c.sample.Call.Signature).All() {
		if len(c.calls) == 1 || !q.findings[p].Stray() {
			c.holders = c.holders.With(p)
		}
	}
	c.seatless |= q.with(wire.Closed)
	t.confirm(c)
}

// confirm tells the callers once t parties have their signatures. For a while it waits for the
// other parties too, since a lookup by ID must still find t when some have failed.
func (t *Table) confirm(c *consignment) {
	if c.holders.Len() < t.Cluster.Threshold || t.Host.Now()-c.sentAt < auditFor/3 && t.Judge.Punctual()&^c.holders&^c.seatless != 0 {
		return
	}
	for _, call := range c.calls {
		call.Keeper.Stored(call)
	}
	c.calls = nil
}

// holding is the parties that report a signature as their result.
func (q *inquiry) holding(signature frost.Signature) (set ident.PartySet) {
	for p := range q.untried().All() {
		if q.findings[p].Result.Signature == signature {
			set = set.With(p)
		}
	}
	return set
}
