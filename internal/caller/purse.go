package caller

import (
	"sync"
	"time"
)

// Purse pays for the later tries of calls that no Machine carries, on the same terms.
// It is safe for concurrent use, and its zero value is full.
type Purse struct {
	mu       sync.Mutex
	saved    float64
	underway int
	at       time.Time
}

// Begin counts a call until end is called.
func (p *Purse) Begin(now time.Time) (end func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.underway++
	p.earn(now, earning)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.underway--
	}
}

// Pay reports whether a call may have another try, and if so pays for it.
func (p *Purse) Pay(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.earn(now, 0); p.saved < 1 {
		return false
	}
	p.saved--
	return true
}

// Refund is for a try that was paid for, and got its call's answer.
func (p *Purse) Refund(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.earn(now, refund)
}

// earn saves no more than a failure could need.
func (p *Purse) earn(now time.Time, tries float64) {
	if now.After(p.at) {
		tries, p.at = tries+trickle*now.Sub(p.at).Seconds(), now
	}
	p.saved = min(p.saved+tries, float64(minSavings+p.underway))
}
