package caller

import (
	"testing"
	"time"
)

// oneByOne makes calls with a pause between them, too short for a ping.
func (w *model) oneByOne(calls int) (made []*errand) {
	for range calls {
		e := w.begin(Sign, 2*time.Second)
		for made = append(made, e); !e.Over(); {
			w.run(ms, 0)
		}
		w.run(200*ms, 0)
	}
	return made
}

func mustAllSign(t *testing.T, calls []*errand) {
	t.Helper()
	for i, e := range calls {
		if e.ended == never {
			t.Fatalf("call %d got no signature", i)
		}
	}
}

func TestAQuietCallerLearnsThatItsRouteHasGrown(t *testing.T) {
	w := newModel(1, 10*ms, 10*ms)
	w.run(time.Second, 0)
	w.oneByOne(5)
	for _, p := range w.places {
		p.roundTrip = 100 * ms
	}
	mustAllSign(t, w.oneByOne(3))
	tries := w.tries
	if mustAllSign(t, w.oneByOne(10)); w.tries-tries != 10 {
		t.Errorf("ten calls took %d tries", w.tries-tries)
	}
}

func TestAFarCallerSignsWithTwoCoordinators(t *testing.T) {
	w := newModel(1, 300*ms, 300*ms)
	w.run(610*ms, 0)
	if mustAllSign(t, w.oneByOne(10)); w.tries > 11 {
		t.Errorf("ten calls took %d tries", w.tries)
	}
}

func TestACallThatIsSlowToSendDoesNotGoToAndFro(t *testing.T) {
	w := newModel(1, 2*ms, 2*ms)
	w.run(time.Second, 0)
	for _, p := range w.places {
		p.upload = 260 * ms
	}
	if mustAllSign(t, w.oneByOne(1)); w.tries > 3 {
		t.Errorf("it took %d tries", w.tries)
	}
}

// A coordinator tells its news unasked, so that may come just after a ping has left.
func TestNewsThatCrossesAPingDoesNotMakeACoordinatorSeemNear(t *testing.T) {
	const trip = 70 * ms
	for name, beforeNews := range map[string]func(*model){
		"as its connection opens": func(w *model) {
			for !w.links[2].connected() {
				w.run(ms, rate)
			}
		},
		"as the first one fails": func(w *model) {
			w.run(time.Second, rate)
			w.places[0].dead = true
		},
	} {
		for delay := ms; delay < 2*trip; delay += 2 * ms {
			w := newModel(1, ms, ms, trip)
			far := w.places[2]
			beforeNews(w)
			w.after(delay, func() {
				far.news.Shaken = true
				w.Heard(w.time, far.conns[0], far.news)
			})
			least := trip
			for range 400 {
				w.run(ms, rate)
				if l := w.links[2]; l.connected() {
					least = min(least, l.roundTrip)
				}
			}
			if least < trip-2*ms {
				t.Errorf("%s, news after %v made the trip seem %v", name, delay, least)
			}
		}
	}
}

// With a machine of each site down, every coordinator is about as quick for a caller of the farthest site.
func TestCallsStayAtTheirSiteWhileFarCoordinatorsAreOnlyAsQuick(t *testing.T) {
	w := newModel(1, ms, ms, 50*ms, 70*ms)
	for i, takes := range []time.Duration{150 * ms, 150 * ms, 115 * ms, 100 * ms} {
		w.places[i].takes, w.places[i].news.Expected = takes, takes
	}
	w.places[2].loss, w.places[3].loss = 0.001, 0.001
	w.run(2*time.Second, rate)
	w.places[0].dead = true
	w.run(promise, rate)
	calls := w.run(3*time.Second, rate)
	w.places[0].dead = false
	calls = append(calls, w.run(5*time.Second, rate)...)
	w.run(time.Second, 0)
	if far := w.places[2].tries + w.places[3].tries; late(calls) > 0 || far > rate/10 {
		t.Errorf("%d calls were late, and %d tries went to other sites", late(calls), far)
	}
}
