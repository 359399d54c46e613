package flight

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/coordinator/admit"
)

func TestHedgesStopAtWhatAFailoverTakes(t *testing.T) {
	const rate, now = 10000, 5 * time.Second
	f := newFlights()
	for at := 10 * time.Millisecond; at <= now; at += 10 * time.Millisecond {
		f.signed.Add(at, rate/100)
	}
	hedged := 0
	for ; f.mayHedge(now, false) && hedged < 10*rate; hedged += 10 {
		f.hedged.Add(now, 10)
	}
	if hedged < rate/4 || hedged > rate/2 || !f.mayHedge(now+5*time.Second, false) {
		t.Errorf("it allowed %d of a second's %d", hedged, rate)
	}
}

func TestFewBatchesAreHedgedWhileAQueueIsWhyTheyAreLate(t *testing.T) {
	f := newFlights()
	if f.hedged.Add(time.Second, 400); f.mayHedge(time.Second, true) || !f.mayHedge(time.Second, false) {
		t.Error("a queue makes no difference")
	}
}

func TestAHundredRestingLimitsAreNoMoreThanTheCellCanSignInTime(t *testing.T) {
	if each := resting(100, 70*time.Millisecond); 100*each > 15000 || each < 2*admit.Least {
		t.Errorf("each has room for %d", each)
	}
}
