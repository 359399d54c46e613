package caller

import (
	"testing"
	"time"
)

func TestAClaimGoesAheadOfOtherHandOvers(t *testing.T) {
	w := newModel(1, 20*ms)
	w.run(time.Second, 0)
	p := w.places[0]
	p.syncs = time.Hour
	p.stores = time.Hour
	for range 1000 {
		w.begin(Sign, time.Minute)
	}
	last := w.begin(Sign, time.Minute)
	last.RequestID = "last"
	w.run(70*ms, 0)
	for _, e := range w.calls {
		w.Quit(w.time, &e.Call)
	}
	w.run(keepFor+time.Second, 0)
	if w.Unclaimed("last") != &last.Call {
		t.Fatal("the last signature is not kept")
	}

	repeat := &errand{Call: Call{Kind: Sign, ID: 1, RequestID: "last", Size: last.Size, Deadline: never}, ended: never}
	repeat.Owner = repeat
	w.Claim(w.time, &repeat.Call, &last.Call)
	w.run(25*ms, 0)
	if !repeat.Over() || !w.handedOver[&repeat.Call] || w.handOvers.len() == 0 {
		t.Errorf("the repeat ended at %v, and %d hand-overs wait", repeat.ended, w.handOvers.len())
	}
	w.run(2*handOverSpan, 0)
	if w.owing != 0 || len(w.unclaimed) != 0 || w.handedOver[&last.Call] {
		t.Errorf("%d bytes and %d calls are still counted", w.owing, len(w.unclaimed))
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
