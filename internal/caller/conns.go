package caller

import (
	"slices"
	"time"
)

// Conn is one stream to a coordinator, on a connection of its own.
type Conn struct {
	Link  int
	Owner any // the driver's own

	opened, closed bool

	tries fifo[*Try] // in the order of their refs, with nil for those that have ended
	base  uint64     // the first one's ref
	open  int
	bytes int // of the open ones

	advancedAt time.Duration // when it last answered the oldest

	pinged    bool
	pingedAt  time.Duration
	quietFrom time.Duration // its last batch, or when it began to owe one
	fresh     bool          // it has sent nothing since it began to owe
}

func (c *Conn) owes() bool { return c.open > 0 || c.pinged }

// heardOrIdle is when it last showed life.
func (c *Conn) heardOrIdle() time.Duration {
	if c.fresh {
		return longAgo
	}
	return c.quietFrom
}

func (c *Conn) remove(ref uint64) (t *Try) {
	if all, i := c.tries.all(), ref-c.base; i < uint64(len(all)) && all[i] != nil {
		t = all[i]
		c.end(t)
		c.trim()
	}
	return t
}

func (c *Conn) end(t *Try) {
	c.tries.all()[t.Ref-c.base] = nil
	c.open--
	c.bytes -= t.Call.Size
}

func (c *Conn) trim() {
	for ; c.tries.len() > 0 && c.tries.front() == nil; c.base++ {
		c.tries.pop()
	}
}

// owe precedes whatever makes a coordinator owe a batch.
func (m *Machine) owe(c *Conn) {
	if !c.owes() {
		c.quietFrom, c.fresh = m.now, true
	}
	m.soon()
}

func (m *Machine) ping(c *Conn) {
	if c.opened && !c.owes() {
		m.owe(c)
		c.pinged, c.pingedAt = true, m.now
		m.driver.Ping(c)
	}
}

// wiring is a link's connections. The first is its main one, and the others are stripes. There are
// enough for a busy caller's whole load to fit in their first windows, so a distant standby
// needs no warming, and a lost packet holds up few calls.
type wiring struct {
	conns []*Conn
	width int // how many of them get new tries
	sent  int // bytes

	// These are for the driver's own calls.
	held, heldBytes int
	neededUntil     time.Duration

	err    error // why the main connection ended
	denied bool  // for good

	wanted                            bool
	wantedAt, hopedAt, dialedAt       time.Duration
	pause, dialAt, restUntil, widenAt time.Duration
}

func (w *wiring) connected() bool {
	return len(w.conns) > 0 && w.conns[0].opened
}

// stripe returns the connection whose turn it is.
func (w *wiring) stripe(size int) *Conn {
	conn := w.conns[w.sent/(firstWindow/2)%max(min(w.width, len(w.conns)), 1)]
	if w.sent += size; !conn.opened {
		return w.conns[0]
	}
	return conn
}

func (m *Machine) dial(l *link) {
	conn := &Conn{Link: l.number}
	l.conns = append(l.conns, conn)
	m.driver.Dial(conn)
}

// Greeting is what the opening of a connection shows.
type Greeting struct {
	News
	Took time.Duration // since the dial
}

// Opened says that a coordinator has accepted a connection.
func (m *Machine) Opened(now time.Duration, conn *Conn, g Greeting) {
	if m.advance(now); conn.closed {
		return
	}
	conn.opened = true
	m.ping(conn) // which also proves the caller
	if l := m.links[conn.Link]; conn == l.conns[0] {
		// Opening takes two round trips or more. That stands in until the first pong.
		l.roundTrip, l.leastTrip, l.pongs = min(g.Took/2, promise/2), g.Took/2, 0
		l.distance = l.leastTrip
		l.heardAt = now
		l.news, l.err, l.denied, l.silent, l.arrears = g.News, nil, false, false, 0
		m.regrade()
		m.giveStamps()
		m.pump()
	}
}

// Closed says that a connection has ended, or could not be made. The error is final if
// the coordinator will not have this caller.
func (m *Machine) Closed(now time.Duration, conn *Conn, err error, final bool) {
	if m.advance(now); conn.closed {
		return
	}
	l := m.links[conn.Link]
	if conn == l.conns[0] {
		m.fall(l, err, final)
	} else {
		// A coordinator that has no room for more streams is not asked again at once.
		l.widenAt = now + maxRedial
		m.drop(l, err, conn)
	}
	m.giveStamps()
	m.pump()
	m.tend()
}

// fall follows the failure of a link's main connection.
func (m *Machine) fall(l *link, err error, final bool) {
	// A coordinator that is full accepts a stream and then ends it.
	if l.conns[0].opened && m.now-l.dialedAt > idleTick {
		l.pause = minRedial
	}
	l.err, l.denied = err, final
	l.dialAt, l.pause = m.now+m.jitter(l.pause), min(2*l.pause, maxRedial)
	m.drop(l, err, l.conns...)
}

// release leaves a link as if it had never been opened.
func (m *Machine) release(l *link) {
	l.err, l.denied, l.wanted, l.dialAt = nil, false, false, longAgo
	m.drop(l, ErrHungUp, l.conns...)
}

// drop ends some of a link's connections.
func (m *Machine) drop(l *link, err error, conns ...*Conn) {
	conns = slices.Clone(conns)
	for _, conn := range conns {
		conn.closed = true
		m.driver.HangUp(conn)
	}
	l.conns = slices.DeleteFunc(l.conns, func(c *Conn) bool { return c.closed })
	m.regrade()
	for _, conn := range conns {
		for _, t := range conn.tries.all() {
			if t != nil {
				m.lose(t, err)
			}
		}
		conn.tries, conn.open, conn.bytes = fifo[*Try]{}, 0, 0
	}
}
