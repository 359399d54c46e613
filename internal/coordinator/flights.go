package coordinator

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/protocol/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// A batch is hedged as soon as its lane looks hedgeGap worse than another.
	hedgeGap = 70 * time.Millisecond
	// Otherwise it gets patienceFloor more than batches have lately needed.
	patienceFloor = 80 * time.Millisecond
	maxPatience   = 600 * time.Millisecond
	// maxHedged is the weight that one sweep hedges. Sending much more again would
	// take so long that the other batches looked overdue too.
	maxHedged = 2048
)

// flights is the batches that are with the parties.
type flights struct {
	byTicket map[wire.Ticket]*batch
	list     []*batch // oldest first
	load     int      // the weight in list, or being verified
	lastLane *lane
	spacing  time.Duration
	nextAt   time.Duration
	rate     presence.Fading

	window window

	latency, deviation time.Duration
	// hedged counts recent hedges. Past the window they stop, since overload
	// would otherwise abandon every attempt.
	hedged presence.Fading
}

func newFlights() flights {
	return flights{
		byTicket: map[wire.Ticket]*batch{}, window: newWindow(),
		rate: presence.Fading{HalfLife: 300 * time.Millisecond}, hedged: presence.Fading{HalfLife: time.Second},
	}
}

func (f *flights) add(b *batch, now time.Duration) {
	f.byTicket[b.ticket], f.list = b, append(f.list, b)
	f.load += b.weight
	f.window.open(b)
	f.rate.Add(now, float64(len(b.requests)))
}

// remove stops listening for a batch's shares.
func (f *flights) remove(b *batch) {
	delete(f.byTicket, b.ticket)
	f.list = slices.DeleteFunc(f.list, func(o *batch) bool { return o == b })
}

// observe adjusts the window and the patience to the time that a batch took.
func (f *flights) observe(b *batch, now time.Duration, level admit.Level) {
	took := now - b.sentAt
	f.deviation += (max(took-f.latency, f.latency-took) - f.deviation) / 4
	f.latency += (took - f.latency) / 8
	f.window.observe(b, took, now, level)
}

// hedge abandons the batches that another lane would finish sooner (rule 12).
func (c *Coordinator) hedge(now time.Duration) {
	f, futile := &c.flights, c.punctual(now) < c.cluster.Threshold
	hedged := 0
	for _, b := range slices.Clone(f.list) {
		age := now - b.sentAt
		patience := min((max(b.lane.expected*3/2, f.latency+4*f.deviation)+patienceFloor)<<min(b.attempts-1, 2), maxPatience)
		switch {
		case b.orphaned(now):
		case age >= deadline:
			f.observe(b, now, c.level(now))
			c.fail(b.lane)
		case futile || hedged >= maxHedged || f.hedged.Value(now) > 2*f.window.size || age < b.lane.network:
			continue
		case age > patience:
			f.observe(b, now, c.level(now))
			c.fail(b.lane)
			if b.replied > 0 && b.lane.unheard <= damningLag {
				c.begrudge(b.missing(), hedgeGap)
			}
		case c.level(now) >= admit.Crowded || !c.outrun(b, now):
			continue
		}
		hedged += b.weight
		f.hedged.Add(now, float64(b.weight))
		c.totals.HedgesTotal += uint64(len(b.requests))
		c.abandon(b)
	}
}

// punctual counts the links whose beats are on time. With fewer than a lane's
// worth, the delay is most likely here, and the shares are already on their way.
func (c *Coordinator) punctual(now time.Duration) (n int) {
	for _, l := range c.links.All() {
		if l.Alive(now) && l.Lag(now) < hedgeGap/2 {
			n++
		}
	}
	return n
}

// orphaned reports whether a member that has yet to reply is gone.
func (b *batch) orphaned(now time.Duration) bool {
	for i, m := range b.lane.members {
		if b.replies[i] == nil && !m.link.Alive(now) {
			return true
		}
	}
	return false
}

// outrun reports whether the batch's lane has come to look much worse than another.
func (c *Coordinator) outrun(b *batch, now time.Duration) bool {
	if !b.lane.formed(now) {
		return false // the member that left has replied, so the rest may yet
	}
	cost, r := c.cost(b.lane, now), b.requests[0]
	if cost < b.cost+hedgeGap/2 {
		return false
	}
	best := c.bestLane(r.stamp, r.allowed&^r.objectors)
	return best != nil && cost > c.cost(best, now)*3/2+hedgeGap
}

// abandon gives a batch up, and tries its requests again.
func (c *Coordinator) abandon(b *batch) {
	c.flights.remove(b)
	c.flights.load -= b.weight
	for _, r := range b.requests {
		c.again(r)
	}
}
