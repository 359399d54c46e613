package store

import (
	"path"
	"strings"
	"syscall"
	"testing"

	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/protocol/wire"
)

var harms = map[string]func(*memdisk.Disk, host.File){
	"missing":   func(d *memdisk.Disk, f host.File) { must(0, d.Remove(f.Name)) },
	"damaged":   func(d *memdisk.Disk, f host.File) { must(0, d.Replace(f.Name, make([]byte, f.Size))) },
	"cut short": func(d *memdisk.Disk, f host.File) { d.Truncate(f.Name, 10) },
}

func (st opened) notice() {
	st.h.Skip(NoticeEvery)
	st.Notice(func() {})
	st.h.Run()
}

func TestARunningPartyWritesLostStandingsAndBallotsAgain(t *testing.T) {
	const runs = 3
	raised := wire.Ballot{Revision: 1, Round: 1}
	for state, harm := range harms {
		for _, dir := range []string{confirmedDir, ballotDir} {
			for _, limits := range []Limits{tiny, LimitsFor(0)} {
				d := memdisk.New(nil)
				st := open(d, limits)
				st.SetWhole(1)
				stranded := fakeRun(runs, 1)
				st.take(stranded, func(r *Run) { st.Raise(wire.SignedBallot{RunBallot: wire.RunBallot{Run: r.ID, Ballot: raised}}) })
				for run := range runs {
					st.add(fakeRun(run, 1))
					st.tick()
				}
				for _, f := range d.Files() {
					if path.Dir(f.Name) == dir {
						harm(d, f)
					}
				}
				d.SetReadOnly(dir)
				if st.notice(); st.Recorded() {
					t.Errorf("with %s %s, guards would pass", dir, state)
				}
				d.SetReadOnly("")
				st.tick()
				must(0, d.Remove(rootFile))
				again := open(d, limits)
				if !st.Recorded() || again.RecordedRuns() != runs || again.WholeAt() != 1 || again.Resident(stranded.id).Ballot != raised {
					t.Errorf("with %s %s, a start finds %d runs confirmed, or loses a ballot or its wholeness", dir, state, again.RecordedRuns())
				}
			}
		}
	}
}

func TestARunningPartyWritesALostLockAgain(t *testing.T) {
	d := memdisk.New(nil)
	st := open(d, tiny)
	st.add(fakeRun(0, 1))
	l := &Lock{Transcript: &dkg.Transcript{ID: fakeRun(1, 1).id, Run: dkg.Run{Group: "g", Labels: []string{"locked"}}}}
	st.AddLock(l)
	st.Sync(l, func(error) {})
	st.h.Run()
	must(0, d.Remove(pendingDir+"/"+must(d.List(pendingDir))[0].Name))
	if st.notice(); len(must(newFiles(d).pending.Load()).IDs) != 1 {
		t.Error("a start would free the label")
	}
}

// flaky is a disk that fails so many writes to segments.
type flaky struct {
	*memdisk.Disk
	failures int
}

func (d *flaky) Append(name string, b []byte, sync bool) error {
	if d.failures > 0 && strings.HasSuffix(name, index.Suffix) {
		d.failures--
		return syscall.EIO
	}
	return d.Disk.Append(name, b, sync)
}

func TestOneFailedWriteKeepsNoRebuiltIndexInRAM(t *testing.T) {
	const runs = 40
	d := &flaky{Disk: memdisk.New(nil), failures: 1}
	writeLogs(d, runs, 2)
	st := open(d, tiny)
	if st.check(t, 2*runs); len(st.recent) > 0 {
		t.Errorf("the shares of %d runs are in RAM", len(st.recent))
	}
}

func TestAFailedWriteInAMergeKeepsTheIndex(t *testing.T) {
	const runs = 8
	d := &flaky{Disk: memdisk.New(nil)}
	st := open(d, Limits{Recent: 1, Pages: 1 << 20})
	for run := range runs {
		st.add(fakeRun(run, 1))
		st.tick()
	}
	st.limits.Segment, d.failures = 1<<30, 1
	if st.tick(); d.failures > 0 || st.Broken() {
		t.Fatalf("no merge has failed, or the index is given up: %t", st.Broken())
	}
	st.h.Skip(mergeRetry)
	if st.tick(); len(st.segments) >= runs {
		t.Errorf("%d segments are left", len(st.segments))
	}
	st.checkConfirmed(t, runs, runs)
}

func TestAListingOfAllGroupsReadsNoneThatIsDenied(t *testing.T) {
	st := open(memdisk.New(nil), tiny)
	for run, group := range []string{"a", "a"} {
		s := fakeRun(run, 1000)
		s.group = group
		st.add(s)
	}
	s := fakeRun(4000, 1)
	s.group = "a-"
	st.add(s)
	st.disk.bytes = 0
	next := func(group string) (string, bool) {
		if group == "a" {
			return "a\x00", true
		}
		return group, true
	}
	var listed int
	st.Page(PageRequest{Size: 100, Next: next}, func(a wire.KeyAnswer, err error) { listed = len(must(a, err).Keys) })
	if st.h.Run(); listed != 1 || st.disk.bytes > 32<<10 {
		t.Errorf("listing %d keys reads %d bytes", listed, st.disk.bytes)
	}
}

func TestCopiesOfKeysWithNoRevisionPassForNoOlderRelease(t *testing.T) {
	s := fakeRun(0, 1)
	s.revision = 0
	older, copied := memdisk.New(nil), memdisk.New(nil)
	must(0, newFiles(older).Save(recovered(newFiles(older), s)))
	open(copied, LimitsFor(0)).add(s)
	for _, f := range must(copied.List(confirmedDir)) {
		must(0, copied.Remove(confirmedDir+"/"+f.Name))
	}
	if !open(older, tiny).Older() || open(copied, tiny).Older() {
		t.Error("the two disks are not told apart")
	}
}

func TestARunningPartyWritesLostMarksAgain(t *testing.T) {
	d := memdisk.New(nil)
	files := map[string]string{string(RestoreUnfinished): "", string(PassedOver): "", SuccessorFile: "a manifest"}
	for name, text := range files {
		must(0, d.Replace(name, []byte(text)))
	}
	st := open(d, tiny)
	for name, text := range files {
		must(0, d.Remove(name))
		d.SetReadOnly(path.Dir(name))
		if st.notice(); st.Recorded() {
			t.Errorf("without %s, guards would pass", name)
		}
		d.SetReadOnly("")
		st.notice()
		if got, err := d.Read(name); err != nil || string(got) != text || !st.Recorded() {
			t.Errorf("%s has %q, %v", name, got, err)
		}
	}
}

func TestAReaderSeesTheLossOfStandingsThatTheIndexCovers(t *testing.T) {
	d := memdisk.New(nil)
	st := open(d, tiny)
	for run := range 3 {
		st.add(fakeRun(run, 1))
		st.tick()
	}
	damaged := func() bool { return must(openReader(d, st.Files.box)).StandingsDamaged() }
	before := damaged()
	if d.Truncate(confirmedDir+"/"+must(d.List(confirmedDir))[0].Name, 0); before || !damaged() {
		t.Error("a whole log and an emptied one are not told apart")
	}
}
