package client

import (
	"container/list"
	"sync"
	"time"
)

// probes is how many turns there are while the cluster cannot serve the calls.
const probes = 16

// backlog makes calls take turns, oldest first. An outage leaves as many calls as
// arrive within the timeout, and together they would overload the cluster. A turn
// ends only with an answer: the slower the cluster, the less it is sent.
type backlog struct {
	ready func() bool   // whether the cluster can serve them
	least time.Duration // time left that is worth a turn while others wait
	// When the cluster is ready there is one turn for each per calls that wait, and at least floor.
	per, floor int

	mu      sync.Mutex
	waiting list.List // of *turn
	taken   int
}

// turn is one call's place in a backlog.
type turn struct {
	of               *backlog
	begun            chan struct{} // closed when the call may go on
	joined, deadline time.Time
	place            *list.Element // while it waits
	taken            bool
}

// join returns a turn, which the caller must leave whether or not it has begun.
func (b *backlog) join(deadline time.Time) *turn {
	t := &turn{of: b, begun: make(chan struct{}), joined: time.Now(), deadline: deadline}
	ready := b.ready()
	b.mu.Lock()
	defer b.mu.Unlock()
	t.place = b.waiting.PushBack(t)
	b.admit(ready)
	return t
}

func (t *turn) leave() {
	b := t.of
	ready := b.ready()
	b.mu.Lock()
	defer b.mu.Unlock()
	if t.place != nil {
		b.waiting.Remove(t.place)
	}
	if t.taken {
		b.taken--
	}
	b.admit(ready)
}

func (b *backlog) inUse() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.taken > 0
}

func (b *backlog) admit(ready bool) {
	limit := probes
	if ready {
		limit = max(b.floor, b.waiting.Len()/b.per)
	}
	for b.taken < limit && b.waiting.Len() > 0 {
		crowded := b.waiting.Len() > limit
		t := b.waiting.Remove(b.waiting.Front()).(*turn)
		t.place = nil
		// The cluster would do its work for a caller who has gone.
		if crowded && time.Until(t.deadline) < min(b.least, time.Since(t.joined)) {
			continue
		}
		t.taken = true
		b.taken++
		close(t.begun)
	}
}

func (t *turn) hasBegun() bool {
	select {
	case <-t.begun:
		return true
	default:
		return false
	}
}
