package loop

import (
	"context"
	"iter"
	"time"
)

// Beats yields at each multiple of period on the wall clock, until ctx ends. It is for periodic
// work off the loop. Each time at which some timer of the runtime's is due wakes three threads,
// so periods that are multiples of host.Phase share one, at which the process is awake anyway.
func Beats(ctx context.Context, period time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		timer := time.NewTimer(period)
		defer timer.Stop()
		for {
			timer.Reset(period - time.Duration(time.Now().UnixNano())%period)
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
			}
			if !yield(time.Now()) {
				return
			}
		}
	}
}
