package client

import (
	"context"
	"errors"
	"sync"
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

	mu      sync.Mutex
	stream  *Stream // nil while there is none
	err     error   // why there is none; nil before the first try ends
	pending map[uint64]attempt
	lastRef uint64
	heard   time.Time     // of the last batch, or of the first request after idleness
	signed  time.Time     // of the last signature
	usual   time.Duration // moving average of the time to an answer
	pinged  bool
	silent  bool
	shunned time.Time // until then
	news    news
}

func newLink(url string, failover time.Duration, changed func()) *link {
	return &link{
		url: url, failover: failover, changed: changed, pending: map[uint64]attempt{},
		unready: retry(url, errors.New("it cannot sign now, because too few parties are ready")),
	}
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
	l.stream, l.err, l.silent, l.news = stream, nil, false, *stream.news.Load()
	l.mu.Unlock()
	l.changed()
	ticker := time.NewTicker(deadAfter / 3)
	defer ticker.Stop()
	for {
		select {
		case <-stream.Done():
			return stream.Err()
		case <-ticker.C:
			// An idle link is probed too, or its stamp could grow old unnoticed.
			if l.probe() > deadAfter {
				stream.end(retry(l.url, errSilent))
			}
		}
	}
}

// owes reports whether the coordinator should be sending something.
func (l *link) owes() bool { return l.pinged || len(l.pending) > 0 }

// probe returns how long the coordinator has owed a batch and sent none. If it
// owes none, probe asks for one.
func (l *link) probe() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.owes() {
		silence := time.Since(l.heard)
		l.silent = l.silent || silence >= l.failover
		return silence
	}
	if l.stream != nil {
		l.pinged, l.heard = true, time.Now()
		l.stream.ping()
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
	l.stream, l.err, l.news, l.pinged = nil, err, news{}, false
	l.mu.Unlock()
	l.changed()
}

// send starts an attempt. Its outcome goes to a channel that must have room.
func (l *link) send(r Request, to chan<- outcome) {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := l.err
	if l.stream != nil {
		l.lastRef++
		r.Ref = l.lastRef
		err = l.stream.Send(r)
	}
	if err != nil {
		to <- outcome{link: l, err: err, down: true}
		return
	}
	now := time.Now()
	if !l.owes() {
		l.heard = now
	}
	l.pending[r.Ref] = attempt{now, to}
}

func (l *link) receive(answers []Answer) {
	now := time.Now()
	l.mu.Lock()
	changed := l.silent
	l.heard, l.silent, l.pinged = now, false, false
	if l.stream != nil {
		news := *l.stream.news.Load()
		changed, l.news = changed || news != l.news, news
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
		l.signed = now
		l.usual += (now.Sub(a.sent) - l.usual) / 16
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
	l.mu.Lock()
	defer l.mu.Unlock()
	h := healthy
	switch {
	case l.stream == nil && l.err == nil:
		h = opening
	case l.stream == nil:
		h = broken
	case l.silent:
		h = silent
	case !l.news.ready:
		h = unready
	case time.Now().Before(l.shunned):
		h = suspected
	}
	return h, l.news.stamp
}

func (l *link) shun() {
	now := time.Now()
	l.mu.Lock()
	already := now.Before(l.shunned)
	l.shunned = now.Add(shunFor)
	l.mu.Unlock()
	if !already {
		l.changed()
	}
}

func (l *link) latency() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.usual
}

// patience is how much longer to wait for an attempt sent at a given time before
// trying another coordinator too. A second attempt costs the cluster a takeover,
// so a coordinator that is slow but still signing is left alone: under overload,
// second attempts would only double the load.
func (l *link) patience(sent time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	toSilence := l.failover - time.Since(l.heard)
	if toSilence <= 0 && l.owes() {
		l.silent = true
	}
	if !l.news.ready {
		return 0
	}
	waited := time.Since(sent)
	toStuck := max(l.failover*3/2, 2*l.usual) - min(waited, time.Since(l.signed))
	return min(toSilence, toStuck, max(overdue, 2*l.failover)-waited)
}

// conn is the connection under the stream, for unary calls.
func (l *link) conn() (*conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stream == nil {
		return nil, l.err
	}
	return l.stream.conn, nil
}
