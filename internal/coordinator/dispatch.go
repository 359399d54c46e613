package coordinator

import (
	"errors"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// Batches are spaced in proportion to the load: not at all when idle, and by
	// timing.Spacing from 3,200 requests a second. A full batch never waits.
	spacingPerRate = 5 * time.Microsecond
	minSpacing     = timing.Spacing / 8
	fullBatch      = maxBatch
	maxBatch       = 512
	maxBatchBytes  = 1 << 20
)

// route is the requests of one dispatch that will go on one lane.
type route struct {
	lane     *lane
	requests []*request
}

// choice remembers the lane for requests that are alike.
type choice struct {
	stamp *stamp
	among ident.PartySet
	route *route // nil if there is no lane

	// Why there is none. Thousands may wait for one, and if each worked this out on
	// every sweep, no time would be left to read the messages that bring it.
	alive, ready, viable, reachable ident.PartySet
}

// router sorts the requests of one dispatch by lane.
type router struct {
	choices []choice
	routes  []*route
	probed  *presence.Link // gets all of its probes, in one message
}

func (c *Coordinator) choose(rt *router, r *request) choice {
	among := r.allowed &^ r.objectors
	for _, ch := range rt.choices {
		if ch.stamp == r.stamp && ch.among == among {
			return ch
		}
	}
	ch := choice{stamp: r.stamp, among: among}
	if l := c.laneFor(r); l != nil {
		for _, known := range rt.routes {
			if known.lane == l {
				ch.route = known
			}
		}
		if ch.route == nil {
			ch.route = &route{lane: l}
			rt.routes = append(rt.routes, ch.route)
		}
	} else {
		ch.alive, ch.ready = c.alive(), c.readyParties()
		ch.viable, ch.reachable = c.seatsOf(r.stamp)
	}
	rt.choices = append(rt.choices, ch)
	return ch
}

// again queues a request that is already past the door for its next attempt.
func (c *Coordinator) again(r *request) {
	c.door.again = append(c.door.again, r)
}

// dispatch sends as many requests as the window has room for, old ones first.
func (c *Coordinator) dispatch(now time.Duration) {
	d, f := &c.door, &c.flights
	if d.queue.Len() == 0 && len(d.again) == 0 {
		return
	}
	room := f.window.Room() - len(d.sleepers)/2 - c.inquiries.open
	var rt router
	again := d.again
	d.again = nil
	for _, r := range again {
		room -= c.place(&rt, r)
	}
	// A nearly full window waits for room, or batches would shrink to nothing.
	if room >= min(d.queue.Len(), f.window.Size()/8, maxBatch/2) && !c.backedUp(now) {
		for room > 0 && d.queue.Len() > 0 {
			room -= max(1, c.place(&rt, d.queue.Next()))
		}
	}
	c.shed(now)
	c.launch(&rt, now)
}

func (c *Coordinator) launch(rt *router, now time.Duration) {
	f, busiest := &c.flights, 0
	for _, route := range rt.routes {
		if len(route.requests) > busiest {
			busiest = len(route.requests)
			c.picker.Use(&route.lane.Lane)
		}
		c.fly(route.lane, route.requests, now)
	}
	if len(rt.routes) > 0 {
		f.spacing, f.nextAt = spacing(c.door.rate.PerSecond(now), rt.routes[0].lane.Network), now
		if f.spacing > 0 {
			f.nextAt = host.Next(now, f.spacing)
		}
	}
}

// spacing divides host.Phase, so that all coordinators' batches reach a party together.
// Where the trips are long, a wait is hardly noticed, and is worth it as soon as requests share it.
func spacing(rate float64, network time.Duration) time.Duration {
	for s := timing.Spacing; s >= minSpacing; s /= 2 {
		if s <= time.Duration(rate)*spacingPerRate || s <= network/2 && rate*s.Seconds() >= 1 {
			return s
		}
	}
	return 0
}

// place puts a request on a route, and returns the room that it takes.
func (c *Coordinator) place(rt *router, r *request) int {
	if r.answered {
		return 0
	}
	if r.call.Op == service.Lookup {
		c.lookup(r)
		return 0
	}
	if r.stamp == nil && !c.vet(r) {
		return 0
	}
	if r.repeat && c.probe(rt, r, c.host.Now()) {
		return 1
	}
	ch := c.choose(rt, r)
	if ch.route == nil {
		c.stranded(r, &ch)
		return 0
	}
	// The freshest go whatever the lane is said to take, since only traffic can show that it has recovered.
	if now := c.host.Now(); now-r.arrivedAt > max(r.deadline()-ch.route.lane.Latency, 2*timing.OverloadWait) && c.level(now) == admit.Shedding {
		c.refuse(r, c.hindrance(errDeadline)) // its nonces and the parties' time would be wasted
		return 0
	}
	ch.route.requests = append(ch.route.requests, r)
	return r.weight()
}

// stranded decides what becomes of a request for which no lane can be used.
func (c *Coordinator) stranded(r *request, ch *choice) {
	t, viable, reachable := c.cluster.Threshold, ch.viable, ch.reachable
	switch {
	case ch.alive.Len() < t:
		c.refuse(r, errTooFew)
	case viable.Len() < t:
		c.salvage(r, errClosed)
	case r.stamp.panel.Seats == nil:
		c.describe(r.stamp)
		c.sleep(r, 0, (*Coordinator).again)
	case reachable.Len() < t:
		c.salvage(r, errStampApart)
	case (viable&^r.rivals()).Len() < t && c.objection(r, nil) == nil:
		c.salvage(r, errDivided)
	case (reachable&^r.objectors).Len() < t && r.barrers() != 0 && !r.canvassed && c.objection(r, nil) == nil:
		c.canvass(r)
	case (reachable &^ r.objectors).Len() < t:
		c.refuse(r, c.objection(r, errDivided))
	case (reachable&ch.ready).Len() < t && c.host.Now()-r.arrivedAt > timing.Heartbeat:
		c.salvage(r, errUnready) // a party that cannot sign still has its results
	case (reachable & r.allowed &^ r.objectors).Len() < t:
		c.takeOver(r)
	default:
		c.sleep(r, 0, (*Coordinator).again)
	}
}

// fly sends the requests in as few batches as the limits allow.
func (c *Coordinator) fly(l *lane, requests []*request, now time.Duration) {
	l.usedAt = now + 1
	for len(requests) > 0 && l.usable(now) {
		n, bytes := 0, 0
		for n < min(len(requests), maxBatch) && bytes < maxBatchBytes {
			n, bytes = n+1, bytes+len(requests[n].call.Message)
		}
		taken := l.take(n)
		n = len(taken.commitments[0])
		c.send(l, requests[:n:n], taken, now)
		if requests = requests[n:]; l.uneven() {
			break // another lane may now be better
		}
	}
	for _, r := range requests {
		c.again(r)
	}
	if l.offset < maxBatch {
		c.lease(l, now, maxBlocks)
	}
}

func (c *Coordinator) send(l *lane, requests []*request, taken nonces, now time.Duration) {
	commitments, err := c.binding.Combine(taken.commitments)
	if err != nil {
		if culprit, ok := errors.AsType[*frost.CulpritError](err); ok {
			c.convict(l.members[culprit.Index].peer.Party, "it published an invalid nonce commitment")
			l.members[culprit.Index].drop()
		}
		c.fail(l)
		for _, r := range requests {
			c.sleep(r, 0, (*Coordinator).again)
		}
		return
	}
	b := &batch{ticket: host.NewTicket(c.host), lane: l, requests: requests, nonces: taken, combined: commitments}
	b.replies = make([]*wire.Shares, len(l.members))
	m := &wire.Spend{
		Ticket: b.ticket, Lane: l.id, Blocks: taken.blocks, Offset: uint32(taken.offset), Commitments: commitments,
		Items: make([]wire.Item, len(requests)), Tags: make([]ident.Tag, len(requests)), LeaseTags: make([]ident.Tag, len(l.members)),
	}
	weight := 0
	for i, r := range requests {
		// A new attempt abandons the ballot's earlier ones (rule 12).
		r.ballot.Attempt++
		r.tried |= l.Parties
		b.attempts, weight = max(b.attempts, r.ballot.Attempt), weight+r.weight()
		m.Items[i] = wire.Item{Subject: r.subject(), Turn: r.ballot.Turn, Attempt: r.ballot.Attempt, Message: r.call.Message}
	}
	for seat, member := range l.members {
		for owner, tags := range taken.leaseTags {
			m.LeaseTags[owner] = tags[seat]
		}
		for i, r := range requests {
			m.Tags[i] = r.call.Tags[member.peer.Party-1]
		}
		c.host.Send(member.peer, m)
	}
	c.flights.add(b, weight, now)
	c.picker.Sent(&l.Lane, len(requests), now)
	l.rate.Add(now, float64(len(requests)))
	c.totals.BatchesTotal++
}
