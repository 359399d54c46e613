package caller

import (
	"slices"
	"time"
)

// An answer that has been taken goes to its caller once two parties have synced it (rule 30), and
// is kept until t have. If either word does not come, for whatever reason, it is handed over (rule 12).

// await notes that a try has been answered with a signature. The word may come while that is being verified.
func (c *Conn) await(t *Try) {
	if c.unstored == nil {
		c.unstored = map[uint64]*Try{}
	}
	c.unstored[t.Ref] = t
}

// Stored takes a batch's lists of the tries whose signatures two parties have synced, and t, after its answers.
func (m *Machine) Stored(conn *Conn, synced, stored []uint64) {
	for _, ref := range synced {
		if t := conn.unstored[ref]; t != nil {
			if t.synced = true; t.Call.taken == t {
				m.tell(t.Call, nil)
			}
		}
	}
	for _, ref := range stored {
		if t := conn.unstored[ref]; t != nil {
			if delete(conn.unstored, ref); t.Call.taken == t {
				m.finish(t.Call, nil)
			}
		}
	}
	m.links[conn.Link].trimKept()
}

func (l *link) trimKept() {
	for l.kept.len() > 0 && l.kept.front().state != kept {
		l.kept.pop()
	}
}

// keep takes an answer for good, and says so to its coordinator.
func (m *Machine) keep(l *link, c *Call) {
	t := c.latest
	c.on(take)
	c.yield()
	if c.taken, c.since = t, m.now; t.synced {
		m.tell(c, nil)
	}
	switch {
	case t.Conn.unstored[t.Ref] == nil:
		m.finish(c, nil)
	case t.Conn.closed:
		m.handOver(c)
	default:
		m.driver.Conclude(t, true)
		if l.kept.push(c); c.waiting {
			l.unsynced.push(c)
		}
	}
}

// patience is how long an answer waits for the word that it is stored.
func (m *Machine) patience() time.Duration {
	if m.closing {
		return CloseFor / 2
	}
	return keepFor
}

// hurry hands over the answers whose callers have waited too long for the word that they are synced.
// That word still counts if it comes, so to be wrong costs only the hand-over.
func (m *Machine) hurry(l *link) {
	limit := l.roundTrip + l.news.Slack + max(m.cfg.Failover, 2*l.news.Expected) // to ratify it may take as long as to sign it
	for ; l.unsynced.len() > 0; l.unsynced.pop() {
		switch c := l.unsynced.front(); {
		case c.state != kept || !c.waiting:
		case l.grade > Unready && m.now-c.since <= limit:
			return
		case l.grade != Unready && m.jammed() && m.now-c.since <= limit+2*m.lag: // its word waits in the same queue
			return
		case l.grade > Unready && m.jammed() && m.now-c.since <= overdue: // the last lag may be of a link with a shorter queue
			return
		default:
			m.handOver(c)
		}
	}
}

// expire hands over the answers of a coordinator that has failed, and those that it has
// not called stored in a batch which came late enough. That word has no batch of its own.
func (m *Machine) expire(l *link) {
	if m.hurry(l); l.kept.len() > 0 && (l.grade == Unready || l.grade == Silent) && m.now-l.awayAt > stuck {
		m.orphan(l, nil)
	}
	for l.trimKept(); l.kept.len() > 0; l.trimKept() {
		c := l.kept.front()
		if conn, due := c.taken.Conn, c.since+m.patience(); conn.heardOrIdle() <= due {
			// A main connection is pinged often enough anyway.
			if m.closing || m.now > due && conn != l.conns[0] {
				m.ping(conn)
			}
			return
		}
		m.handOver(c)
	}
}

// orphan hands over the answers that came by one connection, or by any if that is nil.
// The newest go first, since their callers may be waiting.
func (m *Machine) orphan(l *link, conn *Conn) {
	all := l.kept.all()
	for _, c := range slices.Backward(all) {
		if c.state == kept && (conn == nil || c.taken.Conn == conn) {
			m.handOver(c)
		}
	}
	l.kept = fifo[*Call]{items: slices.DeleteFunc(all, func(c *Call) bool { return c.state != kept })}
}

// Unclaimed returns the call, if any, that still keeps a signature for a request ID although its caller has gone.
func (m *Machine) Unclaimed(requestID string) *Call { return m.unclaimed[requestID] }

// Claim is Start for a call that repeats an unclaimed one. It takes over that call's signature, and hands
// it over at once. A new try would only meet doubt, and hold up the hand-over that ends the doubt.
func (m *Machine) Claim(now time.Duration, c, unclaimed *Call) {
	m.advance(now)
	c.on(start)
	c.Kind = HandOver
	c.taken = unclaimed.taken
	c.since = now
	c.backoff = firstPause
	c.waiting = true
	m.active++
	m.owing += c.Size
	m.finish(unclaimed, nil)
	if to := m.pick(nil); to != nil && to.grade >= Failing {
		m.send(c, to)
	} else {
		m.handOvers.push(c)
	}
	m.soon()
}

func (m *Machine) handOver(c *Call) {
	c.on(orphan)
	c.Kind, c.backoff = HandOver, firstPause
	from := m.links[c.taken.Conn.Link]
	c.tried, m.owing = append(c.tried[:0], from), m.owing+c.Size
	// If its caller waits, it moves as freely as a first try whose coordinator is gone.
	if c.waiting && (from.grade <= Unready || c.taken.Conn.closed) && !m.jammed() {
		if to := m.pick(c.tried); to != nil && to.grade >= Failing {
			m.send(c, to)
			return
		}
	}
	// One that has been given already lets the calls that have just moved go first.
	if c.taken.synced && c.taken.Conn.closed && m.busy() {
		c.wake = m.now + promise
	}
	m.handOvers.push(c)
	// Those at the front have waited longest, and so their signers have most likely rebuilt them.
	for m.owing > maxOwing && m.handOvers.waiting() {
		m.finish(m.handOvers.pop(), ErrUnsynced)
	}
	m.soon()
}
