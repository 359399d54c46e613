package loop

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/host"
)

// Beats yields at each Next of period, until ctx ends. It is for periodic work off the loop.
func Beats(ctx context.Context, period time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		timer := time.NewTimer(period)
		defer timer.Stop()
		for {
			wait, stirred := Next(time.Now(), period)
			timer.Reset(wait)
			select {
			case <-ctx.Done():
				return
			case <-stirred:
				continue
			case <-timer.C:
			}
			if !yield(time.Now()) {
				return
			}
		}
	}
}

// Next is the wait for the next multiple of period. Each time at which some timer of the runtime's is due wakes
// three threads, so periods that are multiples of host.Phase share one, at which the process is awake anyway.
//
// While the process dozes, the period is rounded up to a multiple of host.Rest on a loop's clock.
// Stirred is closed when that ends.
func Next(now time.Time, period time.Duration) (wait time.Duration, stirred <-chan struct{}) {
	doze.Lock()
	defer doze.Unlock()
	if doze.stirred != nil {
		period = (period + host.Rest - 1).Truncate(host.Rest)
		now = now.Add(-time.Duration(origin.Load()))
	}
	return period - time.Duration(now.UnixNano())%period, doze.stirred
}

// origin is when the newest loop's clock began, in nanoseconds of the wall clock.
var origin atomic.Int64

// A process dozes while no vigil is kept (journal/quiet-gateways.md).
var doze = struct {
	sync.Mutex
	vigils  int
	stirred chan struct{} // nil while it is awake
}{vigils: 1}

// AllowDoze ends the vigil that a process begins with, until forbid is called.
func AllowDoze() (forbid func()) {
	first := Vigil{kept: true}
	first.Keep(false)
	return func() { first.Keep(true) }
}

// Vigil is one reason for the process not to doze. It is not safe for concurrent use.
type Vigil struct{ kept bool }

// Keep begins or ends it.
func (v *Vigil) Keep(kept bool) {
	if v.kept == kept {
		return
	}
	v.kept = kept
	doze.Lock()
	defer doze.Unlock()
	if !kept {
		if doze.vigils--; doze.vigils == 0 {
			doze.stirred = make(chan struct{})
		}
	} else if doze.vigils++; doze.stirred != nil {
		close(doze.stirred)
		doze.stirred = nil
	}
}
