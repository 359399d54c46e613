package window

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
)

const ms = time.Millisecond

// cell serves batches in turn, and answers after a further delay.
type cell struct {
	rate           int // of requests a second
	network, extra time.Duration
	stallAt, stall time.Duration
	paced          bool // windows send no more than a lump at once while calls wait
}

type flight struct {
	Batch
	owner int
	due   time.Duration
}

// run offers each window so many requests a second for 20 s. It returns what
// each had signed in a second of the last ten, and their longest time then.
func (c cell) run(offered int, windows int) (signed []int, longest time.Duration) {
	const tick, length = 10 * ms, 20 * time.Second
	ws, waiting := make([]Window, windows), make([]int, windows)
	signed = make([]int, windows)
	var flights []flight
	var freeAt time.Duration
	for i := range ws {
		ws[i] = New()
	}
	for now := tick; now < length; now += tick {
		for ; len(flights) > 0 && flights[0].due <= now; flights = flights[1:] {
			f := flights[0]
			ws[f.owner].End(f.Batch)
			ws[f.owner].Observe(f.Batch, now, f.due-f.SentAt-c.network-c.extra > timing.QueueTarget/2)
			if now >= length/2 {
				signed[f.owner], longest = signed[f.owner]+f.Weight, max(longest, now-f.SentAt)
			}
		}
		if now == c.stallAt {
			freeAt = now + c.stall
		}
		for i := range ws {
			if now < time.Duration(i)*time.Second {
				continue // latecomers
			}
			room := ws[i].Room(now, Demand{Rate: float64(offered), Senders: windows})
			if c.paced && waiting[i] > 0 {
				room = min(room, ws[i].Lump(tick))
			}
			waiting[i] = min(waiting[i]+offered/100, offered/20)
			for waiting[i] > 0 && room > 0 {
				n := min(waiting[i], room, 512)
				room -= n
				waiting[i], freeAt = waiting[i]-n, max(freeAt, now)+time.Duration(n)*time.Second/time.Duration(c.rate)
				flights = append(flights, flight{ws[i].Send(now, c.network, n), i, freeAt + c.network + c.extra})
			}
		}
	}
	for i := range signed {
		signed[i] /= 10
	}
	return signed, longest
}

func TestEachWindowGetsItsShareInTime(t *testing.T) {
	for _, c := range []struct {
		what             string
		cell             cell
		offered, windows int
		each             int // the least that each must sign in a second
		longest          time.Duration
	}{
		{"the peak", cell{rate: 200000, network: 70 * ms}, 4300, 7, 4290, 90 * ms},
		{"a stall", cell{rate: 200000, network: 20 * ms, stallAt: 9500 * ms, stall: 300 * ms}, 4300, 7, 4290, 40 * ms},
		{"one near flood", cell{rate: 200000, network: ms}, 600000, 1, 190000, 130 * ms},
		{"seven far floods", cell{rate: 200000, network: 70 * ms}, 90000, 7, 22000, 200 * ms},
		{"seven near floods", cell{rate: 200000, network: ms}, 90000, 7, 18000, 130 * ms},
		{"slow parties", cell{rate: 3000, network: 70 * ms}, 4300, 7, 300, 250 * ms},
		{"a delay that no queue causes", cell{rate: 200000, network: 20 * ms, extra: 300 * ms}, 20000, 3, 19000, 350 * ms},
	} {
		for _, paced := range []bool{false, true} {
			c.cell.paced = paced
			signed, longest := c.cell.run(c.offered, c.windows)
			if slices.Min(signed) < c.each || longest > c.longest {
				t.Errorf("%s, paced %t: signed %v a second, within %v", c.what, paced, signed, longest)
			}
		}
	}
}

func TestHedgesStopAtWhatAFailoverTakes(t *testing.T) {
	const rate, now = 10000, 5 * time.Second
	w := New()
	for at := 10 * ms; at <= now; at += 10 * ms {
		w.Signed(Batch{Weight: rate / 100}, at)
	}
	hedged := 0
	for ; w.MayHedge(now) && hedged < 10*rate; hedged += 10 {
		w.Hedged(Batch{Weight: 10}, now)
	}
	if hedged < rate/4 || hedged > rate/2 || !w.MayHedge(now+5*time.Second) {
		t.Errorf("it allowed %d of a second's %d", hedged, rate)
	}
}

// answered sends a batch, and has it come back after a time.
func answered(w *Window, now, took time.Duration, weight int) {
	b := w.Send(now-took, 70*ms, weight)
	w.End(b)
	w.Observe(b, now, false)
}

// pressed is a window that a queue has shrunk by the time given.
func pressed(now time.Duration) *Window {
	w := New()
	for at := now - 300*ms; at <= now; at += timing.Spacing {
		answered(&w, at, 300*ms, 300)
	}
	return &w
}

func TestOnlyAQueueThatDelaysEveryBatchShrinksTheWindow(t *testing.T) {
	const now = 10 * time.Second
	w := New()
	answered(&w, now, 75*ms, 100)
	before := w.Size()
	for at := now; at < 2*now; at += 200 * ms { // a stall's batches come back together
		for took := 400 * ms; took > 100*ms; took -= timing.Spacing {
			answered(&w, at+ms, took, 100)
		}
		answered(&w, at+100*ms, 75*ms, 100)
	}
	if w.Size() != before || w.Pressed(2*now) {
		t.Errorf("stalls took it from %d to %d", before, w.Size())
	}
	if w := pressed(now); w.Size() > 300 || !w.Pressed(now) {
		t.Errorf("a queue left it at %d", w.Size())
	}
}

func TestAFailoverHasRoomASecondAfterAnOverload(t *testing.T) {
	const now = 10 * time.Second
	w, demand := pressed(now), Demand{Rate: 1000, Senders: 4}
	if during, after := w.Room(now, demand), w.Room(now+restsAfter+ms, demand); during > 300 || after < 1536 {
		t.Errorf("it had room for %d, and then for %d", during, after)
	}
}

func TestFewBatchesAreHedgedWhileAQueueIsWhyTheyAreLate(t *testing.T) {
	const now = 10 * time.Second
	w := pressed(now)
	w.Hedged(Batch{Weight: 400}, now)
	if w.MayHedge(now) || !w.MayHedge(now+restsAfter) {
		t.Errorf("it may hedge: %t, and a second later %t", w.MayHedge(now), w.MayHedge(now+restsAfter))
	}
}

func TestAHundredRestingWindowsAreNoMoreThanTheCellCanSignInTime(t *testing.T) {
	w := New()
	answered(&w, time.Second, 75*ms, 1)
	if room := w.Room(time.Minute, Demand{Rate: 300, Senders: 100}); 100*room > 15000 || room < 2*Least {
		t.Errorf("each has room for %d", room)
	}
}

// A coordinator inherits a seventh of the peak, and 200 ms of both machines' calls wait, for a lane that takes 90.
func TestAFailoversBacklogLeavesAtOnce(t *testing.T) {
	const share = 30000 / 7
	w := New()
	w.Room(2*time.Second, Demand{Rate: share, Senders: 7})
	w.End(w.Send(2*time.Second, 70*ms, Least))
	if room := w.Room(2*time.Second, Demand{Rate: 3 * share, Senders: 7, Failover: true}); room < 2*share/5 {
		t.Errorf("it has room for %d", room)
	}
}
