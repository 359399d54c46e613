package caller

import (
	"cmp"
	"slices"
	"time"
)

// serving reports whether some coordinator might sign.
func (m *Machine) serving() bool {
	return slices.ContainsFunc(m.links, func(l *link) bool { return l.grade >= Failing })
}

// next picks the link for a call whose turn has come. A call that has tried all
// the links which serve begins another round.
func (m *Machine) next(c *Call) *link {
	to := m.pick(c.tried)
	if len(c.tried) > 0 && (to == nil || to.grade < Failing) {
		c.tried = c.tried[:0]
		if to = m.pick(c.deniers); to == nil && len(c.deniers) > 0 {
			to = m.pick(nil)
		}
	}
	return to
}

// pick returns the best link outside a list, or nil if none is connected.
func (m *Machine) pick(except []*link) *link {
	if home := m.links[0]; home.grade == Sound && home.comeback(m.now) >= 1 && !slices.Contains(except, home) {
		return home
	}
	m.turn++
	var room [2 * busyLinks]*link
	best, top := room[:0], Silent
	for _, l := range m.links {
		grade := l.grade
		if m.missedAlarm(l) {
			grade = Failing
		}
		if grade < top || slices.Contains(except, l) {
			continue
		}
		if grade > top {
			best, top = best[:0], grade
		}
		best = append(best, l)
	}
	if len(best) == 0 {
		return nil
	}
	if top < Slow {
		return best[0]
	}
	nearest := nearestOf(best)
	// A link that is on its ramp gives way, but only to one that would be well in time.
	var ready [2 * busyLinks]*link
	back := ready[:0]
	for _, l := range best {
		if l.price(nearest) < comfortable && m.isBack(l) {
			back = append(back, l)
		}
	}
	if len(back) > 0 {
		best = back
	}
	if top == Sound && best[0].number == 0 {
		return best[0]
	}
	return m.share(best, nearest)
}

func nearestOf(links []*link) time.Duration {
	return slices.MinFunc(links, func(a, b *link) int { return cmp.Compare(a.distance, b.distance) }).distance
}

// price is a link's offer, with its distance beyond the nearest's counted twice. Each lost
// packet costs a round trip, so of two that are as quick, the farther makes more calls late.
func (l *link) price(nearest time.Duration) time.Duration { return l.offer + l.distance - nearest }

// isBack reports whether a call should go to a link, if another could take it. A link's share
// grows with the square of the time since its setback, so that few calls meet a fault that lasts.
func (m *Machine) isBack(l *link) bool {
	if l.away {
		return false
	}
	part := l.comeback(m.now)
	return float64(m.turn%turnCalls+1) <= part*part*turnCalls
}

// share picks among the nearest of the links that are about as quick as the quickest. A busy caller's take
// turns, so that the callers of a coordinator that has failed do not all land on one other.
func (m *Machine) share(links []*link, nearest time.Duration) *link {
	cost := func(l *link) time.Duration { return l.price(nearest) + l.arrears }
	least := cost(slices.MinFunc(links, func(a, b *link) int { return cmp.Compare(cost(a), cost(b)) }))
	links = slices.DeleteFunc(links, func(l *link) bool { return cost(l) > least+margin })
	near := nearestOf(links)
	links = slices.DeleteFunc(links, func(l *link) bool { return l.distance > near+margin/2 })
	if !m.busy() {
		return links[0]
	}
	return links[m.turn/turnCalls%len(links)]
}

// Stamp is that of the coordinator which would get a call now, or else of any that has one.
func (m *Machine) Stamp(now time.Duration) string {
	m.advance(now)
	for tried := []*link(nil); ; {
		l := m.pick(tried)
		if l == nil {
			return ""
		}
		if l.news.Stamp != "" {
			return l.news.Stamp
		}
		tried = append(tried, l)
	}
}

// Link is what a driver needs to make calls of its own, which are not about signatures.
type Link struct {
	Grade Grade
	Conn  *Conn // nil unless the grade is above Down
	Err   error // why it is down
}

// Link describes one coordinator.
func (m *Machine) Link(number int) Link {
	l := m.links[number]
	if l.connected() {
		return Link{Grade: l.grade, Conn: l.conns[0]}
	}
	return Link{Grade: l.grade, Err: l.err}
}

// Need has a link opened for the driver's own calls, and kept for a while, whether or not the machine's would use it.
func (m *Machine) Need(now time.Duration, number int) {
	m.advance(now)
	l := m.links[number]
	if l.neededUntil = now + neededFor; !l.wanted {
		m.due = now
	}
}

// Hold keeps a link open and watched during one of the driver's own calls, which sends so many bytes.
func (m *Machine) Hold(now time.Duration, number, size int) {
	m.advance(now)
	m.links[number].held++
	m.links[number].heldBytes += size
	m.soon()
}

// Unhold follows Hold. If the call was refused with retry, more coordinators may be dialed.
func (m *Machine) Unhold(now time.Duration, number, size int, refused bool) {
	m.advance(now)
	l := m.links[number]
	l.heldBytes -= size
	if l.held--; refused {
		l.refuseAt = now
	}
}
