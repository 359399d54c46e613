package pick

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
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

func TestASurgeThatFillsTheDoorComesBackToNearLanesByDegrees(t *testing.T) {
	p, near, far := New(), lane(40*ms, 1, 2, 3, 4), lane(90*ms, 1, 5, 6, 7)
	near.Network, far.Network, near.Queue, far.Queue = 20*ms, 70*ms, 20*ms, 20*ms
	lanes := []*Lane{near, far}
	p.Load(now, 4300, 4300, 0)
	p.Best(lanes, now) // which reads their queues
	var surgedUntil, roamedUntil time.Duration
	for at := now + 10*ms; at < now+10*time.Second; at += 10 * ms {
		if p.Load(at, 23000, 7*23000, timing.QueueTarget); p.Surging(at) {
			surgedUntil = at
		}
		if at%(50*ms) == 0 {
			p.Balance(0, Waits{})
		}
		l := lanes[p.Best(lanes, at)]
		if p.Sent(l, 100, at); l == far {
			roamedUntil = at
		}
	}
	if took := roamedUntil - surgedUntil; took < time.Second || took > timing.Calm {
		t.Errorf("it took %v", took)
	}
}
