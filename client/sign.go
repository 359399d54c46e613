package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// The pauses between a request's tries, after its second.
	firstPause, maxPause = 100 * time.Millisecond, 500 * time.Millisecond
	// The pauses between the rounds of other calls.
	minBackoff, maxBackoff = 10 * time.Millisecond, 250 * time.Millisecond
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

// errand is one request on its way through the coordinators. It never has two tries
// at one. Its first needs a turn among the fresh calls, which is seldom a wait, and a
// move away from a coordinator that has failed needs none. Any other needs a turn among
// the refused, which it keeps until the try has ended and it has paused. So the tries
// that an overloaded cluster refuses are few, however quickly it refuses them.
type errand struct {
	*Client
	ctx      context.Context
	request  Request
	began    time.Time
	outcomes chan outcome
	waiting  []*link // with a try under way
	spent    []*link // waiting, or tried in this round
	newest   *try    // nil once it has failed, or is not worth waiting for alone
	tries    int
	turn     *turn

	over   bool
	result Result
	err    error // the latest failure, or what the call returns
}

func (c *Client) do(ctx context.Context, r Request) (Result, error) {
	ctx, cancel := bound(ctx, c.cfg.Timeout)
	defer cancel()
	if ctx.Err() != nil {
		return Result{}, gaveUp(ctx, ctx.Err())
	}
	c.calls.Add(1)
	c.bytes.Add(int64(r.size()))
	e := errand{Client: c, ctx: ctx, request: r, began: time.Now(), outcomes: make(chan outcome, 2*len(c.links))}
	e.run()
	if e.turn.leave(); e.tries == 0 && c.cfg.OnTry != nil {
		c.cfg.OnTry(Try{ID: r.ID, Began: e.began, Err: e.err})
	}
	return e.result, e.err
}

func (e *errand) run() {
	deadline, _ := e.ctx.Deadline()
	e.turn = e.fresh.join(deadline)
	for backoff := firstPause; e.await(e.turn.begun); {
		to := e.pick()
		if to != nil {
			e.try(to)
		}
		if e.over {
			return
		}
		if to != nil && e.escapes(to) {
			continue
		}
		var pause time.Duration
		if e.tries > 1 || e.turn.of == &e.refused {
			pause, backoff = backoff, min(2*backoff, maxPause)
		}
		// The crowd that was refused with this call must not move on to the next coordinator at once.
		if to != nil {
			pause = max(pause, to.slack())
		}
		if !e.sleep(pause) {
			return
		}
		if e.turn.of == &e.fresh || len(e.waiting) == 0 {
			e.turn.leave()
			e.turn = e.refused.join(deadline)
		}
	}
}

// pick waits for a coordinator that is worth a try. A fresh call that finds them
// all broken gets none, so that an outage's calls come back in turns.
func (e *errand) pick() *link {
	for !e.over {
		change := *e.change.Load()
		to, h := e.best(e.spent)
		if _, again := e.best(e.waiting); h < suspected && again > h {
			e.spent = append(e.spent[:0], e.waiting...)
			continue
		}
		if h >= suspected || h > broken && len(e.waiting) == 0 {
			return e.spread(to, h, e.spent)
		}
		if h == broken && len(e.waiting) == 0 {
			// What one coordinator thinks of the caller is final only if all agree.
			if err := e.trouble(); !errors.Is(err, ErrRetry) {
				e.over, e.err = true, err
			}
			if e.turn.of == &e.fresh {
				break
			}
		}
		if !e.over {
			e.step(change)
		}
	}
	return nil
}

// try sends the request, and returns once there is a reason to send it elsewhere.
func (e *errand) try(to *link) {
	t := &try{link: to, id: e.request.ID, first: e.tries == 0, began: time.Now(), to: e.outcomes}
	if e.tries++; t.first {
		t.began = e.began
	}
	e.newest, e.waiting, e.spent = t, append(e.waiting, to), append(e.spent, to)
	for to.send(e.request, t); !e.over && e.newest != nil; {
		e.step(nil)
	}
}

// escapes reports whether a coordinator has failed, and a better one is untried. When
// two tries hang at once, the cause is more likely an overload than two failures.
func (e *errand) escapes(from *link) bool {
	own, _ := from.health()
	_, other := e.best(e.spent)
	return own <= suspected && other >= suspected && own < other && len(e.waiting) < 2
}

// step waits for one outcome, or for a signal, which it reports.
func (e *errand) step(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case o := <-e.outcomes:
		e.settle(o)
	case <-e.ctx.Done():
		e.over, e.err = true, gaveUp(e.ctx, e.blame())
	}
	return false
}

// await reports false if the errand ends before the signal comes.
func (e *errand) await(signal <-chan struct{}) bool {
	for !e.over && !e.step(signal) {
	}
	return !e.over
}

// sleep is await for half to all of a pause. Jitter keeps refused callers from returning together.
func (e *errand) sleep(pause time.Duration) bool {
	if pause == 0 {
		return true
	}
	passed := make(chan struct{})
	defer time.AfterFunc(pause/2+rand.N(pause/2), func() { close(passed) }).Stop()
	return e.await(passed)
}

func (e *errand) settle(o outcome) {
	if o.try == e.newest {
		e.newest = nil
	}
	if o.open {
		return
	}
	e.waiting = slices.DeleteFunc(e.waiting, func(l *link) bool { return l == o.link })
	switch result := o.result; {
	case o.err == nil:
		if !e.request.Lookup {
			result.Key, result.Path, result.Message = e.request.Key, e.request.Path, e.request.Message
		}
		if result.Valid() {
			e.over, e.result, e.err = true, result, nil
			return
		}
		o.link.shun()
		e.err = retry(o.link.url, ErrBadSignature)
	case o.answered:
		e.over, e.err = !errors.Is(o.err, ErrRetry), o.err
	case e.err == nil:
		e.err = o.err
	}
}

func (e *errand) blame() error {
	switch {
	case e.err != nil:
		return e.err
	case len(e.waiting) > 0:
		return retry(e.waiting[0].url, errors.New("no answer"))
	case e.turn.of == &e.fresh && !e.turn.hasBegun():
		return errBacklog
	}
	return e.trouble()
}
