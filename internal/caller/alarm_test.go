package caller

import (
	"testing"
	"time"
)

// The standby that answered the alarm as the quickest learns only afterwards that its near parties are gone.
func TestCallsMoveByTheStandbysLatestNews(t *testing.T) {
	tenSeeds(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, 2*ms, 2*ms, 2*ms)
		w.places[2].news.Expected = 80 * ms
		w.run(3*time.Second, 500)
		w.places[0].dead = true
		w.run(50*ms, 0)
		w.places[1].news.Expected = 140 * ms
		w.run(50*ms, 0)
		if w.places[1].tries > 0 || w.places[2].tries == 0 {
			t.Errorf("seed %d: %d calls moved to the slow standby, and %d to the quick one", seed, w.places[1].tries, w.places[2].tries)
		}
	})
}
