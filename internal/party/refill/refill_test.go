package refill

import (
	"testing"
	"time"
)

const (
	ms     = time.Millisecond
	block  = 1024
	chunk  = 16 * block
	target = 64 * block
)

func TestWhatIsServedFirst(t *testing.T) {
	full, idle := Lane{Hand: target}, Lane{Hand: target / 2, Short: block}
	bare, touched := Lane{Hand: -block, Short: target, Bare: true}, Lane{Hand: block, Short: target, Rate: 50}
	loaded := Lane{Hand: target / 2, Short: block, Rate: 30000, Drawable: true}
	drained, empty := Lane{Hand: block, Short: target, Rate: 30000, Drawable: true}, Lane{Short: target, Drawable: true}
	for name, c := range map[string]struct {
		State
		work   Work
		lane   int
		urgent bool
	}{
		"nothing when all is full":           {State{Lanes: []Lane{full, {Hand: 1, Rate: 1e6}}}, 0, 0, false},
		"traffic before a bare lane":         {State{Lanes: []Lane{bare, loaded}}, Generate, 1, true},
		"the lane that runs dry first":       {State{Lanes: []Lane{loaded, drained, touched}}, Generate, 1, true},
		"a lane that was only touched waits": {State{Lanes: []Lane{touched, empty}}, Generate, 1, false},
		"bare lanes in the common order":     {State{Lanes: []Lane{{Hand: -target, Short: target}, bare, bare}}, Generate, 1, true},
		"the emptiest idle lane":             {State{Lanes: []Lane{idle, empty, idle}, ReserveShort: true}, Generate, 1, false},
		"the reserve last":                   {State{Lanes: []Lane{full}, ReserveShort: true}, MakeReserve, -1, false},
		"steady load does not draw":          {State{Lanes: []Lane{loaded}, Chunk: block}, Generate, 0, true},
		"a burst draws":                      {State{Lanes: []Lane{drained}, Chunk: chunk}, Draw, 0, true},
		"a new lane draws":                   {State{Lanes: []Lane{empty}, Chunk: chunk}, Draw, 0, false},
		"a lane that keeps failing does not": {State{Lanes: []Lane{bare}, Chunk: chunk}, Generate, 0, true},
		"less than a chunk short does not":   {State{Lanes: []Lane{{Short: chunk - 1, Drawable: true}}, Chunk: chunk}, Generate, 0, false},
	} {
		p := Pacer{Cores: 4, Target: target}
		if o, _ := p.Next(0, &c.State); o.Work != c.work || o.Lane != c.lane || o.Urgent != c.urgent {
			t.Errorf("%s: got %+v", name, o)
		}
	}
}

// model spends from the first of 20 lanes for ten seconds, while a block takes
// cost to make. It returns the least that the lane had at hand after the first
// second, and the cores used on average for it and for everything else.
func model(cores int, rate float64, cost time.Duration, stock int, serving bool) (least int, due, spare float64) {
	const span, step = 10 * time.Second, ms / 4
	type job struct {
		Order
		ends time.Duration
	}
	p, s := Pacer{Cores: cores, Target: target}, State{Lanes: make([]Lane, 20), ReserveShort: true, Serving: serving}
	for i := range s.Lanes {
		s.Lanes[i] = Lane{Hand: stock, Short: target - stock}
	}
	var jobs []job
	loaded, coming, spent := &s.Lanes[0], 0, 0
	least, loaded.Rate = target, rate
	leased := int(rate * 0.4) // as coordinators do
	for now := time.Duration(0); now < span; now += step {
		more := int(rate*now.Seconds()) - spent
		loaded.Hand, loaded.Short, spent = loaded.Hand-more, loaded.Short+more, spent+more
		loaded.Unspent = loaded.Hand + leased
		for ; len(jobs) > 0 && jobs[0].ends <= now; jobs = jobs[1:] {
			if p.Done(now, jobs[0].Order, 0); jobs[0].Lane == 0 {
				coming -= block
			}
		}
		for o, ok := p.Next(now, &s); ok; o, ok = p.Next(now, &s) {
			if jobs = append(jobs, job{o, now + cost}); o.Work == Generate {
				s.Lanes[o.Lane].Hand += block
				s.Lanes[o.Lane].Unspent += block
				s.Lanes[o.Lane].Short -= block
			}
			if o.Lane == 0 {
				coming, due = coming+block, due+cost.Seconds()/span.Seconds()
			} else {
				spare += cost.Seconds() / span.Seconds()
			}
		}
		if now > time.Second {
			least = min(least, loaded.Hand-coming)
		}
	}
	return least, due, spare
}

func TestRefillKeepsUpAndLeavesTheCoresMostlyFree(t *testing.T) {
	for _, c := range []struct {
		cores int
		rate  float64
		cost  time.Duration
	}{{1, 30000, 25 * ms}, {4, 30000, 5 * ms}, {4, 180000, 5 * ms}, {4, 180000, 9 * ms}, {4, 300000, 5 * ms}, {16, 300000, 12 * ms}} {
		for _, stock := range []int{0, target} {
			least, due, spare := model(c.cores, c.rate, c.cost, stock, true)
			needed := c.rate / block * c.cost.Seconds()
			if least <= 0 || due > needed+0.2 || spare < 0.25 || spare > 0.35 {
				t.Errorf("%+v from a stock of %d: %d at hand, %.2f cores for the load and %.2f for the rest", c, stock, least, due, spare)
			}
		}
	}
}

func TestAnIdlePartyStocksAtFullSpeed(t *testing.T) {
	if _, first, rest := model(16, 0, 5*ms, 0, false); first+rest < 3.9 || first+rest > 4.1 {
		t.Errorf("it used %.2f of 16 cores", first+rest)
	}
}

func TestALaneGetsMoreCoresOnlyIfItsCoordinatorsWouldWait(t *testing.T) {
	for name, c := range map[string]struct {
		Lane
		want int
	}{
		"a failover has emptied its shelf": {Lane{Hand: -8 * block, Unspent: 21 * block, Short: target, Rate: 30000}, 1},
		"its leases are nearly spent":      {Lane{Hand: -8 * block, Unspent: 2 * block, Short: target, Rate: 30000}, 8},
		"one lease is":                     {Lane{Hand: -8 * block, Unspent: 21 * block, Short: target, Rate: 30000, Bare: true}, 8},
		"it is idle, and calls await it":   {Lane{Hand: -block, Unspent: block, Short: target, Young: true, Awaited: true}, 1},
		"it is idle, and none do":          {Lane{Hand: -block, Unspent: block, Short: target, Young: true}, 0},
		"it is young, and ahead":           {Lane{Hand: block, Unspent: 21 * block, Short: target, Rate: 30000, Young: true}, 0},
	} {
		p := Pacer{Cores: 16, Target: target}
		s := State{Lanes: []Lane{c.Lane}, Serving: true}
		cores := 0
		for o, ok := p.Next(0, &s); ok && o.Due(); o, ok = p.Next(0, &s) {
			cores++
		}
		if cores != c.want {
			t.Errorf("%s: it gets %d cores, not %d", name, cores, c.want)
		}
	}
}

func TestSpareWorkIsGentleJustAfterLanesHaveFormed(t *testing.T) {
	const took = 10 * ms
	p := Pacer{Cores: 4, Target: target}
	for _, c := range []struct {
		at    time.Duration
		lanes int
		want  time.Duration
	}{{0, 1, 8 * took}, {settling, 1, 2 * took}, {2 * settling, 20, 8 * took}, {3 * settling, 1, 2 * took}} {
		o, _ := p.Next(c.at, &State{Lanes: make([]Lane, c.lanes), ReserveShort: true, Serving: true})
		if rest := p.Done(c.at+took, o, 0); rest != c.want {
			t.Errorf("at %v, with %d lanes, it rests for %v", c.at, c.lanes, rest)
		}
	}
}

func TestSpareWorkGivesWayToBatchesThatWait(t *testing.T) {
	const took = 10 * ms
	for delay, want := range map[time.Duration]time.Duration{0: 2 * took, noticeable: 5 * took, time.Hour: 23 * took} {
		p := Pacer{Cores: 4, Target: target}
		o, _ := p.Next(0, &State{ReserveShort: true, Serving: true})
		rest := p.Done(took, o, delay)
		if rest != want {
			t.Errorf("at a delay of %v it rests for %v, not %v", delay, rest, want)
		}
	}
}
