package caller

import (
	"testing"
	"time"
)

// rate is one machine's seventh of the peak.
const rate = 4300

// sites has three coordinators in the caller's site, two 20 ms away, and two 70 ms away.
func sites(seed uint64) *model {
	w := newModel(seed, ms, ms, ms, 20*ms, 20*ms, 70*ms, 70*ms)
	w.run(2*time.Second, rate)
	return w
}

// Each bar is in milliseconds of one caller's traffic, over ten seconds. A seventh of all calls go
// through one machine, so 1% of all is 700 ms of its own, and 0.3% is 70 ms at each of three.
func TestAFaultAtHomeMakesFewCallsLate(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(w *model, home *place)
		bar   int
	}{
		"it is 150 ms away":       {func(_ *model, p *place) { p.roundTrip, p.takes, p.news.Expected = 150*ms, 190*ms, 190*ms }, 100},
		"it is slow and hides it": {func(_ *model, p *place) { p.takes = 280 * ms }, 300},
		"it says it is behind":    {func(_ *model, p *place) { p.takes, p.news.Expected, p.news.Behind = 400*ms, 400*ms, true }, 20},
		"it loses packets":        {func(_ *model, p *place) { p.loss = 0.15 }, 50},
		"it signs only repeats":   {func(_ *model, p *place) { p.signs = func(t *Try) bool { return t.Ref%50 == 0 } }, 300},
		"it refuses":              {func(_ *model, p *place) { p.refuses = true }, 10},
		"it is killed":            {func(w *model, p *place) { p.dead = true; w.reset(p) }, 0},
		"its site loses power": {func(w *model, _ *place) {
			for i, p := range w.places {
				p.dead, p.takes = i < 3, 80*ms
			}
		}, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tenSeeds(t, func(t *testing.T, seed uint64) {
				const rate = rate / 3 // to be quick; the bars do not depend on it
				w := sites(seed)
				w.run(time.Second, rate)
				from := len(w.calls) - rate/10
				c.fault(w, w.places[0])
				w.run(10*time.Second, rate)
				w.run(time.Second, 0)
				if lost := late(w.calls[from:]) * 1000 / rate; lost > c.bar {
					t.Errorf("seed %d: %d ms of calls were late", seed, lost)
				} else {
					t.Logf("seed %d: %d ms", seed, lost)
				}
			})
		})
	}
}

func TestCallsStayWhereTheyAreInTime(t *testing.T) {
	for name, change := range map[string]func(w *model){
		"nothing happens": func(*model) {},
		"a few hang":      func(w *model) { w.places[0].signs = func(t *Try) bool { return t.Ref%100 != 0 } },
		"another is a little quicker": func(w *model) {
			w.places[1].takes, w.places[1].news.Expected = 10*ms, 10*ms
		},
	} {
		w := sites(1)
		change(w)
		before := w.places[0].tries
		if calls := w.run(time.Second, rate); w.places[0].tries-before != len(calls) {
			t.Errorf("%s: the first got %d of %d calls", name, w.places[0].tries-before, len(calls))
		}
	}
}

func TestAnOverloadIsNotDoubled(t *testing.T) {
	for name, c := range map[string]struct {
		overload func(*place)
		most     float64
	}{
		"all are slow":    {func(p *place) { p.takes, p.news.Expected = 600*ms, 600*ms }, 1.15},
		"all are stalled": {func(p *place) { p.loss = 0.05 }, 1.4},
	} {
		tenSeeds(t, func(t *testing.T, seed uint64) {
			w := sites(seed)
			for _, p := range w.places {
				c.overload(p)
			}
			before := w.tries
			if calls := w.run(5*time.Second, rate); float64(w.tries-before) > c.most*float64(len(calls)) {
				t.Errorf("%s, seed %d: %d calls made %d tries", name, seed, len(calls), w.tries-before)
			}
		})
	}
}

// The first coordinator sends nothing but a heartbeat in each period.
func TestWhenALoneCallMoves(t *testing.T) {
	for name, c := range map[string]struct {
		failover, slack, trip, latency, heartbeat time.Duration
		from, to                                  time.Duration
		grade                                     Grade
	}{
		"silent":                    {100 * ms, 0, 2 * ms, 0, never, 102 * ms, 102 * ms, Silent},
		"silent and far":            {100 * ms, 0, 70 * ms, 0, never, 170 * ms, 170 * ms, Silent},
		"silent and crowded":        {100 * ms, 500 * ms, 2 * ms, 0, never, 602 * ms, 602 * ms, Silent},
		"signs nothing":             {100 * ms, 0, 2 * ms, 0, 40 * ms, 300 * ms, 330 * ms, Failing},
		"signs nothing, and is far": {100 * ms, 0, 70 * ms, 0, 140 * ms, 300 * ms, 330 * ms, Failing},
		"has been slow before":      {100 * ms, 0, 2 * ms, 400 * ms, 40 * ms, 800 * ms, 840 * ms, Failing},
		"silent, by default":        {70 * ms, 0, 2 * ms, 0, never, 72 * ms, 72 * ms, Silent},
		"signs nothing, by default": {70 * ms, 0, 2 * ms, 0, 45 * ms, 300 * ms, 330 * ms, Failing},
	} {
		w := newModel(1, c.trip, c.trip)
		home, standby := w.places[0], w.places[1]
		w.cfg.Failover, home.news.Slack = c.failover, c.slack
		w.run(time.Second, 0)
		if c.latency > 0 { // a quiet caller learns it from one answer, while it has nowhere else to go
			home.takes, standby.news.Ready, standby.news.Expected = c.latency-c.trip, false, c.latency
			w.batch(standby.conns[0], func() {})
			w.begin(Sign, time.Minute)
			w.run(c.latency+ms, 0)
			standby.news.Ready = true
			w.Heard(w.time, standby.conns[0], standby.news)
		}
		home.dead = true
		e := w.begin(Sign, time.Minute)
		for at := c.heartbeat; at < time.Second; at += c.heartbeat {
			w.after(at, func() { w.Heard(w.time, home.conns[0], home.news) })
		}
		for e.latest.Number == 1 && w.time < time.Minute {
			w.run(ms, 0)
		}
		if waited := e.latest.Sent - e.began; e.first.Conn.Link != 0 || waited < c.from || waited > c.to || w.links[0].grade != c.grade {
			t.Errorf("%s: it left link %d after %v, with grade %d", name, e.first.Conn.Link, waited, w.links[0].grade)
		}
	}
}

// The first coordinator stops answering, and the next then says that parties have failed.
func TestCallsLeaveAQuietCoordinatorSoonerOnceMachinesHaveFailed(t *testing.T) {
	for name, c := range map[string]struct{ dead, shaken, leave bool }{
		"it has died with them":            {true, true, true},
		"it has died, and nothing says so": {true, false, false},
		"it waits for other parties":       {false, true, false},
	} {
		w := sites(1)
		home := w.places[0]
		home.dead, home.takes = c.dead, time.Second
		first := w.run(margin, rate)[0]
		w.places[1].news.Shaken = c.shaken
		if w.run(w.cfg.Failover-margin-tick, rate); first.latest.Number > 1 != c.leave {
			t.Errorf("%s: the call has had %d tries", name, first.latest.Number)
		}
	}
}

// The first coordinator gets a call in each millisecond, and signs each after 50.
func TestOnlyTheBulkOfItsAnswersCountsAgainstACoordinator(t *testing.T) {
	const latency = 50 * ms
	for name, c := range map[string]struct {
		signs         func(*Try) bool // once the fault has begun
		want, refusal Grade
	}{
		"a few are slow":          {func(t *Try) bool { return t.Ref%20 != 0 }, Sound, Sound},
		"only repeats are signed": {func(t *Try) bool { return t.Ref%20 == 0 }, Slow, Failing},
	} {
		w := newModel(1, 2*ms, 2*ms)
		home, l := w.places[0], w.links[0]
		home.takes = latency - home.roundTrip
		w.run(time.Second, 0)
		w.run(10*latency, 1000)
		home.signs = c.signs
		if w.run(3*latency, 1000); l.grade != c.want || w.tries != len(w.calls) {
			t.Errorf("%s: grade %d, and %d calls made %d tries", name, l.grade, len(w.calls), w.tries)
		}
		// Only a refusal from one that has fallen behind sends all calls elsewhere.
		waiting := l.conns[0].tries.front()
		w.Answered(waiting.Conn, waiting.Ref, Retry, errRefused)
		if stays := w.pick(nil) == l; l.grade != c.refusal || stays != (c.refusal == Sound) {
			t.Errorf("%s: grade %d after a refusal, and new calls stay: %v", name, l.grade, stays)
		}
	}
}

func TestCallsReturnToACoordinatorGradually(t *testing.T) {
	for name, c := range map[string]struct {
		as          Grade
		away, back  time.Duration
		least, most int // of 1,000 calls
	}{
		"just back":                 {Down, time.Minute, 0, 0, 100},
		"half way":                  {Silent, time.Minute, restock / 2, 150, 600},
		"at the end":                {Unready, time.Minute, restock, 1000, 1000},
		"after a hiccup":            {Silent, 100 * ms, 100 * ms, 1000, 1000},
		"opened for the first time": {Opening, time.Minute, 0, 1000, 1000},
	} {
		w := newModel(1, 2*ms, 2*ms)
		w.run(time.Second, 0)
		home := w.links[0]
		judge := func(want Grade, lasting time.Duration) {
			home.conns[0].opened, home.silent, home.news.Ready, home.err = want > Down, want == Silent, want != Unready, nil
			if want == Down {
				home.err = errReset
			}
			if w.regrade(); home.grade != want {
				t.Fatalf("%s: grade %d, not %d", name, home.grade, want)
			}
			w.now += lasting
		}
		judge(c.as, c.away)
		judge(Sound, c.back)
		judge(Sound, 0)
		calls := 0
		for range 1000 {
			if w.pick(nil) == home {
				calls++
			}
		}
		if calls < c.least || calls > c.most {
			t.Errorf("%s: it got %d calls of 1,000", name, calls)
		}
	}
}

func TestNewCallsLeaveBeforeOldOnesMove(t *testing.T) {
	w := sites(1)
	w.places[0].signs = func(t *Try) bool { return t.Ref%20 == 0 }
	w.run(120*ms, rate)
	before, tries := w.places[0].tries, w.tries
	if calls := w.run(100*ms, rate); w.places[0].tries != before || w.tries-tries != len(calls) {
		t.Errorf("of %d calls and %d tries, %d went to the first", len(calls), w.tries-tries, w.places[0].tries-before)
	}
}

func TestStandbysShareTheCallsAndGiveThemBackGradually(t *testing.T) {
	w := sites(1)
	home := w.places[0]
	home.news.Ready = false
	w.run(5*time.Second, rate)
	if a, b := w.places[1].tries, w.places[2].tries; a < rate || b < rate || w.places[5].tries > 0 {
		t.Errorf("the near standbys got %d and %d calls, and a far one %d", a, b, w.places[5].tries)
	}
	home.news.Ready = true
	for second, share := range [][2]float64{{0, 0.1}, {0.15, 0.4}, {0.55, 0.85}, {0.95, 1}} {
		before := home.tries
		calls := w.run(time.Second, rate)
		if got := float64(home.tries-before) / float64(len(calls)); got < share[0] || got > share[1] {
			t.Errorf("in second %d it got %.2f of the calls", second, got)
		}
	}
}

func TestADistantLinkStripesItsCallsAndOutlivesAStripe(t *testing.T) {
	w := newModel(1, 70*ms)
	w.run(4*time.Second, rate)
	stripes := w.links[0].conns
	if len(stripes) < 10 || stripes[3].open == 0 || stripes[3].open > rate/len(stripes)/4 {
		t.Fatalf("of %d connections, one has %d calls", len(stripes), stripes[3].open)
	}
	lost, from, tries := stripes[3].open, len(w.calls)-rate, w.tries
	brokeAt := w.time
	w.Closed(w.time, stripes[3], errReset, false)
	if w.run(20*time.Second, 0); w.tries-tries != lost || len(w.links[0].conns) != 1 {
		t.Errorf("%d calls were lost and %d sent again, and %d connections are left", lost, w.tries-tries, len(w.links[0].conns))
	}
	// A try that is lost cannot be made up for: its call takes that time, and then a whole call's.
	p := w.places[0]
	for _, e := range w.calls[from:] {
		if took := e.ended - e.latest.Sent; took > p.roundTrip+p.takes+2*ms || e.latest.Sent > max(e.began, brokeAt) && e.ended > e.latest.Sent {
			t.Fatalf("a call began at %v, was last sent at %v and ended at %v; the break was at %v", e.began, e.latest.Sent, e.ended, brokeAt)
		}
	}
	if n := late(w.calls[from:]); n > 0 {
		t.Errorf("%d calls were late", n)
	}
}

func TestALinkIsNotReleasedWhileAnAnswerMayCome(t *testing.T) {
	w := newModel(1, 2*ms, 2*ms, 2*ms)
	w.run(time.Second, 0)
	w.places[0].takes, w.places[0].news.Slack = time.Second, time.Second
	w.run(4*time.Second, 0)
	e := w.begin(Sign, time.Minute)
	w.links[0].restUntil = never
	if w.run(4*time.Second, 0); e.ended == never || e.latest.Number != 1 {
		t.Errorf("the call made %d tries", e.latest.Number)
	}
	if w.run(4*time.Second, 0); len(w.links[0].conns) != 0 {
		t.Error("the link was never released")
	}
}

func TestSlackDoesNotExcuseACoordinatorThatSignsNothing(t *testing.T) {
	w := newModel(1, 2*ms, 2*ms, 2*ms)
	for _, p := range w.places {
		p.news.Slack = 500 * ms
	}
	w.run(time.Second, 10)
	w.places[0].refuses = true
	if w.run(time.Second, 10); !w.hopeful(w.links[0]) {
		t.Error("a crowd's refusals were held against it")
	}
	if w.run(3*time.Second, 10); w.hopeful(w.links[0]) {
		t.Error("it is still hoped for")
	}
}

func TestAStallOfItsOwnIsNotBlamedOnACoordinator(t *testing.T) {
	w := sites(1)
	tries := w.tries
	w.Tick(w.time + 200*ms)
	if w.tries != tries {
		t.Errorf("%d calls moved", w.tries-tries)
	}
}

func TestAStampFromBeforeAFreezeIsNotUsed(t *testing.T) {
	w := newModel(1, 2*ms)
	w.run(time.Second, 0)
	stale := w.links[0].conns[0]
	w.time, w.places[0].news.Stamp = time.Hour, "new"
	w.Heard(w.time, stale, News{Stamp: "s", Ready: true})
	if stamp := w.Stamp(w.time); stamp != "" {
		t.Errorf("on waking it gave the stamp %q", stamp)
	}
	if w.run(20*ms, 0); w.Stamp(w.time) != "new" {
		t.Error("it got no new stamp")
	}
}

// Each of many small callers must hold back by itself, since none has enough calls to fill its turns.
func TestACoordinatorThatRefusesMostCallsIsSentLittleMore(t *testing.T) {
	tenSeeds(t, func(t *testing.T, seed uint64) {
		const rate = 300
		w := newModel(seed, ms, ms, 20*ms, 20*ms)
		w.run(3*time.Second, rate)
		for _, p := range w.places {
			p.sheds, p.loss = 0.75, 0.01
		}
		w.run(time.Second, rate)
		before := w.tries
		if calls := w.run(10*time.Second, rate); float64(w.tries-before) > 1.25*float64(len(calls)) {
			t.Errorf("seed %d: %d calls made %d tries", seed, len(calls), w.tries-before)
		}
		for _, p := range w.places {
			p.sheds, p.loss = 0, 0
		}
		if w.run(time.Second, rate); w.retries.waiting() {
			t.Errorf("seed %d: a second after the overload, %d calls still wait", seed, w.retries.len())
		}
	})
}

// Parties fail, so that half a second of answers is late. The only standby is 50 ms away.
func TestAFailoverOfThePartiesSendsNoCallAway(t *testing.T) {
	for _, shaken := range []bool{true, false} {
		w := newModel(1, ms, 50*ms)
		w.run(2*time.Second, rate)
		home, standby := w.places[0], w.places[1]
		home.takes, home.news.Shaken = 300*ms, shaken
		w.run(200*ms, rate)
		home.takes, home.news.Expected, standby.takes, standby.news.Expected = 100*ms, 100*ms, 100*ms, 100*ms
		w.run(500*ms, rate)
		home.news.Shaken = false
		if w.run(2*time.Second, rate); (standby.tries == 0) != shaken {
			t.Errorf("with shaken %v, the standby got %d tries", shaken, standby.tries)
		}
	}
}

func TestACoordinatorCannotBlameItsPartiesForLong(t *testing.T) {
	w := sites(1)
	w.places[0].takes, w.places[0].news.Shaken = 280*ms, true
	calls := w.run(10*time.Second, rate)
	if w.run(time.Second, 0); late(calls) > 3*rate {
		t.Errorf("%d of %d calls were late", late(calls), len(calls))
	}
}

// Each coordinator's forecast swings by itself, as when all machines are short of cores.
func TestCallsStayAtHomeWhenAllCoordinatorsStruggle(t *testing.T) {
	tenSeeds(t, func(t *testing.T, seed uint64) {
		const rate = 300
		w := newModel(seed, ms, 20*ms, 50*ms, 70*ms)
		w.run(2*time.Second, rate)
		before, tries := w.places[0].tries, w.tries
		for range 50 {
			for _, p := range w.places {
				p.takes, p.sheds = 220*ms, 0.1
				p.news.Expected = time.Duration(200+w.random.IntN(150)) * ms
				p.news.Behind = p.news.Expected > 300*ms
			}
			w.run(100*ms, rate)
		}
		if home, all := w.places[0].tries-before, w.tries-tries; home < all*3/4 {
			t.Errorf("seed %d: %d of %d tries went home", seed, home, all)
		}
	})
}

func TestStandbysTakeTurnsWithManyCalls(t *testing.T) {
	w := sites(1)
	w.places[0].news.Ready = false
	w.run(time.Second, rate)
	calls, changes := w.run(time.Second, rate), 0
	for i, c := range calls[1:] {
		if c.first.Conn.Link != calls[i].first.Conn.Link {
			changes++
		}
	}
	if changes == 0 || changes > len(calls)/50 {
		t.Errorf("%d calls changed coordinator %d times", len(calls), changes)
	}
}
