package router

import (
	"testing"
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
