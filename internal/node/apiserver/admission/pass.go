package admission

import (
	"container/list"
	"context"
	"net/http"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
)

const (
	tooManyConns = "this caller holds too many connections to this coordinator; use fewer, or another coordinator"
	tooManyCalls = "this caller has too much under way at this coordinator"
)

// Pass is one call's leave to be served, and the account of what it holds. It is
// made from the call's headers, before any of its body is read.
type Pass struct {
	identity
	conn    *Conn
	control *Control
	// Bearer is set for a public call that shows a good token, though it is served as nobody's.
	Bearer *Caller
	// IdempotencyKey is the header of that name.
	IdempotencyKey *string
	ToFreeze       bool // the call has service.ToFreezeHeader
	Timing         Timing
	evict          func(error)   // ends a stream; nil for other calls
	hoarding       *list.Element // under Control's mutex

	mu               sync.Mutex
	owner            ident.Client // whose share it takes
	reading, working holding
	leaving          int // its part of Control's
	closed, outlasts bool
}

// holding is what a call needs of one pool.
type holding struct {
	need, taken int
	final       bool // it takes and gives no more as its need changes
}

type passKey struct{}

// Into returns a context that carries the pass.
func (p *Pass) Into(ctx context.Context) context.Context { return context.WithValue(ctx, passKey{}, p) }

// PassOf never fails, since no method is reached without one.
func PassOf(ctx context.Context) *Pass { return ctx.Value(passKey{}).(*Pass) }

// Admit lets a call in. The pass must be closed.
func (ctl *Control) Admit(c *Conn, authorization string, public bool, rank int32) (*Pass, *refusal.Refusal) {
	id := identity{Caller: nobody}
	if !public {
		var no *refusal.Refusal
		if id, no = ctl.identify(authorization); no != nil {
			return nil, no
		}
	}
	p := &Pass{identity: id, conn: c, control: ctl, owner: id.share(id.Proven)}
	if public {
		p.Bearer = ctl.bearer(authorization)
	}
	if !ctl.place(c, p.owner, rank) {
		return nil, p.Count(refusal.New(service.Retry, tooManyConns).AndClose(), 1)
	}
	if c.calls.Add(1) > 1 {
		if no := p.Work(callCost); no != nil {
			p.Close()
			return nil, no
		}
	}
	return p, nil
}

// Count notes that n requests get a refusal before any cell has seen them, and returns it.
// It leaves out strangers, malformed requests and those over a rate limit, which say nothing of the service.
func (p *Pass) Count(no *refusal.Refusal, n int) *refusal.Refusal {
	if !p.Stranger() && !no.Has(service.Invalid) && no.HTTP != http.StatusTooManyRequests {
		p.control.Refused.Add(service.Code(no.Body.Code), n)
	}
	return no
}

// Lapsed refuses a call whose token has been removed or reassigned since its headers came.
func (p *Pass) Lapsed() *refusal.Refusal { return p.lapsed.Load() }

// Post has f called in a turn of a JSON call's connection.
func (p *Pass) Post(f func()) { p.conn.Link.Post(f) }

// Hurry has the call's connection read as its input comes.
func (p *Pass) Hurry() { p.conn.Socket.Hurry() }

// Read changes how much undecoded input the call holds. A call that finds no room gets retry and
// loses nothing, but a stream would have to end. So other calls leave some room to streams,
// and of a caller's streams, the one that has been stuck the longest makes way.
func (p *Pass) Read(n int) *refusal.Refusal {
	for {
		no := p.change(&p.reading, &p.control.reading, n)
		if no == nil || p.evict == nil {
			return no
		}
		stuck := p.control.longestStuck(p)
		if stuck == nil {
			return no
		}
		stuck.evict(no)
		stuck.makeWay()
	}
}

// makeWay takes an evicted stream's input off its caller's share. gRPC keeps that until the stream has ended.
func (p *Pass) makeWay() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.control.mu.Lock()
	defer p.control.mu.Unlock()
	p.leaving += p.reading.taken
	p.control.leaving += p.reading.taken
	p.dropInput()
}

func (p *Pass) dropInput() {
	p.control.reading.Give(p.owner, p.reading.taken)
	p.reading.taken, p.reading.final = 0, true
	p.file(true)
}

// longestStuck returns a stream of the same share that has held its input for longer than this one, or nil.
// Evictions wait for earlier ones to take effect, or streams that come and go could hold any amount.
func (ctl *Control) longestStuck(than *Pass) *Pass {
	ctl.mu.Lock()
	defer ctl.mu.Unlock()
	for e := ctl.hoarders.Front(); e != nil && e != than.hoarding && ctl.leaving < ctl.reading.Size/2; e = e.Next() {
		if other := e.Value.(*Pass); other.owner == than.owner {
			return other
		}
	}
	return nil
}

// file keeps a stream's place among the hoarders. One that has just consumed input goes last.
func (p *Pass) file(consumed bool) {
	if p.hoarding != nil && consumed {
		p.control.hoarders.Remove(p.hoarding)
		p.hoarding = nil
	}
	if p.hoarding == nil && p.reading.taken > 0 {
		p.hoarding = p.control.hoarders.PushBack(p)
	}
}

// Work changes how much else it holds.
func (p *Pass) Work(n int) *refusal.Refusal { return p.change(&p.working, &p.control.working, n) }

// Held is the sum of what Work has been given.
func (p *Pass) Held() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.working.need
}

// Settle charges a call whose work is done for what it holds until the pass is closed, which is mostly
// its reply. One that is too large for any share can still be sent, while its caller holds little else.
func (p *Pass) Settle(size int) *refusal.Refusal {
	return p.Work(min(size, p.WorkingRoom()/4) - p.Held())
}

// Release gives back some of each, which cannot fail.
func (p *Pass) Release(read, work int) { _, _ = p.Read(-read), p.Work(-work) }

func (p *Pass) change(h *holding, pool *admit.Pool, n int) *refusal.Refusal {
	p.mu.Lock()
	defer p.mu.Unlock()
	if more := max(h.need+n-FreeBytes, 0) - h.taken; more != 0 && !h.final {
		p.control.mu.Lock()
		defer p.control.mu.Unlock()
		spare := 0
		if h == &p.reading && p.evict == nil {
			spare = pool.Size / streamsPart
		}
		switch {
		case more < 0:
			pool.Give(p.owner, -more)
		case pool.Take(p.owner, more+spare):
			pool.Give(p.owner, spare)
		case p.evict != nil: // a stream counts the calls that it turns away
			return refusal.New(service.Retry, tooManyCalls)
		default:
			return p.Count(refusal.New(service.Retry, tooManyCalls), 1)
		}
		if h.taken += more; h == &p.reading && p.evict != nil {
			p.file(more < 0)
		}
	}
	h.need += n
	return nil
}

// Unread is how much undecoded input the call holds.
func (p *Pass) Unread() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.reading.need
}

// Promote moves a stream to its caller's own share, once there is one and it has room.
func (p *Pass) Promote(rank int32) *refusal.Refusal {
	share, ctl := p.share(true), p.control
	if !ctl.place(p.conn, share, rank) {
		return refusal.New(service.Retry, tooManyConns)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if share == p.owner || p.closed {
		return nil
	}
	ctl.mu.Lock()
	defer ctl.mu.Unlock()
	if !ctl.reading.Take(share, p.reading.taken) {
		return nil
	}
	if !ctl.working.Take(share, p.working.taken) {
		ctl.reading.Give(share, p.reading.taken)
		return nil
	}
	ctl.reading.Give(p.owner, p.reading.taken)
	ctl.working.Give(p.owner, p.working.taken)
	p.owner = share
	return nil
}

// Close may be called more than once.
func (p *Pass) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return
	}
	p.closed, p.reading.final, p.working.final = true, true, true
	p.conn.calls.Add(-1)
	p.giveBack()
}

// Outlast says whether the call's work stays on its caller's account though the pass is closed.
func (p *Pass) Outlast(outlasts bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.outlasts = outlasts
	p.giveBack()
}

func (p *Pass) giveBack() {
	if !p.closed || p.reading.taken+p.working.taken+p.leaving == 0 {
		return
	}
	p.control.mu.Lock()
	defer p.control.mu.Unlock()
	p.dropInput()
	p.control.leaving, p.leaving = p.control.leaving-p.leaving, 0
	if !p.outlasts {
		p.control.working.Give(p.owner, p.working.taken)
		p.working.taken = 0
	}
}

// Covers refuses a call other than the one that the credential was made for.
func (p *Pass) Covers(subject func() credential.Subject) *refusal.Refusal {
	if p.subject != nil && *p.subject != subject() {
		return refusal.Unauthenticated("the client credential was made for another call")
	}
	return nil
}

// Served notes that the parties have served the caller.
func (c *Caller) Served() {
	if !c.Accepted.Load() {
		c.Accepted.Store(true)
	}
}

// AsStream has the call make way for others by ending, through evict.
func (p *Pass) AsStream(evict func(error)) { p.evict = evict }

// CountStream counts the call among its connection's streams, until done is called.
func (p *Pass) CountStream() (done func()) {
	p.conn.streams.Add(1)
	return func() { p.conn.streams.Add(-1) }
}

// Stranger reports whether the call is counted with those of strangers.
func (p *Pass) Stranger() bool { return p.share(p.Proven) == admit.Strangers }

// WorkingRoom is what all calls under way may hold.
func (p *Pass) WorkingRoom() int { return p.control.working.Size }
