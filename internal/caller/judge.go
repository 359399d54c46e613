package caller

import (
	"cmp"
	"math"
	"time"
)

// never is later than any time, and longAgo earlier.
const never, longAgo = time.Duration(math.MaxInt64 / 2), time.Duration(math.MinInt64 / 2)

// Grade ranks a link for a new try. Higher is better.
type Grade uint8

// The grades.
const (
	Opening  Grade = iota // it cannot be tried yet
	Down                  // its connection has failed
	Silent                // it owes a batch, and sends none
	Unready               // it says that it cannot sign
	Failing               // it has lately failed a call, and signed nothing since
	Unproven              // machines may just have failed, and it has not spoken since
	Slow                  // answers are overdue, or another coordinator would be much quicker
	Sound
)

// lost reports whether calls that leave a link of this grade do so because its machine has likely failed.
func (g Grade) lost() bool { return g <= Unready || g == Unproven }

// News is what a coordinator says of itself in each batch.
type News struct {
	Stamp    string
	Ready    bool
	Behind   bool          // it is too slow, and its parties are not
	Shaken   bool          // parties have just failed, which holds up every coordinator
	Expected time.Duration // for a new request; zero if unknown
	Slack    time.Duration // how much longer than usual its crowd of callers should wait
}

// changes reports whether a coordinator would send a batch just to bring this news.
func (n News) changes(old News) bool {
	return n.Stamp != old.Stamp || n.Ready != old.Ready || n.Behind != old.Behind || n.Shaken != old.Shaken
}

// link is all that the machine knows of one coordinator.
type link struct {
	number int
	news   News
	wiring

	grade Grade
	offer time.Duration // what a new try would likely take to be answered

	roundTrip, usual   time.Duration // moving averages of the time to a pong, and to a signature
	leastTrip          time.Duration // what the last wait for a first batch showed the round trip to be at least
	distance           time.Duration // the round trip, but slow to grow, so that a queue does not pass for it
	pongs              int           // on this connection
	arrears            time.Duration // by how much a pong, or the bulk of the answers, is overdue
	gap                time.Duration // the longest between its recent batches, while it owed answers
	silent             bool
	answers, late      float64       // recent first tries, and those of them that missed the promise
	readyAt, signedAt  time.Duration // its last batch that said ready, and its last signature or final refusal
	blamedAt, refuseAt time.Duration // when it last failed a call by its own fault, and for any reason

	provenAt  time.Duration // when it last showed that the parties take its secret
	shedAt    time.Duration // when it last refused an errand that was then served
	heardAt   time.Duration // its last batch
	proddedAt time.Duration // when it was last pinged for a lull
	shakenAt  time.Duration // when it last began to be excused

	// After a setback it is away, and then gets its calls back over a ramp.
	away                 bool
	awayAt, backAt, ramp time.Duration
	forgiven             bool // its ramp lasts only as long as it was away
}

func newLink(number int) *link {
	return &link{
		number: number, provenAt: longAgo, shedAt: longAgo, signedAt: longAgo, blamedAt: longAgo, refuseAt: longAgo, backAt: longAgo, shakenAt: longAgo,
		wiring: wiring{pause: minRedial, hopedAt: longAgo, dialAt: longAgo, restUntil: longAgo, widenAt: longAgo},
	}
}

// Heard takes the news of a batch, before its answers.
func (m *Machine) Heard(now time.Duration, conn *Conn, news News) {
	if m.advance(now); conn.closed {
		return
	}
	l, old := m.links[conn.Link], m.links[conn.Link].news
	if conn.pinged && conn == l.conns[0] {
		l.notePong(now-conn.pingedAt, news)
	}
	if conn.fresh && conn == l.conns[0] {
		l.noteWait(now-conn.quietFrom, conn.pinged)
	}
	if conn.open > 0 && !conn.fresh {
		l.gap = max(l.gap, now-l.readyAt)
	}
	conn.pinged, conn.fresh, conn.quietFrom = false, false, now
	if conn == l.conns[0] {
		l.news = news
	}
	l.heardAt = now
	if news.Ready {
		l.readyAt = now
	}
	if news.Shaken && now-l.shakenAt > excuseEvery {
		l.shakenAt, m.shakenAt, m.due = now, now, now
		if now-m.alarmAt > stuck { // or each standby that answers would raise it again
			m.alarm(now)
		}
	}
	if l.silent || l.grade == Unproven || l.grade == Slow && conn.open == 0 || l.news.changes(old) {
		l.silent = false
		m.regrade()
		m.giveStamps()
		m.pump()
	}
}

// notePong takes the time from a ping to the next batch. A coordinator tells of a change unasked,
// so a batch that brings one may have crossed the ping, and cannot show that the trip is shorter.
func (l *link) notePong(took time.Duration, news News) {
	l.arrears = 0
	if news.changes(l.news) && took < l.roundTrip {
		return
	}
	// A freeze or a lost packet must not pass for distance.
	l.pongs = min(l.pongs+1, 4)
	l.roundTrip += min(took-l.roundTrip, margin) / time.Duration(l.pongs)
}

// noteWait takes the time for which an idle connection has owed its first batch. A caller that keeps
// calling sends no pings, so this is all that shows it a longer route. One long wait may be a freeze.
func (l *link) noteWait(wait time.Duration, pong bool) {
	if !pong {
		wait -= heartbeat + l.news.Slack
	}
	// Each falls short of the trip by up to a heartbeat.
	if shorter := min(wait, l.leastTrip); shorter > l.roundTrip {
		l.roundTrip = min(max(wait, l.leastTrip), shorter+heartbeat, overdue)
	}
	l.leastTrip = wait
}

// excused reports whether late answers are the parties' doing, and would be as late elsewhere.
// A coordinator's word for that counts only now and then.
func (m *Machine) excused(l *link) bool { return l.news.Shaken && m.now-l.shakenAt < memory }

// silence is how far a connection's silence is past the limit, and negative if it is not.
// While machines fail, a prod need be awaited for only a part of that.
func (m *Machine) silence(conn *Conn) time.Duration {
	if !conn.owes() {
		return longAgo
	}
	l := m.links[conn.Link]
	past := m.now - conn.quietFrom - m.cfg.Failover
	if l.proddedAt > l.heardAt && m.now-m.shakenAt < stuck {
		past = max(past, m.now-l.proddedAt-m.cfg.Failover/5)
	}
	return past - l.roundTrip - l.news.Slack
}

// watch measures how late a link is with what it owes.
func (m *Machine) watch(l *link, fading float64) {
	l.answers, l.late, l.gap = l.answers*fading, l.late*fading, time.Duration(float64(min(l.gap, 3*margin))*fading)
	l.arrears = 0
	if !l.connected() {
		return
	}
	if main := l.conns[0]; main.pinged {
		l.arrears = max(m.now-main.pingedAt-l.roundTrip*5/4-margin-l.news.Slack, 0)
	}
	// A few answers may be slow anywhere, and a coordinator that is cut off still answers
	// repeats. So this goes by the bulk of the first tries.
	due := m.now - l.offer*5/4 - margin - l.news.Slack
	open, late, by := 0, 0, time.Duration(0)
	heard, silent := longAgo, false
	for _, conn := range l.conns {
		for _, t := range conn.tries.all() {
			if t == nil {
				continue
			}
			if t.Sent >= due {
				break
			}
			if t.Number == 1 && t.Call.Kind == Sign && t.awaited() {
				late, by = late+1, by+due-t.Sent
			}
		}
		if left := -m.silence(conn); left > 0 { // calls move at that moment, and not a tick later
			m.due = min(m.due, m.now+min(left, idleTick))
		}
		open, heard, silent = open+conn.open, max(heard, conn.heardOrIdle()), silent || m.silence(conn) >= 0
	}
	if late > 0 && !m.excused(l) && float64(4*late) > max(float64(open), m.calls*l.offer.Seconds()) {
		l.arrears = max(l.arrears, by/time.Duration(late))
	}
	l.silent = silent && (m.now-heard >= m.cfg.Failover || l.proddedAt > l.heardAt)
}

// unhindered is what a try takes if it meets no queue on its way.
func (l *link) unhindered() time.Duration {
	return l.distance + cmp.Or(l.news.Expected, guess) + l.news.Slack
}

// noteWay counts an answer by whether it took much longer than its coordinator and the distance explain.
func (m *Machine) noteWay(l *link, t *Try) {
	m.carried += float64(t.Call.Size)
	if m.now-t.Sent-l.unhindered() > 2*margin {
		m.held++
	} else {
		m.prompt++
	}
}

// jammed reports whether most answers are held up on their way, as when the caller's own link has a queue.
// Whatever is sent again then waits there too, and keeps that queue from ever clearing.
func (m *Machine) jammed() bool { return m.held > max(m.prompt, 1) }

// full reports whether there is a jam, and a link has all the tries that it can answer soon. More would be
// no sooner, and could not be called back. The way out is shared, so a standby may have as many as the link that it replaces.
func (m *Machine) full(l *link) bool {
	if !m.jammed() {
		return false
	}
	bytes := 0
	for _, conn := range l.conns {
		bytes += conn.bytes
	}
	return float64(bytes) >= max(minQueue, m.carried*(l.unhindered()+maxQueue).Seconds())
}

// score learns from the answer to a try that was still awaited.
func (m *Machine) score(l *link, t *Try, verdict Verdict) {
	took, idle := m.now-t.Sent, m.now-l.signedAt
	if verdict == Retry {
		if m.crowded(l) || m.excused(l) {
			return
		}
		// One that keeps up with other calls is only overloaded, and a later try's refusal may be the ID's own.
		if m.tally(l, t, true); idle > max(m.cfg.Failover, l.offer) || l.arrears > 0 {
			if l.refuseAt = m.now; t.Number == 1 {
				m.blame(l)
			}
		}
		return
	}
	if l.signedAt = m.now; t.Call.Kind == Sign && verdict == Signed && t.Number == 1 && !m.excused(l) {
		// A quiet caller's few answers must each count for more.
		l.usual += (took - l.usual) / (16 - min(idle/margin, 15))
		m.tally(l, t, took > promise)
	}
}

// tally counts a first try, and sets the link back if too many have missed the promise.
func (m *Machine) tally(l *link, t *Try, late bool) {
	if t.Number > 1 || t.Call.Kind != Sign || l.away || t.Sent < l.backAt {
		return
	}
	if l.answers++; !late {
		return
	}
	if l.late++; l.late > tolerated*l.answers {
		l.setAway(true, m.now)
		l.setAway(false, m.now)
		l.forgiven = false
	}
}

// crowded reports whether refusals are a crowd's, and so no reason to go to another coordinator.
func (m *Machine) crowded(l *link) bool { return l.news.Slack > 0 && m.now-l.signedAt < 2*memory }

// blame notes that a coordinator has failed a call by its own fault.
func (m *Machine) blame(l *link) {
	if l.blamedAt, l.refuseAt = m.now, m.now; l.grade > Failing {
		m.regrade()
	}
}

// regrade is the one judge of the links. All else reads their grades and offers.
func (m *Machine) regrade() {
	cheapest := never
	for _, l := range m.links {
		l.offer = l.roundTrip + cmp.Or(l.news.Expected, guess)
		if m.now-l.signedAt < memory {
			l.offer = max(l.usual, l.roundTrip+l.news.Expected)
		}
		if l.connected() && !l.silent && l.news.Ready && !l.news.Behind && l.arrears == 0 && !m.unproven(l) {
			cheapest = min(cheapest, l.offer)
		}
	}
	changed := false
	for _, l := range m.links {
		grade, dear := Sound, l.dearer(cheapest)
		switch {
		case !l.connected() && l.err == nil:
			grade = Opening
		case !l.connected():
			grade = Down
		case l.silent:
			grade = Silent
		case !l.news.Ready:
			grade = Unready
		case l.blamedAt >= l.signedAt && m.now-l.blamedAt < memory:
			grade = Failing
		case m.unproven(l):
			grade = Unproven
		case dear || l.arrears > 0:
			grade = Slow
		}
		if grade != Opening {
			l.setAway(grade <= Failing || dear, m.now)
		}
		changed, l.grade = changed || grade != l.grade, grade
	}
	if changed {
		m.soon()
		m.driver.Changed()
	}
}

// dearer reports whether the cheapest link would do clearly better. Where all are in trouble their
// costs swing widely, and are known late, so following them would only scatter the calls.
func (l *link) dearer(cheapest time.Duration) bool {
	switch {
	case cheapest == never:
		return l.news.Behind
	case cheapest > comfortable:
		return l.offer > 2*cheapest
	case l.news.Behind:
		return l.offer > cheapest+margin
	}
	return l.offer > comfortable && l.offer > cheapest+cheapest/4+margin
}

// setAway begins or ends a setback.
func (l *link) setAway(away bool, now time.Duration) {
	switch {
	case away == l.away:
	case !away:
		l.backAt, l.ramp = now, max(l.ramp, min(now-l.awayAt, restock))
		l.answers, l.late = 0, 0
	case now-l.backAt < 2*l.ramp:
		l.awayAt, l.ramp, l.forgiven = now, min(2*l.ramp, maxRamp), false
	default:
		l.awayAt, l.ramp, l.forgiven = now, minRamp, true
	}
	l.away = away
}

// comeback is how far a link has come in getting its calls back. From 1 it has them all.
func (l *link) comeback(now time.Duration) float64 {
	ramp := l.ramp
	if l.forgiven {
		ramp = min(ramp, l.backAt-l.awayAt)
	}
	return float64(now-l.backAt) / float64(max(ramp, 1))
}
