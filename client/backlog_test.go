package client

import (
	"testing"
	"time"
)

func joinMany(b *backlog, n int, left time.Duration) (turns []*turn) {
	for range n {
		turns = append(turns, b.join(time.Now().Add(left)))
	}
	return turns
}

func begun(turns []*turn) (n int) {
	for _, t := range turns {
		if t.hasBegun() {
			n++
		}
	}
	return n
}

func TestABacklogOpensInProportionAndInOrder(t *testing.T) {
	ready := false
	b := &backlog{ready: func() bool { return ready }, per: 8, floor: 256}
	turns := joinMany(b, probes+8000, time.Hour)
	if begun(turns) != probes {
		t.Fatalf("%d began in an outage", begun(turns))
	}
	ready = true
	turns[0].leave()
	if n := begun(turns); n != 1+8000/b.per || begun(turns[:n]) != n {
		t.Fatalf("%d began, %d of them the oldest", n, begun(turns[:n]))
	}
	for _, turn := range turns[1:] {
		if !turn.hasBegun() {
			t.Fatal("a turn never came")
		}
		turn.leave()
	}
	if b.taken != 0 || b.waiting.Len() != 0 {
		t.Errorf("%d turns are taken and %d wait", b.taken, b.waiting.Len())
	}
}

func TestACallWithLittleTimeLeftYieldsOnlyToACrowd(t *testing.T) {
	for _, crowd := range []int{0, 100} {
		b := &backlog{ready: func() bool { return false }, least: time.Hour}
		first, late := joinMany(b, probes, 2*time.Hour), joinMany(b, 1, time.Minute)
		late[0].joined = time.Now().Add(-time.Hour)
		rest := joinMany(b, crowd, 2*time.Hour)
		first[0].leave()
		if late[0].hasBegun() != (crowd == 0) || begun(rest) != min(crowd, 1) {
			t.Errorf("before %d others it began: %v, and %d of them did", crowd, late[0].hasBegun(), begun(rest))
		}
	}
}
