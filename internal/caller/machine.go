// Package caller is the SDK's call path: which coordinator gets a call, and when it is
// sent to another.
//
// A [Machine] has no clock, socket or goroutine. Its driver tells it what has happened
// and when, one thing at a time, and calls [Machine.Tick] whenever [Machine.Due] says.
// The machine acts through the [Driver]. Package client drives it over gRPC, and the
// simulator drives it on its own clock.
package caller

import (
	"errors"
	"math/rand/v2"
	"time"
)

// The failures that the machine finds by itself.
var (
	ErrNoAnswer = errors.New("no answer")
	ErrSilent   = errors.New("it has stopped answering")
	ErrHungUp   = errors.New("its connection was given up")
	ErrBacklog  = errors.New("too many requests are waiting to be sent")
)

// ErrWrongCurve is the flaw of a signature that is valid on the other curve. No further try would do better.
var ErrWrongCurve = errors.New("wrong curve")

// Driver does what a machine has decided. No method may block or call the machine.
type Driver interface {
	// Dial is answered by Opened, if it succeeds, and in the end by Closed.
	Dial(*Conn)
	HangUp(*Conn)
	// Ping has the coordinator send a batch.
	Ping(*Conn)
	Send(*Try)
	// Ended reports the end of a try, which may come after its call's.
	Ended(t *Try, answered bool, err error)
	// Finish ends a call, with the answer that was last checked or else a final refusal.
	Finish(c *Call, err error)
	// Changed says that a link has another grade.
	Changed()
}

// Config is what New needs.
type Config struct {
	// Links is the number of coordinators. They are numbered from 0, in order of preference.
	Links int
	// Failover is the silence, beyond a round trip, after which a connection's calls move.
	Failover time.Duration
	// ColdStandbys leaves a link with one connection unless it is in use.
	ColdStandbys bool
	Seed         uint64
}

// Machine is one caller. It is not safe for concurrent use.
type Machine struct {
	cfg    Config
	driver Driver
	random *rand.Rand
	links  []*link

	now, ticked, due time.Duration
	putOff           bool          // the last tick was, for a stall
	shakenAt         time.Duration // when a coordinator last began to say that parties have failed
	alarmAt          time.Duration // the last sign that machines have failed
	servedAt         time.Duration // the last answer that was no refusal

	fresh, retries, stampless queue
	paused                    []*Call
	active                    int // calls whose callers wait
	errands                   int

	// These fade over about a second, so each is also a rate.
	calls, bytes float64
	prompt, held float64 // answers, by whether the way there or back held them up
	carried      float64 // the bytes of their tries
	astray       float64 // later tries that a silent coordinator never answered

	budget float64       // how many further tries may be sent
	shedAt time.Duration // when a first try was last refused

	turn int // counts the calls that could go to one of several links
}

// New returns a machine whose first tick is due at once.
func New(cfg Config, driver Driver, now time.Duration) *Machine {
	m := &Machine{cfg: cfg, driver: driver, random: rand.New(rand.NewPCG(cfg.Seed, 0)), now: now, ticked: now, due: now, alarmAt: longAgo, shakenAt: longAgo, shedAt: longAgo, budget: minSavings}
	m.turn = int(m.random.Int32() / 2)
	for i := range cfg.Links {
		m.links = append(m.links, newLink(i))
	}
	m.links[0].provenAt, m.servedAt = now, now
	return m
}

// Due is when Tick should next be called. Any other method may bring it forward.
func (m *Machine) Due() time.Duration { return m.due }

// advance begins every method that is given the time.
func (m *Machine) advance(now time.Duration) {
	frozen := now-max(m.due, m.now) > Frozen
	if m.now = now; !frozen {
		return
	}
	// What waits in the sockets is as old as the freeze, and would pass for news.
	for _, l := range m.links {
		m.release(l)
	}
	m.regrade()
	m.due = now
}

// soon has the next tick come while it matters.
func (m *Machine) soon() { m.due = min(m.due, m.now+m.period()) }

// period is longer for a quiet caller, since thousands of them may share a machine.
func (m *Machine) period() time.Duration {
	if m.busy() {
		return tick
	}
	return margin
}

func (m *Machine) busy() bool { return m.calls >= busyRate }

// Tick does all that depends on the passing of time.
func (m *Machine) Tick(now time.Duration) {
	m.advance(now)
	// If this process stalled, its links' silence says nothing until it has read them. That
	// excuses one tick in a row, or a program that is always late would never fail over.
	if m.putOff = !m.putOff && now-m.due > m.cfg.Failover/2; m.putOff {
		m.due = now + min(m.cfg.Failover/2, idleTick)
		return
	}
	fading := 1 / (1 + float64(now-m.ticked)/float64(memory))
	m.earn((now - m.ticked).Seconds())
	for _, l := range m.links {
		l.distance = min(l.roundTrip, l.distance+(now-m.ticked)/creep)
	}
	m.calls, m.bytes, m.ticked = m.calls*fading, m.bytes*fading, now
	m.prompt, m.held, m.carried, m.astray = m.prompt*fading, m.held*fading, m.carried*fading, m.astray*fading
	m.due = now + idleTick
	for _, l := range m.links {
		m.watch(l, fading)
		if m.faltering(l) {
			m.alarm(l.readyAt + l.lull())
			m.prod(l)
		}
	}
	m.regrade()
	for _, l := range m.links {
		m.rescue(l)
	}
	m.resume()
	m.giveStamps()
	m.pump()
	m.tend()
	if m.active > 0 {
		m.soon()
	}
}

// Start takes up a call. It ends with Driver.Finish, unless the driver quits it first.
func (m *Machine) Start(now time.Duration, c *Call) {
	m.advance(now)
	c.on(start)
	c.since, c.backoff = now, firstPause
	m.active++
	m.soon()
	if c.Kind == Stamp {
		m.stampless.push(c)
		return
	}
	m.calls, m.bytes, m.budget = m.calls+1, m.bytes+float64(c.Size), m.budget+earning*c.weight()
	m.fresh.push(c)
	m.pump()
}

// Quit ends a call that is not over, because its caller has gone. It returns why the call
// had no answer, which is nothing if no coordinator could be tried.
func (m *Machine) Quit(now time.Duration, c *Call) Failure {
	m.advance(now)
	why := c.failure
	switch {
	case c.denial.Stands && !c.hoped:
		why = c.denial
	case why.Err != nil:
	case c.state == sent || c.state == checking:
		why = Failure{Link: c.latest.Conn.Link, Err: ErrNoAnswer}
	case m.serving():
		why.Err = ErrBacklog
	}
	m.end(c)
	m.pump()
	return why
}

// Tried reports whether the call has been sent anywhere.
func (c *Call) Tried() bool { return c.latest != nil }

// Stop hangs up every connection. The machine must not be used again.
func (m *Machine) Stop() {
	for _, l := range m.links {
		m.release(l)
	}
}
