package sim

import (
	"io"
	"runtime"
	"testing"

	"keelway.example/oncesig/internal/crypto/frost"
)

// quickSeeds mostly reach every mark. The rarest comes in one seed of about 70, so more are run until it has, up to mostSeeds.
const (
	quickSeeds = 100
	mostSeeds  = 600
)

func TestSeeds(t *testing.T) {
	t.Parallel()
	seeds := quickSeeds
	if testing.Short() {
		seeds /= 10 // the race detector has only the images to check, and is slow
	}
	summary := RunRange(1, seeds, min(runtime.GOMAXPROCS(0), 4), Options{}, nil)
	for !testing.Short() && len(summary.Failures) == 0 && len(summary.Unreached()) > 0 && summary.Seeds < mostSeeds {
		RunRange(uint64(summary.Seeds)+1, quickSeeds/5, min(runtime.GOMAXPROCS(0), 4), Options{}, summary.add)
	}
	for _, r := range summary.Failures {
		t.Errorf("seed %d, %s: %v", r.Seed, r.Setting, r.Err)
	}
	if unreached := summary.Unreached(); len(unreached) > 0 && !testing.Short() {
		t.Errorf("no seed reached %q", unreached)
	}
}

func TestSeedsWithTaproot(t *testing.T) {
	t.Parallel()
	seeds := quickSeeds / 5
	if testing.Short() {
		seeds = 2
	}
	for _, r := range RunRange(1, seeds, min(runtime.GOMAXPROCS(0), 4), Options{Binding: frost.BIP445}, nil).Failures {
		t.Errorf("seed %d, %s: %v", r.Seed, r.Setting, r.Err)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	traces := map[uint64]bool{}
	for seed := uint64(1); seed <= 3 || seed <= 12 && !testing.Short(); seed++ {
		first, second := Run(seed, Options{}), Run(seed, Options{Log: io.Discard})
		if first.Trace != second.Trace || first.Signatures != second.Signatures {
			t.Errorf("seed %d gave traces %x and %x", seed, first.Trace, second.Trace)
		}
		if traces[first.Trace] {
			t.Errorf("seed %d has another seed's trace", seed)
		}
		traces[first.Trace] = true
	}
}
