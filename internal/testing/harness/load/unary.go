package load

import (
	"context"
	"errors"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/client"
)

// caller makes single calls. A refusal comes back as an answer, not an error.
type caller interface {
	sign(ctx context.Context, r *client.Request) (answer, error)
	stamp(ctx context.Context) (answer, error)
	close()
}

// answer has the fields of the JSON API's replies.
type answer struct {
	Signature []byte `json:"signature"`
	Stamp     string `json:"stamp"`
	Code      string `json:"code"`
	Message   string `json:"message"`
}

func (a answer) to(ref uint64) client.Answer {
	out := client.Answer{Ref: ref, Result: client.Result{Signature: a.Signature}}
	if a.Code != "" {
		out.Refusal = &client.Refusal{Code: client.Code(a.Code), Message: a.Message}
	}
	return out
}

// unary is a link on which each request is a call of its own.
type unary struct {
	*desk
	caller  caller
	answers func([]client.Answer)
	ctx     context.Context
	end     context.CancelCauseFunc
	done    chan struct{}
	calls   sync.WaitGroup
	pooled  bool // it brought a connection to a pool
	counts  bool // it is pooled or a session's, and so brings room for another call
	ended   bool // under the desk's lock
}

// desk is what a client's links to one coordinator share.
type desk struct {
	latest atomic.Pointer[string] // stamp

	mu      sync.Mutex
	workers int
	links   int // that count
	queue   []func()
}

// callsAtOnce bounds a desk's open calls, beyond one for each session. Without a bound, one stall
// leaves so many goroutines and sockets that the harness never catches up. Time in the queue counts
// as latency, so a bound that did not grow with the sessions would fail calls that take only 35 ms.
const callsAtOnce = 1024

var errBacklog = errors.New("too many requests are waiting to be sent")

func (c *Client) dialUnary(ctx context.Context, to Coordinator, dial func(context.Context, Coordinator, *url.URL) (caller, error), answers func([]client.Answer)) (Link, error) {
	address, err := url.Parse(to.URL)
	if err != nil {
		return nil, err
	}
	found, _ := c.desks.LoadOrStore(string(to.API)+" "+to.URL, &desk{})
	u := &unary{answers: answers, done: make(chan struct{}), pooled: to.Token != "", counts: to.Token != "" || to.Session}
	u.desk, _ = found.(*desk)
	if u.caller, err = dial(ctx, to, address); err != nil {
		return nil, err
	}
	if err := u.refresh(ctx); err != nil {
		u.caller.close()
		return nil, err
	}
	u.resize(1)
	u.ctx, u.end = context.WithCancelCause(context.Background())
	if context.AfterFunc(u.ctx, u.wrapUp); !to.Session {
		go u.watch()
	}
	return u, nil
}

func (u *unary) resize(by int) {
	if u.counts {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.links += by
	}
}

func (u *unary) refresh(ctx context.Context) error {
	a, err := u.caller.stamp(ctx)
	if err == nil && (a.Stamp != "" || u.latest.Load() == nil) {
		u.latest.Store(&a.Stamp)
	}
	return err
}

// watch keeps the stamp fresh, and notices a coordinator that dies while idle.
func (u *unary) watch() {
	defer u.end(nil)
	for err := error(nil); err == nil; err = u.refresh(u.ctx) {
		time.Sleep(100 * time.Millisecond)
	}
}

func (u *unary) wrapUp() {
	u.mu.Lock()
	u.ended = true
	u.mu.Unlock()
	u.calls.Wait()
	u.caller.close()
	u.resize(-1)
	close(u.done)
}

func (u *unary) Stamp() client.Stamp   { return client.Stamp(*u.latest.Load()) }
func (u *unary) Done() <-chan struct{} { return u.done }
func (u *unary) Close()                { u.end(nil) }

func (u *unary) Send(r client.Request) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended {
		return context.Cause(u.ctx)
	}
	if len(u.queue) > backlog {
		return errBacklog
	}
	u.calls.Add(1)
	u.queue = append(u.queue, func() {
		defer u.calls.Done()
		u.call(&r)
	})
	if u.workers < u.links || !u.pooled && u.workers < u.links+callsAtOnce {
		u.workers++
		go u.work()
	}
	return nil
}

func (d *desk) work() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.queue) > 0 {
		call := d.queue[0]
		d.queue[0], d.queue = nil, d.queue[1:]
		d.mu.Unlock()
		call()
		d.mu.Lock()
	}
	d.workers--
}

func (u *unary) call(r *client.Request) {
	a, err := u.caller.sign(u.ctx, r)
	no, dismissed := errors.AsType[*dismissal](err)
	if dismissed {
		a = answer{Code: string(client.ErrRetry), Message: no.why}
	}
	if err == nil || dismissed {
		u.answers([]client.Answer{a.to(r.Ref)})
	}
	if err != nil {
		u.end(err)
	}
}
