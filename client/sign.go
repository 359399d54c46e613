package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/caller/line"
)

// Sign returns the verified signature of a message, which two parties then have on disk. It sends the same ID until it
// has a signature or a final refusal, or ctx ends; it never makes another ID.
// Calling it again with the same arguments is always safe.
func (c *Client) Sign(ctx context.Context, id RequestID, key KeyID, message []byte) ([]byte, error) {
	return c.SignRequest(ctx, Request{ID: id, Key: key, Message: message})
}

// SignRequest is Sign for a request that may also have a path and an approval.
func (c *Client) SignRequest(ctx context.Context, r Request) ([]byte, error) {
	return c.sign(ctx, r, nil)
}

// sign is SignRequest, and calls onDoubt, if set, when a coordinator first says that the ID is in doubt.
func (c *Client) sign(ctx context.Context, r Request, onDoubt func()) ([]byte, error) {
	if r.Lookup {
		return nil, invalid("lookup", errors.New("SignRequest signs; call Lookup or LookupMessage"))
	}
	if no := r.check(); no != nil {
		return nil, no
	}
	// The request outlives this call, in a slow stream's queue.
	r.Message, r.Approval = slices.Clone(r.Message), slices.Clone(r.Approval)
	call := &call{Call: caller.Call{Kind: caller.Sign}, request: r, doubt: doubt{onFirst: onDoubt}}
	if err := c.run(ctx, call); err != nil {
		return nil, err
	}
	return call.answer.Signature, nil
}

// Lookup returns what was signed under an ID, verified, or ErrNotFound. It never signs.
func (c *Client) Lookup(ctx context.Context, id RequestID) (Result, error) {
	call := &call{Call: caller.Call{Kind: caller.Lookup}, request: Request{ID: id, Lookup: true}}
	if no := call.request.check(); no != nil {
		return Result{}, no
	}
	if err := c.run(ctx, call); err != nil {
		return Result{}, err
	}
	return call.answer, nil
}

// call is the machine's call, with its request and outcome.
type call struct {
	caller.Call
	request Request
	began   time.Duration
	done    chan struct{}

	roll           *roll
	earlier, later *call

	answer Result // the latest, with the request's fields unless that is a lookup
	hint   []byte
	fault  error // why its signature was refused
	doubt  doubt
	err    error
}

// roll is a list of calls under way, oldest first. It spares each call a timer, and a
// wait on the channel that Close closes.
type roll struct{ first, last *call }

func (r *roll) add(c *call) {
	if c.roll, c.earlier = r, r.last; r.last == nil {
		r.first = c
	} else {
		r.last.later = c
	}
	r.last = c
}

func (r *roll) remove(c *call) {
	next, previous := &r.first, &r.last
	if c.earlier != nil {
		next = &c.earlier.later
	}
	if c.later != nil {
		previous = &c.later.earlier
	}
	*next, *previous, c.earlier, c.later = c.later, c.earlier, nil, nil
}

// run has the machine see a call through.
func (c *Client) run(ctx context.Context, call *call) error {
	if err := ctx.Err(); err != nil {
		return line.GaveUp(err, err)
	}
	done, kept := c.dones.Get().(chan struct{})
	if !kept {
		done = make(chan struct{}, 1)
	}
	defer c.dones.Put(done)
	call.Owner, call.Size, call.done = call, new(call.request.inner()).Size(), done
	call.Stamp, _, _ = strings.Cut(string(call.request.ID), ".")
	begun, timeout, roll := time.Now(), c.cfg.Timeout, &c.timed
	if deadline, ok := ctx.Deadline(); ok {
		timeout, roll = deadline.Sub(begun), &c.untimed
	}
	now, err := c.enter(ctx)
	if err != nil {
		if c.cfg.OnTry != nil && call.Kind != caller.Stamp {
			c.cfg.OnTry(Try{ID: call.request.ID, Began: begun, Err: err})
		}
		return err
	}
	call.began = now - c.clock.last.Sub(begun)
	call.Deadline = call.began + min(timeout, math.MaxInt64/2)
	if roll.add(call); c.closed {
		c.finish(call, ErrClosed)
	} else {
		c.machine.Start(now, &call.Call)
	}
	c.unlock()
	select {
	case <-done:
	case <-ctx.Done():
		// A call that ended first keeps its outcome.
		if now := c.lock(); !call.Over() {
			c.quit(now, call, ctx.Err())
		}
		c.unlock()
		<-done
	}
	return call.err
}

// quit ends a call that can wait no longer. It needs the lock.
func (c *Client) quit(now time.Duration, call *call, why error) {
	switch failure := c.machine.Quit(now, &call.Call); {
	case errors.Is(why, ErrClosed):
	case failure.Stands && errors.Is(why, context.DeadlineExceeded):
		why = failure.Err
	case failure.Err == nil:
		why = line.GaveUp(why, c.trouble())
	case errors.Is(failure.Err, caller.ErrBacklog):
		why = line.GaveUp(why, failure.Err)
	default:
		why = line.GaveUp(why, blame(c.cfg.Coordinators[failure.Link], failure.Err))
	}
	c.finish(call, call.doubt.explain(why))
}

// finish has a call's caller woken. It needs the lock.
func (c *Client) finish(call *call, err error) {
	call.roll.remove(call)
	call.err, c.finished = err, append(c.finished, call)
	if c.cfg.OnTry != nil && !call.Tried() && call.Kind != caller.Stamp {
		c.ended = append(c.ended, Try{ID: call.request.ID, Began: c.clock.timeOf(call.began), Err: err})
	}
}
