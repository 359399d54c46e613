package coordinator

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/presence"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Bounds on what is let in (rule 15). A client may hold as much of each as is
// still free, so that no number of floods shuts out one that holds little.
const (
	maxLive  = 1 << 17
	maxBytes = 128 << 20

	// A queue that has not been empty for standingAfter is not a burst but an
	// overload, and its requests wait only briefly before they are shed.
	standingAfter = 500 * time.Millisecond
	burstWait     = 500 * time.Millisecond
	overloadWait  = 50 * time.Millisecond

	// maxStrikes is how many recent denials a client may have. Each burns nonces.
	maxStrikes = 500
	clientLife = 10 * time.Minute
)

// client is a queue of new requests. Clients that the parties have not yet
// accepted share one, so that making up keys gains a stranger nothing.
type client struct {
	id             ident.Client
	fresh, repeats queue
	served         int // requests taken while both queues had some
	debt           int // turns that it sits out for a long message
	evidence       int // that its requests with other coordinators' stamps are repeats
	live           int
	bytes          int
	strikes        presence.Fading
}

// queue is requests that wait for room, oldest first.
type queue struct {
	requests []*request
	emptyAt  time.Duration
	// shedUntil keeps an overload from passing for a burst each time the queue empties.
	shedUntil time.Duration
}

func (cl *client) waiting() int { return len(cl.fresh.requests) + len(cl.repeats.requests) }

// door holds the requests under way, and decides whose turn it is.
type door struct {
	clients   map[ident.Client]*client
	strangers *client
	turns     []*client // every client, served in rotation
	turn      int

	byID     map[ident.RequestID]*request
	arrivals []*request // oldest first; nil once answered, or a flood would fill the memory
	expired  int        // how many have left arrivals
	again    []*request // already let in, and due another attempt
	sleepers []sleeper
	recent   *recent
	queued   int
	live     int
	bytes    int
	rate     presence.Fading
}

func newClient(id ident.Client) *client {
	return &client{id: id, strikes: presence.Fading{HalfLife: time.Second}}
}

func newDoor() door {
	strangers := newClient(ident.Client{})
	return door{
		clients: map[ident.Client]*client{}, strangers: strangers, turns: []*client{strangers}, recent: new(recent),
		byID: map[ident.RequestID]*request{}, rate: presence.Fading{HalfLife: 100 * time.Millisecond},
	}
}

// Submit starts the calls, each of which is answered once, within a second.
func (c *Coordinator) Submit(calls []*service.Call) {
	now, enough := c.host.Now(), c.alive().Len() >= c.cluster.Threshold
	c.door.rate.Add(now, float64(len(calls)))
	for _, call := range calls {
		why := errTooFew
		if enough {
			why = c.admit(call, now)
		}
		if why != nil {
			c.reply(call, frost.Signature{}, why)
		}
	}
	c.advance()
}

func (c *Coordinator) admit(call *service.Call, now time.Duration) *service.Refusal {
	d := &c.door
	cl := d.clients[call.Client]
	if cl == nil {
		cl = d.strangers
	}
	if cl.live >= maxLive-d.live || cl.bytes >= maxBytes-d.bytes {
		return errOverloaded
	}
	if cl.strikes.Value(now) > maxStrikes {
		return errThrottled
	}
	first := d.byID[call.ID]
	if first != nil && same(first.call, call) {
		first.twins = append(first.twins, call)
		d.count(first.client, 1, len(call.Message))
		return nil
	}
	if call.Lookup {
		call.Message = nil
	}
	r := &request{call: call, client: cl, arrivedAt: now, arrival: d.expired + len(d.arrivals), allowed: c.cluster.Everyone()}
	c.newBallot(r, 0)
	if first == nil && !call.Lookup {
		d.byID[call.ID] = r
	}
	q := &cl.fresh
	if c.guess(r); r.repeat {
		q = &cl.repeats
	}
	if len(q.requests) == 0 {
		q.emptyAt = now
	}
	d.arrivals, q.requests = append(d.arrivals, r), append(q.requests, r)
	d.queued++
	d.count(cl, 1, len(call.Message))
	return nil
}

// same compares the tags too: only the parties can tell whether they are good.
func same(a, b *service.Call) bool {
	return !b.Lookup && a.Client == b.Client && a.Key == b.Key && a.Path == b.Path && a.MessageHash == b.MessageHash && a.Tags == b.Tags
}

func (d *door) count(cl *client, calls, bytes int) {
	d.live, cl.live = d.live+calls, cl.live+calls
	d.bytes, cl.bytes = d.bytes+bytes, cl.bytes+bytes
}

func (d *door) leave(r *request) {
	calls, bytes := 1+len(r.twins), len(r.call.Message)
	if r.call.Lookup {
		bytes = 0 // it came without one
	} else if d.byID[r.call.ID] == r {
		delete(d.byID, r.call.ID)
	}
	d.arrivals[r.arrival-d.expired] = nil
	d.count(r.client, -calls, -calls*bytes)
}

// vet reports whether a request may go on to claim a nonce. If the parties have
// not accepted its client yet, they are asked first, which costs none. It takes
// t of them, or a liar could have a queue opened for every key that it makes up.
func (c *Coordinator) vet(r *request) bool {
	d, id := &c.door, r.call.Client
	if d.clients[id] != nil {
		s := c.stampOf(r.call.ID.Stamp.Panel, c.host.Now())
		if s == nil {
			c.refuse(r, errOverloaded)
			return false
		}
		r.stamp = s
		return true
	}
	c.ask(r, wire.Recall, c.everyone(), func(q *inquiry, last bool) bool {
		switch {
		case (q.answered &^ q.with(wire.Denied)).Len() >= c.cluster.Threshold:
			d.welcome(id, c.host.Now())
			c.again(r)
		case c.objection(r, nil) != nil || last && q.with(wire.Denied) != 0:
			c.refuse(r, c.objection(r, errDivided))
		case last:
			c.sleep(r, pollPause, (*Coordinator).again)
		default:
			return false
		}
		return true
	})
	return false
}

// welcome gives a client a queue of its own.
func (d *door) welcome(id ident.Client, now time.Duration) {
	if d.clients[id] == nil {
		cl := newClient(id)
		cl.fresh.emptyAt = now
		d.clients[id], d.turns = cl, append(d.turns, cl)
	}
}

// next takes the oldest request of the next client that has one. A request
// takes as many of its client's turns as it weighs.
func (d *door) next() *request {
	for d.queued > 0 {
		d.turn = (d.turn + 1) % len(d.turns)
		switch cl := d.turns[d.turn]; {
		case cl.debt > 0:
			cl.debt--
		case cl.waiting() > 0:
			r := d.pop(cl.due())
			cl.debt = r.weight() - 1
			return r
		}
	}
	return nil
}

// due is the queue whose turn it is.
func (cl *client) due() *queue {
	if len(cl.repeats.requests) == 0 {
		return &cl.fresh
	}
	if cl.served++; len(cl.fresh.requests) > 0 && cl.served <= newPerRepeat {
		return &cl.fresh
	}
	cl.served = 0
	return &cl.repeats
}

func (d *door) pop(q *queue) *request {
	r := q.requests[0]
	q.requests[0], q.requests = nil, q.requests[1:]
	d.queued--
	return r
}

// shed refuses the requests that have waited too long for room, before any
// nonce is claimed for them.
func (c *Coordinator) shed(now time.Duration) {
	for _, cl := range c.door.turns {
		for _, q := range [...]*queue{&cl.fresh, &cl.repeats} {
			wait := burstWait
			if now-q.emptyAt > standingAfter || now < q.shedUntil {
				wait = overloadWait
			}
			for len(q.requests) > 0 && now-q.requests[0].arrivedAt > wait {
				c.refuse(c.door.pop(q), errOverloaded)
				q.shedUntil = now + standingAfter
				c.flights.window.shedUntil = q.shedUntil
			}
		}
	}
}

// tidy forgets clients that have been quiet for long.
func (d *door) tidy(now time.Duration) {
	d.turns = slices.DeleteFunc(d.turns, func(cl *client) bool {
		quiet := cl != d.strangers && cl.live == 0 && cl.waiting() == 0 && now-max(cl.fresh.emptyAt, cl.repeats.emptyAt) > clientLife
		if quiet {
			delete(d.clients, cl.id)
		}
		return quiet
	})
}
