package caller

import "time"

// Machines fail together, and an idle standby's news may be seconds old. So at the first sign of a
// failure a busy caller pings them all, and prefers those that have answered.

// alarm has each link speak that has not done so since a time. Quiet callers are too many to do that.
func (m *Machine) alarm(since time.Duration) {
	if m.busy() {
		m.alarmAt = max(m.alarmAt, since)
		m.soon()
	}
}

// unproven reports whether a link has yet to answer the alarm. One that is in use is judged by its own silence.
func (m *Machine) unproven(l *link) bool {
	main := l.conns[0]
	return l.heardAt < m.alarmAt && (main.open == 0 || main.fresh)
}

// missedAlarm reports whether that answer is overdue.
func (m *Machine) missedAlarm(l *link) bool {
	return l.grade == Unproven && l.conns[0].pinged && m.now-l.conns[0].pingedAt > l.roundTrip+tick+l.news.Slack
}

// faltering reports whether a link that has many calls has begun to keep them waiting.
func (m *Machine) faltering(l *link) bool {
	return l.grade >= Slow && l.conns[0].open > 1 && m.now-l.readyAt > l.lull() && !l.conns[0].fresh
}

// lull is the longest pause between a link's batches that is nothing new.
func (l *link) lull() time.Duration {
	return min(max(margin, l.gap+tick/2), 2*margin+tick/2) + l.news.Slack
}

// prod asks a faltering link for a batch. If none comes, and another coordinator says that parties
// have failed, its calls move without waiting for a heartbeat to be missed.
func (m *Machine) prod(l *link) {
	if m.busy() && l.proddedAt <= l.heardAt && l.news.Slack == 0 {
		l.proddedAt = m.now
		m.driver.Ping(l.conns[0])
	}
}
