package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/memdisk"
)

func everything(keys int) (q Query) {
	for i := range keys {
		q.Keys = append(q.Keys, fakeID(i))
		q.Names = append(q.Names, Name{"g", fakeLabel(i)})
	}
	q.Groups = []string{"g"}
	return q
}

// check demands just the first so many fake keys, by every way of asking.
func (st opened) check(t *testing.T, keys int) {
	t.Helper()
	q := everything(keys + 1)
	v := must(st.LookNow(q))
	for i := range keys {
		if s := v.Find(fakeID(i)); s == nil || s.label != fakeLabel(i) || v.Named("g", s.label).id != s.id {
			t.Fatalf("key %d of %d is missing", i, keys)
		}
	}
	if v.Find(fakeID(keys)) != nil || v.Named("g", fakeLabel(keys)) != nil || st.Count() != keys || v.CountIn("g") != keys {
		t.Fatalf("there are %d keys, %d in the group, and should be %d", st.Count(), v.CountIn("g"), keys)
	}
	var ids []ident.Key
	st.EachKey(false, func(id ident.Key) { ids = append(ids, id) }, func(err error) { must(0, err) })
	st.h.Run()
	if !slices.Equal(ids, slices.SortedFunc(slices.Values(q.Keys[:keys]), func(a, b ident.Key) int { return bytes.Compare(a[:], b[:]) })) {
		t.Fatalf("a scan gives %d keys of %d, or not in order", len(ids), keys)
	}
}

func (st opened) checkConfirmed(t *testing.T, runs, keys int) {
	t.Helper()
	st.check(t, keys)
	if listed := len(st.list("g", keys+1).Keys); listed != keys || st.RecordedRuns() != uint64(runs) || st.Lost() != 0 {
		t.Fatalf("%d keys of %d are listed, %d runs of %d recorded, and %d lost", listed, keys, st.RecordedRuns(), runs, st.Lost())
	}
}

func TestNoMixOfOldIndexFilesHidesAKey(t *testing.T) {
	const runs = 9
	d := memdisk.New(nil)
	st := open(d, tiny)
	history := []*memdisk.Disk{d.Snapshot()}
	for run := range runs {
		st.add(fakeRun(run, 3))
		history = append(history, d.Snapshot())
		st.tick()
		history = append(history, d.Snapshot())
	}
	for seed := range uint64(100) {
		dice := rand.New(rand.NewPCG(seed, 0))
		mixed := d.Snapshot()
		old := history[dice.IntN(len(history))]
		for _, f := range slices.Concat(d.Files(), old.Files()) {
			if !strings.HasPrefix(f.Name, indexDir) || seed%2 == 0 && dice.IntN(3) > 0 {
				continue
			}
			must(0, mixed.Remove(f.Name))
			if data, err := old.Read(f.Name); err == nil {
				must(0, mixed.Replace(f.Name, data))
			}
		}
		open(mixed, tiny).checkConfirmed(t, runs, 3*runs)
	}
}

// filmed is a disk that keeps a copy of itself from before each change.
type filmed struct {
	*memdisk.Disk
	frames []*memdisk.Disk
}

func (d *filmed) next() host.Disk {
	d.frames = append(d.frames, d.Snapshot())
	return d.Disk
}

func (d *filmed) Append(name string, b []byte, sync bool) error {
	return d.next().Append(name, b, sync)
}
func (d *filmed) Replace(name string, b []byte) error { return d.next().Replace(name, b) }
func (d *filmed) Remove(name string) error            { return d.next().Remove(name) }

func TestIndexingOldLogsMayBeKilledAtAnyWrite(t *testing.T) {
	const runs = 2*spillsPerMerge + 3
	d := &filmed{Disk: memdisk.New(nil)}
	writeLogs(d.Disk, runs, 2)
	logs := d.Files()
	for _, f := range logs {
		must(0, d.Disk.Append(f.Name, nil, true))
	}
	st := open(d, tiny)
	st.tick()
	st.tick()
	if len(st.resident) > 0 || len(st.segments) > 3 {
		t.Errorf("%d runs stay in RAM, with %d segments", len(st.resident), len(st.segments))
	}
	for _, f := range logs {
		if !slices.Contains(d.Files(), f) {
			t.Errorf("%s has changed", f.Name)
		}
	}
	for _, killed := range append(d.frames, d.Disk) {
		killed.LoseUnsynced(func(n int) int { return n / 2 })
		open(killed, tiny).checkConfirmed(t, runs, 2*runs)
	}
}

func TestAFailedReadIsNeverTakenForAbsence(t *testing.T) {
	st := open(memdisk.New(nil), tiny)
	st.add(fakeRun(0, 1))
	st.disk.err = syscall.EMFILE
	answers := 0
	st.Look(everything(1), func(_ *View, err error) {
		if errors.Is(err, ErrUnread) {
			answers++
		}
	})
	st.Load([]ident.Key{fakeID(0)}, func(l []Loaded) {
		if l[0].Unread() {
			answers++
		}
	})
	st.h.Run()
	if answers != 2 || st.Lacks(fakeID(0)) || st.Broken() {
		t.Errorf("%d of two say that they did not look, and the index is given up: %t", answers, st.Broken())
	}
	st.disk.err = nil
	st.check(t, 1)
}

func TestAHungReadHoldsUpOthersOnlyBriefly(t *testing.T) {
	st := open(memdisk.New(nil), tiny)
	st.add(fakeRun(0, 1))
	var answers []bool
	resume := st.h.hold(func() {
		st.Load([]ident.Key{fakeID(0)}, func(l []Loaded) { answers = append(answers, !l[0].Unread()) })
	})
	st.h.Advance(LoadWait)
	resume()
	if !slices.Equal(answers, []bool{false}) || st.Cached(fakeID(0)) == nil {
		t.Errorf("the answers are %v, or the late read was not used", answers)
	}
}

func TestASlowSearchMissesNoRunThatIsIndexedMeanwhile(t *testing.T) {
	st := open(memdisk.New(nil), tiny)
	st.add(fakeRun(0, 1))
	found := false
	resume := st.h.hold(func() {
		st.Look(everything(2), func(v *View, err error) { found = err == nil && v.Named("g", fakeLabel(1)) != nil })
	})
	for run := 1; run < 6; run++ {
		st.add(fakeRun(run, 1))
		st.tick()
	}
	resume()
	if !found {
		t.Error("a label that has a key passes for free")
	}
}

func TestAKeyThatWasAbsentIsNotOnceItIsIndexed(t *testing.T) {
	st := open(memdisk.New(nil), tiny)
	st.add(fakeRun(0, 1))
	st.Lacks(fakeID(1))
	st.h.Run()
	lacked := st.Lacks(fakeID(1))
	st.add(fakeRun(1, 1))
	if !lacked || st.Lacks(fakeID(1)) {
		t.Errorf("it lacked the key: %t, and lacks it now: %t", lacked, st.Lacks(fakeID(1)))
	}
}

func TestARivalOfAnIndexedRunIsVoidThroughRestarts(t *testing.T) {
	d := memdisk.New(nil)
	st := open(d, tiny)
	st.add(fakeRun(0, 50))
	st.tick()
	rival := fakeRun(1, 50)
	rival.labels[7] = fakeLabel(3)
	st.take(rival, func(*Run) {})
	for range 3 {
		st.tick()
		v := must(st.LookNow(everything(100)))
		if st.Resident(rival.id).Standing() != Void || v.Named("g", fakeLabel(3)).id != fakeID(3) || v.Named("g", fakeLabel(51)) != nil {
			t.Fatal("the rival has a label")
		}
		if listed := len(st.list("g", 100).Keys); listed != 50 || st.Count() != 100 {
			t.Fatalf("%d of %d keys are listed", listed, st.Count())
		}
		st = open(d, tiny)
	}
}

func TestAnUnconfirmedRunLeavesRAMAndStaysUnconfirmed(t *testing.T) {
	d := memdisk.New(nil)
	st := open(d, tiny)
	st.take(fakeRun(0, 100), func(*Run) {})
	st.tick()
	for _, st := range []opened{st, open(d, tiny)} {
		r := st.RunOf(must(st.LookNow(everything(1))).Named("g", fakeLabel(0)))
		if r.Standing() != Unconfirmed || st.Pinned() != runMemory || len(st.list("g", 1).Keys) != 0 {
			t.Errorf("its standing is %d, and it takes %d bytes", r.Standing(), st.Pinned())
		}
		st.Confirm(r)
		if !st.Unrecorded(fakeID(0)) {
			t.Error("its key would be shown before its standing is on disk")
		}
	}
}

func TestALogThatIsPutBackUnderARunningPartyIsReadAtTheNextStart(t *testing.T) {
	d := memdisk.New(nil)
	open(d, LimitsFor(0)).add(fakeRun(0, 1))
	hidden := d.Snapshot()
	open(d, LimitsFor(0)).add(fakeRun(1, 1))
	for _, f := range hidden.Files() {
		must(0, d.Remove(f.Name))
	}
	st := open(d, tiny)
	for _, f := range hidden.Files() {
		must(0, d.Replace(f.Name, must(hidden.Read(f.Name))))
	}
	st.add(fakeRun(2, 1))
	st.tick()
	open(d, tiny).checkConfirmed(t, 3, 3)
}

func TestLostTranscriptsOfIndexedRunsAreMissedAtOnceAndThenCounted(t *testing.T) {
	const runs = 10
	d := memdisk.New(nil)
	writeLogs(d, runs, 300)
	running := open(d, tiny)
	for range runs {
		running.tick()
	}
	for _, f := range must(d.List(transcriptDir)) {
		must(0, d.Remove(transcriptDir+"/"+f.Name))
	}
	restarted := open(d.Snapshot(), tiny)
	running.Notice(func() {})
	running.h.Run()
	for _, st := range []opened{running, restarted} {
		atOnce := st.Lost()
		st.tick()
		if again := open(st.disk.Disk, tiny); atOnce == 0 || st.Lost() != runs || again.Lost() == 0 {
			t.Errorf("it misses %d at once, then %d, and %d after a start", atOnce, st.Lost(), again.Lost())
		}
	}
}

func TestAReaderKnowsConfirmedRunsWhoseRecordsOnlyTheIndexHasKept(t *testing.T) {
	d := memdisk.New(nil)
	writeLogs(d, 1, 1)
	open(d, tiny).tick()
	d.Corrupt(confirmedDir+"/0000000000", 8*50)
	files := fstest.MapFS{}
	for _, f := range d.Files() {
		files[f.Name] = &fstest.MapFile{Data: must(d.Read(f.Name))}
	}
	r, _ := OpenReader(files, party, 0)
	if runs := slices.Collect(r.Runs); len(runs) == 0 || slices.ContainsFunc(runs, func(k Kept) bool { return !k.Confirmed }) {
		t.Error("a backup would not call the run confirmed")
	}
}

func TestListingAGroupReadsNoOther(t *testing.T) {
	st := open(memdisk.New(nil), tiny)
	for run, group := range []string{"a", "a", "z", "z"} {
		s := fakeRun(run, 1000)
		s.group = group
		st.add(s)
	}
	st.add(fakeRun(4000, 1))
	st.disk.bytes = 0
	if a := st.list("g", 100); len(a.Keys) != 1 || st.disk.bytes > 16<<10 {
		t.Errorf("listing %d keys reads %d bytes", len(a.Keys), st.disk.bytes)
	}
}

func TestDamageToAnyPageOfTheIndexIsFoundUnasked(t *testing.T) {
	d := memdisk.New(nil)
	writeLogs(d, 1, 20)
	first := open(d, tiny)
	first.tick()
	s := first.segments[0]
	for offset := int64(0); offset < s.Top; offset += 200 {
		damaged := d.Snapshot()
		st := open(damaged, tiny)
		damaged.Corrupt(st.Files.index.File(s.Name), uint64(8*offset))
		st.tick()
		if !st.Broken() {
			t.Fatalf("damage at %d is not found", offset)
		}
	}
}

func TestAnotherCatalogIsComparedInAnyOrder(t *testing.T) {
	const runs = 600
	d := memdisk.New(nil)
	writeLogs(d, runs, 1)
	st := open(d, Limits{Recent: 100 * runWeight, Pages: 1 << 20})
	st.tick()
	st.tick()
	st.take(fakeRun(runs, 1), func(*Run) {})
	order := rand.New(rand.NewPCG(1, 0)).Perm(2 * runs)
	slices.Sort(order[:runs])
	var ids []ident.Digest
	for _, run := range order {
		ids = append(ids, fakeRun(run, 0).id)
	}
	var finished map[ident.Digest]bool
	st.Finished(ids, func(found map[ident.Digest]bool, err error) { finished = must(found, err) })
	st.h.Run()
	for i, run := range order {
		if finished[ids[i]] != (run < runs) {
			t.Fatalf("run %d of %d is called finished: %t", run, runs, finished[ids[i]])
		}
	}
}
