package loop

import (
	"context"
	"testing"
	"time"
)

func TestBeatsFallInDifferentPeriodsAndEndWithTheirContext(t *testing.T) {
	const period = 5 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	last, beats := time.Now(), 0
	for now := range Beats(ctx, period) {
		if now.UnixNano()/int64(period) == last.UnixNano()/int64(period) {
			t.Errorf("a beat at %v, in the period of %v", now, last)
		}
		if last, beats = now, beats+1; beats == 10 {
			cancel()
		}
	}
	if beats < 10 {
		t.Errorf("it ended after %d beats", beats)
	}
}
