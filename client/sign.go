package client

import (
	"context"
	"errors"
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
	r := Request{ID: id, Key: key, Message: message}
	if no := r.check(); no != nil {
		return nil, no
	}
	// A slow coordinator's copy may still be queued when this returns.
	r.Message = slices.Clone(message)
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
// tries each at most once, and it never has two attempts at one.
type errand struct {
	*Client
	request  Request
	outcomes chan outcome
	waiting  []*link   // with an attempt under way; the last is the newest
	sent     time.Time // of the newest attempt
	spent    []*link   // waiting, or failed in this round
	last     error
	backoff  time.Duration
}

func (c *Client) do(ctx context.Context, r Request) (Result, error) {
	ctx, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	if ctx.Err() != nil {
		return Result{}, gaveUp(ctx, ctx.Err())
	}
	e := errand{Client: c, request: r, outcomes: make(chan outcome, len(c.links)), backoff: minBackoff}
	timer := time.NewTimer(e.advance())
	defer timer.Stop()
	for {
		// Only an errand with nowhere to go needs to hear of changes.
		var change chan struct{}
		if len(e.waiting) == 0 && e.last == nil {
			change = *c.change.Load()
			timer.Reset(e.advance())
		}
		select {
		case o := <-e.outcomes:
			if result, done, err := e.settle(o); done {
				return result, err
			}
		case <-timer.C:
		case <-change:
		case <-ctx.Done():
			return Result{}, gaveUp(ctx, e.blame())
		}
		timer.Reset(e.advance())
	}
}

// advance starts an attempt if one is due, and says when to look again.
func (e *errand) advance() time.Duration {
	if n := len(e.waiting); n > 0 {
		if wait := e.waiting[n-1].patience(e.sent); wait > 0 {
			return min(wait, e.cfg.Failover/2)
		}
	}
	next, health := e.best(e.spent)
	if next == nil || health < suspected && len(e.waiting) > 0 {
		// Begin a new round. Jitter keeps refused callers from returning together.
		e.spent = append(e.spent[:0], e.waiting...)
		e.backoff = min(2*e.backoff, maxBackoff)
		if len(e.waiting) > 0 {
			return minBackoff + rand.N(minBackoff)
		}
		return e.backoff/2 + rand.N(e.backoff/2)
	}
	e.waiting, e.spent, e.sent = append(e.waiting, next), append(e.spent, next), time.Now()
	next.send(e.request, e.outcomes)
	return e.cfg.Failover / 2
}

// settle judges an outcome, and reports whether it ends the errand.
func (e *errand) settle(o outcome) (_ Result, done bool, _ error) {
	first := e.waiting[0]
	e.waiting = slices.DeleteFunc(e.waiting, func(l *link) bool { return l == o.link })
	if o.err == nil {
		if !e.request.Lookup {
			o.result.Key, o.result.Message = e.request.Key, e.request.Message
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
	e.last = o.err
	return Result{}, !errors.Is(o.err, ErrRetry), o.err
}

func (e *errand) blame() error {
	switch {
	case e.last != nil:
		return e.last
	case len(e.waiting) > 0:
		return retry(e.waiting[0].url, errors.New("no answer"))
	}
	return e.trouble()
}
