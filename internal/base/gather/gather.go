// Package gather is group commit: it serves the items of many callers in one round.
// An idle queue starts a round at once, and batches grow with load. Owners fill each round in turn.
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

const (
	// busyRound is the number of items in a round that is followed by the whole Gap, and smallRound the most that is by a crowd's.
	busyRound, smallRound = 64, 32
	// A caller that finds another makes the queue count as shared for so many Gaps.
	sharedFor = 10
	// Where one round runs at a time, the next waits for this part of it. Its callers may soon be back, and would otherwise wait for a whole round.
	// It waits twice that after a small one, when the server has time to spare.
	returnPart = 8
	// hurry divides the gaps of a queue that is hurried.
	hurry = 4
)

// Queue gathers items. Set its fields before its first use.
type Queue[Item, Result any] struct {
	// Serve returns a result for each item, in order. It begins after each of them was added.
	Serve func([]Item) ([]Result, error)
	// Rounds is how many run at once, and Batch the most items in one, unless a single caller has more.
	Rounds, Batch int
	// Gap is the longest that a busy queue lets items gather, since each round has a fixed cost. A
	// round is followed by a part of it for each of its items, and by a third while callers overlap. So a lone caller hardly waits.
	Gap time.Duration
	// Crowded, if set, lowers Rounds and raises the gap, for a server that other queues use too.
	Crowded func() (rounds int, gap time.Duration)
	// Hurried, if set, says that callers have less time for company.
	Hurried func() bool
	// Backlog is the most items that one owner may have waiting, so that none shuts the others out.
	Backlog int
	// Stall is how long all rounds may be stuck before new callers are turned away.
	Stall time.Duration

	mu      sync.Mutex
	owners  map[string]*owner // that have a caller waiting
	turns   list.List         // of those
	items   int               // that wait
	running int
	begun   time.Time     // the latest round
	next    time.Time     // before which only a full round begins
	shared  time.Time     // until when callers count as overlapping
	quick   time.Duration // about the least that a round has lately taken
	spared  int           // of Rounds, for the crowd
	timed   bool          // a timer will call start
}

type owner struct {
	name    string
	resumed list.List // of *caller
	fresh   list.List // of those that come after them
	items   int
	turn    *list.Element
}

type caller[Item, Result any] struct {
	owner *owner
	items []Item
	line  *list.List
	place *list.Element // nil once it has left its line

	done    chan struct{} // closed once the rest is set
	results []Result
	err     error
}

// Do returns the items' results, or an error by the time that ctx ends. The items
// may be served even after an error, so the caller must not change them.
func (q *Queue[Item, Result]) Do(ctx context.Context, owner string, items []Item) ([]Result, error) {
	return q.wait(ctx, false, owner, items)
}

// Resume is Do for items that go on with earlier work, which would be wasted if they were late. They go first.
func (q *Queue[Item, Result]) Resume(ctx context.Context, owner string, items []Item) ([]Result, error) {
	return q.wait(ctx, true, owner, items)
}

func (q *Queue[Item, Result]) wait(ctx context.Context, resumes bool, owner string, items []Item) ([]Result, error) {
	c := &caller[Item, Result]{items: items, done: make(chan struct{})}
	if err := q.join(c, resumes, owner); err != nil {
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

func (q *Queue[Item, Result]) join(c *caller[Item, Result], resumes bool, name string) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	o := q.owners[name]
	if o == nil {
		o = &owner{name: name}
	}
	stalled := q.running >= q.Rounds-q.spared && time.Since(q.begun) > q.Stall
	if stalled || o.items+len(c.items) > q.Backlog {
		return ErrBusy
	}
	if q.running > 0 || q.turns.Len() > 0 {
		q.shared = time.Now().Add(sharedFor * q.Gap)
	}
	if q.owners == nil {
		q.owners = map[string]*owner{}
	}
	if o.turn == nil {
		q.owners[name], o.turn = o, q.turns.PushBack(o)
	}
	if c.owner, c.line = o, &o.fresh; resumes {
		c.line = &o.resumed
	}
	o.items += len(c.items)
	q.items += len(c.items)
	c.place = c.line.PushBack(c)
	q.start()
	return nil
}

// remove needs the lock.
func (q *Queue[Item, Result]) remove(c *caller[Item, Result]) {
	if c.place == nil {
		return
	}
	o := c.owner
	c.line.Remove(c.place)
	o.items -= len(c.items)
	q.items -= len(c.items)
	c.place = nil
	if o.resumed.Len()+o.fresh.Len() == 0 {
		q.turns.Remove(o.turn)
		delete(q.owners, o.name)
	}
}

// start begins the rounds that are due. If callers are left, a timer or the end of a round calls it again. It needs the lock.
func (q *Queue[Item, Result]) start() {
	for q.turns.Len() > 0 && q.running < q.Rounds-q.spared {
		now := time.Now()
		if q.items < q.Batch && now.Before(q.next) {
			q.startAfter(q.next.Sub(now))
			return
		}
		callers, items := q.take()
		q.running++
		q.begun = now
		q.pace(items)
		go q.serve(callers, items)
	}
}

// pace follows the start of a round.
func (q *Queue[Item, Result]) pace(items int) {
	if q.begun.Before(q.shared) {
		items = max(items, busyRound/3)
	}
	gap := q.Gap * time.Duration(min(items, busyRound)) / busyRound
	if q.Crowded != nil {
		rounds, least := q.Crowded()
		q.spared, gap = max(q.Rounds-rounds, 0), max(gap, least*2*smallRound/time.Duration(smallRound+max(items, smallRound)))
	}
	if q.Hurried != nil && q.Hurried() {
		gap /= hurry
	}
	if rounds := q.Rounds - q.spared; rounds > 1 { // or a distant server's would all begin together, and the next wait for a whole trip
		gap = max(gap, q.quick/time.Duration(rounds))
	}
	q.next = q.begun.Add(gap)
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
	for q.turns.Len() > 0 {
		o := q.turns.Front().Value.(*owner)
		c := cmp.Or(o.resumed.Front(), o.fresh.Front()).Value.(*caller[Item, Result])
		// A large call would keep another owner's few results waiting, and is worth a round of its own.
		if items > 0 && (items+len(c.items) > q.Batch || items <= q.Batch/4 && len(c.items) > q.Batch/4 && o != callers[0].owner) {
			break
		}
		q.turns.MoveToBack(o.turn)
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
	began := time.Now()
	results, err := q.Serve(items)
	q.mu.Lock()
	q.quick = min(time.Since(began), q.quick*9/8+time.Millisecond)
	q.running--
	if now := time.Now(); q.Rounds == 1 && now.Before(q.shared.Add(now.Sub(q.begun))) && q.next.Before(now) {
		wait := now.Sub(q.begun) / returnPart
		if count <= smallRound {
			wait *= 2
		}
		q.next = now.Add(min(wait, q.Gap))
	}
	if o := q.owners[callers[0].owner.name]; o != nil {
		q.turns.MoveToBack(o.turn) // behind those that have come meanwhile
	}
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
