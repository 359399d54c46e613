package client

import "time"

// watch is the timer that runs while a coordinator owes something. It stands in for
// a timer on each call. The link's lock guards it.
type watch struct {
	timer   *time.Timer
	due     time.Time // zero while it is stopped
	excused bool      // the last look was put off for a stall
}

// beginOwing precedes whatever makes the coordinator owe a batch. It needs the lock.
func (l *link) beginOwing(now time.Time) {
	if !l.owes() {
		l.heard.set(now)
	}
	if l.watch.due.IsZero() {
		l.lookIn(l.cfg.Failover)
	}
}

func (l *link) lookIn(wait time.Duration) {
	if l.watch.due = time.Now().Add(wait); l.watch.timer == nil {
		l.watch.timer = time.AfterFunc(wait, l.look)
	} else {
		l.watch.timer.Reset(wait)
	}
}

// look sends calls elsewhere if their coordinator has failed them. A second try costs the
// cluster a takeover, so one that is slow but still signing is left alone: under
// overload, second tries would only double the load.
func (l *link) look() {
	l.mu.Lock()
	defer l.mu.Unlock()
	state, failover, slack := l.state.Load(), l.cfg.Failover, l.slack()
	noteStall(l.watch.due, failover)
	if l.watch.due = (time.Time{}); !l.owes() || state.stream == nil {
		return
	}
	silence, limit := l.heard.age(), failover+l.trip()+slack
	// A stall is excused once in a row, or a program that is always late would never fail over.
	if l.watch.excused = !l.watch.excused && silence >= limit && stalledLately(); l.watch.excused {
		l.lookIn(failover / 2)
		return
	}
	next := (failover + slack) / 2
	// When three parties fail, a sound coordinator may sign nothing for twice failover.
	switch stuck := max(3*failover+slack, 2*l.latency()); {
	case silence >= max(limit, deadAfter):
		state.stream.end(retry(l.url, errSilent))
	case silence >= limit:
		l.setSilent(true)
		l.warn(0)
	case !state.news.ready:
		l.warn(0)
	case l.signed.age() >= stuck:
		l.warn(min(stuck, max(overdue, 3*failover)))
	default:
		l.warn(max(overdue, 3*failover))
	}
	if silence < limit {
		next = min(next, limit-silence)
	}
	l.lookIn(next)
}

// setSilent needs the lock.
func (l *link) setSilent(silent bool) {
	if state := l.state.Load(); state.stream != nil && state.silent != silent {
		l.state.Store(&linkState{stream: state.stream, news: state.news, silent: silent})
		l.changed()
	}
}

// warn tells the calls whose tries are so old not to wait for them alone. A coordinator
// that seems well, and yet has let them grow old, is shunned. It needs the lock.
func (l *link) warn(age time.Duration) {
	ts := &l.tries
	for t := ts.unwarned(); t != nil && time.Since(t.sent) >= age; t = ts.unwarned() {
		if l.refuse(); age > 0 && !l.crowded() {
			l.shun()
		}
		ts.warned++
		t.to <- outcome{try: t, open: true}
	}
}

// lastStall is when a timer was last served so late that this process cannot have kept
// up with its links either. Their silence then says nothing of the coordinators.
var lastStall moment

// noteStall notes one, if a timer that was due then shows one.
func noteStall(due time.Time, failover time.Duration) {
	if time.Since(due) > failover/2 {
		lastStall.set(time.Now())
	}
}

func stalledLately() bool { return lastStall.age() < shunFor }
