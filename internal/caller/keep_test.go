package caller

import (
	"testing"
	"time"
)

// mustBeSafe demands that each answer was said to be stored or was handed over.
func (w *model) mustBeSafe(t *testing.T, calls []*errand) {
	t.Helper()
	for _, e := range calls {
		if e.ended != never && !w.stored[&e.Call] && !w.handedOver[&e.Call] {
			t.Fatalf("the answer that was taken at %v is neither stored nor handed over at %v", e.ended, w.time)
		}
	}
}

func TestEachAnswerIsStoredOrHandedOver(t *testing.T) {
	for name, fail := range map[string]func(*model, *place){
		"killed":         func(w *model, p *place) { p.dead = true; w.reset(p) },
		"frozen":         func(_ *model, p *place) { p.dead = true },
		"cut off":        func(_ *model, p *place) { p.news.Ready = false },
		"stores nothing": func(w *model, p *place) { p.stores = time.Hour },
		"main stalled":   func(_ *model, p *place) { pipeOf(p.conns[0]).stalled = true },
	} {
		t.Run(name, func(t *testing.T) {
			w := sites(1)
			at := w.time
			fail(w, w.places[0])
			w.run(500*ms, rate)
			calls := w.calls
			w.run(keepFor+handOverSpan+time.Second, rate)
			w.mustBeSafe(t, calls)
			for _, e := range calls {
				if at-e.ended > 200*ms && w.handedOver[&e.Call] {
					t.Fatalf("an answer taken %v before the fault was handed over", at-e.ended)
				}
			}
		})
	}
}

// The other connections go on saying that the coordinator is well, and the stalled one owes no answer.
func TestTheAnswersOfAStalledStripeAreHandedOver(t *testing.T) {
	w := newModel(1, 70*ms, 70*ms)
	w.run(3*time.Second, rate)
	conns := w.links[0].conns
	if len(conns) < 2 {
		t.Fatal("the load opened no stripe")
	}
	pipeOf(conns[1]).stalled = true
	w.run(keepFor+deadAfter+handOverSpan, 0)
	w.mustBeSafe(t, w.calls)
}

func TestNothingIsHandedOverInACalm(t *testing.T) {
	for _, perSecond := range []float64{0.2, 2, 50, rate} {
		w := newModel(1, 70*ms, 70*ms)
		w.run(12*time.Second, perSecond)
		if w.run(maxPing+time.Second, 0); len(w.calls) == 0 || len(w.handedOver) > 0 || w.links[0].kept.len() > 0 {
			t.Errorf("at %v a second, %d of %d were handed over, and %d are kept", perSecond, len(w.handedOver), len(w.calls), w.links[0].kept.len())
		}
	}
}

func TestAnAnswerOutlastsALongOutage(t *testing.T) {
	w := newModel(1, 20*ms, 20*ms)
	w.run(time.Second, 0)
	w.begin(Sign, time.Minute)
	w.run(100*ms, 0)
	for _, dead := range []bool{true, false} {
		w.places[0].dead, w.places[1].dead = dead, dead
		w.run(4*time.Minute, 0)
	}
	w.mustBeSafe(t, w.calls)
}

func TestWhatWaitsToBeHandedOverIsBounded(t *testing.T) {
	w := newModel(1, 20*ms)
	w.run(time.Second, 0)
	const size = 64 << 10
	for range 2 * maxOwing / size {
		w.begin(Sign, time.Minute).Size = size
	}
	w.run(100*ms, 0)
	w.places[0].dead = true
	w.reset(w.places[0])
	if held := w.handOvers.len(); held != maxOwing/size {
		t.Errorf("%d answers of %d bytes are held", held, size)
	}
	w.places[0].dead = false
	if w.run(10*time.Second, 0); w.owing != 0 || len(w.handedOver) != maxOwing/size {
		t.Errorf("%d were handed over, and %d bytes are still counted", len(w.handedOver), w.owing)
	}
}

func TestHandOversKeepTheirPaceWhenTheCallsStop(t *testing.T) {
	w := sites(1)
	w.places[0].stores = time.Hour
	w.run(time.Second, rate)
	w.places[0].dead = true
	w.reset(w.places[0])
	owed := w.handOvers.len() + w.handOvers.running
	if w.run(handOverSpan+200*ms, 0); owed < rate*9/10 || len(w.handedOver) < owed {
		t.Errorf("%d of %d answers were handed over", len(w.handedOver), owed)
	}
}

func TestAPlannedStopWaitsForWhatIsOwed(t *testing.T) {
	for name, c := range map[string]struct {
		edit     func(*place)
		handOver bool
	}{
		"sound":          {func(*place) {}, false},
		"dead":           {func(p *place) { p.dead = true }, true},
		"stores nothing": {func(p *place) { p.news.Ready = false }, true},
	} {
		w := newModel(1, 20*ms, 20*ms)
		w.run(time.Second, 0)
		e := w.begin(Sign, time.Minute)
		w.run(100*ms, 0)
		c.edit(w.places[0])
		began := w.time
		for w.Close(w.time); !w.Settled() && w.time < time.Minute; {
			w.run(ms, 0)
		}
		if took := w.time - began; took < 20*ms || took > 900*ms || w.handedOver[&e.Call] != c.handOver {
			t.Errorf("%s: it took %v, and handed over: %v", name, took, w.handedOver[&e.Call])
		}
		w.mustBeSafe(t, w.calls)
	}
}

func TestHandOversWhoseCallersWaitAreNotPaced(t *testing.T) {
	w := sites(1)
	w.places[0].syncs, w.places[0].news.Expected = 150*ms, 160*ms
	w.run(time.Second, 2*rate)
	var waiting []*errand
	for _, e := range w.calls {
		if e.state == kept && !e.Over() {
			waiting = append(waiting, e)
		}
	}
	w.places[0].dead = true
	w.reset(w.places[0])
	if w.run(30*ms, 0); len(waiting) < rate/4 {
		t.Fatalf("only %d callers were waiting", len(waiting))
	}
	for i, e := range waiting {
		if !e.Over() {
			t.Fatalf("caller %d of %d still waits", i, len(waiting))
		}
	}
}
