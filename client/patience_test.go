package client

import (
	"testing"
	"time"
)

func TestHowLongACallWaitsInDoubt(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct{ age, timeLeft, want time.Duration }{
		"a new ID, in a long call":    {0, 600 * s, 30 * s},
		"an old ID, in a long call":   {600 * s, 600 * s, 30 * s},
		"a new ID, in a short call":   {10 * s, 2 * s, 20 * s},
		"an old ID, in a short call":  {31 * s, 2 * s, s},
		"an ID that ages in the call": {24 * s, 10 * s, 6 * s},
	} {
		if got := doubtWait(30*s, c.age, c.timeLeft); got != c.want {
			t.Errorf("%s: want %v, got %v", name, c.want, got)
		}
	}
}
