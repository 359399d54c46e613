package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

const (
	minRedial = 20 * time.Millisecond
	maxRedial = 500 * time.Millisecond
	// maxSpareRedial holds while another coordinator serves.
	maxSpareRedial = 4 * time.Second
	// deadAfter is the silence after which a connection is replaced, because one
	// that was cut off may take minutes to fail or to recover.
	deadAfter = 1500 * time.Millisecond
	// shunFor is how long a coordinator that failed a request goes last.
	shunFor = time.Second
	// overdue is longer than an honest coordinator takes to answer.
	overdue = 1200 * time.Millisecond
	// Each sparse that passes between two signatures gives the second more weight in the usual latency.
	sparse = 20 * time.Millisecond
	// redialGap is the least time between a process's redials, on average, however many clients it has.
	redialGap = 2 * time.Millisecond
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

	refused  moment // when a call last had to look elsewhere
	pingedAt moment
	awaited  atomic.Bool  // pending is not empty
	trip     atomic.Int64 // moving average of the time to answer a ping
	pinged   atomic.Bool  // changed under mu
	calls    atomic.Int32 // unary ones under way
	lonely   atomic.Bool  // no coordinator serves

	comeback comeback

	// These are tend's.
	padding                                int
	paddedAt                               time.Time
	stop                                   func() // nil while the link is not wanted
	wantedAt, openedAt, hopedAt, restUntil time.Time

	mu      sync.Mutex
	pending map[uint64]attempt
	lastRef uint64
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
		l.keep(ctx, StreamConfig{Access: c.cfg.Access, Linger: c.cfg.Linger})
	})
}

// release closes the link, unless a call is using it.
func (l *link) release() {
	l.mu.Lock()
	busy := len(l.pending) > 0 && l.heard.age() < deadAfter && l.restUntil.IsZero() || l.calls.Load() > 0
	l.mu.Unlock()
	if l.stop != nil && !busy {
		l.stop()
		l.stop = nil
		l.down(nil)
	}
}

// hopeful reports whether the coordinator serves, or has had too little time to show it.
func (l *link) hopeful(now time.Time) bool {
	h, _ := l.health()
	if h == opening {
		return now.Sub(l.openedAt) < 4*l.failover
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	failing := l.refused.age() < l.signed.age() && (l.refused.age() < shunFor || len(l.pending) > 0)
	// A crowd's refusals are no reason to dial another, unless nothing gets signed.
	return h > suspected && (!failing || l.slack() > 0 && l.signed.age() < giveUpAfter)
}

// refuse notes that a call has had to look elsewhere.
func (l *link) refuse() {
	already := l.refused.age() < shunFor
	if l.refused.set(time.Now()); !already {
		l.changed()
	}
}

// keep reopens the stream until ctx ends.
func (l *link) keep(ctx context.Context, cfg StreamConfig) {
	cfg.OnAnswers, cfg.Heartbeat = l.receive, true
	for pause := minRedial; ; pause = min(2*pause, maxSpareRedial) {
		opening, cancel := context.WithTimeout(ctx, dialTimeout)
		stream, err := OpenStream(opening, l.url, cfg)
		cancel()
		if opened := time.Now(); err == nil {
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
	l.heard.set(time.Now())
	l.mu.Unlock()
	l.changed()
	<-stream.Done()
	return stream.Err()
}

// check replaces a dead connection, and pings one that has been idle for a period,
// or its stamp could grow old unnoticed.
func (l *link) check(period time.Duration) {
	l.mu.Lock()
	stream, due := l.state.Load().stream, l.owes() || l.heard.age() >= period-minPing
	l.mu.Unlock()
	if stream != nil && due && l.probe() > deadAfter {
		stream.end(retry(l.url, errSilent))
	}
}

// stalled reports whether a timer was served so late that this process cannot have
// kept up with its links either. Their silence then says nothing of the coordinators.
func stalled(due time.Time, failover time.Duration) bool {
	if time.Since(due) <= failover/2 {
		return false
	}
	lastStall.set(time.Now())
	return true
}

// lastStall is the process's, since all its clients share its cores.
var lastStall moment

func stalledLately() bool { return lastStall.age() < shunFor }

// owes reports whether the coordinator should be sending something.
func (l *link) owes() bool { return l.pinged.Load() || len(l.pending) > 0 }

// probe returns how long the coordinator has owed a batch and sent none. If it
// owes none, probe asks for one.
func (l *link) probe() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.owes() {
		silence := l.heard.age()
		if state := *l.state.Load(); silence >= l.failover+l.slack() && !state.silent {
			state.silent = true
			l.state.Store(&state)
			l.changed()
		}
		return silence
	}
	if stream := l.state.Load().stream; stream != nil {
		l.pinged.Store(true)
		l.pingedAt.set(time.Now())
		l.heard.set(time.Now())
		stream.ping()
	}
	return 0
}

// down fails every attempt under way. With no error, the link is as if never opened.
func (l *link) down(err error) {
	l.mu.Lock()
	for _, a := range l.pending {
		a.to <- outcome{link: l, err: cmp.Or(err, l.unwanted()), down: true}
	}
	clear(l.pending)
	l.awaited.Store(false)
	l.state.Store(&linkState{err: err})
	l.pinged.Store(false)
	l.mu.Unlock()
	l.changed()
}

func (l *link) unwanted() error { return retry(l.url, errors.New("its connection was given up")) }

// send starts an attempt. Its outcome goes to a channel that must have room.
func (l *link) send(r Request, to chan<- outcome) {
	l.mu.Lock()
	defer l.mu.Unlock()
	state := l.state.Load()
	err := state.err
	if state.stream == nil && err == nil {
		err = l.unwanted()
	} else if state.stream != nil {
		l.lastRef++
		r.Ref = l.lastRef
		if err = state.stream.Send(r); errors.Is(err, ErrClosed) {
			err = l.unwanted() // the stream is closed, not the client
		}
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
	l.awaited.Store(true)
}

func (l *link) receive(answers []Answer) {
	now := time.Now()
	l.heard.set(now)
	l.mu.Lock()
	if l.pinged.Swap(false) {
		trip := time.Duration(l.trip.Load())
		l.trip.Store(int64(cmp.Or(trip, l.pingedAt.age())*3+l.pingedAt.age()) / 4)
	}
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
			if answer.Refusal.Code == ErrRetry {
				l.refuse()
			}
			a.to <- outcome{link: l, err: answer.Refusal}
			continue
		}
		a.to <- outcome{link: l, result: answer.Result}
		// A quiet client's few answers must each count for more, or it would never learn that all are slow.
		l.usual.Add(int64(now.Sub(a.sent)-l.latency()) / int64(16-min(max(l.signed.age()/sparse, 0), 15)))
		l.signed.set(now)
	}
	l.awaited.Store(len(l.pending) > 0)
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
	late                    // it is overdue, though not yet by Failover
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
	case l.late():
		h = late
	}
	return h, state.news.stamp
}

// late reports whether a pong or a heartbeat is overdue. New calls then go
// elsewhere, which unlike sending a call twice costs nothing if the guess is wrong.
func (l *link) late() bool {
	trip := time.Duration(l.trip.Load())*5/4 + l.slack()
	return l.pinged.Load() && l.pingedAt.age() > trip+l.failover/4 || l.awaited.Load() && l.heard.age() > trip+max(pb.Heartbeat, l.failover/2)
}

func (l *link) shun() {
	already := l.shunned.age() < shunFor
	if l.shunned.set(time.Now()); !already {
		l.changed()
	}
}

// slack is how much longer than usual the coordinator has asked its crowd of clients to wait.
func (l *link) slack() time.Duration {
	if stream := l.state.Load().stream; stream != nil {
		return time.Duration(stream.slack.Load())
	}
	return 0
}

func (l *link) latency() time.Duration { return time.Duration(l.usual.Load()) }

// patience is how much longer to wait for an attempt sent at a given time before
// trying another coordinator too. A second attempt costs the cluster a takeover,
// so a coordinator that is slow but still signing is left alone: under overload,
// second attempts would only double the load.
func (l *link) patience(sent time.Time) time.Duration {
	slack := l.slack()
	state, toSilence := l.state.Load(), l.failover+slack-l.heard.age()
	if toSilence <= 0 && !state.silent {
		l.probe()
	}
	if !state.news.ready {
		return 0
	}
	waited := time.Since(sent)
	toStuck := max(l.failover*3/2+slack, 2*l.latency()) - min(waited, l.signed.age())
	return min(toSilence, toStuck, max(overdue, 2*l.failover)-waited)
}

// conn is the connection under the stream, for unary calls.
func (l *link) conn() (*conn, error) {
	state := l.state.Load()
	if state.stream == nil {
		return nil, cmp.Or(state.err, l.unwanted())
	}
	return state.stream.conn, nil
}
