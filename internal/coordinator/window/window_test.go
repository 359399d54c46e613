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
	paced          bool // windows are told when calls have been left waiting, and are then paced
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
			ws[f.owner].Observe(f.Batch, now, f.due-f.SentAt-c.network-c.extra > timing.QueueTarget)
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
			room := ws[i].Room()
			if c.paced && waiting[i] > 0 {
				ws[i].Crowded(now)
				room = ws[i].Paced(now)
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

func TestAFailoverHasRoomAfterAnOverload(t *testing.T) {
	const now = 10 * time.Second
	w := New()
	stalled := w.Send(now, 20*ms, 2*first)
	w.End(stalled)
	w.Observe(stalled, now+300*ms, true)
	shrunk := w.Size()
	w.Reopen(now + time.Second)
	w.Send(now+time.Second, 70*ms, first)
	if shrunk > first || w.Room() < 3*first {
		t.Errorf("it shrank to %d, and has room for %d beside the hedge", shrunk, w.Room())
	}
}

func TestAStallOfTheOnlyLaneNeitherFillsNorShrinksTheWindow(t *testing.T) {
	const now = 10 * time.Second
	w := New()
	few := w.Send(now, 70*ms, first/2)
	if w.Hold(now + ms); w.Room() < first {
		t.Errorf("under a light load it left room for %d", w.Room())
	}
	many := w.Send(now+2*ms, 70*ms, first)
	size := w.Size()
	if w.Hold(now + 100*ms); w.Room() != 0 {
		t.Errorf("it left room for %d", w.Room())
	}
	for _, b := range []Batch{few, many} {
		w.End(b)
		w.Observe(b, now+300*ms, true)
	}
	if w.Room() != few.Weight+many.Weight {
		t.Errorf("just after the stall it has room for %d", w.Room())
	}
	fresh := w.Send(now+400*ms, 70*ms, 1)
	w.End(fresh)
	if w.Observe(fresh, now+480*ms, false); w.Room() < size {
		t.Errorf("long after it has room for %d of %d", w.Room(), size)
	}
}

func TestAWindowThatEmptiesAtOnceIsFilledOverARound(t *testing.T) {
	const network, round = 70 * ms, 130 * ms
	w := New()
	now := 10 * time.Second
	for range 50 {
		b := w.Send(now, network, w.Room())
		now += round
		w.End(b)
		w.Observe(b, now, false)
	}
	began := now
	for ; w.Room() > 0 && now-began <= round; now += timing.Spacing {
		weight := w.Paced(now)
		if weight > w.Size()/4 {
			t.Fatalf("it let %d of %d go at once", weight, w.Size())
		}
		w.Send(now, network, weight)
	}
	if took := now - began; took < round/2 || took > round {
		t.Errorf("it took %v to fill", took)
	}
}
