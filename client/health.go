package client

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// deadAfter is the silence after which a connection is replaced, because one
	// that was cut off may take minutes to fail or to recover.
	deadAfter = 1500 * time.Millisecond
	// shunFor is how long a coordinator that failed a request goes last.
	shunFor = time.Second
	// overdue is longer than an honest coordinator takes to answer.
	overdue = 1200 * time.Millisecond
	// Each sparse that passes between two signatures gives the second more weight in the usual latency.
	sparse = 20 * time.Millisecond
)

var errSilent = errors.New("it has stopped answering")

// health ranks a link for a new try. Higher is better.
type health int

const (
	opening   health = iota // it cannot be tried yet
	broken                  // it has no stream, and its state says why
	silent                  // it owes answers and sends nothing
	unready                 // it says that it cannot sign
	suspected               // it has lately failed a request
	late                    // a pong or a signature is overdue
	healthy
)

// vitals are what a link's health is judged by.
type vitals struct {
	heard    moment // the last batch, or the first request after idleness
	signed   moment // the last signature or final refusal
	expected moment // when a quarter of the open first tries should have been answered
	refused  moment // when a call last had to look elsewhere
	shunned  moment
	pingedAt moment

	usual, roundTrip atomic.Int64 // moving averages of the time to a signature, and to a pong
	awaited, pinged  atomic.Bool  // changed under the link's lock
	pongs            int          // on this stream; under that lock
}

// moment is an atomic time. Its zero is long ago.
type moment struct{ sinceOrigin atomic.Int64 }

var origin = time.Now().Add(-time.Hour)

func (m *moment) set(t time.Time) { m.sinceOrigin.Store(int64(t.Sub(origin))) }

func (m *moment) age() time.Duration { return time.Since(origin) - time.Duration(m.sinceOrigin.Load()) }

func (v *vitals) latency() time.Duration { return time.Duration(v.usual.Load()) }

func (v *vitals) trip() time.Duration { return time.Duration(v.roundTrip.Load()) }

// owes reports whether the coordinator should be sending something.
func (v *vitals) owes() bool { return v.pinged.Load() || v.awaited.Load() }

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
	case l.arrears() > 0:
		h = late
	}
	return h, state.news.stamp
}

// arrears is by how long a pong or a signature is overdue. New calls then go
// elsewhere, which unlike sending a call twice costs little if the guess is wrong.
func (l *link) arrears() (by time.Duration) {
	if l.pinged.Load() {
		by = l.pingedAt.age() - l.trip()*5/4 - l.cfg.Failover/4
	}
	if l.awaited.Load() {
		by = max(by, l.expected.age()-l.cfg.Failover/4)
	}
	return by - l.slack()
}

// slack is how much longer than usual the coordinator has asked its crowd of clients to wait.
func (l *link) slack() time.Duration {
	if stream := l.state.Load().stream; stream != nil {
		return time.Duration(stream.slack.Load())
	}
	return 0
}

// hopeful reports whether the coordinator serves, or has had too little time to show it.
// One that has refused, and signs nothing, is under suspicion for as long as calls have been retried.
func (l *link) hopeful(now time.Time, retrying time.Duration) bool {
	h, _ := l.health()
	if h == opening {
		return now.Sub(l.openedAt) < 4*l.cfg.Failover
	}
	failing := l.refused.age() < min(l.signed.age(), shunFor+retrying) && l.signed.age() > l.cfg.Failover
	return h > suspected && (!failing || l.crowded())
}

// crowded reports whether refusals are a crowd's, and so no reason to go to another coordinator.
func (l *link) crowded() bool { return l.slack() > 0 && l.signed.age() < giveUpAfter }

// refuse notes that a call has had to look elsewhere.
func (l *link) refuse() { l.mark(&l.refused) }

func (l *link) shun() { l.mark(&l.shunned) }

func (l *link) mark(m *moment) {
	already := m.age() < shunFor
	if m.set(time.Now()); !already {
		l.changed()
	}
}

// judge learns from an answer. It needs the lock.
func (l *link) judge(t *try, now time.Time) {
	if t.err == nil && t.first {
		// A quiet client's few answers must each count for more, or it would never learn that all are slow.
		l.usual.Add(int64(now.Sub(t.sent)-l.latency()) / int64(16-min(max(l.signed.age()/sparse, 0), 15)))
	}
	if !errors.Is(t.err, ErrRetry) {
		l.signed.set(now)
		return
	}
	// One that keeps up with other calls is only overloaded, and a later try's refusal may be the ID's own.
	if l.refuse(); t.first && (l.signed.age() > l.cfg.Failover || l.arrears() > 0) && !l.crowded() {
		l.shun()
	}
}

// expect follows a change in the open tries. It goes by the bulk of the first ones: a
// few may be slow anywhere, and a coordinator that is cut off still answers repeats.
// It needs the lock.
func (l *link) expect() {
	ts := &l.tries
	ts.firsts = slices.DeleteFunc(ts.firsts, func(t *try) bool { return t.answered || t.err != nil })
	expected := time.Now().Add(time.Hour)
	if len(ts.firsts) > 0 {
		wait := l.latency() * 5 / 4
		if wait == 0 || l.signed.age() > shunFor { // what it used to take says little
			wait = max(wait, l.trip()+l.cfg.Failover)
		}
		expected = ts.firsts[len(ts.firsts)/4].sent.Add(wait)
	}
	l.expected.set(expected)
	l.awaited.Store(len(ts.open) > 0)
}

// ping asks for a batch, if the coordinator owes none and has been idle for so
// long. Its stamp could otherwise grow old unnoticed.
func (l *link) ping(idle time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if stream := l.state.Load().stream; stream != nil && !l.owes() && l.heard.age() >= idle {
		l.beginOwing(time.Now())
		l.pingedAt.set(time.Now())
		l.pinged.Store(true)
		stream.ping()
	}
}

// takeNews reads what a batch on the main stream says besides its answers.
func (l *link) takeNews() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pinged.Swap(false) {
		// A freeze or a lost packet must not pass for distance.
		l.pongs = min(l.pongs+1, 4)
		l.roundTrip.Add(int64(min(l.pingedAt.age()-l.trip(), l.cfg.Failover/4)) / int64(l.pongs))
	}
	if state := l.state.Load(); state.stream != nil && state.news != *state.stream.news.Load() {
		state = &linkState{stream: state.stream, news: *state.stream.news.Load()}
		if l.state.Store(state); !state.news.ready {
			l.warn(0)
		}
		l.changed()
	}
}
