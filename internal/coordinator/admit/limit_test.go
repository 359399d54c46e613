package admit

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
)

const resting = 1755

// cell serves batches in turn, and answers after its trips. From some time, it adds a delay that no queue causes.
type cell struct {
	rate           int // of calls a second
	trips, extra   time.Duration
	extraAt, lull  time.Duration // the delay is gone for a lull in every 200 ms
	stallAt, stall time.Duration
	paced          bool // doors send no more than a lump at once while calls wait
}

type flight struct {
	Sample
	door        int
	sentAt, due time.Duration
}

// run offers each door so many calls a second for 20 s. It returns what each
// had answered in a second of the last ten, and their longest time then.
func (c cell) run(offered, doors int) (answered []int, longest time.Duration) {
	const tick, length = 10 * ms, 20 * time.Second
	limits, waiting, levels := make([]Limit, doors), make([]int, doors), make([]Level, doors)
	answered = make([]int, doors)
	var flights []flight
	var freeAt, extra time.Duration
	for now := tick; now < length; now += tick {
		for ; len(flights) > 0 && flights[0].due <= now; flights = flights[1:] {
			f := flights[0]
			f.Took = now - f.sentAt
			limits[f.door].Observe(now, f.Sample, levels[f.door])
			if limits[f.door].Leave(f.Weight); now >= length/2 {
				answered[f.door], longest = answered[f.door]+f.Weight, max(longest, f.Took)
			}
		}
		if now == c.stallAt {
			freeAt = now + c.stall
		}
		if extra = 0; now >= c.extraAt && now%(200*ms) >= c.lull {
			extra = c.extra
		}
		idle := freeAt < now+timing.Spacing/4
		for i := range limits[:min(int(now/time.Second)+1, doors)] { // the others come late
			l := &limits[i]
			l.Offer(now, offered/100)
			room := l.Size(now, resting) - l.Held()
			if c.paced && waiting[i] > 0 {
				room = min(room, Lump(l.Size(now, resting), tick, c.trips+l.Wait()))
			}
			waiting[i] = min(waiting[i]+offered/100, offered/20)
			for waiting[i] > 0 && room > 0 {
				n := min(waiting[i], room, 512)
				l.Enter(n)
				room, waiting[i], freeAt = room-n, waiting[i]-n, max(freeAt, now)+time.Duration(n)*time.Second/time.Duration(c.rate)
				flights = append(flights, flight{Sample{Weight: n, Company: l.Held(), Trips: c.trips, Idle: idle}, i, now, freeAt + c.trips + extra})
			}
			if levels[i] = Calm; waiting[i] > 0 {
				levels[i] = Shedding
			}
		}
	}
	for i := range answered {
		answered[i] /= 10
	}
	return answered, longest
}

func TestEachDoorGetsItsShareInTime(t *testing.T) {
	for _, c := range []struct {
		what           string
		cell           cell
		offered, doors int
		each           int // the least that each must have answered in a second
		longest        time.Duration
	}{
		{"the peak", cell{rate: 200000, trips: 70 * ms}, 4300, 7, 4290, 90 * ms},
		{"a stall", cell{rate: 200000, trips: 20 * ms, stallAt: 9500 * ms, stall: 300 * ms}, 4300, 7, 4290, 40 * ms},
		{"a busy host", cell{rate: 200000, trips: 40 * ms, extra: 140 * ms, extraAt: 8 * time.Second}, 4300, 7, 4200, 200 * ms},
		{"one near flood", cell{rate: 200000, trips: 2 * ms}, 600000, 1, 190000, 130 * ms},
		{"seven far floods", cell{rate: 200000, trips: 70 * ms}, 90000, 7, 22000, 200 * ms},
		{"seven far floods that vote", cell{rate: 200000, trips: 140 * ms}, 90000, 7, 22000, 200 * ms},
		{"seven near floods", cell{rate: 200000, trips: 2 * ms}, 90000, 7, 18000, 130 * ms},
		{"slow parties", cell{rate: 3000, trips: 70 * ms}, 4300, 7, 300, 250 * ms},
		{"a delay that no queue causes", cell{rate: 200000, trips: 20 * ms, extra: 300 * ms, extraAt: 8 * time.Second}, 20000, 3, 19000, 350 * ms},
		{"that delay from the start", cell{rate: 200000, trips: 20 * ms, extra: 300 * ms}, 20000, 3, 19000, 350 * ms},
		{"a shorter one from the start", cell{rate: 200000, trips: 20 * ms, extra: 100 * ms}, 20000, 3, 19000, 150 * ms},
		{"stalls", cell{rate: 200000, trips: 2 * ms, extra: 170 * ms, lull: 160 * ms}, 20000, 3, 19000, 200 * ms},
	} {
		for _, paced := range []bool{false, true} {
			c.cell.paced = paced
			answered, longest := c.cell.run(c.offered, c.doors)
			if slices.Min(answered) < c.each || longest > c.longest {
				t.Errorf("%s, paced %t: it answered %v a second, within %v", c.what, paced, answered, longest)
			}
		}
	}
}

// answer has some calls pass the door, and come back after a time.
func answer(l *Limit, now, took time.Duration, weight int) {
	l.Offer(now, weight)
	l.Size(now, resting)
	l.Observe(now, Sample{Weight: weight, Company: 300, Took: took, Trips: 70 * ms}, Calm)
}

// pressed is a limit that a queue has made fall by the time given.
func pressed(now time.Duration) *Limit {
	l := new(Limit)
	for at := now - 300*ms; at <= now; at += timing.Spacing {
		answer(l, at, 400*ms, 30)
	}
	return l
}

func TestOnlyAQueueThatDelaysEveryCallPressesTheLimit(t *testing.T) {
	const now = 10 * time.Second
	l := new(Limit)
	for at := now; at < 2*now; at += 200 * ms { // a stall's calls come back together
		for took := 400 * ms; took > 300*ms; took -= timing.Spacing {
			answer(l, at, took, 5)
		}
		answer(l, at+100*ms, 75*ms, 270)
	}
	if size := l.Size(2*now, resting); size != resting || l.Pressed(2*now) {
		t.Errorf("stalls took it to %d", size)
	}
	if l := pressed(now); l.Size(now, resting) > 300 || !l.Pressed(now) || !l.Queued(now) {
		t.Errorf("a queue left it at %d", l.Size(now, resting))
	}
}

func TestALimitReturnsToRest(t *testing.T) {
	const now = 10 * time.Second
	if l := pressed(now); l.Size(now+idleAfter, resting) != resting || l.Queued(now+idleAfter) {
		t.Error("an idle one does not")
	}
	l, at := pressed(now), now
	for ; l.Size(at, resting) != resting && at < 2*now; at += timing.Spacing {
		answer(l, at, 75*ms, 100)
	}
	if took := at - now; took < timing.Calm || took > timing.Calm+time.Second {
		t.Errorf("one whose calls are in time takes %v", took)
	}
}

// A coordinator inherits a seventh of the peak, and 200 ms of both machines' calls wait, for a lane on which they take 200 more.
func TestAFailoversBacklogLeavesAtOnce(t *testing.T) {
	const now, share = 10 * time.Second, 30000 / 7
	l := pressed(now)
	during := l.Failover(now, resting)
	answer(l, now+idleAfter/2, 75*ms, 1)
	if after := l.Failover(now+idleAfter, resting); during > 300 || after < 2*share*2/5 {
		t.Errorf("it has room for %d in an overload, and for %d a second later", during, after)
	}
}

func TestAFailoverBeforeAnyCallLeavesTheLimitSound(t *testing.T) {
	var l Limit
	l.Failover(time.Second, resting)
	l.Offer(time.Second, 100)
	l.Observe(time.Second, Sample{Weight: 100, Company: 1000, Took: 50 * ms}, Shedding)
	if size := l.Size(time.Second, resting); size < resting {
		t.Errorf("it is %d", size)
	}
}

func TestALeapRaisesTheLimitOnlyIfItIsAlone(t *testing.T) {
	for _, intruding := range []bool{false, true} {
		var l Limit
		l.Offer(time.Second, resting)
		l.Size(time.Second, resting)
		l.Observe(time.Second, Sample{Weight: resting, Company: resting, Took: 75 * ms, Trips: 70 * ms, Intruding: intruding}, Calm)
		if size := l.Size(time.Second, resting); size > resting == intruding {
			t.Errorf("intruding %t: it is %d", intruding, size)
		}
	}
}

func TestOneSlowCallOfALightLoadIsNoQueue(t *testing.T) {
	var l Limit
	l.Offer(time.Second, 1)
	l.Size(time.Second, resting)
	l.Observe(time.Second, Sample{Weight: 1, Company: 1, Took: 100 * ms, Trips: 3 * ms}, Calm)
	if size := l.Size(time.Second, resting); size != resting || l.Queued(time.Second) {
		t.Errorf("it took the limit to %d", size)
	}
}
