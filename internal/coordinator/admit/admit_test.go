package admit

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
)

const ms = time.Millisecond

func TestClientsGetEqualWeights(t *testing.T) {
	const each = 6500
	var q Queue[int]
	weights := []int{1, 1, 5, 65}
	for i, weight := range weights {
		for range 2 * each {
			q.Push(ident.Client{byte(i + 1)}, Entry[int]{Call: i, Weight: weight})
		}
	}
	counts := make([]int, len(weights))
	for served := 0; served < len(weights)*each; {
		i := q.Next()
		served += weights[i]
		counts[i]++
	}
	for i, got := range counts {
		if want := each / weights[i]; got < want-1 || got > want+1 {
			t.Errorf("%d calls of weight %d were taken, not %d", got, weights[i], want)
		}
	}
}

func TestRepeatsYieldButAreServed(t *testing.T) {
	var q Queue[bool]
	for i := range 200 {
		q.Push(Strangers, Entry[bool]{Call: i < 100, Weight: 1, Repeat: i < 100})
	}
	repeats := 0
	for range 80 {
		if q.Next() {
			repeats++
		}
	}
	if repeats != 10 {
		t.Errorf("%d of 80 calls were repeats", repeats)
	}
}

// Each millisecond a flood sends three calls and a modest client one, with room for two.
func TestOnlyAFloodIsShed(t *testing.T) {
	type call struct {
		flood bool
		at    time.Duration
	}
	var q Queue[call]
	var now, longest time.Duration
	levels := map[time.Duration]Level{}
	for ; now < 2*time.Second; now += ms {
		q.Push(ident.Client{1}, Entry[call]{Call: call{false, now}, Weight: 1, At: now})
		for range 3 {
			q.Push(ident.Client{2}, Entry[call]{Call: call{true, now}, Weight: 1, At: now})
		}
		for range 2 {
			if c := q.Next(); !c.flood && c.at != now {
				t.Fatalf("the modest client waited %v", now-c.at)
			} else if now > time.Second {
				longest = max(longest, now-c.at)
			}
		}
		q.Shed(now, time.Second, func(c call) {
			if !c.flood {
				t.Fatal("the modest client was shed")
			}
		})
		levels[now] = q.Level(now)
	}
	if levels[10*ms] != Calm || levels[100*ms] != Crowded || levels[600*ms] != Shedding || longest > timing.OverloadWait+ms {
		t.Errorf("levels %v, %v and %v; the flood's served calls waited up to %v", levels[10*ms], levels[100*ms], levels[600*ms], longest)
	}
	q.Shed(now+time.Second, time.Second, func(call) {})
	now += 2 * time.Second
	if q.Tidy(now); q.Len() != 0 || q.Level(now) != Calm || len(q.clients) != 0 {
		t.Errorf("afterwards: %d calls of %d clients, at level %v", q.Len(), len(q.clients), q.Level(now))
	}
}

func TestAPoolLeavesRoomAndEvensOut(t *testing.T) {
	p := Pool{Size: 8000}
	fill := func(who ident.Client) {
		for p.Take(who, 1) {
			continue
		}
	}
	first, second := ident.Client{1}, ident.Client{2}
	if fill(Strangers); p.Used() != 4000 {
		t.Errorf("strangers hold %d", p.Used())
	}
	p.Give(Strangers, 4000)
	if fill(first); p.Used() != 7000 {
		t.Errorf("one client holds %d", p.Used())
	}
	for range 8000 {
		p.Give(first, 1)
		fill(second)
		fill(first)
	}
	if a, b := p.held[first], p.held[second]; max(a-b, b-a) > 2*clientOdds || !p.Take(ident.Client{3}, 100) {
		t.Errorf("two floods hold %d and %d of %d", a, b, p.Size)
	}
}

// Each millisecond three calls come, and there is room for one.
func TestALeapIsServedInTimeAndRefusedPromptly(t *testing.T) {
	var q Queue[time.Duration]
	refused := 0
	for now := ms; now < time.Second; now += ms {
		for range 3 {
			q.Push(Strangers, Entry[time.Duration]{Call: now, Weight: 1, At: now})
		}
		waited := now - q.Next()
		if waited > timing.OverloadWait+ms {
			t.Fatalf("at %v it served a call that had waited %v", now, waited)
		}
		q.Shed(now, time.Second, func(at time.Duration) {
			refused++
			if now-at > timing.Promise {
				t.Fatalf("at %v it refused a call that had waited %v", now, now-at)
			}
		})
	}
	if refused == 0 {
		t.Error("it refused nothing")
	}
}

func TestOneLargeClumpIsServedWhole(t *testing.T) {
	var q Queue[int]
	unserved := map[int]bool{}
	for i := range int(timing.Burst / ms) {
		q.Push(Strangers, Entry[int]{Call: i, Weight: 1})
		unserved[i] = true
	}
	for now := ms; q.Len() > 0; now += ms {
		delete(unserved, q.Next())
		q.Shed(now, time.Second, func(int) {})
	}
	if len(unserved) > 0 {
		t.Errorf("%d calls were not served", len(unserved))
	}
}

func TestAPatientCallKeepsItsPlaceInALineThatIsShed(t *testing.T) {
	for patient, want := range map[bool]int{false: 10, true: 0} {
		q, refused := Queue[int]{Keep: 1}, 0
		q.Push(Strangers, Entry[int]{Weight: 1})
		q.Shed(time.Second, time.Second, func(int) {})
		for n := range 10 {
			q.Push(Strangers, Entry[int]{Call: n, Weight: 1, Patient: patient, At: time.Second})
		}
		if q.Shed(1200*time.Millisecond, time.Second, func(int) { refused++ }); refused != want {
			t.Errorf("patient %v: %d were refused", patient, refused)
		}
		if q.Shed(2*time.Second, time.Second, func(int) {}); q.Len() > 0 {
			t.Errorf("patient %v: %d wait for ever", patient, q.Len())
		}
	}
}
