package coordinator

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/pick"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/coordinator/window"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

// flights is the batches that are with the parties.
type flights struct {
	byTicket map[wire.Ticket]*batch
	list     []*batch // oldest first
	spacing  time.Duration
	nextAt   time.Duration
	rate     presence.Fading
	window   window.Window // also counts the batches that are being verified
}

func newFlights() flights {
	return flights{byTicket: map[wire.Ticket]*batch{}, window: window.New(), rate: presence.Fading{HalfLife: timing.Promise}}
}

func (f *flights) add(b *batch, weight int, now time.Duration) {
	f.byTicket[b.ticket], f.list = b, append(f.list, b)
	b.Batch = f.window.Send(now, b.lane.Network+b.lane.diskWait, weight)
	f.rate.Add(now, float64(len(b.requests)))
}

// remove stops listening for a batch's shares.
func (f *flights) remove(b *batch) {
	delete(f.byTicket, b.ticket)
	f.list = slices.DeleteFunc(f.list, func(o *batch) bool { return o == b })
}

// observe tells the window of a batch's time. A queue that another lane avoids is no overload.
func (c *Coordinator) observe(b *batch, now time.Duration) {
	queued := b.lane.queue() > timing.QueueTarget
	if queued {
		l := c.quickestLane(now)
		queued = l == nil || l.queue() > timing.QueueTarget
	}
	c.flights.window.Observe(b.Batch, now, queued)
}

// backedUp reports whether even the quickest lane says that it is far behind. The
// window would learn that only once the late batches are back, a backlog later.
func (c *Coordinator) backedUp(now time.Duration) bool {
	if list := c.flights.list; len(list) == 0 || now-list[0].SentAt <= list[0].lane.Network+timing.QueueTarget {
		return false
	}
	l := c.quickestLane(now)
	return l != nil && l.queue() > timing.QueueTarget*3/2
}

// hedge abandons the batches that another attempt would finish sooner (rule 12).
// After a stall of this process, every link looks late until it has been read.
func (c *Coordinator) hedge(now time.Duration, stalled bool) {
	f := &c.flights
	for _, b := range slices.Clone(f.list) {
		switch age := now - b.SentAt; {
		case b.orphaned(now):
		case age >= timing.ContestedDeadline:
			c.overdue(b, now)
		case stalled || !c.outrun(b, now) || !f.window.MayHedge(now):
			continue
		}
		c.totals.HedgesTotal += uint64(len(b.requests))
		f.window.Hedged(b.Batch, now)
		c.abandon(b)
	}
}

// listen takes stock of silences. They are an outage if enough parties are late for
// it to be no chance, and enough are punctual for it not to be this process's own doing.
func (c *Coordinator) listen(now time.Duration) {
	late, punctual, reported := 0, 0, false
	for _, l := range c.links.All() {
		if reported = reported || lagging(&l.Beat); l.Lag(now) <= timing.Slack {
			punctual++
		} else if l.Alive(now) {
			late, c.lanes.lateAt[l.Peer.Party] = late+1, now
		}
	}
	// The links of processes that are killed together close at very different times.
	for _, a := range c.absences {
		if a.hungUp && now-a.since < timing.Promise {
			late++
		}
	}
	if reported {
		c.rateSilences()
	}
	c.picker.Outage(late >= max(2, c.cluster.Parties-c.cluster.Threshold) && punctual >= c.cluster.Threshold)
}

// outrun reports whether a new attempt would end sooner than the batch.
func (c *Coordinator) outrun(b *batch, now time.Duration) bool {
	if c.picker.Silent(b.lag(now)) {
		other := c.otherLane(b)
		return other != nil && c.rank(other, now).Tier == pick.Sound
	}
	if c.outlasted(b, now-b.SentAt) {
		c.overdue(b, now)
		b.lane.stuckAt = now
		return true
	}
	// Links keep order, so what was sent after a late batch is held up too.
	if b.lane.stuckAt != now || c.level(now) != admit.Calm {
		return false
	}
	other := c.otherLane(b)
	return other != nil && other != b.lane
}

// otherLane is where a batch's requests would go now, or nil.
func (c *Coordinator) otherLane(b *batch) *lane { return c.laneFor(b.requests[0]) }

// outlasted reports whether a batch has taken much longer than a new attempt
// would. Patience doubles with each attempt, and one that could not end in time is not made.
func (c *Coordinator) outlasted(b *batch, age time.Duration) bool {
	patience := func(usual time.Duration) time.Duration { return (usual + timing.Grace) << min(b.attempts-1, 2) }
	if age <= patience(c.flights.window.Longest()) && !c.picker.Slow(b.lane.Latency-b.lane.Network) {
		return false
	}
	other := c.otherLane(b)
	return other != nil && age > patience(other.Latency*3/2) && age+other.Latency < timing.Deadline
}

// overdue learns from a late batch, once, whether or not it is hedged.
func (c *Coordinator) overdue(b *batch, now time.Duration) {
	if b.late {
		return
	}
	b.late = true
	c.observe(b, now)
	c.fail(b.lane)
	if c.picker.Silent(b.lane.Lag) {
		return
	}
	if b.replied > 0 {
		c.picker.Suspect(b.missing(), now)
	}
	// One that withholds its receipts is the only one that can reply, so the others'
	// word counts too, against a party whose beats have been on time and show no queue.
	var prompt ident.PartySet
	for _, m := range b.lane.members {
		if m.link != nil && now-c.lanes.lateAt[m.peer.Party] > timing.Promise && waitAt(m.link) < timing.QueueTarget/2 {
			prompt = prompt.With(m.peer.Party)
		}
	}
	for i, m := range b.lane.members {
		if b.replies[i] == nil && prompt.Has(m.peer.Party) {
			c.picker.Suspect(m.link.Beat.Awaited&prompt, now)
		}
	}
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

// lag is the longest silence that may be holding the batch up. A member that
// has replied is needed no more.
func (b *batch) lag(now time.Duration) (lag time.Duration) {
	for i, m := range b.lane.members {
		if b.replies[i] == nil {
			lag = max(lag, m.link.Lag(now), m.unheard)
		}
	}
	return lag
}

// abandon gives a batch up, and tries its requests again.
func (c *Coordinator) abandon(b *batch) {
	c.flights.remove(b)
	c.flights.window.End(b.Batch)
	for _, r := range b.requests {
		c.again(r)
	}
}
