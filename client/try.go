package client

import (
	"cmp"
	"errors"
	"time"
)

// Try is one sending of a request to one coordinator. A call may make several.
type Try struct {
	ID RequestID
	// Coordinator is its URL, or empty if the call ended without any try.
	Coordinator string
	// Began is when it was sent, or for a call's first try when the call began.
	Began time.Time
	// Answered is false if the connection ended first.
	Answered bool
	// Err is nil if a signature came, which has yet to be verified.
	Err error
}

// try is a Try under way.
type try struct {
	link        *link
	id          RequestID
	first       bool // of its call
	began, sent time.Time
	stream      *Stream
	to          chan<- outcome // has room for two

	// These are set when it ends.
	answered bool
	result   Result
	err      error
}

// outcome tells a call that a try has ended, or that it is still open and
// the call had better not wait for it alone.
type outcome struct {
	*try
	open bool
}

func (t *try) end() {
	if t.to <- (outcome{try: t}); t.link.cfg.OnTry != nil {
		t.link.cfg.OnTry(Try{ID: t.id, Coordinator: t.link.url, Began: t.began, Answered: t.answered, Err: t.err})
	}
}

// tries are a link's, numbered in the order of sending.
type tries struct {
	open   map[uint64]*try
	next   uint64
	sentAt time.Time // of the newest
	warned uint64    // the calls of those before it have been told to go elsewhere
	firsts []*try    // the open ones that are their calls' first
}

// unwarned returns the oldest open try whose call still waits for it alone, or nil.
func (ts *tries) unwarned() *try {
	for ; ts.warned < ts.next; ts.warned++ {
		if t := ts.open[ts.warned]; t != nil {
			return t
		}
	}
	return nil
}

// send starts a try, which then gets one end.
func (l *link) send(r Request, t *try) {
	if err := l.start(r, t); err != nil {
		t.err = err
		t.to <- outcome{try: t} // it was never sent, so there is nothing to report
	}
}

func (l *link) start(r Request, t *try) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	state := l.state.Load()
	if state.stream == nil {
		return cmp.Or(state.err, l.unwanted())
	}
	r.Ref, t.sent, t.stream = l.tries.next, time.Now(), l.stripes.pick(state.stream, r.size())
	if err := t.stream.Send(r); errors.Is(err, ErrClosed) {
		return l.unwanted() // the stream is closed, not the client
	} else if err != nil {
		return err
	}
	l.beginOwing(t.sent)
	l.tries.open[r.Ref], l.tries.sentAt = t, t.sent
	if l.tries.next++; t.first {
		l.tries.firsts = append(l.tries.firsts, t)
	}
	if len(l.tries.open) == 1 || len(l.tries.firsts) == 1 {
		l.expect()
	}
	return nil
}

// receive takes a batch from any of the link's streams.
func (l *link) receive(answers []Answer) {
	now := time.Now()
	l.heard.set(now)
	ended := make([]*try, 0, len(answers))
	l.mu.Lock()
	for _, answer := range answers {
		t := l.tries.open[answer.Ref]
		if t == nil {
			continue
		}
		delete(l.tries.open, answer.Ref)
		if t.answered, t.result = true, answer.Result; answer.Refusal != nil {
			t.err = answer.Refusal
		}
		l.judge(t, now)
		ended = append(ended, t)
	}
	l.expect()
	l.setSilent(false)
	l.mu.Unlock()
	for _, t := range ended {
		t.end()
	}
}

// lose fails the tries on the streams that have ended.
func (l *link) lose(ended func(*Stream) bool, err error) {
	var lost []*try
	l.mu.Lock()
	for ref, t := range l.tries.open {
		if ended(t.stream) {
			delete(l.tries.open, ref)
			t.err, lost = err, append(lost, t)
		}
	}
	l.expect()
	l.mu.Unlock()
	for _, t := range lost {
		t.end()
	}
}
