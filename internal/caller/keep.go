package caller

import (
	"slices"
	"time"
)

// An answer that has been taken is kept until its coordinator says that the parties have stored
// it. If that word does not come, for whatever reason, the answer is handed over (rule 12).

// await notes that a try has been answered with a signature. The word may come while that is being verified.
func (c *Conn) await(t *Try) {
	if c.unstored == nil {
		c.unstored = map[uint64]*Try{}
	}
	c.unstored[t.Ref] = t
}

// Stored takes a batch's list of the tries whose signatures are stored, after its answers.
func (m *Machine) Stored(conn *Conn, refs []uint64) {
	for _, ref := range refs {
		if t := conn.unstored[ref]; t != nil {
			if delete(conn.unstored, ref); t.Call.state == kept {
				t.Call.on(finish)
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

// keep acknowledges an answer that has been taken.
func (m *Machine) keep(l *link, c *Call) {
	t := c.latest
	switch c.since = m.now; {
	case t.Conn.unstored[t.Ref] == nil:
		c.on(finish)
	case t.Conn.closed:
		m.handOver(c)
	default:
		m.driver.Conclude(t, true)
		l.kept.push(c)
	}
}

// patience is how long an answer waits for the word that it is stored.
func (m *Machine) patience() time.Duration {
	if m.closing {
		return CloseFor / 2
	}
	return keepFor
}

// expire hands over the answers of a coordinator that has failed, and those that it has
// not called stored in a batch which came late enough. The word has no batch of its own.
func (m *Machine) expire(l *link) {
	if l.kept.len() > 0 && (l.grade == Unready || l.grade == Silent) && m.now-l.awayAt > stuck {
		m.orphan(l, nil, false)
	}
	for ; l.kept.len() > 0; l.trimKept() {
		c := l.kept.front()
		switch conn, due := c.latest.Conn, c.since+m.patience(); {
		case conn.heardOrIdle() <= due:
			// A main connection is pinged often enough anyway.
			if m.closing || m.now > due && conn != l.conns[0] {
				m.ping(conn)
			}
			return
		case conn.confirms:
			m.handOver(l.kept.pop())
		default:
			m.forget(c)
		}
	}
}

// orphan deals with the answers that came by one connection, or by any if that is nil.
// The newest are handed over first, since they are the least likely to have been published.
func (m *Machine) orphan(l *link, conn *Conn, drained bool) {
	all := l.kept.all()
	for _, c := range slices.Backward(all) {
		switch {
		case c.state != kept, conn != nil && c.latest.Conn != conn:
		case drained && !conn.confirms:
			m.forget(c)
		default:
			m.handOver(c)
		}
	}
	l.kept = fifo[*Call]{items: slices.DeleteFunc(all, func(c *Call) bool { return c.state != kept })}
}

// forget ends a kept answer whose coordinator has outlived it, and is of a release that never says more.
func (m *Machine) forget(c *Call) {
	delete(c.latest.Conn.unstored, c.latest.Ref)
	c.on(finish)
}

func (m *Machine) handOver(c *Call) {
	delete(c.latest.Conn.unstored, c.latest.Ref)
	c.on(orphan)
	c.Kind, c.Deadline, c.backoff = HandOver, m.now+handOverFor, firstPause
	c.tried = append(c.tried[:0], m.links[c.latest.Conn.Link])
	m.handOvers.push(c)
	// Those at the front have waited longest, and so their signers have most likely rebuilt them.
	for m.owing += c.Size; m.owing > maxOwing && m.handOvers.waiting(); {
		m.finish(m.handOvers.pop(), nil)
	}
	m.soon()
}
