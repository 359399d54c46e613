package links

import (
	"cmp"
	"net"
	"slices"
	"sync"
)

// turns lets only a few handshakes compute at once, those of the lowest-ranked route first.
//
// A cluster opens hundreds of connections together, and the harness shakes hands twice for each. If they
// shared a harness that is short of CPU evenly, none would finish before its dialer gave up and began
// again, and the links that are up would fall silent. In order, each route's connections finish together.
type turns struct {
	mu      sync.Mutex
	free    int
	waiting []waiter
}

type waiter struct {
	rank  int
	given chan struct{}
}

func (t *turns) take(rank int) {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return
	}
	w := waiter{rank, make(chan struct{})}
	t.waiting = append(t.waiting, w)
	t.mu.Unlock()
	<-w.given
}

func (t *turns) give() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		t.free++
		return
	}
	next := slices.MinFunc(t.waiting, func(a, b waiter) int { return cmp.Compare(a.rank, b.rank) })
	t.waiting = slices.DeleteFunc(t.waiting, func(w waiter) bool { return w == next })
	close(next.given)
}

// handshake holds a turn from each read to the next, so never while it waits for a process.
type handshake struct {
	turns  *turns
	rank   int
	dialer net.Conn
	holds  bool
}

func (h *handshake) read(from net.Conn, b []byte) (int, error) {
	h.rest()
	n, err := from.Read(b)
	if err != nil {
		return n, err
	}
	h.turns.take(h.rank)
	h.holds = true
	if hungUp(h.dialer) { // it has tired of waiting
		return 0, net.ErrClosed
	}
	return n, nil
}

func (h *handshake) rest() {
	if h.holds {
		h.holds = false
		h.turns.give()
	}
}
