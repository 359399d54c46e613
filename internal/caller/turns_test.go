package caller

import (
	"slices"
	"testing"
	"time"
)

// Calls that were refused in the outage must also pay for their next tries.
func TestABacklogOpensInProportionAndInOrder(t *testing.T) {
	const herd = 8000
	for _, refused := range []bool{false, true} {
		w := newModel(1, 2*ms)
		home := w.places[0]
		home.news.Ready, home.refuses, home.dead = false, true, !refused
		w.run(time.Second, 0)
		since := w.ticked
		for range herd {
			w.begin(Sign, time.Minute)
		}
		w.run(time.Second, 0)
		if home.dead = false; !refused {
			for len(home.conns) == 1 || !w.links[0].connected() {
				w.run(ms, 0)
			}
		}
		if w.retries.running != probes {
			t.Fatalf("refused %v: %d calls have a turn in an outage", refused, w.retries.running)
		}
		waiting, want := slices.Clone(w.retries.all()), (herd-probes)/retryPer-probes
		if refused {
			want = int(minSavings + earning*herd + trickle*(w.ticked-since).Seconds())
		}
		home.news.Ready, home.refuses = true, false
		w.Heard(w.time, w.links[0].conns[0], home.news)
		oldest := slices.IndexFunc(waiting, func(c *Call) bool { return c.state == queued })
		if begun := w.retries.running - probes; begun != want || oldest != want {
			t.Errorf("refused %v: %d began, not %d, and %d of them the oldest", refused, begun, want, oldest)
		}
		if w.run(3*time.Second, 0); w.active != 0 || w.retries.running != 0 || w.fresh.running != 0 || w.retries.len() != 0 {
			t.Errorf("refused %v: %d calls are left, with %d turns", refused, w.active, w.retries.running+w.fresh.running)
		}
	}
}

// One call with a distant deadline is at the front of each queue throughout an outage.
func TestCallsThatWereQuitDoNotPileUpBehindOneThatWaits(t *testing.T) {
	w := newModel(1, 2*ms)
	w.places[0].dead = true
	w.begin(Sign, time.Hour)
	w.begin(Stamp, time.Hour)
	for range 30_000 {
		w.begin(Sign, 500*ms)
		w.begin(Stamp, 500*ms)
		w.run(ms, 0)
	}
	if held := w.fresh.len() + w.retries.len() + w.stampless.len(); held > 5*w.active {
		t.Errorf("%d calls wait, and the queues hold %d", w.active, held)
	}
}

func TestACallWithLittleTimeLeftYieldsOnlyToACrowd(t *testing.T) {
	for _, crowd := range []int{0, 2 * maxFresh} {
		w := newModel(1, 2*ms)
		w.places[0].takes = 200 * ms
		w.run(time.Second, 0)
		for range maxFresh {
			w.begin(Sign, time.Minute)
		}
		hurried := w.begin(Sign, 300*ms)
		for range crowd {
			w.begin(Sign, time.Minute)
		}
		if w.run(time.Second, 0); hurried.Tried() != (crowd == 0) {
			t.Errorf("before %d others, it was sent: %v", crowd, hurried.Tried())
		}
	}
}

func TestThoseWhoSatOutAnOutageGetTheirStampsAFewAtATime(t *testing.T) {
	const herd = 20000
	for outage, atOnce := range map[time.Duration]bool{100 * ms: true, time.Second: false} {
		w := newModel(1, 2*ms)
		w.places[0].news.Stamp = ""
		w.run(time.Second, 0)
		for range herd {
			w.begin(Stamp, time.Minute)
		}
		w.run(outage, 0)
		w.places[0].news.Stamp = "s"
		w.batch(w.links[0].conns[0], func() {})
		if w.run(100*ms, 0); atOnce && w.active > 0 || !atOnce && w.active < herd*9/10 {
			t.Errorf("after an outage of %v, %d still wait", outage, w.active)
		}
		if w.run(10*time.Second, 0); w.active > 0 {
			t.Errorf("%d never got a stamp", w.active)
		}
	}
}

// In an outage tries cost no budget, so the pauses alone hold them back.
func TestProbesPauseBetweenTheirTries(t *testing.T) {
	w := newModel(1, 2*ms)
	w.places[0].news.Ready, w.places[0].refuses = false, true
	w.run(time.Second, 0)
	for range probes {
		w.begin(Sign, time.Minute)
	}
	// Two tries go at once, and the pauses are then at least 50, 100, 200 and 250 ms.
	if w.run(time.Second, 0); w.tries < 4*probes || w.tries > 7*probes {
		t.Errorf("%d calls made %d tries in a second", probes, w.tries)
	}
}

func TestRetriesAddLittleToALoadThatIsPartlyRefused(t *testing.T) {
	w := newModel(1, ms)
	w.places[0].sheds = 0.25
	w.run(3*time.Second, rate)
	before := w.tries
	calls := len(w.run(3*time.Second, rate))
	if tries := w.tries - before; tries > calls*9/8 {
		t.Errorf("%d calls made %d tries", calls, tries)
	}
}
