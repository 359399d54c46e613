package router

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACellIsBehindOnlyWhileItIsSlowToCopyKeys(t *testing.T) {
	var c copying
	var now time.Time
	var most uint64 = 100
	// A run is made every 100 ms, and the cell lacks the latest so many.
	for _, lacks := range []uint64{0, 5, 40, 1} {
		for i := range 200 {
			now, most = now.Add(100*time.Millisecond), most+1
			if c.note(most-lacks, most, now); i > 50 && c.behind(now) != (lacks == 40) {
				t.Fatalf("lacking %d runs, after %d looks, behind is %v", lacks, i, c.behind(now))
			}
		}
	}
}

func TestACellThatLacksKeysRanksLast(t *testing.T) {
	r, listing := idleRouter(t)
	r.Adopt(listing(0, 1, 2))
	now, v := time.Now(), r.view.Load()
	home := v.stamps[0]
	home.note(1, 2, now)
	now = now.Add(2 * keysLag)
	home.note(1, 2, now)
	if r.publish(v.all, now); r.view.Load().stamps[2] != home {
		t.Error("the home cell lacks a key, and is not the last")
	}
	if r.publish(v.all, now.Add(2*keysLag)); r.view.Load().stamps[0] != home {
		t.Error("the home cell does not come back")
	}
}

// readyCell is the fitness of a cell that has lanes.
type readyCell struct {
	hung, cramped bool
	runs          uint64
}

func (readyCell) Ready() bool       { return true }
func (c readyCell) Hung() bool      { return c.hung }
func (c readyCell) Cramped() bool   { return c.cramped }
func (c readyCell) KeyRuns() uint64 { return c.runs }

func TestNewIDsLeaveAnUnfitCellAndReturn(t *testing.T) {
	fit := readyCell{runs: 2}
	for _, unfit := range []readyCell{{hung: true, runs: 2}, {cramped: true, runs: 2}, {runs: 1}} {
		r, listing := idleRouter(t)
		r.Adopt(listing(0, 1, 2))
		now, home := time.Now(), r.view.Load().stamps[0]
		for _, c := range r.view.Load().all {
			c.fitness = fit
		}
		for _, state := range []readyCell{fit, unfit, fit} {
			home.fitness = state
			for end := now.Add(2 * warming); now.Before(end); now = now.Add(TendInterval) {
				r.tendOnce(now)
			}
			if serving := r.view.Load().serving(); serving == nil || (serving == home) != (state == fit) {
				t.Errorf("the home cell is %+v, and serves: %t", state, serving == home)
			}
		}
	}
}

func TestAnOutageCountsFromWhenItsCellLastCouldSign(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, listing := idleRouter(t)
		r.Adopt(listing(0, 1))
		first := r.view.Load().all[0]
		for _, step := range []struct {
			hung bool
			want time.Duration
		}{{true, 1}, {false, 0}, {true, 1}, {true, 2}, {false, 0}} {
			first.fitness = readyCell{hung: step.hung}
			time.Sleep(time.Minute)
			if r.tendOnce(time.Now()); r.Outage(0) != step.want*time.Minute {
				t.Errorf("the outage is %v, not %d minutes", r.Outage(0), step.want)
			}
		}
		if r.Outage(7) == 0 {
			t.Error("a cell that is not listed can sign")
		}
	})
}
