package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
)

var (
	firstSaga   = flag.Uint64("first-saga", 1, "the first seed of TestSagas")
	sagaCount   = flag.Uint64("sagas", 0, "how many seeds TestSagas runs")
	sagaScript  = flag.String("saga", "", "a script for TestSagas to narrate, in the place of seeds")
	shrinkSagas = flag.Bool("shrink", false, "shorten the script of each saga that fails")
)

// alone readies a test to tell sagas. With one thread, the goroutines of a saga take their turns in the same order each time.
func alone(t *testing.T) {
	if testing.Short() {
		t.Skip("a saga runs on one thread, and takes long under the race detector")
	}
	threads, garbage := runtime.GOMAXPROCS(1), debug.SetGCPercent(400)
	t.Cleanup(func() {
		runtime.GOMAXPROCS(threads)
		debug.SetGCPercent(garbage)
	})
}

func TestSagas(t *testing.T) {
	if alone(t); *sagaScript != "" {
		sc, err := parseScript(*sagaScript)
		if err == nil {
			err = tell(t, sc, os.Stdout).Err
		}
		if err != nil {
			t.Fatal(err)
		}
		return
	}
	reached, failed := map[Mark]int{}, 0
	for seed := *firstSaga; seed < *firstSaga+*sagaCount; seed++ {
		sc := compose(seed)
		r := tell(t, sc, nil)
		for mark := range r.Marks {
			reached[mark]++
		}
		if r.Err != nil && *shrinkSagas {
			sc, r.Err = shrink(t, sc, r.Err)
		}
		if r.Err != nil {
			failed++
			t.Errorf("seed %d: %v\n-saga '%v'", seed, r.Err, sc)
		}
	}
	for _, mark := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%6d %s", reached[mark], mark)
	}
	t.Log(fmt.Sprint(*sagaCount, " sagas, ", failed, " failed"))
}
