package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minRedial = 20 * time.Millisecond
	maxRedial = 500 * time.Millisecond
	// maxSpareRedial holds while another coordinator serves.
	maxSpareRedial = 4 * time.Second
	// redialGap is the least time between a process's redials, on average, however many clients it has.
	redialGap = 2 * time.Millisecond
)

// link keeps a stream open to one coordinator, and more beside it if need be.
type link struct {
	url     string
	cfg     *Config
	changed func() // called when the link may have become usable, or is shunned
	unready error  // made once, since every call that waits for a stamp asks for it

	// Every call reads these, and must not queue for mu ahead of the stream's reader.
	state atomic.Pointer[linkState] // replaced under mu
	vitals
	calls  atomic.Int32 // unary ones under way
	lonely atomic.Bool  // no coordinator serves

	comeback comeback

	// These are tend's.
	stop                                   func() // nil while the link is not wanted
	wantedAt, openedAt, hopedAt, restUntil time.Time

	mu      sync.Mutex
	tries   tries
	stripes stripes
	watch   watch
}

// linkState never changes.
type linkState struct {
	stream *Stream // nil while there is none
	err    error   // why there is none; nil before the first try ends
	silent bool
	news   news
}

func newLink(url string, cfg *Config, changed func()) *link {
	l := &link{
		url: url, cfg: cfg, changed: changed, tries: tries{open: map[uint64]*try{}},
		unready: retry(url, errors.New("it cannot sign now, because too few parties are ready")),
	}
	l.state.Store(&linkState{})
	return l
}

// want has the link kept open. Only tend may call it, or release.
func (l *link) want(c *Client, now time.Time) {
	if l.wantedAt = now; l.stop != nil {
		return
	}
	ctx, cancel := context.WithCancel(c.closed)
	done := make(chan struct{})
	l.stop, l.openedAt = func() { cancel(); <-done }, now
	c.keepers.Go(func() {
		defer close(done)
		l.keep(ctx)
	})
}

// release closes the link, unless a call is using it or an answer may yet come.
func (l *link) release() {
	l.mu.Lock()
	idle := l.stop != nil && l.calls.Load() == 0 && (len(l.tries.open) == 0 || time.Since(l.tries.sentAt) > overdue)
	if idle {
		l.state.Store(&linkState{})
	}
	l.mu.Unlock()
	if idle {
		l.stop()
		l.stop = nil
		l.down(nil)
	}
}

func (l *link) open(ctx context.Context, onAnswers func([]Answer)) (*Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return OpenStream(ctx, l.url, StreamConfig{Access: l.cfg.Access, Linger: l.cfg.Linger, Heartbeat: true, OnAnswers: onAnswers})
}

// keep reopens the stream until ctx ends.
func (l *link) keep(ctx context.Context) {
	for pause := minRedial; ; pause = min(2*pause, maxSpareRedial) {
		dialed := time.Now()
		stream, err := l.open(ctx, func(answers []Answer) {
			l.takeNews()
			l.receive(answers)
		})
		if opened := time.Now(); err == nil {
			// Opening takes two round trips or more. That stands in until the first pong.
			l.roundTrip.Store(int64(min(opened.Sub(dialed)/2, 2*l.cfg.Failover)))
			// A coordinator that is full accepts a stream and then ends it.
			if err = l.serve(ctx, stream); time.Since(opened) > maxRedial {
				pause = minRedial
			}
		}
		if ctx.Err() != nil {
			return
		}
		l.down(err)
		l.rest(ctx, pause)
	}
}

// resting counts the process's links that wait to redial. Thousands that find no room
// would otherwise take the cores from its clients that did.
var resting atomic.Int64

// rest waits for about a pause, or less if no other coordinator serves.
func (l *link) rest(ctx context.Context, pause time.Duration) {
	resting.Add(1)
	defer resting.Add(-1)
	// Jitter keeps a coordinator's clients from returning together.
	for whole, waited := pause/2+rand.N(pause/2), time.Duration(0); waited < whole && ctx.Err() == nil; waited += maxRedial {
		if waited > time.Duration(resting.Load())*redialGap && l.lonely.Load() {
			return
		}
		select {
		case <-time.After(min(whole-waited, maxRedial)):
		case <-ctx.Done():
		}
	}
}

func (l *link) serve(ctx context.Context, stream *Stream) error {
	defer context.AfterFunc(ctx, stream.Close)()
	l.mu.Lock()
	l.state.Store(&linkState{stream: stream, news: *stream.news.Load()})
	l.pongs = 0
	l.mu.Unlock()
	l.ping(0)
	l.changed()
	<-stream.Done()
	return stream.Err()
}

// down fails every try under way. With no error, the link is as if never opened.
func (l *link) down(err error) {
	l.mu.Lock()
	l.state.Store(&linkState{err: err})
	l.pinged.Store(false)
	l.stripes.close()
	l.mu.Unlock()
	l.lose(func(*Stream) bool { return true }, cmp.Or(err, l.unwanted()))
	l.changed()
}

func (l *link) unwanted() error { return retry(l.url, errors.New("its connection was given up")) }

// conn is the connection under the stream, for unary calls.
func (l *link) conn() (*conn, error) {
	state := l.state.Load()
	if state.stream == nil {
		return nil, cmp.Or(state.err, l.unwanted())
	}
	return state.stream.conn, nil
}
