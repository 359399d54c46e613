// Package loop is the one goroutine that wakes for a machine's datagrams and timers.
//
// With a goroutine for each socket and a timer of the runtime's for each deadline,
// events that come together wake several threads, and each timer wakes two. On a
// virtual machine that costs more than the events do. See journal/wakes.md.
package loop

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/console"
)

// Never is the time of an alarm that is not set.
const Never = time.Duration(1<<63 - 1)

// Owner is told of each round's stages. A round reads the sockets that are ready,
// calls Settle, rings the alarms that are due, and calls Spare.
type Owner interface {
	// Settle acts on what was read.
	Settle()
	// Spare may do a little work before the loop sleeps. If it does, another round follows.
	Spare() (worked bool)
}

// Loop is safe for concurrent use.
type Loop struct {
	owner Owner
	start time.Time
	armed atomic.Int64 // no alarm is due sooner
	ended chan struct{}

	mu     sync.Mutex
	alarms []*Alarm // replaced, never changed
	closed bool
	poller
}

// New returns a loop that is yet to be started. It panics if the kernel will not give it two descriptors.
func New() *Loop {
	now := time.Now()
	l := &Loop{start: now.Add(-time.Duration(now.UnixNano()) % host.Phase), ended: make(chan struct{})}
	origin.Store(l.start.UnixNano())
	l.armed.Store(int64(Never))
	if err := l.open(); err != nil {
		panic(err)
	}
	return l
}

// Start begins the rounds.
func (l *Loop) Start(owner Owner) {
	l.owner = owner
	go func() {
		defer console.EndOnPanic()
		defer close(l.ended)
		l.run()
	}()
}

// Clock is the time since about New. Where wall clocks agree, multiples of host.Phase fall together on all hosts.
func (l *Loop) Clock() time.Duration { return time.Since(l.start) }

// Close waits for the last round. It is not to be called from one.
func (l *Loop) Close() {
	l.mu.Lock()
	again := l.closed
	l.closed = true
	l.mu.Unlock()
	if !again {
		l.shut()
	}
	<-l.ended
}

// finish is the part of a round that follows the reading, and reports whether another must follow.
func (l *Loop) finish() (again bool) {
	now := l.Clock() // before Settle, so that its messages can carry the acknowledgements that are due
	l.owner.Settle()
	if now >= time.Duration(l.armed.Load()) {
		l.ring(now)
	}
	return l.owner.Spare()
}

// Alarm is a deadline that may move often. Moving it later costs nothing: the
// loop's one timer is only ever brought forward, and finds out what is due when it rings.
type Alarm struct {
	loop *Loop
	due  atomic.Int64
	ring func()
}

// NewAlarm returns an alarm that is not set. It calls ring on the loop, once for each Set.
func (l *Loop) NewAlarm(ring func()) *Alarm {
	a := &Alarm{loop: l, ring: ring}
	a.due.Store(int64(Never))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.alarms = append(slices.Clip(l.alarms), a)
	return a
}

// Set replaces the alarm's time, which is by Clock.
func (a *Alarm) Set(at time.Duration) {
	a.due.Store(int64(at))
	a.loop.ringBy(at)
}

// Take reports whether the alarm is due, and if so it will not ring.
func (a *Alarm) Take(now time.Duration) bool {
	due := a.due.Load()
	return time.Duration(due) <= now && a.due.CompareAndSwap(due, int64(Never))
}

// Remove ends the alarm, which may still ring once.
func (a *Alarm) Remove() {
	l := a.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	l.alarms = slices.DeleteFunc(slices.Clone(l.alarms), func(o *Alarm) bool { return o == a })
}

func (l *Loop) ringBy(at time.Duration) {
	if int64(at) >= l.armed.Load() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if int64(at) < l.armed.Load() && !l.closed {
		l.armed.Store(int64(at))
		l.wakeIn(max(at-l.Clock(), 1))
	}
}

// ring sets the timer once for all that the alarms ask for meanwhile. It disarms before
// it last reads their times, so that a Set which it misses arms the timer itself.
func (l *Loop) ring(now time.Duration) {
	for _, a := range l.list() {
		if a.Take(now) {
			a.ring()
		}
	}
	l.mu.Lock()
	l.armed.Store(int64(Never))
	l.mu.Unlock()
	next := Never
	for _, a := range l.list() {
		next = min(next, time.Duration(a.due.Load()))
	}
	l.ringBy(next)
}

func (l *Loop) list() []*Alarm {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.alarms
}
