package line

import (
	"sync"
	"time"
)

const (
	// Outside these periods, following the coordinator saves nothing or risks too much.
	minPeriod, maxPeriod = 2 * DefaultLinger, 25 * time.Millisecond
	// maxGap is waited in two halves. One of them and a heartbeat are less than the silence after which calls move.
	maxGap      = 36 * time.Millisecond
	leastMargin = 250 * time.Microsecond
)

// pacer learns when to send. A busy coordinator passes calls on only once in a
// period, so one batch that arrives just before then is as prompt as several,
// and wakes it less often. A nil pacer learns nothing.
type pacer struct {
	start time.Time // of the clock that batches carry

	mu     sync.Mutex
	period time.Duration // zero if there is no pace to follow
	last   uint64        // the latest report
	due    time.Duration // a moving average of the reports, modulo the period
	spread time.Duration // their mean deviation
	gap    time.Duration // that a crowded coordinator asks for between batches
}

// micros is a time as a batch carries it.
func (p *pacer) micros(t time.Time) uint64 {
	if p == nil {
		return 0
	}
	return uint64(max(t.Sub(p.start).Microseconds(), 1))
}

// learn takes a coordinator's report of when a batch should have been sent.
func (p *pacer) learn(dueMicros uint64, periodMicros uint32) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	period := time.Duration(periodMicros) * time.Microsecond
	if period < minPeriod || period > maxPeriod {
		p.period = 0
		return
	}
	due := time.Duration(dueMicros%uint64(periodMicros)) * time.Microsecond
	if period != p.period {
		p.period, p.due, p.spread = period, due, 0
	} else if dueMicros != p.last {
		miss := modulo(due-p.due+period/2, period) - period/2
		p.due += miss / 8
		p.spread += (miss.Abs() - p.spread) / 8
	}
	p.last = dueMicros
}

// learnGap takes a coordinator's wish for fewer batches.
func (p *pacer) learnGap(micros uint32) {
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.gap = min(time.Duration(micros)*time.Microsecond, maxGap)
	}
}

func (p *pacer) wantedGap() time.Duration {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.gap
}

// slot is the next time to send, if there is a pace to follow. There is none
// either on a path so uneven that batches would often be late.
func (p *pacer) slot(now, sent time.Time) (time.Time, bool) {
	if p == nil {
		return now, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	margin := leastMargin + 2*p.spread
	if margin > p.period/4 {
		return now, false
	}
	// The estimate moves, and could otherwise offer the slot just used again.
	if earliest := sent.Add(margin); now.Before(earliest) {
		now = earliest
	}
	return now.Add(modulo(p.due-margin-now.Sub(p.start), p.period)), true
}

// least is the time to leave between batches that have no slot. Slots are lost when the coordinator
// is short of cores, which is the worst time to send it many more messages.
func (p *pacer) least(linger time.Duration) time.Duration {
	if p == nil {
		return linger
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(linger, p.period)
}

func modulo(d, period time.Duration) time.Duration { return (d%period + period) % period }
