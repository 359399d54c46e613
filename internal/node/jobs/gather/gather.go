// Package gather is group commit: it serves the items of many callers in one round.
// An idle queue starts a round at once, and batches grow with load.
package gather

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

// ErrBusy means that a caller was turned away without waiting.
var ErrBusy = errors.New("it is too slow for the calls that wait for it")

// busyRound is the number of items in a round that is followed by the whole Gap.
const busyRound = 64

// Queue gathers items. Set its fields before its first use.
type Queue[Item, Result any] struct {
	// Serve returns a result for each item, in order. It begins after each of them was added.
	Serve func([]Item) ([]Result, error)
	// Rounds is how many run at once, and Batch the items at which one takes no further caller.
	Rounds, Batch int
	// Gap is the longest that a busy queue lets items gather, since each round has a fixed cost. A
	// round is followed by a part of it for each of its items, so a few callers hardly wait.
	Gap time.Duration
	// Backlog is the most items that one owner may have waiting, so that none shuts the others out.
	Backlog int
	// Stall is how long all rounds may be stuck before new callers are turned away.
	Stall time.Duration
	// Patience, if set, is how long the oldest new work may have waited before an owner that has a Batch
	// waiting may add no more. Where rounds are slow, a full Backlog would make everyone late.
	Patience time.Duration

	mu      sync.Mutex
	resumed list.List // of *caller
	fresh   list.List // of those that come after them
	backlog map[string]int
	items   int // that wait
	running int
	begun   time.Time // the latest round
	next    time.Time // before which only a full round begins
	timed   bool      // a timer will call start
}

type caller[Item, Result any] struct {
	owner string
	items []Item
	since time.Time
	line  *list.List
	place *list.Element // nil once it has left its line

	done    chan struct{} // closed once the rest is set
	results []Result
	err     error
}

// Do returns the items' results, or an error by the time that ctx ends. The items
// may be served even after an error, so the caller must not change them.
func (q *Queue[Item, Result]) Do(ctx context.Context, owner string, items []Item) ([]Result, error) {
	return q.wait(ctx, &q.fresh, owner, items)
}

// Resume is Do for items that go on with earlier work, which would be wasted if they were late. They go first.
func (q *Queue[Item, Result]) Resume(ctx context.Context, owner string, items []Item) ([]Result, error) {
	return q.wait(ctx, &q.resumed, owner, items)
}

func (q *Queue[Item, Result]) wait(ctx context.Context, line *list.List, owner string, items []Item) ([]Result, error) {
	c := &caller[Item, Result]{owner: owner, items: items, since: time.Now(), line: line, done: make(chan struct{})}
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
	if c.line == &q.fresh && q.backlog[c.owner] >= q.Batch && q.behind() {
		return ErrBusy
	}
	if q.backlog == nil {
		q.backlog = map[string]int{}
	}
	q.backlog[c.owner] += len(c.items)
	q.items += len(c.items)
	c.place = c.line.PushBack(c)
	q.start()
	return nil
}

// behind needs the lock.
func (q *Queue[Item, Result]) behind() bool {
	oldest := q.fresh.Front()
	return q.Patience > 0 && oldest != nil && time.Since(oldest.Value.(*caller[Item, Result]).since) > q.Patience
}

// first is the next caller's place, or nil. It needs the lock.
func (q *Queue[Item, Result]) first() *list.Element {
	return cmp.Or(q.resumed.Front(), q.fresh.Front())
}

// remove needs the lock.
func (q *Queue[Item, Result]) remove(c *caller[Item, Result]) {
	if c.place != nil {
		c.line.Remove(c.place)
		q.backlog[c.owner] -= len(c.items)
		q.items -= len(c.items)
		c.place = nil
	}
}

// start begins the rounds that are due. If callers are left, a timer or the end of a round calls it again. It needs the lock.
func (q *Queue[Item, Result]) start() {
	for q.first() != nil && q.running < q.Rounds {
		now := time.Now()
		if q.items < q.Batch && now.Before(q.next) {
			q.startAfter(q.next.Sub(now))
			return
		}
		callers, items := q.take()
		q.running++
		q.begun = now
		q.next = now.Add(q.Gap * time.Duration(min(items, busyRound)) / busyRound)
		go q.serve(callers, items)
	}
}

func (q *Queue[Item, Result]) startAfter(wait time.Duration) {
	if q.timed {
		return
	}
	q.timed = true
	time.AfterFunc(wait, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.timed = false
		q.start()
	})
}

func (q *Queue[Item, Result]) take() (callers []*caller[Item, Result], items int) {
	for q.first() != nil && items < q.Batch {
		c := q.first().Value.(*caller[Item, Result])
		q.remove(c)
		callers = append(callers, c)
		items += len(c.items)
	}
	return callers, items
}

func (q *Queue[Item, Result]) serve(callers []*caller[Item, Result], count int) {
	items := make([]Item, 0, count)
	for _, c := range callers {
		items = append(items, c.items...)
	}
	results, err := q.Serve(items)
	q.mu.Lock()
	q.running--
	q.start()
	q.mu.Unlock()
	for _, c := range callers {
		c.err = err
		if err == nil {
			c.results = results[:len(c.items):len(c.items)]
			results = results[len(c.items):]
		}
		close(c.done)
	}
}
