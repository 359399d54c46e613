package apiserver

import (
	"container/list"
	"context"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
)

const (
	tooManyConns = "this caller holds too many connections to this coordinator; use fewer, or another coordinator"
	tooManyCalls = "this caller has too much under way at this coordinator"
)

// pass is one call's leave to be served, and the account of what it holds. It is
// made from the call's headers, before any of its body is read.
type pass struct {
	identity
	wire *wire
	door *door
	// idempotencyKey is the header of that name.
	idempotencyKey *string
	arrival        *arrival      // nil for JSON
	evict          func(error)   // ends a stream; nil for other calls
	hoarding       *list.Element // under the door's mutex

	mu               sync.Mutex
	owner            ident.Client // whose share it takes
	reading, working holding
	closed           bool
}

// holding is what a call needs of one pool.
type holding struct{ need, taken int }

type passKey struct{}

func (p *pass) into(ctx context.Context) context.Context { return context.WithValue(ctx, passKey{}, p) }

// passOf never fails, since no method is reached but through the door.
func passOf(ctx context.Context) *pass { return ctx.Value(passKey{}).(*pass) }

// admit lets a call in. The pass must be closed.
func (w *wire) admit(authorization string, public bool, rank int32) (*pass, *refusal) {
	d, c, id := w.server.door, w.conn, identity{caller: nobody}
	if !public {
		var no *refusal
		if id, no = d.identify(authorization); no != nil {
			return nil, no
		}
	}
	p := &pass{identity: id, wire: w, door: d, owner: id.share(id.proven)}
	if !d.seat(c, p.owner, rank) {
		return nil, refuse(service.Retry, tooManyConns).andClose()
	}
	if c.calls.Add(1) > 1 {
		if no := p.work(callCost); no != nil {
			p.close()
			return nil, no
		}
	}
	return p, nil
}

// post has f called in a turn of a JSON call's connection.
func (p *pass) post(f func()) { p.wire.link.Post(f) }

// hurry has the call's connection read as its input comes.
func (p *pass) hurry() { p.wire.conn.socket.Hurry() }

// read changes how much undecoded input the call holds. A call that finds no room gets retry and
// loses nothing, but a stream would have to end. So other calls leave some room to streams,
// and of a caller's streams, the one that has been stuck the longest makes way.
func (p *pass) read(n int) *refusal {
	for {
		no := p.change(&p.reading, &p.door.reading, n)
		if no == nil || p.evict == nil {
			return no
		}
		stuck := p.door.longestStuck(p)
		if stuck == nil {
			return no
		}
		stuck.evict(no)
		stuck.close()
	}
}

// longestStuck returns a stream of the same share that has held its input for longer than this one, or nil.
func (d *door) longestStuck(than *pass) *pass {
	d.mu.Lock()
	defer d.mu.Unlock()
	for e := d.hoarders.Front(); e != nil && e != than.hoarding; e = e.Next() {
		if other := e.Value.(*pass); other.owner == than.owner {
			return other
		}
	}
	return nil
}

// file keeps a stream's place among the hoarders. One that has just consumed input goes last.
func (p *pass) file(consumed bool) {
	if p.hoarding != nil && (consumed || p.closed) {
		p.door.hoarders.Remove(p.hoarding)
		p.hoarding = nil
	}
	if p.hoarding == nil && p.reading.taken > 0 && !p.closed {
		p.hoarding = p.door.hoarders.PushBack(p)
	}
}

// work changes how much else it holds.
func (p *pass) work(n int) *refusal { return p.change(&p.working, &p.door.working, n) }

// release gives back some of each, which cannot fail.
func (p *pass) release(read, work int) { _, _ = p.read(-read), p.work(-work) }

func (p *pass) change(h *holding, pool *admit.Pool, n int) *refusal {
	p.mu.Lock()
	defer p.mu.Unlock()
	if more := max(h.need+n-freeBytes, 0) - h.taken; more != 0 && !p.closed {
		p.door.mu.Lock()
		defer p.door.mu.Unlock()
		spare := 0
		if h == &p.reading && p.evict == nil {
			spare = pool.Size / streamsPart
		}
		switch {
		case more < 0:
			pool.Give(p.owner, -more)
		case pool.Take(p.owner, more+spare):
			pool.Give(p.owner, spare)
		default:
			return refuse(service.Retry, tooManyCalls)
		}
		if h.taken += more; h == &p.reading && p.evict != nil {
			p.file(more < 0)
		}
	}
	h.need += n
	return nil
}

func (p *pass) unread() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.reading.need
}

// promote moves a stream to its caller's own share, once there is one and it has room.
func (p *pass) promote(rank int32) *refusal {
	share, d := p.share(true), p.door
	if !d.seat(p.wire.conn, share, rank) {
		return refuse(service.Retry, tooManyConns)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if share == p.owner || p.closed {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.reading.Take(share, p.reading.taken) {
		return nil
	}
	if !d.working.Take(share, p.working.taken) {
		d.reading.Give(share, p.reading.taken)
		return nil
	}
	p.giveBack()
	p.owner = share
	return nil
}

func (p *pass) giveBack() {
	p.door.reading.Give(p.owner, p.reading.taken)
	p.door.working.Give(p.owner, p.working.taken)
}

// close may be called more than once.
func (p *pass) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return
	}
	p.closed = true
	p.wire.conn.calls.Add(-1)
	if p.reading.taken+p.working.taken > 0 {
		p.door.mu.Lock()
		defer p.door.mu.Unlock()
		p.giveBack()
		p.file(false)
	}
}

// covers refuses a call other than the one that the credential was made for.
func (p *pass) covers(subject func() credential.Subject) *refusal {
	if p.subject != nil && *p.subject != subject() {
		return unauthenticated("the client credential was made for another call")
	}
	return nil
}

// served notes that the parties have served the caller.
func (c *caller) served() {
	if !c.accepted.Load() {
		c.accepted.Store(true)
	}
}
