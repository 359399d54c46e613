package line

import (
	"math"
	"testing"
	"time"
)

// follow plays a coordinator that dispatches at phase past each multiple of its
// period. It returns how long batches waited there, once the pacer has settled.
func follow(phase time.Duration, delay func(batch int) time.Duration) (least, most time.Duration, paced bool) {
	const period = 10 * time.Millisecond
	p := &pacer{start: time.Unix(1, 0)}
	now, least := p.start.Add(time.Second), period
	for batch := range 200 {
		if now, paced = p.slot(now, now); !paced {
			now = now.Add(DefaultLinger)
		}
		wait := modulo(phase-now.Sub(p.start)-delay(batch), period)
		p.learn(p.micros(now.Add(wait)), uint32(period.Microseconds()))
		if batch >= 100 {
			least, most = min(least, wait), max(most, wait)
		}
	}
	return least, most, paced
}

func TestBatchesArriveJustBeforeEachDispatch(t *testing.T) {
	const jitter = 400 * time.Microsecond
	for phase := time.Duration(0); phase < 10*time.Millisecond; phase += jitter / 2 {
		for _, distance := range []time.Duration{0, 37 * time.Millisecond} {
			least, most, paced := follow(phase, func(batch int) time.Duration { return distance + jitter*time.Duration(batch%2) })
			if !paced || least < leastMargin || most > time.Millisecond {
				t.Errorf("phase %v, distance %v: waits of %v to %v", phase, distance, least, most)
			}
		}
	}
}

func TestAnUnevenPathIsNotPaced(t *testing.T) {
	if _, _, paced := follow(0, func(batch int) time.Duration { return time.Duration(batch%5) * 1500 * time.Microsecond }); paced {
		t.Error("paced")
	}
}

func TestWithoutASlotOneBatchGoesInAPeriod(t *testing.T) {
	p := &pacer{}
	p.learn(1, 16_000)
	if least := p.least(DefaultLinger); least != 16*time.Millisecond {
		t.Errorf("%v between batches", least)
	}
}

func TestACoordinatorCannotHoldTheClientBack(t *testing.T) {
	now := time.Now()
	p := &pacer{start: now}
	for _, period := range []uint32{0, 1, 5000, 25000, 25001, math.MaxUint32} {
		for _, due := range []uint64{0, 1, math.MaxInt64, math.MaxUint64} {
			p.learn(due, period)
			if least := p.least(DefaultLinger); least < DefaultLinger || least > maxPeriod {
				t.Errorf("period %d: %v between batches", period, least)
			}
			if slot, _ := p.slot(now, now); slot.Sub(now) > maxPeriod*5/4 {
				t.Errorf("due %d, period %d: a wait of %v", due, period, slot.Sub(now))
			}
		}
	}
}
