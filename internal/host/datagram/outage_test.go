package datagram

import (
	"testing"
	"time"
)

// delayAfterCuts cuts a sound link's outward way for half a second at each of some times,
// and returns the delay that it expects 1.5 s after the last has ended.
func delayAfterCuts(t *testing.T, bothWays bool, cuts ...time.Duration) time.Duration {
	a, b := newWorld(t, 1).connect(Urgent, road{delay: 10 * ms})
	a.every(24*ms, time.Minute, func() {
		a.send(300)
		b.send(300)
	})
	for _, at := range cuts {
		a.run(at - a.now)
		cut := []*end{a}
		if bothWays {
			cut = append(cut, b)
		}
		for _, e := range cut {
			e.road.mtu = 0
			e.tlsFreeAt = a.now + 500*ms
		}
		a.run(500 * ms)
		for _, e := range cut {
			e.road.mtu = 1472
		}
	}
	a.run(1500 * ms)
	return a.Stats().Delay
}

// A coordinator that expects repairs on its links tells its balancer that it is too slow.
func TestOneOutageIsNoReasonToExpectRepairs(t *testing.T) {
	for _, bothWays := range []bool{false, true} {
		if delay := delayAfterCuts(t, bothWays, 10*time.Second); delay != 0 {
			t.Errorf("after one cut (both ways: %t) it expects %v", bothWays, delay)
		}
		if delay := delayAfterCuts(t, bothWays, 10*time.Second, 30*time.Second); delay != 0 {
			t.Errorf("after cuts that are far apart (both ways: %t) it expects %v", bothWays, delay)
		}
		if delay := delayAfterCuts(t, bothWays, 10*time.Second, 15*time.Second); delay == 0 {
			t.Errorf("a link that keeps failing (both ways: %t) passes for sound", bothWays)
		}
	}
}
