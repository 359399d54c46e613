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
