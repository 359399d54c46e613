package flight

import "testing"

func TestOnlyABacklogLeavesInParts(t *testing.T) {
	for name, c := range map[string]struct {
		requests int
		rate     float64
		want     int
	}{
		"a beat of the peak":          {69, 4300, 69},
		"a wide beat with three down": {180, 7500, 180},
		"a failover's backlog":        {1000, 9000, 100},
		"a beat of a heavy load":      {480, 30000, 480},
		"a flood":                     {4000, 100000, maxBatch},
	} {
		if got := partOf(c.requests, c.rate); got != c.want {
			t.Errorf("%s: the first batch has %d requests, not %d", name, got, c.want)
		}
	}
}
