package coordinator

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Bounds on what is let in (rule 15).
const (
	maxLive  = 1 << 17
	maxBytes = 128 << 20

	// A denied request burns nonces as a signed one does. After maxDenials in a row, a
	// client has likely been revoked, and the parties are asked before it burns more.
	maxDenials = 256
)

// client is what is known of the requests that take one share of the queue.
type client struct {
	share    ident.Client
	evidence int // that its requests with other coordinators' stamps are repeats
	denials  int // since its last request that was not denied
}

// door holds the requests under way, and decides whose turn it is.
type door struct {
	roll         admit.Roll
	clients      map[ident.Client]*client
	queue        admit.Queue[*request] // of new requests
	calls, bytes admit.Pool

	byID     map[ident.RequestID]*request
	arrivals []*request // oldest first; nil once answered, or a flood would fill the memory
	expired  int        // how many have left arrivals
	again    []*request // already let in, and due another attempt
	sleepers []sleeper
	recent   *recent
	rate     presence.Fading
}

func newDoor(roll admit.Roll) door {
	return door{
		roll: roll, clients: map[ident.Client]*client{}, calls: admit.Pool{Size: maxLive}, bytes: admit.Pool{Size: maxBytes},
		recent: new(recent), byID: map[ident.RequestID]*request{}, rate: presence.Fading{HalfLife: 100 * time.Millisecond},
	}
}

// shareOf is whose share a call takes.
func (d *door) shareOf(call *service.Call) *client {
	share := admit.Strangers
	if !call.Unproven {
		share = d.roll.Share(call.Client)
	}
	cl := d.clients[share]
	if cl == nil {
		cl = &client{share: share}
		d.clients[share] = cl
	}
	return cl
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
	if call.Op > service.Lookup {
		return refusal(service.Invalid, "this coordinator does not serve that operation")
	}
	if call.Op == service.Lookup {
		call.Message = nil
	}
	cl := d.shareOf(call)
	if !d.calls.Take(cl.share, 1) {
		return errOverloaded
	}
	if !d.bytes.Take(cl.share, len(call.Message)) {
		d.calls.Give(cl.share, 1)
		return errOverloaded
	}
	first := d.byID[call.ID]
	if first != nil && first.client == cl && same(first.call, call) {
		first.twins = append(first.twins, call)
		return nil
	}
	r := &request{call: call, client: cl, arrivedAt: now, arrival: d.expired + len(d.arrivals), allowed: c.cluster.Everyone()}
	r.ballot = c.ballots.First()
	if first == nil && call.Op != service.Lookup {
		d.byID[call.ID] = r
	}
	c.guess(r)
	d.arrivals = append(d.arrivals, r)
	d.queue.Push(cl.share, admit.Entry[*request]{Call: r, Weight: r.weight(), Repeat: r.repeat, At: now})
	return nil
}

// same compares the tags too: only the parties can tell whether they are good.
func same(a, b *service.Call) bool {
	return b.Op != service.Lookup && a.Client == b.Client && a.Key == b.Key && a.Path == b.Path && a.MessageHash == b.MessageHash && a.Tags == b.Tags
}

// leave frees what a request held, once it has its answer.
func (d *door) leave(r *request, why *service.Refusal) {
	cl, calls, bytes := r.client, 1+len(r.twins), len(r.call.Message)
	if r.call.Op == service.Lookup {
		bytes = 0 // it came without one
	} else if d.byID[r.call.ID] == r {
		delete(d.byID, r.call.ID)
	}
	d.arrivals[r.arrival-d.expired] = nil
	d.calls.Give(cl.share, calls)
	d.bytes.Give(cl.share, calls*bytes)
	switch why {
	case nil:
		cl.denials = 0
	case errDenied:
		if cl.denials++; cl.denials == maxDenials && cl.share != admit.Strangers {
			cl.denials = 0
			delete(d.roll, cl.share)
		}
	}
}

// trusts reports whether a call may burn a nonce before the parties have been asked.
// An unproven one may until many strangers' calls have been denied in a row.
func (d *door) trusts(call *service.Call) bool {
	return d.roll.Share(call.Client) != admit.Strangers && (!call.Unproven || d.shareOf(call).denials < maxDenials)
}

// vet reports whether a request may go on to claim a nonce. If the parties have
// not accepted its client yet, they are asked first, which costs none. It takes
// t of them, or a liar could have a queue opened for every key that it makes up.
func (c *Coordinator) vet(r *request) bool {
	if r.vetted || c.door.trusts(r.call) {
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
			c.door.roll.Accept(r.call.Client)
			r.vetted, r.repeat = true, q.with(wire.Settled) != 0
			c.again(r)
		case c.objection(r, nil) != nil || last && q.with(wire.Denied) != 0:
			c.refuse(r, c.objection(r, errDivided))
		case last:
			c.sleep(r, timing.Poll, (*Coordinator).again)
		default:
			return false
		}
		return true
	})
	return false
}

// shed refuses the requests that have waited too long for room, before any
// nonce is claimed for them.
func (c *Coordinator) shed(now time.Duration) {
	c.door.queue.Shed(now, timing.Deadline-c.flights.window.Longest(), func(r *request) { c.refuse(r, c.hindrance(errOverloaded)) })
}

// level is how overloaded the cell is, as this coordinator sees it.
func (c *Coordinator) level(now time.Duration) admit.Level { return c.door.queue.Level(now) }

// Conclude hears which tries a client has taken and abandoned.
func (c *Coordinator) Conclude(ident.Client, []ident.Try, []ident.Try) {}

// Flush sends the parties all that is owed to them.
func (c *Coordinator) Flush() { c.publish(-timing.Deadline) }

// Outlook is how this coordinator is doing. Any goroutine may call it.
func (c *Coordinator) Outlook() service.Outlook { return service.Outlook{} }
