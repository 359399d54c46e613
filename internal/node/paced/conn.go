package paced

import (
	"sync"
	"time"
)

// Conn runs the code of one connection in turns, which never overlap and so need
// no lock. Only Post and Wake may be called outside a turn.
//
// In a step or a posted function nothing waits: Read returns ErrDrained, and Write
// keeps what the socket has no room for. There is no further turn until that has
// been sent, so a peer that does not read is not read either. Code that must wait goes Aside.
type Conn struct {
	Socket
	crew     *Crew
	patience time.Duration
	step     func() time.Time
	turn     func() // run, bound once

	due      time.Time
	patient  bool
	released bool
	errand   func()
	spill    []byte
	alarm    *time.Timer
	alarmAt  time.Time
	spare    []func()

	mu     sync.Mutex
	mail   []func()
	parked bool // no turn is under way or queued
	woken  bool // since the turn began
}

// NewConn returns a connection in its first turn, which is the caller's until Start.
// Each later turn ends with step, which returns the latest time for the next, or
// zero for no need. The socket is closed if kept output is not taken within patience.
func NewConn(socket Socket, crew *Crew, patience time.Duration, step func() time.Time) *Conn {
	c := &Conn{Socket: socket, crew: crew, patience: patience, step: step}
	c.turn = c.run
	socket.Notify(c.Wake)
	return c
}

// Start ends the first turn.
func (c *Conn) Start() { c.queue() }

func (c *Conn) queue() {
	c.due = time.Now()
	c.crew.Add(c.turn)
}

// Due is when the turn was asked for, and so when the input that it finds was noticed. A busy crew may begin it much later.
func (c *Conn) Due() time.Time { return c.due }

// Wake asks for a step.
func (c *Conn) Wake() { c.Post(nil) }

// Post has f called in a turn, even after Close. It never waits.
func (c *Conn) Post(f func()) {
	c.mu.Lock()
	if f != nil {
		c.mail = append(c.mail, f)
	}
	parked := c.parked
	c.parked, c.woken = false, true
	c.mu.Unlock()
	if parked {
		c.queue()
	}
}

// Aside has the turn go on with f, on a goroutine where reads and writes wait until their deadlines.
func (c *Conn) Aside(f func()) { c.errand = f }

// Release ends the turns with f, aside. From then on it is an ordinary net.Conn.
func (c *Conn) Release(f func()) {
	c.released, c.errand = true, f
	c.Notify(nil)
	c.silence()
}

func (c *Conn) silence() {
	if c.alarm != nil {
		c.alarm.Stop()
	}
}

// Spilled reports whether output is being kept.
func (c *Conn) Spilled() bool { return c.spill != nil }

func (c *Conn) mustWait() bool { return c.errand != nil || c.spill != nil }

func (c *Conn) run() {
	c.mu.Lock()
	mail := c.mail
	c.mail, c.woken = c.spare, false
	c.mu.Unlock()
	for _, f := range mail {
		f()
	}
	clear(mail)
	if c.spare = mail[:0]; !c.mustWait() {
		c.remind(c.step())
	}
	if c.mustWait() {
		c.crew.Go(c.wait)
		return
	}
	c.mu.Lock()
	again := c.woken
	c.parked = !again
	c.mu.Unlock()
	if again {
		c.queue() // behind the others, so that no connection keeps a worker
	}
}

// remind leaves an earlier alarm as it is: a needless step now and then costs less than moving a timer in each.
func (c *Conn) remind(at time.Time) {
	switch {
	case at.IsZero():
		return
	case c.alarm == nil:
		c.alarm = time.AfterFunc(time.Until(at), c.Wake)
	case at.Before(c.alarmAt) || time.Until(c.alarmAt) <= 0:
		c.alarm.Reset(time.Until(at))
	default:
		return
	}
	c.alarmAt = at
}

func (c *Conn) wait() {
	c.patient = true
	if c.spill != nil {
		_ = c.SetWriteDeadline(time.Now().Add(c.patience))
		if _, err := c.Socket.Write(c.spill); err != nil {
			_ = c.Socket.Close() // which the next read reports
		}
		c.spill = nil
	}
	for c.errand != nil {
		errand := c.errand
		c.errand = nil
		errand()
	}
	if c.released {
		return
	}
	c.patient, c.due = false, time.Now()
	_ = c.SetDeadline(time.Time{})
	c.run()
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.patient {
		return c.Socket.Read(p)
	}
	return c.ReadNow(p)
}

func (c *Conn) Write(p []byte) (int, error) {
	if c.patient {
		return c.Socket.Write(p)
	}
	n := 0
	if c.spill == nil {
		var err error
		if n, err = c.WriteNow(p); err != nil {
			return n, err
		}
	}
	c.spill = append(c.spill, p[n:]...)
	return len(p), nil
}

// SetWriteDeadline does nothing where writes do not wait.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	if !c.patient {
		return nil
	}
	return c.Socket.SetWriteDeadline(t)
}

// Close does not wait for output that is being kept.
func (c *Conn) Close() error {
	c.silence()
	return c.Socket.Close()
}
