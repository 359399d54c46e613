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
	shedAt   map[int]time.Time // when each link last refused a first try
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

// Shed is for a call's first try, if the link's far end said to retry.
func (p *Purse) Shed(now time.Time, link int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shedAt == nil {
		p.shedAt = map[int]time.Time{}
	}
	p.shedAt[link] = now
}

// Refund is for a try that was paid for, and got its call's answer. Only
// that link's refusals count against it, since another's may be its own fault.
func (p *Purse) Refund(now time.Time, link int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.shedAt[link]) >= stuck {
		p.earn(now, refund)
	}
}

// earn saves no more than a failure could need.
func (p *Purse) earn(now time.Time, tries float64) {
	if now.After(p.at) {
		tries, p.at = tries+trickle*now.Sub(p.at).Seconds(), now
	}
	p.saved = min(p.saved+tries, float64(minSavings+p.underway))
}
