package caller

import (
	"slices"
	"time"
)

// tend opens, pings and closes connections.
func (m *Machine) tend() {
	m.choose()
	every, serving := maxPing, m.serving()
	if m.busy() {
		every = max(minPing, time.Duration(callsPerPing/m.calls*float64(time.Second)))
	}
	if m.busy() && slices.ContainsFunc(m.links, m.faltering) {
		every = tick // calls are about to move, and the standbys are just learning which parties they have lost
	}
	for _, l := range m.links {
		if len(l.conns) == 0 && l.wanted {
			m.redial(l, serving)
		}
		for _, conn := range slices.Backward(slices.Clone(l.conns)) {
			m.mind(l, conn, every)
		}
		if l.connected() {
			m.widen(l)
		}
	}
}

func (m *Machine) redial(l *link, serving bool) {
	if !serving {
		l.dialAt = min(l.dialAt, m.now+m.jitter(idleTick))
	}
	if m.now < l.dialAt {
		m.due = min(m.due, l.dialAt)
		return
	}
	l.dialedAt = m.now
	m.dial(l)
}

// mind pings a link's main connection when it is idle, and replaces any that is dead.
func (m *Machine) mind(l *link, conn *Conn, every time.Duration) {
	limit := deadAfter + time.Duration(l.heldBytes)*thinByte
	switch dead := m.silence(conn) >= 0 && m.now-conn.quietFrom >= limit; {
	case !conn.opened || conn.closed:
	case dead && conn == l.conns[0]:
		m.fall(l, ErrSilent, false)
	case dead:
		m.drop(l, ErrSilent, conn)
	case conn.owes():
		m.soon()
	case conn == l.conns[0]:
		if l.held > 0 {
			every = margin
		}
		// If news crossed the last ping, its pong is still to come, and must not pass for the next one's.
		pingAt := max(conn.quietFrom, conn.pingedAt+l.roundTrip) + every
		if m.now >= pingAt || conn.quietFrom < m.alarmAt {
			m.ping(conn)
		} else {
			m.due = min(m.due, max(pingAt, m.now+tick))
		}
	}
}

// widen opens or closes stripes to suit the load.
func (m *Machine) widen(l *link) {
	need := 1 + min(int(m.bytes*l.roundTrip.Seconds()/firstWindow), maxStripes-1)
	if m.cfg.ColdStandbys && m.now-l.signedAt > lingerFor {
		need = 1
	}
	if need > l.width || 2*need <= l.width {
		l.width = need
	}
	for len(l.conns) < l.width && l.grade > Silent && m.now >= l.widenAt {
		m.dial(l)
	}
	if last := l.conns[len(l.conns)-1]; len(l.conns) > l.width && !last.owes() && m.now-last.quietFrom > lingerFor {
		m.drop(l, ErrHungUp, last)
	}
}

// hopeful reports whether a coordinator serves, or has had too little time to show it.
func (m *Machine) hopeful(l *link) bool {
	if l.grade == Opening {
		return len(l.conns) == 0 || m.now-l.dialedAt < stuck
	}
	return l.grade > Failing && !l.away && (l.refuseAt < l.signedAt || m.now-l.refuseAt > maxRamp)
}

// choose wants links in order of preference until enough of them are hopeful.
func (m *Machine) choose() {
	// One hiccup must not make thousands of quiet callers dial at once, which would cause the next.
	target, doubt := quietLinks, deadAfter
	if m.busy() {
		target, doubt = busyLinks, promise
	}
	if !slices.ContainsFunc(m.links, func(l *link) bool { return l.wanted && m.hopeful(l) }) {
		doubt = 0
	}
	hopeful, held := 0, 0
	var worst *link // of those held in vain, the one that has been so for longest
	for _, l := range m.links {
		needed := m.now < l.neededUntil
		l.wanted = l.wanted || needed
		switch {
		case m.now < l.restUntil:
		case hopeful < target && held < target+spareLinks:
			l.wanted, l.wantedAt = true, m.now
			switch {
			case m.hopeful(l):
				hopeful, l.hopedAt = hopeful+1, m.now
			case !l.connected():
				continue
			case m.now-l.hopedAt < doubt:
				hopeful++
			case worst == nil || l.hopedAt < worst.hopedAt:
				worst = l
			}
			held++
			continue
		case hopeful == 0 && worst != nil && m.now-worst.hopedAt > deadAfter:
			worst.restUntil, worst = m.now+restFor, nil
			m.soon()
			fallthrough
		default:
			if m.now-l.wantedAt < lingerFor {
				continue
			}
		}
		if l.wanted && !needed && l.held == 0 && !slices.ContainsFunc(l.conns, func(c *Conn) bool { return c.open > 0 }) {
			m.release(l)
		}
	}
	if hopeful == 0 && held < target+spareLinks {
		for _, l := range m.links { // nothing else is left to try
			l.restUntil = longAgo
		}
	}
}
