package caller

import (
	"slices"
)

// queue makes calls take turns, oldest first. A turn ends only with an answer, or with
// the pause after a refusal, so the slower the cluster is, the less it is sent.
type queue struct {
	fifo[*Call]
	running int // calls that hold a turn
	swept   int // how many the last sweep left
}

// push adds a call. Those that were quit leave at the front, or in a sweep, since
// one with a distant deadline may stay at the front throughout an outage.
func (q *queue) push(c *Call) {
	if q.swept = min(q.swept, q.len()); q.len() >= 2*q.swept+minRetries {
		q.fifo = fifo[*Call]{items: slices.DeleteFunc(q.all(), func(c *Call) bool { return c.state != queued })}
		q.swept = q.len()
	}
	q.fifo.push(c)
}

// waiting reports whether a call waits, which is then at the front.
func (q *queue) waiting() bool {
	for q.len() > 0 && q.front().state != queued {
		q.pop()
	}
	return q.len() > 0
}

// earn adds to the budgets for the time that has passed.
func (m *Machine) earn(seconds float64) {
	// A backlog may keep what it has earned, since that shows the cluster to be sound.
	m.budget = min(m.budget+trickle*seconds, minSavings+max(m.savings(), float64(m.retries.len()/retryPer))+float64(m.errands))
}

// savings is as many tries as a failure would catch in flight.
func (m *Machine) savings() float64 { return max(m.calls, m.bytes/firstWindow) * savedFor.Seconds() }

// weight is how many tries it costs to move a call. A coordinator may be silent only because a large one is still on its way.
func (c *Call) weight() float64 { return max(1, float64(c.Size)/firstWindow) }

// costs reports whether a waiting call's next try must be paid for. Probes are free,
// since they are few and no cluster that could sign is troubled by them.
func (m *Machine) costs(c *Call) bool { return c.latest != nil && m.serving() }

// pump sends the calls whose turn has come.
func (m *Machine) pump() {
	retries := max(minRetries, m.retries.len()/retryPer)
	if !m.serving() {
		retries = probes
	}
	m.serve(&m.fresh, maxFresh)
	if !m.unheard() {
		m.serve(&m.retries, retries)
	}
}

// unheard reports whether no coordinator says anything, though enough first tries are out to serve as probes.
// The caller's own link may be jammed. Retries would then keep it so, since each call that is quit frees a turn.
func (m *Machine) unheard() bool {
	return m.fresh.running >= probes && !slices.ContainsFunc(m.links, func(l *link) bool { return l.grade > Silent })
}

func (m *Machine) serve(q *queue, turns int) {
	for q.running < turns && q.waiting() {
		c := q.front()
		costs := m.costs(c)
		if costs && m.budget < 1 {
			return
		}
		// The cluster would do its work for a caller who has gone. Such a call waits to be quit.
		if (q.len() > turns || costs && float64(q.len()) > m.budget) && c.Deadline-m.now < min(stuck, m.now-c.since) {
			q.pop()
			continue
		}
		to := m.next(c)
		switch denial := m.denial(); {
		case to != nil && m.full(to):
			return
		case to != nil:
			if q.running, c.turn = q.running+1, q; costs {
				m.budget--
			}
			m.send(q.pop(), to)
		case denial != nil:
			m.finish(q.pop(), denial)
		case q == &m.fresh && m.now-c.since > promise:
			// An outage leaves as many calls as arrive within their timeout. They come back in turns.
			m.retries.push(q.pop())
		default:
			return
		}
	}
}

// denial is why no coordinator will have this caller. What one thinks is final only if all agree.
func (m *Machine) denial() error {
	if slices.ContainsFunc(m.links, func(l *link) bool { return l.grade != Down || !l.denied }) {
		return nil
	}
	return m.links[0].err
}

// giveStamps ends the calls that wait for a stamp. Those who have sat out an outage
// will seem new when they come to sign, so they are let go a few at a time.
func (m *Machine) giveStamps() {
	q, denial := &m.stampless, m.denial()
	if !q.waiting() || denial == nil && m.Stamp(m.now) == "" {
		return
	}
	for n := max(minStamps, q.len()/stampPer); n > 0 && q.waiting(); {
		if denial == nil && m.now-q.front().since > stuck {
			n--
		}
		m.finish(q.pop(), denial)
	}
}

// resume ends the pauses that are over.
func (m *Machine) resume() {
	m.paused = slices.DeleteFunc(m.paused, func(c *Call) bool {
		if c.state == paused && c.wake <= m.now {
			m.requeue(c)
		}
		return c.state != paused
	})
}

func (m *Machine) requeue(c *Call) {
	c.on(resume)
	c.yield()
	m.retries.push(c)
}

// yield gives up the call's turn.
func (c *Call) yield() {
	if c.turn != nil {
		c.turn.running--
		c.turn = nil
	}
}

func (m *Machine) finish(c *Call, err error) {
	m.end(c)
	m.driver.Finish(c, err)
}

func (m *Machine) end(c *Call) {
	c.on(finish)
	c.yield()
	m.active--
}
