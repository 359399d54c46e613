package caller

import (
	"testing"
	"time"
)

// moved begins a call whose first coordinator has it, but is silent for long enough to be left.
func moved(t *testing.T) (w *model, e *errand, first *Try) {
	t.Helper()
	w = newModel(1, 20*ms, 20*ms)
	w.run(time.Second, 0)
	w.places[0].dead = true
	w.places[1].signs = func(*Try) bool { return false }
	e = w.begin(Sign, time.Minute)
	first = e.latest
	if w.run(200*ms, 0); e.latest.Number != 2 {
		t.Fatalf("the call is at try %d", e.latest.Number)
	}
	return w, e, first
}

func TestAnEarlierTrysSignatureEndsItsCall(t *testing.T) {
	w, e, first := moved(t)
	second := e.latest
	if w.Answered(first.Conn, first.Ref, Signed, nil) != &e.Call {
		t.Fatal("the first try's signature was passed over")
	}
	if w.Answered(second.Conn, second.Ref, Signed, nil) != nil {
		t.Error("two signatures are checked at once")
	}
	if w.Checked(w.time, &e.Call, nil); !e.Over() || w.active != 0 {
		t.Errorf("%d calls are active", w.active)
	}
}

func TestAnEarlierTrysRefusalIsPassedOver(t *testing.T) {
	for _, verdict := range []Verdict{Retry, InDoubt, Refused, Unknown} {
		w, e, first := moved(t)
		if w.Answered(first.Conn, first.Ref, verdict, errRefused); e.state != sent || e.latest.Number != 2 {
			t.Errorf("verdict %d left the call in state %d, at try %d", verdict, e.state, e.latest.Number)
		}
	}
}

func TestAnEarlierTrysForgeryIsBlamedOnItsOwnCoordinator(t *testing.T) {
	w, e, first := moved(t)
	second := e.latest
	w.Checked(w.time, w.Answered(first.Conn, first.Ref, Signed, nil), errRefused)
	if e.Over() || e.failure.Link != 0 || w.Link(1).Grade < Slow {
		t.Fatalf("it blames link %d, and the other has the grade %d", e.failure.Link, w.Link(1).Grade)
	}
	if w.Answered(second.Conn, second.Ref, Signed, nil) != &e.Call {
		t.Error("the second try's signature was passed over")
	}
}

func TestDoubtIsNoFaultOfACoordinator(t *testing.T) {
	w := newModel(1, 20*ms, 20*ms)
	w.run(time.Second, 0)
	w.places[0].signs = func(*Try) bool { return false }
	e := w.begin(Sign, time.Minute)
	w.Answered(e.latest.Conn, e.latest.Ref, InDoubt, errRefused)
	if w.Link(0).Grade != Sound || e.Over() {
		t.Errorf("the coordinator has the grade %d, and the call is over: %v", w.Link(0).Grade, e.Over())
	}
	w.run(promise, 0)
	if !e.Over() {
		t.Error("the call did not go on to the other coordinator")
	}
}
