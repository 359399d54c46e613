package pick

import (
	"testing"
	"time"
)

func TestOnlyALeapToAHeavyLoadIsASurgeAndItSoonEnds(t *testing.T) {
	for _, c := range []struct {
		from, to float64
		surges   bool
	}{{4300, 23000, true}, {20, heavyRate - 1, false}, {20000, 26000, false}, {23000, 4300, false}} {
		p, surged := New(), time.Duration(0)
		for at := time.Duration(0); at < 6*time.Second; at += 10 * ms {
			rate := c.from
			if at >= 2*time.Second {
				rate = c.to
			}
			if p.Load(now+at, rate, rate, 0); p.Surging(now + at) {
				surged += 10 * ms
			}
		}
		if surged > time.Second || surged > 0 != c.surges {
			t.Errorf("from %v to %v a second, it surged for %v", c.from, c.to, surged)
		}
	}
}
