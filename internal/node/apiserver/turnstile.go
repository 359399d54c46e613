package apiserver

import (
	"container/list"
	"sync"
	"time"
)

// turnstile lets a few through at a time, the latest to come first. In a long line the
// oldest are about to give up, so taking them first would serve nobody.
type turnstile struct {
	mu      sync.Mutex
	free    int
	waiting list.List // of chan struct{}
}

// enter reports whether the caller got through in time, and must leave.
func (t *turnstile) enter(patience time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free > 0 {
		t.free--
		return true
	}
	called := make(chan struct{}, 1)
	place := t.waiting.PushFront(called)
	t.mu.Unlock()
	through := false
	select {
	case <-called:
		through = true
	case <-time.After(patience):
	}
	t.mu.Lock()
	t.waiting.Remove(place) // if leave has not
	return through || len(called) > 0
}

func (t *turnstile) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if next := t.waiting.Front(); next != nil {
		t.waiting.Remove(next).(chan struct{}) <- struct{}{}
	} else {
		t.free++
	}
}
