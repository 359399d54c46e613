package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minRedial = 20 * time.Millisecond
	maxRedial = 500 * time.Millisecond
	// deadAfter is the silence after which a connection is replaced, because one
	// that was cut off may take minutes to fail or to recover.
	deadAfter = 1500 * time.Millisecond
	// shunFor is how long a coordinator that failed a request goes last.
	shunFor = time.Second
	// overdue is longer than an honest coordinator takes to answer.
	overdue = 1200 * time.Millisecond
)

var errSilent = errors.New("it has stopped answering")

// outcome is what one attempt came to.
type outcome struct {
	link   *link
	result Result
	err    error
	down   bool // err is about the stream, not the request
}

type attempt struct {
	sent time.Time
	to   chan<- outcome
}

// link keeps a stream open to one coordinator, and judges its health.
type link struct {
	url      string
	failover time.Duration
	changed  func() // called when the link may have become usable, or is shunned
	unready  error  // made once, since every call that waits for a stamp asks for it

	// Every call reads these, and must not queue for mu ahead of the stream's reader.
	state   atomic.Pointer[linkState] // replaced under mu
	heard   moment                    // of the last batch, or of the first request after idleness
	signed  moment                    // of the last signature
	shunned moment                    // when it last was
	usual   atomic.Int64              // moving average of the time to an answer

	mu      sync.Mutex
	pending map[uint64]attempt
	lastRef uint64
	pinged  bool
}

// linkState never changes.
type linkState struct {
	stream *Stream // nil while there is none
	err    error   // why there is none; nil before the first try ends
	silent bool
	news   news
}

// moment is an atomic time. Its zero is long ago.
type moment struct{ sinceOrigin atomic.Int64 }

var origin = time.Now().Add(-time.Hour)

func (m *moment) set(t time.Time) { m.sinceOrigin.Store(int64(t.Sub(origin))) }

func (m *moment) age() time.Duration { return time.Since(origin) - time.Duration(m.sinceOrigin.Load()) }

func newLink(url string, failover time.Duration, changed func()) *link {
	l := &link{
		url: url, failover: failover, changed: changed, pending: map[uint64]attempt{},
		unready: retry(url, errors.New("it cannot sign now, because too few parties are ready")),
	}
	l.state.Store(&linkState{})
	return l
}

// keep reopens the stream until ctx ends.
func (l *link) keep(ctx context.Context, cfg StreamConfig) {
	cfg.OnAnswers, cfg.Heartbeat = l.receive, true
	for pause := minRedial; ; pause = min(2*pause, maxRedial) {
		opening, cancel := context.WithTimeout(ctx, dialTimeout)
		stream, err := OpenStream(opening, l.url, cfg)
		cancel()
		if err == nil {
			pause = minRedial
			err = l.serve(ctx, stream)
		}
		if ctx.Err() != nil {
			l.down(ErrClosed)
			return
		}
		l.down(err)
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

func (l *link) serve(ctx context.Context, stream *Stream) error {
	defer context.AfterFunc(ctx, stream.Close)()
	l.mu.Lock()
	l.state.Store(&linkState{stream: stream, news: *stream.news.Load()})
	l.mu.Unlock()
	l.changed()
	ticker := time.NewTicker(deadAfter / 3)
	defer ticker.Stop()
	for {
		select {
		case <-stream.Done():
			return stream.Err()
		case due := <-ticker.C:
			// An idle link is probed too, or its stamp could grow old unnoticed.
			if !stalled(due, l.failover) && l.probe() > deadAfter {
				stream.end(retry(l.url, errSilent))
			}
		}
	}
}

// stalled reports whether a timer was served so late that this process cannot have
// kept up with its links either. Their silence then says nothing of the coordinators.
func stalled(due time.Time, failover time.Duration) bool { return time.Since(due) > failover/2 }

// owes reports whether the coordinator should be sending something.
func (l *link) owes() bool { return l.pinged || len(l.pending) > 0 }

// probe returns how long the coordinator has owed a batch and sent none. If it
// owes none, probe asks for one.
func (l *link) probe() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.owes() {
		silence := l.heard.age()
		if state := *l.state.Load(); silence >= l.failover {
			state.silent = true
			l.state.Store(&state)
		}
		return silence
	}
	if stream := l.state.Load().stream; stream != nil {
		l.pinged = true
		l.heard.set(time.Now())
		stream.ping()
	}
	return 0
}

// down fails every attempt under way.
func (l *link) down(err error) {
	l.mu.Lock()
	for _, a := range l.pending {
		a.to <- outcome{link: l, err: err, down: true}
	}
	clear(l.pending)
	l.state.Store(&linkState{err: err})
	l.pinged = false
	l.mu.Unlock()
	l.changed()
}

// send starts an attempt. Its outcome goes to a channel that must have room.
func (l *link) send(r Request, to chan<- outcome) {
	l.mu.Lock()
	defer l.mu.Unlock()
	state := l.state.Load()
	err := state.err
	if state.stream != nil {
		l.lastRef++
		r.Ref = l.lastRef
		err = state.stream.Send(r)
	}
	if err != nil {
		to <- outcome{link: l, err: err, down: true}
		return
	}
	now := time.Now()
	if !l.owes() {
		l.heard.set(now)
	}
	l.pending[r.Ref] = attempt{now, to}
}

func (l *link) receive(answers []Answer) {
	now := time.Now()
	l.heard.set(now)
	l.mu.Lock()
	l.pinged = false
	state, changed := l.state.Load(), false
	if state.stream != nil {
		news := *state.stream.news.Load()
		if changed = state.silent || news != state.news; changed {
			l.state.Store(&linkState{stream: state.stream, news: news})
		}
	}
	for _, answer := range answers {
		a, ok := l.pending[answer.Ref]
		if !ok {
			continue
		}
		delete(l.pending, answer.Ref)
		if answer.Refusal != nil {
			a.to <- outcome{link: l, err: answer.Refusal}
			continue
		}
		a.to <- outcome{link: l, result: answer.Result}
		l.signed.set(now)
		l.usual.Add(int64(now.Sub(a.sent)-l.latency()) / 16)
	}
	l.mu.Unlock()
	if changed {
		l.changed()
	}
}

// health ranks a link for a new attempt. Higher is better.
type health int

const (
	opening   health = iota // it cannot be tried yet
	broken                  // an attempt fails at once, and says why
	silent                  // it owes answers and sends nothing
	unready                 // it says that it cannot sign
	suspected               // it has lately failed a request that another served
	healthy
)

func (l *link) health() (health, Stamp) {
	state, h := l.state.Load(), healthy
	switch {
	case state.stream == nil && state.err == nil:
		h = opening
	case state.stream == nil:
		h = broken
	case state.silent:
		h = silent
	case !state.news.ready:
		h = unready
	case l.shunned.age() < shunFor:
		h = suspected
	}
	return h, state.news.stamp
}

func (l *link) shun() {
	already := l.shunned.age() < shunFor
	if l.shunned.set(time.Now()); !already {
		l.changed()
	}
}

func (l *link) latency() time.Duration { return time.Duration(l.usual.Load()) }

// patience is how much longer to wait for an attempt sent at a given time before
// trying another coordinator too. A second attempt costs the cluster a takeover,
// so a coordinator that is slow but still signing is left alone: under overload,
// second attempts would only double the load.
func (l *link) patience(sent time.Time) time.Duration {
	state, toSilence := l.state.Load(), l.failover-l.heard.age()
	if toSilence <= 0 && !state.silent {
		l.probe()
	}
	if !state.news.ready {
		return 0
	}
	waited := time.Since(sent)
	toStuck := max(l.failover*3/2, 2*l.latency()) - min(waited, l.signed.age())
	return min(toSilence, toStuck, max(overdue, 2*l.failover)-waited)
}

// conn is the connection under the stream, for unary calls.
func (l *link) conn() (*conn, error) {
	state := l.state.Load()
	if state.stream == nil {
		return nil, state.err
	}
	return state.stream.conn, nil
}
