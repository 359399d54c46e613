package caller

import "slices"

// keep acknowledges an answer that has been taken, and holds it until its coordinator has had
// time to publish it (rule 12).
func (m *Machine) keep(l *link, c *Call) {
	c.since = m.now
	if c.latest.Conn.closed {
		m.handOver(c)
		return
	}
	m.driver.Conclude(c.latest, true)
	l.kept.push(c)
}

// expire lets go of the answers that a coordinator has outlived by long enough, and hands
// the others over if it has failed. A silence must be long for that, since it moves a
// whole second of answers.
func (m *Machine) expire(l *link) {
	for l.kept.len() > 0 && l.kept.front().since+keepFor < l.readyAt {
		l.kept.pop().on(finish)
	}
	if l.kept.len() > 0 && (l.grade == Unready || l.grade == Silent) && m.now-l.awayAt > stuck {
		m.orphan(l, nil, false)
	}
}

// orphan deals with the answers that came by one connection, or by any if that is nil.
// The newest are handed over first, since they are the least likely to have been published.
func (m *Machine) orphan(l *link, conn *Conn, published bool) {
	all := l.kept.all()
	for _, c := range slices.Backward(all) {
		switch {
		case conn != nil && c.latest.Conn != conn:
		case published:
			c.on(finish)
		default:
			m.handOver(c)
		}
	}
	l.kept = fifo[*Call]{items: slices.DeleteFunc(all, func(c *Call) bool { return c.state != kept })}
}

func (m *Machine) handOver(c *Call) {
	c.on(orphan)
	c.Kind, c.Deadline, c.backoff = HandOver, m.now+handOverFor, firstPause
	c.tried = append(c.tried[:0], m.links[c.latest.Conn.Link])
	m.handOvers.push(c)
	m.soon()
}
