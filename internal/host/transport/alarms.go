package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/host/datagram"
)

// alarms is one timer for all of a network's sessions. Nearly every packet moves a
// session's deadline on, and each move of a timer of its own would wake a thread.
// This one is only ever brought forward, and finds out what is due when it rings.
type alarms struct {
	start time.Time
	armed atomic.Int64 // for when the timer is set

	mu       sync.Mutex
	timer    *time.Timer
	sessions []*datagrams // replaced, never changed
}

func newAlarms() *alarms {
	a := &alarms{start: time.Now()}
	a.armed.Store(int64(datagram.Never))
	a.timer = time.AfterFunc(datagram.Never, a.ring)
	return a
}

func (a *alarms) add(d *datagrams) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sessions = append(slices.Clip(a.sessions), d)
}

func (a *alarms) remove(d *datagrams) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sessions = slices.DeleteFunc(slices.Clone(a.sessions), func(o *datagrams) bool { return o == d })
	if len(a.sessions) == 0 {
		a.timer.Stop()
		a.armed.Store(int64(datagram.Never))
	}
}

// set has a session polled at a time by its own clock.
func (a *alarms) set(d *datagrams, at time.Duration) {
	if at != datagram.Never {
		at += d.start.Sub(a.start)
	}
	d.due.Store(int64(at))
	a.ringBy(at)
}

func (a *alarms) ringBy(at time.Duration) {
	if int64(at) >= a.armed.Load() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if int64(at) < a.armed.Load() {
		a.armed.Store(int64(at))
		a.timer.Reset(at - time.Since(a.start))
	}
}

// ring disarms the timer before it reads the deadlines, so that any which it misses arms it again.
func (a *alarms) ring() {
	a.mu.Lock()
	a.armed.Store(int64(datagram.Never))
	sessions := a.sessions
	a.mu.Unlock()
	now, next := time.Since(a.start), datagram.Never
	for _, d := range sessions {
		if at := time.Duration(d.due.Load()); at <= now {
			d.use(func(time.Duration) {})
		} else {
			next = min(next, at)
		}
	}
	a.ringBy(next)
}
