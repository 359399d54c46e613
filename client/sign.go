package client

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
)

// Sign returns the verified signature of a message. It sends the same ID until it
// has a signature or a final refusal, or ctx ends; it never makes another ID.
// Calling it again with the same arguments is always safe.
func (c *Client) Sign(ctx context.Context, id RequestID, key KeyID, message []byte) ([]byte, error) {
	return c.sign(ctx, Request{ID: id, Key: key, Message: message})
}

func (c *Client) sign(ctx context.Context, r Request) ([]byte, error) {
	if no := r.check(); no != nil {
		return nil, no
	}
	// A slow coordinator's copy may still be queued when this returns.
	r.Message = slices.Clone(r.Message)
	result, err := c.do(ctx, r)
	return result.Signature, err
}

// Lookup returns what was signed under an ID, verified, or ErrNotFound. It never signs.
func (c *Client) Lookup(ctx context.Context, id RequestID) (Result, error) {
	r := Request{ID: id, Lookup: true}
	if no := r.check(); no != nil {
		return Result{}, no
	}
	return c.do(ctx, r)
}

// errand is one request on its way through the coordinators. In each round it
// tries each at most once, and it never has two attempts at one. Its first
// attempt needs a turn among the fresh calls, which is seldom a wait, and a move away
// from a coordinator that has failed needs none. Any other attempt needs a turn among
// the refused, which lasts until all have refused it and it has paused.
type errand struct {
	*Client
	request  Request
	deadline time.Time
	outcomes chan outcome
	waiting  []*link   // with an attempt under way; the last is the newest
	spent    []*link   // waiting, or failed in this round
	sent     time.Time // of the newest attempt
	trusted  *link     // that the newest attempt went to, if it seemed able to sign
	turn     *turn
	resume   time.Time // the end of the pause after a round
	backoff  time.Duration
	last     error
}

// pause is what an errand waits for, besides an outcome.
type pause struct {
	time   time.Duration
	turn   chan struct{}
	change chan struct{}
}

const forever = time.Duration(math.MaxInt64)

func (c *Client) do(ctx context.Context, r Request) (Result, error) {
	ctx, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	if ctx.Err() != nil {
		return Result{}, gaveUp(ctx, ctx.Err())
	}
	c.calls.Add(1)
	c.bytes.Add(int64(r.size()))
	e := errand{Client: c, request: r, outcomes: make(chan outcome, len(c.links)), backoff: minBackoff}
	e.deadline, _ = ctx.Deadline()
	e.turn = c.fresh.join(e.deadline)
	defer e.endTurn()
	p := e.advance()
	timer := time.NewTimer(p.time)
	defer timer.Stop()
	// A stall is excused once in a row, or a program that is always late would never fail over.
	for excused := false; ; {
		select {
		case o := <-e.outcomes:
			if result, done, err := e.settle(o); done {
				return result, err
			}
		case due := <-timer.C:
			// A quiet client's own timers seldom fall in a stall, so it goes by the others' too.
			if !excused && (stalled(due, c.cfg.Failover) || !c.busy.Load() && stalledLately()) {
				excused = true
				timer.Reset(c.cfg.Failover / 2)
				continue
			}
			excused = false
		case <-p.turn:
		case <-p.change:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return Result{}, gaveUp(ctx, e.blame())
		}
		p = e.advance()
		timer.Reset(p.time)
	}
}

// advance starts an attempt if one is due, and says when to look again.
func (e *errand) advance() pause {
	if e.sent.IsZero() && !e.turn.hasBegun() {
		return pause{time: forever, turn: e.turn.begun}
	}
	change := *e.change.Load()
	if n := len(e.waiting); n > 0 {
		if wait := e.waiting[n-1].patience(e.sent); wait > 0 {
			return pause{time: min(wait, e.cfg.Failover/2+e.waiting[n-1].slack()/2)}
		}
		e.waiting[n-1].refuse()
	}
	next, health := e.best(e.spent)
	next = e.spread(next, health, e.spent)
	if next != nil && (e.sent.IsZero() || e.escapes(health)) {
		return e.attempt(next, health)
	}
	if e.sent.IsZero() {
		return pause{time: forever, change: change}
	}
	// A call that all have refused gains nothing from being woken with all the others.
	if len(e.waiting) == 0 {
		change = nil
	}
	if e.turn != nil && e.turn.of == &e.fresh {
		e.endTurn()
	}
	if !e.resume.IsZero() {
		if wait := time.Until(e.resume); wait > 0 {
			return pause{time: wait, change: change}
		}
		if e.resume = (time.Time{}); len(e.waiting) == 0 {
			e.endTurn()
		}
	}
	if next != nil && (health >= suspected || len(e.waiting) == 0) {
		if e.turn == nil {
			e.turn = e.refused.join(e.deadline)
		}
		if !e.turn.hasBegun() {
			return pause{time: forever, turn: e.turn.begun, change: change}
		}
		return e.attempt(next, health)
	}
	// Begin a new round. Jitter keeps refused callers from returning together.
	e.spent = append(e.spent[:0], e.waiting...)
	e.backoff = min(2*e.backoff, maxBackoff)
	wait := e.backoff/2 + rand.N(e.backoff/2)
	e.resume = time.Now().Add(wait)
	return pause{time: wait, change: change}
}

// escapes reports whether the coordinator last tried has since become worse than one that can sign.
func (e *errand) escapes(other health) bool {
	if e.trusted == nil || other < suspected {
		return false
	}
	own, _ := e.trusted.health()
	return own < other
}

func (e *errand) attempt(to *link, h health) pause {
	if e.turn != nil && !e.turn.hasBegun() {
		e.endTurn()
	}
	e.waiting, e.spent, e.sent = append(e.waiting, to), append(e.spent, to), time.Now()
	e.trusted, e.resume = nil, time.Time{}
	if h >= suspected {
		e.trusted = to
	}
	to.send(e.request, e.outcomes)
	return pause{time: e.cfg.Failover / 2}
}

func (e *errand) endTurn() {
	if e.turn != nil {
		e.turn.of.leave(e.turn)
		e.turn = nil
	}
}

// settle judges an outcome, and reports whether it ends the errand.
func (e *errand) settle(o outcome) (_ Result, done bool, _ error) {
	first := e.waiting[0]
	e.waiting = slices.DeleteFunc(e.waiting, func(l *link) bool { return l == o.link })
	if o.err == nil {
		if !e.request.Lookup {
			o.result.Key, o.result.Path, o.result.Message = e.request.Key, e.request.Path, e.request.Message
		}
		if o.result.Valid() {
			if first != o.link {
				first.shun()
			}
			return o.result, true, nil
		}
		o.link.shun()
		o.err = retry(o.link.url, ErrBadSignature)
	}
	if o.down {
		// What one coordinator thinks of the caller is final only if all agree.
		if err := e.trouble(); !errors.Is(err, ErrRetry) {
			return Result{}, true, err
		}
		if e.last == nil {
			e.last = o.err
		}
		return Result{}, false, nil
	}
	// The crowd that was refused with this call must not move on to the next coordinator at once.
	if slack := o.link.slack(); slack > 0 {
		e.resume = time.Now().Add(slack/2 + rand.N(slack/2))
	}
	e.last = o.err
	return Result{}, !errors.Is(o.err, ErrRetry), o.err
}

func (e *errand) blame() error {
	switch {
	case e.last != nil:
		return e.last
	case len(e.waiting) > 0:
		return retry(e.waiting[0].url, errors.New("no answer"))
	case e.sent.IsZero() && !e.turn.hasBegun():
		return errBacklog
	}
	return e.trouble()
}
