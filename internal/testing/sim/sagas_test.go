package sim

import (
	"errors"
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/testing/sim/ledger"
)

var (
	firstSaga   = flag.Uint64("first-saga", 1, "the first seed of TestSagas")
	sagaCount   = flag.Uint64("sagas", 0, "how many seeds TestSagas runs; a single one is narrated")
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
	var story io.Writer
	if *sagaCount == 1 {
		story = os.Stdout
	}
	reached, failed := map[Mark]int{}, 0
	for seed := *firstSaga; seed < *firstSaga+*sagaCount; seed++ {
		sc := compose(seed)
		r := tell(t, sc, story)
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
	t.Logf("%d sagas, %d failed", *sagaCount, failed)
}

// retold is faults that sagas have found. One that is still open gives the promise that it breaks.
var retold = []struct {
	name, script string
	open         error
}{
	{
		"restored-old-epoch-confirms-freeze",
		"4-of-7 1; save A; succeed; handover c1; rest; stop c1,c2; restore e1 A; start e1,c1; rest; freeze first c1; install c1; rest; check",
		nil,
	},
	{
		"restored-old-epoch-confirms-freeze, with no note",
		"2-of-3 1; save A; succeed; handover c1; wipe c1,c2; restore e1 A; start e1,c1; rest; freeze first c1; install c1; rest; check",
		nil,
	},
	{
		"restored-old-epoch-confirms-revocation",
		"4-of-7 1; save A; succeed; handover c1; rest; stop c1,c2; restore e1 A; start e1,c1; rest; revoke first c1; handover c1; install c1; rest; check",
		nil,
	},
	{
		"restored-old-epoch-confirms-revocation, with no note",
		"2-of-3 1; save A; succeed; handover c1; wipe c1,c2; restore e1 A; start e1,c1; rest; revoke first c1; install c1; rest; check",
		ledger.ErrRevokedSigns,
	},
	{
		"successor-lacks-freeze-that-coordinator-kept",
		"4-of-7 1; save A; stop c1; freeze first c2; stop c2; restore e1 A; start e1,c1; succeed; handover c1; install c1,c2; start c2; rest; check",
		nil,
	},
	{
		"rolled-back-successor-ignores-old-epochs-freeze",
		"4-of-7 1; succeed; handover c1; install c1,c2; rest; save A; stop c2; freeze first c1; stop c1; rollback e2 A; start e2,c2; rest; check",
		nil,
	},
	{
		"handover-ignores-other-coordinators-note",
		"4-of-7 1; save A; stop c1; create a c2; rest; restore e1 A; start e1,c1; rest; succeed; handover c1; install c1,c2; rest; create a c2",
		nil,
	},
	{
		"a label that another coordinator has confirmed",
		"2-of-3 1; save A; stop c1; create a c2; restore e1 A; start e1,c1; rest; create a c1",
		nil,
	},
	{
		"a revocation that only a coordinator's disk has",
		"2-of-3 1; save A; stop c2; revoke first c1; stop c1; rollback e1 A; start e1,c1; rest; check",
		nil,
	},
	{
		"a thaw in an old epoch that is restored after its handover",
		"2-of-3 1; freeze first c1; rest; save A; succeed; handover c1; wipe c1,c2; restore e1 A; start e1,c1; rest; thaw first c1; install c1; rest; check",
		nil,
	},
	{"a power cut in a new cell", "2-of-3 1253; grow; wait 34ms; cut e1.2", nil},
}

func TestSagasThatOnceFailed(t *testing.T) {
	alone(t)
	for _, c := range retold {
		t.Run(c.name, func(t *testing.T) {
			sc, err := parseScript(c.script)
			if err != nil {
				t.Fatal(err)
			}
			if err := tell(t, sc, nil).Err; !errors.Is(err, c.open) {
				t.Errorf("got %v, and expected %v\n-saga '%v'", err, c.open, sc)
			}
		})
	}
}

func TestASagaReplaysExactly(t *testing.T) {
	alone(t)
	for seed := range uint64(3) {
		if first, second := tell(t, compose(seed), nil), tell(t, compose(seed), nil); first.Trace != second.Trace {
			t.Errorf("seed %d gave traces %x and %x", seed, first.Trace, second.Trace)
		}
	}
}
