package caller

import (
	"errors"
	"slices"
	"time"
)

// Verdict is the kind of an answer.
type Verdict uint8

// The kinds of answer.
const (
	Signed  Verdict = iota // with a signature that nobody has verified
	Retry                  // the same ID may be sent again
	InDoubt                // likewise, but the cause is the ID's own, and no fault of the coordinator
	Refused                // for good
	Unknown                // for good too, unless that coordinator cannot see the stamp's seats
	Denied                 // for good too, unless that gateway's own secret is out of date
)

// send makes the call's next try, which races the earlier ones. The parties give an ID one signature, whoever asks (rule 39).
func (m *Machine) send(c *Call, to *link) {
	t := &c.first
	if c.sendings++; c.latest != nil {
		t = new(Try)
	}
	conn := to.stripe(c.Size)
	m.owe(conn)
	*t = Try{Call: c, Conn: conn, Ref: conn.base + uint64(conn.tries.len()), Number: c.sendings, Sent: m.now}
	t.Urgent = c.latest != nil && m.links[c.latest.Conn.Link].grade.lost()
	conn.tries.push(t)
	conn.open++
	conn.bytes += c.Size
	c.on(send)
	c.latest = t
	m.driver.Send(t)
}

// Answered takes one answer of a batch, after Heard. If it returns a call, the driver must
// verify the signature against that call's request, and report to Checked.
func (m *Machine) Answered(conn *Conn, ref uint64, verdict Verdict, refusal error) *Call {
	t := conn.remove(ref)
	if t == nil {
		return nil
	}
	m.driver.Ended(t, true, refusal)
	c, l := t.Call, m.links[conn.Link]
	if ref < conn.base {
		conn.advancedAt = m.now
	}
	m.noteWay(l, t)
	if t.awaited() && verdict != InDoubt {
		m.score(l, t, verdict)
	}
	if c.state == ended || c.state == checking || verdict != Signed && !t.awaited() {
		return nil
	}
	again := verdict == Retry || verdict == InDoubt
	if verdict == Retry && t.Number == 1 {
		m.shedAt = m.now
	}
	if !again && c.turn == &m.retries && !m.jammed() && m.now-m.shedAt >= stuck {
		m.budget += refund
	}
	switch {
	case verdict == Signed:
		c.on(arrive)
		l.provenAt, m.servedAt = m.now, m.now
		c.latest = t
		return c
	case again:
		c.hoped = true
		m.fail(c, refusal)
	case verdict == Unknown && m.appeal(c, l):
	case verdict == Denied && m.doubts(c, l):
		c.denial = Failure{l.number, refusal, true}
		m.blame(l)
		m.fail(c, refusal)
	default:
		m.finish(c, refusal)
	}
	m.pump()
	return nil
}

// appeal sends a call whose outcome one coordinator calls unknown to another that is handing out its
// stamp, once. When parties are forked or cut apart, only that one may reach the stamp's seats.
func (m *Machine) appeal(c *Call, from *link) bool {
	i := slices.IndexFunc(m.links, func(l *link) bool { return l.grade >= Failing && l.news.Stamp == c.Stamp })
	if i < 0 || c.appealed || from.news.Stamp == c.Stamp {
		return false
	}
	c.appealed = true
	m.send(c, m.links[i])
	return true
}

// doubts reports whether another gateway may yet serve a call that one has denied. It has those dialed.
func (m *Machine) doubts(c *Call, from *link) (yes bool) {
	if m.Trusts(from.number) {
		return false
	}
	if !slices.Contains(c.deniers, from) {
		c.deniers = append(c.deniers, from)
	}
	for _, l := range m.links {
		if l.grade != Down && !slices.Contains(c.deniers, l) {
			m.Need(m.now, l.number)
			yes = true
		}
	}
	return yes
}

// Trusts reports whether a gateway's denial is final: it has signed about as lately as any, or else is the first.
func (m *Machine) Trusts(number int) bool { return m.servedAt-m.links[number].provenAt < memory }

// Served is for one of the driver's own calls. That proves no gateway's secret, but one that is passed over loses its trust.
func (m *Machine) Served(now time.Duration, number int) {
	if m.advance(now); m.Trusts(number) {
		m.links[number].provenAt = now
	}
	m.servedAt = now
}

// Checked says what is wrong with the signature that Answered asked about, if anything.
func (m *Machine) Checked(now time.Duration, c *Call, flaw error) {
	if m.advance(now); c.state != checking {
		return
	}
	if flaw == nil || errors.Is(flaw, ErrWrongCurve) {
		m.finish(c, flaw)
	} else {
		m.blame(m.links[c.latest.Conn.Link])
		m.fail(c, flaw)
	}
	m.pump()
}

// fail follows a try that has ended without an answer to take. The call goes on at once if
// its coordinator has failed and a better one is untried. Otherwise it needs a turn among the
// retries, which it keeps through its next try and pause. So the tries that an overloaded
// cluster refuses are few, however quickly it refuses them.
func (m *Machine) fail(c *Call, err error) {
	from := m.links[c.latest.Conn.Link]
	c.on(fail)
	c.failure, c.tried = Failure{Link: from.number, Err: err}, append(c.tried, from)
	to := m.pick(c.tried)
	if from.grade <= Failing && to != nil && to.grade >= Failing && to.grade > from.grade && m.pay(c, from.grade <= Unready) {
		m.send(c, to)
		return
	}
	// The crowd that was refused with this call must not move on to the next coordinator at once.
	pause := from.news.Slack
	if c.sendings > 1 || c.turn != &m.fresh {
		pause, c.backoff = max(pause, c.backoff), min(2*c.backoff, maxPause)
	}
	if pause == 0 {
		m.requeue(c)
		return
	}
	c.wake = m.now + m.jitter(pause)
	m.paused = append(m.paused, c)
	m.soon()
}

// jitter is half to all of a pause. It keeps those who failed together from returning together.
func (m *Machine) jitter(pause time.Duration) time.Duration {
	return pause/2 + time.Duration(m.random.Int64N(int64(pause/2)+1))
}

// rescue moves the calls that another coordinator would likely finish sooner. A coordinator
// that talks and signs keeps its calls until they are long overdue: when parties fail, its own
// hedge is as quick as a move, whose ballot would pre-empt it.
func (m *Machine) rescue(l *link) {
	slack, patience := l.news.Slack, max(overdue, 3*m.cfg.Failover)
	stalled := max(stuck, 3*m.cfg.Failover, 2*l.offer) + slack
	reported := l.roundTrip + l.news.Expected
	for _, conn := range l.conns {
		silence := m.silence(conn)
		gone := silence > stuck || l.grade == Unready
		doomed := l.grade == Slow && reported > promise && !m.excused(l)
		for _, t := range conn.tries.all() {
			if t == nil {
				continue
			}
			switch age := m.now - t.Sent; {
			case min(age, m.now-conn.advancedAt) > 2*patience: // a queue that moves will come to it sooner than to a copy
				conn.end(t)
				m.lose(t, ErrNoAnswer)
			case !t.awaited():
			case silence >= 0 && silence < stuck*time.Duration(t.Call.returns) && l.grade != Unready:
				// It has left coordinators that were only slow to reach, and must not go to and fro for ever.
			case gone || silence >= 0:
				m.move(t, gone, Failing, never)
			case m.missedAlarm(l) && t.Call.returns == 0 && age < stuck:
				m.move(t, false, Sound, never)
			case min(age, m.now-l.signedAt) > stalled && !m.crowded(l):
				// Each move waits longer, or rival ballots might pre-empt each other for ever.
				if m.blame(l); age > min(patience, stalled*time.Duration(t.Number)) {
					m.move(t, false, Failing, never)
				}
			case age > patience:
				m.move(t, false, Failing, never)
			case doomed:
				m.move(t, false, Sound, promise-(m.now-t.Call.since))
			}
		}
		conn.trim()
	}
}

// free reports whether a try is replaced for nothing: it is a first one, and its coordinator is surely gone.
// That is not sure while the tries that replace others meet silence too, since the caller's own link may be the cause.
func (m *Machine) free(c *Call, gone bool) bool {
	return gone && c.sendings == 1 && !m.jammed() && m.astray <= max(m.prompt, 1)
}

// affords reports whether a call may have another try at once.
func (m *Machine) affords(c *Call, gone bool) bool { return m.budget >= 1 || m.free(c, gone) }

func (m *Machine) pay(c *Call, gone bool) bool {
	if !m.affords(c, gone) {
		return false
	}
	if !m.free(c, gone) {
		m.budget -= c.weight()
	}
	return true
}

// move sends a call to another coordinator, if one has the grade and would take under the time.
func (m *Machine) move(t *Try, gone bool, least Grade, within time.Duration) {
	if !m.affords(t.Call, gone) {
		return
	}
	c, from := t.Call, m.links[t.Conn.Link]
	to := m.pick(append(c.tried, from))
	if to == nil || to.grade < least {
		to = m.pick([]*link{from})
	}
	if to == nil || to.grade < least || to.offer >= within || m.full(to) {
		return
	}
	if !slices.Contains(c.tried, from) {
		c.tried = append(c.tried, from)
	}
	if slices.Contains(c.tried, to) {
		c.returns++
	}
	m.pay(c, gone)
	m.tally(from, t, true)
	m.send(c, to)
}

// lose ends a try whose answer will not come.
func (m *Machine) lose(t *Try, err error) {
	if t.Number > 1 && m.links[t.Conn.Link].silent {
		m.astray++
	}
	if m.driver.Ended(t, false, err); t.awaited() {
		m.fail(t.Call, err)
	}
}
