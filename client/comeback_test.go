package client

import (
	"testing"
	"time"
)

func TestCallsReturnToACoordinatorGradually(t *testing.T) {
	for name, c := range map[string]struct {
		as          health
		away, back  time.Duration
		least, most int // of 1,000 calls
	}{
		"just back":                 {broken, time.Minute, 0, 0, 100},
		"half way":                  {silent, time.Minute, maxComeback / 2, 150, 600},
		"at the end":                {unready, time.Minute, maxComeback, 1000, 1000},
		"after a hiccup":            {silent, 100 * time.Millisecond, 100 * time.Millisecond, 1000, 1000},
		"opened for the first time": {opening, time.Minute, 0, 1000, 1000},
	} {
		var cb comeback
		backAt := time.Now().Add(-c.back)
		cb.note(c.as, backAt.Add(-c.away))
		cb.note(healthy, backAt)
		cb.note(healthy, time.Now())
		calls := 0
		for range 1000 {
			if cb.due() {
				calls++
			}
		}
		if calls < c.least || calls > c.most {
			t.Errorf("%s: it got %d calls of 1,000", name, calls)
		}
	}
}
