package presence

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/wire"
)

func TestARoundTripFollowsANewRouteAndNotAPauseOrAQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		what           string
		samples        []time.Duration
		atLeast, under time.Duration
		rerouted       bool
	}{
		{"a pause", []time.Duration{400 * ms, 20 * ms}, 20 * ms, 40 * ms, false},
		{"a longer route", []time.Duration{170 * ms, 171 * ms}, 170 * ms, 171 * ms, true},
		{"a growing queue", []time.Duration{100 * ms, 140 * ms, 180 * ms}, 100 * ms, 180 * ms, false},
		{"the old route again", []time.Duration{170 * ms, 171 * ms, 20 * ms, 20 * ms}, 20 * ms, 21 * ms, true},
	} {
		l := &Link{Beat: wire.Beat{Echo: 1}, RoundTrip: 20 * ms, sample: 20 * ms}
		for _, sample := range c.samples {
			l.measure(sample)
		}
		if l.RoundTrip < c.atLeast || l.RoundTrip >= c.under || (l.shortest[0] != 0) != c.rerouted {
			t.Errorf("after %s the round trip is %v, and its distance begins at %v", c.what, l.RoundTrip, l.shortest[0])
		}
	}
}

func TestAClockThatGoesBackMakesNothingGrow(t *testing.T) {
	f := Fading{HalfLife: time.Second}
	if f.Add(time.Hour, 8); f.Value(0) != 8 || f.Value(time.Hour+time.Second) != 4 {
		t.Errorf("it was %v an hour before, and %v a second later", f.Value(0), f.Value(time.Hour+time.Second))
	}
}
