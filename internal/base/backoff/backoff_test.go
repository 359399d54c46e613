package backoff

import (
	"testing"
	"time"
)

func TestAWaitDoublesUpToItsBound(t *testing.T) {
	var w Wait
	for _, want := range []time.Duration{1, 2, 4, 8, 16, 32, 32} {
		if got := w.Of(1); got != want {
			t.Fatalf("the wait is %d, want %d", got, want)
		}
		w.Double()
	}
}

func TestAFittedWaitAllowsTwiceTheLastAnswer(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{0: 10, 5: 10, 6: 20, 35: 80, 1000: 320} {
		if got := Fit(10, took).Of(10); got != want {
			t.Errorf("after %d the wait is %d, want %d", took, got, want)
		}
	}
}
