package caller

import "time"

// Errand is a call that the driver carries itself. Its later tries are paid from the machine's budget.
type Errand struct {
	refusedBy *link
	refusedAt time.Duration
}

// BeginErrand counts one until EndErrand.
func (m *Machine) BeginErrand() { m.errands, m.budget = m.errands+1, m.budget+earning }

// EndErrand follows BeginErrand.
func (m *Machine) EndErrand() { m.errands-- }

// PayErrand reports whether one may have another try, and if so pays for it. It leaves
// what the machine's own calls have saved, since those need no job store.
func (m *Machine) PayErrand() bool {
	if m.budget < 1+m.savings() {
		return false
	}
	m.budget--
	return true
}

// Shed is for an errand's first try, if the link's far end said to retry.
func (m *Machine) Shed(now time.Duration, e *Errand, number int) {
	*e = Errand{m.links[number], now}
}

// Refund is for a try that was paid for, and got its errand's answer. That earns nothing while the link refuses
// first tries that are then served. A refusal that is about one job or key lasts, so it never counts as that.
func (m *Machine) Refund(now time.Duration, e *Errand, number int) {
	if l := e.refusedBy; l != nil {
		l.shedAt = max(l.shedAt, e.refusedAt)
	}
	if now-m.links[number].shedAt >= stuck {
		m.budget += refund
	}
}
