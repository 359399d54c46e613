package client

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/caller"
)

// Sign returns the verified signature of a message. It sends the same ID until it
// has a signature or a final refusal, or ctx ends; it never makes another ID.
// Calling it again with the same arguments is always safe.
func (c *Client) Sign(ctx context.Context, id RequestID, key KeyID, message []byte) ([]byte, error) {
	return c.SignRequest(ctx, Request{ID: id, Key: key, Message: message})
}

// SignRequest is Sign for a request that may also have a path and an approval.
func (c *Client) SignRequest(ctx context.Context, r Request) ([]byte, error) {
	if r.Lookup {
		return nil, invalid("lookup", errors.New("SignRequest signs; call Lookup or LookupMessage"))
	}
	if no := r.check(); no != nil {
		return nil, no
	}
	// The request outlives this call, in a slow stream's queue or for a hand-over.
	r.Message, r.Approval = slices.Clone(r.Message), slices.Clone(r.Approval)
	call := &call{Call: caller.Call{Kind: caller.Sign, ID: randomID()}, request: r}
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

// randomID asks the system each time. Two copies of a process that was cloned between
// calls would draw the same call IDs from a generator of its own.
func randomID() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return max(binary.LittleEndian.Uint64(b[:]), 1)
}

// call is the machine's call, with its request and outcome.
type call struct {
	caller.Call
	request Request
	began   time.Duration
	done    chan struct{}

	answer    Result // the latest, with the request's fields unless that is a lookup
	hint      []byte
	signature [64]byte // a copy for a hand-over, since the caller may change its own
	err       error
}

// waiter is what a call blocks on. They are pooled.
type waiter struct {
	done  chan struct{}
	timer *time.Timer
}

var waiters = sync.Pool{New: func() any { return &waiter{make(chan struct{}, 1), time.NewTimer(time.Hour)} }}

// run has the machine see a call through.
func (c *Client) run(ctx context.Context, call *call) error {
	if err := ctx.Err(); err != nil {
		return gaveUp(err, err)
	}
	w, _ := waiters.Get().(*waiter)
	defer waiters.Put(w)
	call.Owner, call.Size, call.done = call, call.request.size(), w.done
	timeout := c.cfg.Timeout
	var timedOut <-chan time.Time
	if deadline, ok := ctx.Deadline(); ok {
		timeout = time.Until(deadline)
	} else {
		w.timer.Reset(timeout)
		defer w.timer.Stop()
		timedOut = w.timer.C
	}
	call.began = c.lock()
	call.Deadline = call.began + min(timeout, 24*time.Hour)
	if c.closed.Err() != nil {
		defer c.unlock()
		c.reportUntried(call, ErrClosed)
		return ErrClosed
	}
	c.machine.Start(call.began, &call.Call)
	c.unlock()
	select {
	case <-w.done:
		return call.err
	case <-ctx.Done():
		return c.quit(call, ctx.Err())
	case <-timedOut:
		return c.quit(call, context.DeadlineExceeded)
	case <-c.closed.Done():
		return c.quit(call, ErrClosed)
	}
}

// quit ends a call whose caller has gone. A signature that was taken first is returned after all.
func (c *Client) quit(call *call, why error) error {
	now := c.lock()
	if call.Over() {
		c.unlock()
		<-call.done
		return call.err
	}
	defer c.unlock()
	switch failure := c.machine.Quit(now, &call.Call); {
	case errors.Is(why, ErrClosed):
	case failure.Err == nil:
		why = gaveUp(why, c.trouble())
	case errors.Is(failure.Err, caller.ErrBacklog):
		why = gaveUp(why, failure.Err)
	default:
		why = gaveUp(why, blame(c.cfg.Coordinators[failure.Link], failure.Err))
	}
	c.reportUntried(call, why)
	return why
}

// reportUntried needs the lock.
func (c *Client) reportUntried(call *call, err error) {
	if c.cfg.OnTry != nil && !call.Tried() && call.Kind != caller.Stamp {
		c.ended = append(c.ended, Try{ID: call.request.ID, Began: c.clock.timeOf(call.began), Err: err})
	}
}
