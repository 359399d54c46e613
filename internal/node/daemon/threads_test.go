package daemon

import (
	"testing"
	"time"
)

func TestGearFollowsLoad(t *testing.T) {
	box := gearbox{gear: gear{threads: 5}, least: 3, full: 5}
	for _, c := range []struct {
		load  float64
		looks int
		want  gear
	}{
		{0.5, narrowEvery - 1, gear{5, false}},
		{0.5, 1, gear{3, false}},
		{2, 1, gear{5, true}},
		{0.1, narrowEvery - 1, gear{5, true}},
		{0.1, 1, gear{3, false}},
		{1.5, narrowEvery, gear{5, true}},
	} {
		for range c.looks {
			box.look(c.load, 0)
		}
		if box.gear != c.want {
			t.Fatalf("after %d looks at %v cores: %+v, want %+v", c.looks, c.load, box.gear, c.want)
		}
	}
}

func TestAProcessThatWaitsForItsThreadGetsMore(t *testing.T) {
	box := gearbox{gear: gear{threads: 1}, least: 1, full: 5}
	for i := range 3 * narrowEvery {
		if box.look(0.34, starvedFrom); box.threads != 5 {
			t.Fatalf("at look %d it has %d threads", i, box.threads)
		}
	}
}

func TestABacklogGetsAllThreadsBeforeTheNextLook(t *testing.T) {
	b := backlog{seen: make(chan struct{}, 1)}
	b.from.Store(2 + backlogFrom)
	b.note(1 + backlogFrom)
	if len(b.seen) != 0 {
		t.Fatal("a beat's jobs passed for a backlog")
	}
	b.note(2 + backlogFrom)
	if len(b.seen) == 0 {
		t.Fatal("the backlog went unseen")
	}
	box := gearbox{gear: gear{threads: 2}, least: 2, full: 5}
	look := make(chan time.Time)
	var given gear
	box.sleep(look, nil, &b, func(to gear) {
		given = to
		close(look)
	})
	if given != (gear{threads: 5, hurry: true}) || box.gear != given {
		t.Errorf("the process was given %+v, and keeps %+v", given, box.gear)
	}
}
