package connections

import (
	"container/list"
	"sync"
	"time"
)

// staleAfter is a wait that leaves a caller time to finish before it gives up.
const staleAfter = time.Second

// turnstile lets a few through at a time, in order. Whoever has waited for staleAfter goes
// behind all newcomers: in a line that stays long, everyone would give up just as they got through.
type turnstile struct {
	mu           sync.Mutex
	free         int
	fresh, stale list.List // of chan struct{}
}

// enter reports whether the caller got through in time, and must leave.
func (t *turnstile) enter(patience time.Duration) bool {
	return t.wait(&t.fresh, staleAfter) || t.wait(&t.stale, patience-staleAfter)
}

func (t *turnstile) wait(line *list.List, patience time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free > 0 {
		t.free--
		return true
	}
	called := make(chan struct{}, 1)
	place := line.PushBack(called)
	t.mu.Unlock()
	through := false
	select {
	case <-called:
		through = true
	case <-time.After(patience):
	}
	t.mu.Lock()
	line.Remove(place) // if leave has not
	return through || len(called) > 0
}

func (t *turnstile) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, line := range []*list.List{&t.fresh, &t.stale} {
		if next := line.Front(); next != nil {
			line.Remove(next).(chan struct{}) <- struct{}{}
			return
		}
	}
	t.free++
}
