package party

import (
	"testing"
	"time"
)

func TestSpareWorkRestsOnlyAfterAJobWasKeptWaiting(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name               string
		took               time.Duration // the fastest was 4 ms
		leases, otherStock time.Duration // rests
	}{
		{"as fast as ever", 4 * ms, 0, 0},
		{"on half a physical core", 10 * ms, 0, 0},
		{"kept waiting", 15 * ms, 5 * ms, 80 * ms},
		{"across a pause of the process", time.Hour, maxPause / restFactor, maxPause},
	} {
		var crowd crowding
		crowd.observe(0, 2*ms, 500)
		now := time.Second + c.took
		crowd.observe(time.Second, now, 1000)
		crowd.observe(now-4*ms, now, 1000) // a lucky job ends no rest
		if leases, other := max(crowd.leasesAt-now, 0), max(crowd.stockAt-now, 0); leases != c.leases || other != c.otherStock {
			t.Errorf("%s: rests of %v and %v, want %v and %v", c.name, leases, other, c.leases, c.otherStock)
		}
	}
}
