package sim

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/testing/known"
	"keelway.example/oncesig/internal/testing/sim/ledger"
)

var (
	firstSaga   = flag.Uint64("first-saga", 1, "the first seed of TestSagas")
	sagaCount   = flag.Uint64("sagas", 30, "how many seeds TestSagas runs; a single one is narrated")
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

// besideStale restores every party while c1, which is far, runs on, and c2 has missed everything.
const besideStale = "rest; far c1; restore e1 A; start c2,e1; wait 1200ms;"

// retold is faults that sagas have found.
var retold = []struct{ name, script string }{
	{
		"restored-old-epoch-confirms-freeze",
		"4-of-7 1; save A; succeed; handover c1; rest; stop c1,c2; restore e1 A; start e1,c1; rest; freeze first c1; install c1; rest; check",
	},
	{
		"restored-old-epoch-confirms-freeze, with no note",
		"2-of-3 1; save A; succeed; handover c1; wipe c1,c2; restore e1 A; start e1,c1; rest; freeze first c1; install c1; rest; check",
	},
	{
		"restored-old-epoch-confirms-revocation",
		"4-of-7 1; save A; succeed; handover c1; rest; stop c1,c2; restore e1 A; start e1,c1; rest; revoke first c1; handover c1; install c1; rest; check",
	},
	{
		"restored-old-epoch-confirms-revocation, with no note",
		"2-of-3 1; save A; succeed; handover c1; wipe c1,c2; restore e1 A; start e1,c1; rest; revoke first c1; install c1; rest; check",
	},
	{
		"successor-lacks-freeze-that-coordinator-kept",
		"4-of-7 1; save A; stop c1; freeze first c2; stop c2; restore e1 A; start e1,c1; succeed; handover c1; install c1,c2; start c2; rest; check",
	},
	{
		"rolled-back-successor-ignores-old-epochs-freeze",
		"4-of-7 1; succeed; handover c1; install c1,c2; rest; save A; stop c2; freeze first c1; stop c1; rollback e2 A; start e2,c2; rest; check",
	},
	{
		"handover-ignores-other-coordinators-note",
		"4-of-7 1; save A; stop c1; create a c2; rest; restore e1 A; start e1,c1; rest; succeed; handover c1; install c1,c2; rest; create a c2",
	},
	{
		"repeated-handover-hides-lost-key",
		"2-of-3 1; save A; create a c1; succeed; save B; handover c2; rollback e1,c1,c2 A; start e1,c1,c2; install c1,c2; rest; rollback e2 B; start e2; handover c2; rest; check",
	},
	{
		"a label that another coordinator has confirmed",
		"2-of-3 1; save A; stop c1; create a c2; restore e1 A; start e1,c1; rest; create a c1",
	},
	{
		"a revocation that only a coordinator's disk has",
		"2-of-3 1; save A; stop c2; revoke first c1; stop c1; rollback e1 A; start e1,c1; rest; check",
	},
	{
		"a thaw in an old epoch that is restored after its handover",
		"2-of-3 1; freeze first c1; rest; save A; succeed; handover c1; wipe c1,c2; restore e1 A; start e1,c1; rest; thaw first c1; install c1; rest; check",
	},
	{"parties that were cut off during a freeze", "2-of-3 1274; grow; rest; isolate e1.2.2,e1.2.3; freeze first c1"},
	{
		"a party that was paused during a freeze",
		"2-of-3 1169; succeed; handover c2; pause e2.1.3; install c1,c2; wait 500ms; freeze first c1 &; wait 20ms; isolate e1,e2; join; wait 600ms",
	},
	{
		"a key that is retired with its epoch",
		"2-of-3 21099; succeed; handover c1; rollback e1 Y; rollback c1,c2 Y; start e1,c1,c2; rest; create a c1; install c1,c2; retire",
	},
	{"a successor that loses every disk before its handover", "2-of-3 3412; succeed; wipe e2.1.3; wipe e2.1.1,e2.1.2"},
	{"gate-delays-tallies-label-gets-second-key", "2-of-3 1; save A; stop c2; heap c1; heap c1; create a c1;" + besideStale + "wait 1s; create a c2"},
	{"frozen-key-signs-beside-coordinator-that-kept-it", "2-of-3 1; save A; stop c2; heap c1; freeze first c1;" + besideStale + "wait 2s"},
	{"a revocation that a far coordinator has kept", "2-of-3 1; save A; stop c2; revoke first c1; rest; far c1; rollback e1 A; start c2,e1; wait 2s"},
	{
		"note-drops-newest-freeze-after-restart",
		"2-of-3 1; stop c2;" + strings.Repeat("heap c1;", 10) + "save A; wait 60s; freeze first c1; rest; stop e1.1.1; start e1; wait 66s; restore e1 A; start e1; rest; check",
	},
	{"a note that has counted a freeze and not copied it", "2-of-3 97496203413238; slow e1; freeze first c1; succeed; wipe c1,c2; start e2,c1,c2; wait 4ms; rollback e1 A"},
	{
		"a thaw that the old epoch takes late",
		"2-of-3 2; freeze first c2; rest; succeed; handover c1; restore e1 Y; rollback c1,c2 Y; start e1,c1,c2; rest; install c1,c2; rollback c2 Z; wait 35ms; thaw first c1; check",
	},
	{
		"a second revocation that the successor loses",
		"2-of-3 1324; succeed; handover c2; install c1,c2; revoke second c1; enable second; save C; stop c2; revoke second c1; rollback e2 C; rollback c1 C",
	},
	{
		"a first revocation that the successor loses",
		"2-of-3 1324; succeed; handover c2; install c1,c2; rest; save C; stop c2; revoke second c1; rollback e2 C; rollback c1 C",
	},
	{"a power cut in a new cell", "2-of-3 1253; grow; wait 34ms; cut e1.2"},
}

// Each script leaves the old epoch with a key, a, that its successor lacks, and no note that has counted it.
func TestASuccessorMissesWhatOnlyTheOldPartiesHave(t *testing.T) {
	alone(t)
	const (
		forget = "wipe c1,c2; start all; rest;"
		// The successor has more keys than the old epoch then has.
		more = "save A; create b c1; create c c1; succeed; handover c1; rest; stop c1; rollback e1 A; wipe c2; start e1,c2; rest; create a c2;"
		ask  = "wipe c1,c2; install c1,c2; start all; rest; check; create a c1"
	)
	for name, text := range map[string]string{
		"made after the handover": "2-of-3 10431; succeed; handover c2; rollback e1 Y; wipe c1,c2; start e1,c1,c2; wait 6ms; create a c2; save B; " +
			"restore e1 B; wipe c1,c2; start e1,c1,c2; install c1,c2; rest; create a c1 &",
		"lost before it": "2-of-3 17067; create a c1; save Y; succeed; rollback e1 Z; rollback c1,c2 Z; start e1,c1,c2; handover c1; restore e1 Y; install c1,c2",
		"it is not their last": "2-of-3 1; create a c1; save A; rollback e1 Z;" + forget + "create b c1; save B; succeed; handover c1; " +
			"stop all; rollback e1 A; rollback e1.1.3 B; start e1; rest;" + ask,
		"they were restored":                "2-of-3 1;" + more + "save B; restore e1 B;" + ask,
		"nothing has checked their restore": "2-of-3 1;" + more + "save B; restore e1 B; doubt e1;" + ask,
		"they fall short of the note":       "2-of-3 1;" + more + "stop c2; install c1; start c1; rest; create a c1",
	} {
		t.Run(name, func(t *testing.T) { retell(t, text) })
	}
}

func TestASuccessorMissesAKeyThatTwoStaleCopiesHide(t *testing.T) {
	alone(t)
	sc, err := parseScript("2-of-3 1; create a c1; save A; rollback e1 Z; wipe c1,c2; start all; rest; create b c1; save B; create c c1; succeed; handover c1; " +
		"stop all; rollback e1 A; rollback e1.1.3 B; start e1; rest; wipe c1,c2; install c1,c2; start all; rest; check")
	if err == nil {
		err = tell(t, sc, nil).Err
	}
	if err != nil && !errors.Is(err, ledger.ErrKeyUnknown) {
		t.Fatal(err)
	}
	known.Bug(t, "merged-histories-hide-key-from-successor", err)
}

func TestSagasThatOnceFailed(t *testing.T) {
	alone(t)
	for _, c := range retold {
		t.Run(c.name, func(t *testing.T) { retell(t, c.script) })
	}
}

// Calls that wait at one router can wake at one moment, and then go on in any order. This script has one at a time.
func TestASagaReplaysExactly(t *testing.T) {
	alone(t)
	for seed := range 3 {
		sc, err := parseScript(fmt.Sprintf("2-of-3 %d; grow; rest; create a c1; save A; freeze a c2; cut e1.1; start e1; rest; succeed; handover c1; "+
			"restore e1 A; start e1; install c1,c2; rest; revoke first c1; thaw a c1; rest; retire", seed))
		if err != nil {
			t.Fatal(err)
		}
		if first, second := tell(t, sc, nil), tell(t, sc, nil); first.Trace != second.Trace || first.Err != nil {
			t.Errorf("seed %d gave traces %x and %x, and %v", seed, first.Trace, second.Trace, first.Err)
		}
	}
}

func TestASuccessorObeysWhatItsPredecessorRevokesAndNoMore(t *testing.T) {
	alone(t)
	const moved, restart = "succeed; handover c1; install c1,c2; rest;", "rest; cut e2; start e2; rest;"
	const granted = "revoke first c1;" + moved + "enable first; rest;"
	const forgotten = "save A; succeed; handover c1; wipe c1,c2; restore e1 A; start all; rest; revoke first c1; install c1,c2; rest;"
	const missed = "revoke first c1; revoke second c1; succeed; handover c1; install c1; rest; enable second; rest; grow; rest; rest; stop e2.2;" +
		"allow first; rest; revoke first c2; rest;"
	for name, text := range map[string]string{
		"a cell that missed a grant obeys its revocation with its twins down": missed + "stop e2.1; start e2.2; rest; rest; denies first c1;" +
			"cut e2.2; start e2.2; rest; rest; denies first c1; start e2; rest; stop e2.1; rest; rest; denies first c1; signs second c1",
		"new disks keep what their cell has seen granted": missed + "wipe e2.1.1; start e2.1; rest; wipe e2.1.2; start e2.1; rest; wipe e2.1.3; start e2.1; rest;" +
			"start e2; rest; rest; stop e2.1; rest; rest; denies first c1; signs second c1; start e2; stop e2.2; rest; rest; denies first c1; signs second c1",
		"the new operators enable what was disabled before": "revoke first c1;" + moved + "denies first c1; enable first; rest; signs first c1;" +
			restart + "signs first c1; retire; rest; signs first c1",
		"they do so before any coordinator has moved": "revoke first c1; succeed; handover c1; rest; enable first; install c1,c2; rest; signs first c1",
		"they enable what both have disabled since":   moved + "revoke first c1; rest; enable first; rest; signs first c1",
		"they cannot enable what they never disabled": forgotten + "enable first; rest; denies first c1; signs second c1",
		"one new grant hides no later revocation": "revoke first c1; revoke second c1; succeed; handover c1; install c1; rest; enable second; rest;" +
			"allow first; rest; signs first c1; revoke first c2; rest; denies first c1; signs second c1",
		"one new grant stops no other":   "revoke second c1;" + moved + "enable second; revoke first c1; rest; enable first; rest; signs first c1",
		"a new cell keeps their grant":   granted + "grow; rest; rest; stop e2.1; rest; rest; signs first c1; start e2; rest; retire; rest; signs first c1",
		"a new disk keeps their grant":   granted + "wipe e2.1.1; start e2; rest; stop e2.1.2; rest; signs first c1",
		"a new cell hides no revocation": forgotten + "grow; rest; rest; stop e2.1; rest; rest; denies first c1",
		"a cell that missed a grant obeys its revocation": "revoke first c1; succeed; handover c1; install c1; rest; grow; rest; rest; stop e2.2; allow first; rest; signs first c1;" +
			"revoke first c2; rest; denies first c1; start e2; rest; rest; stop e2.1; rest; rest; denies first c1",
		"a cell that missed their grant undoes it in no other": moved + "grow; rest; rest; stop e2.2; revoke first c1; rest; enable first; rest;" +
			"start e2; rest; rest; stop e2.2; rest; rest; signs first c1",
		"their disks keep it":                    forgotten + "stop all; wipe c1,c2; start e2,c1; rest; denies first c1",
		"a new disk gets it from the peers":      forgotten + "stop all; wipe c1,c2,e2.1.1,e2.1.2; start e2,c1; rest; stop e2.1.3; rest; denies first c1",
		"no retirement ends it":                  forgotten + "retire; rest; denies first c1; obey; rest; retire; rest; denies first c1",
		"the retirement frees the new operators": forgotten + "obey; rest; retire; rest; enable first; rest; signs first c1",
	} {
		t.Run(name, func(t *testing.T) { retell(t, "2-of-3 1;"+text) })
	}
}

func retell(t *testing.T, text string) {
	sc, err := parseScript(text)
	if err != nil {
		t.Fatal(err)
	}
	if err := tell(t, sc, nil).Err; err != nil {
		t.Errorf("%v\n-saga '%v'", err, sc)
	}
}
