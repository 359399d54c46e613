package service

import (
	"maps"
	"sync"
)

// Tally counts the refusals that a coordinator gives without asking any cell. A nil one counts nothing.
type Tally struct {
	mu     sync.Mutex
	counts map[Code]uint64
}

// Add counts n refusals.
func (t *Tally) Add(code Code, n int) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[Code]uint64{}
	}
	t.counts[code] += uint64(n)
}

// Counts is the totals so far.
func (t *Tally) Counts() map[Code]uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.counts)
}
