// Package gather is group commit: it serves the items of many callers in one round.
// An idle queue starts a round at once, so batches grow with load and wait for no timer.
package gather

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

// ErrBusy means that a caller was turned away without waiting.
var ErrBusy = errors.New("it is too slow for the calls that wait for it")

// Queue gathers items. Set its fields before its first use.
type Queue[Item, Result any] struct {
	// Serve returns a result for each item, in order. It begins after each of them was added.
	Serve func([]Item) ([]Result, error)
	// Rounds is how many run at once, and Batch the items at which one takes no further caller.
	Rounds, Batch int
	// Backlog is the most items that one owner may have waiting, so that none shuts the others out.
	Backlog int
	// Stall is how long all rounds may be stuck before new callers are turned away.
	Stall time.Duration

	mu      sync.Mutex
	waiting list.List // of *caller
	backlog map[string]int
	running int
	begun   time.Time // the latest round
}

type caller[Item, Result any] struct {
	owner string
	items []Item
	place *list.Element // nil once it has left the queue

	done    chan struct{} // closed once the rest is set
	results []Result
	err     error
}

// Do returns the items' results, or an error by the time that ctx ends. The items
// may be served even after an error, so the caller must not change them.
func (q *Queue[Item, Result]) Do(ctx context.Context, owner string, items []Item) ([]Result, error) {
	c := &caller[Item, Result]{owner: owner, items: items, done: make(chan struct{})}
	if err := q.join(c); err != nil {
		return nil, err
	}
	select {
	case <-c.done:
		return c.results, c.err
	case <-ctx.Done():
		q.mu.Lock()
		defer q.mu.Unlock()
		q.remove(c)
		return nil, ctx.Err()
	}
}

func (q *Queue[Item, Result]) join(c *caller[Item, Result]) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	stalled := q.running == q.Rounds && time.Since(q.begun) > q.Stall
	if stalled || q.backlog[c.owner]+len(c.items) > q.Backlog {
		return ErrBusy
	}
	if q.backlog == nil {
		q.backlog = map[string]int{}
	}
	q.backlog[c.owner] += len(c.items)
	c.place = q.waiting.PushBack(c)
	if q.running < q.Rounds {
		q.running++
		q.begun = time.Now()
		go q.run()
	}
	return nil
}

// remove needs the lock.
func (q *Queue[Item, Result]) remove(c *caller[Item, Result]) {
	if c.place != nil {
		q.waiting.Remove(c.place)
		q.backlog[c.owner] -= len(c.items)
		c.place = nil
	}
}

func (q *Queue[Item, Result]) run() {
	for {
		callers, count := q.take()
		if len(callers) == 0 {
			return
		}
		items := make([]Item, 0, count)
		for _, c := range callers {
			items = append(items, c.items...)
		}
		results, err := q.Serve(items)
		for _, c := range callers {
			c.err = err
			if err == nil {
				c.results = results[:len(c.items):len(c.items)]
				results = results[len(c.items):]
			}
			close(c.done)
		}
	}
}

// take returns the callers of the next round. If there are none, it counts its goroutine out.
func (q *Queue[Item, Result]) take() (callers []*caller[Item, Result], items int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.waiting.Len() > 0 && items < q.Batch {
		c := q.waiting.Front().Value.(*caller[Item, Result])
		q.remove(c)
		callers = append(callers, c)
		items += len(c.items)
	}
	q.begun = time.Now()
	if len(callers) == 0 {
		q.running--
	}
	return callers, items
}
