package rig_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/testing/rig"
)

// With the argument "write", the test binary is a node: it writes through the
// product's own disk code, prints how long a sync took, and waits to be killed.
func TestMain(m *testing.M) {
	if len(os.Args) < 3 || os.Args[1] != "write" {
		m.Run()
		return
	}
	d := must(disk.Open(os.Args[2]))
	began := time.Now()
	err := d.Append("log/a", []byte("synced"), true)
	took := time.Since(began)
	if err := errors.Join(err, d.Replace("whole", []byte("replaced")), d.Append("log/a", []byte("+tail"), false), d.Append("log/b", []byte("new"), false)); err != nil {
		panic(err)
	}
	fmt.Println(took)
	time.Sleep(time.Hour)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// write runs the node until it has written, and returns its time for a sync.
func write(t *testing.T, d *rig.Disk) (*rig.Process, time.Duration) {
	t.Helper()
	log := filepath.Join(t.TempDir(), "log")
	p := must(rig.Start([]string{must(os.Executable()), "write", d.Dir}, log, d))
	t.Cleanup(func() { kill(p) })
	for ; p.Running(); time.Sleep(5 * time.Millisecond) {
		if took, err := time.ParseDuration(strings.TrimSpace(string(must(os.ReadFile(log))))); err == nil {
			return p, took
		}
	}
	t.Fatalf("%v: %s", p.Crash(), must(os.ReadFile(log)))
	return nil, 0
}

func kill(p *rig.Process) {
	p.Kill()
	<-p.Done()
}

func expect(t *testing.T, d *rig.Disk, want map[string]string) {
	t.Helper()
	got := map[string]string{}
	for _, name := range []string{"log/a", "log/b", "whole"} {
		if text, err := os.ReadFile(filepath.Join(d.Dir, name)); err == nil {
			got[name] = string(text)
		}
	}
	if !maps.Equal(got, want) {
		t.Fatalf("the disk holds %q, not %q", got, want)
	}
}

func TestSlowDiskDelaysARealSync(t *testing.T) {
	d := must(rig.NewDisk(t.TempDir()))
	d.AddSyncDelay(100 * time.Millisecond)
	if _, took := write(t, d); took < 100*time.Millisecond {
		t.Fatalf("the sync took %v", took)
	}
}

func TestPowerLossSnapshotsAndClones(t *testing.T) {
	root := t.TempDir()
	d, clone := must(rig.NewDisk(root+"/d")), must(rig.NewDisk(root+"/clone"))
	once := map[string]string{"log/a": "synced+tail", "log/b": "new", "whole": "replaced"}
	p, _ := write(t, d)
	p.Freeze()
	p.AwaitFrozen()
	snapshot := must(d.Snapshot(root + "/snapshot"))
	if kill(p); p.Crash() != nil {
		t.Fatal("a kill was taken for a crash")
	}
	if lost := must(d.LoseUnsynced()); lost != int64(len("+tail"+"new")) {
		t.Fatalf("lost %d bytes", lost)
	}
	expect(t, d, map[string]string{"log/a": "synced", "whole": "replaced"})

	for range 2 { // the second time, the snapshot's files have grown
		check(t, d.Restore(snapshot), clone.CopyFrom(snapshot))
		expect(t, d, once)
		p, _ = write(t, d)
		kill(p)
		must(d.LoseUnsynced())
		expect(t, d, map[string]string{"log/a": "synced+tailsynced", "log/b": "new", "whole": "replaced"})
		expect(t, clone, once)
	}
	check(t, d.Wipe())
	expect(t, d, nil)
}

func TestAStallEndsUnlessTheProcessIsFrozenToo(t *testing.T) {
	p := must(rig.Start([]string{"/bin/sleep", "600"}, filepath.Join(t.TempDir(), "log"), nil))
	defer kill(p)
	stopped := func() bool {
		return strings.Contains(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID())))), "(stopped)")
	}
	p.Freeze()
	p.AwaitFrozen()
	if p.Stall(time.Millisecond); !stopped() {
		t.Fatal("the end of a stall woke a frozen process")
	}
	p.Thaw()
	if took := p.Stall(20 * time.Millisecond); took < 20*time.Millisecond || stopped() {
		t.Fatalf("after a stall of %v, stopped is %v", took, stopped())
	}
	go p.Stall(time.Hour)
	p.AwaitFrozen()
}

func TestCrashIsReported(t *testing.T) {
	p := must(rig.Start([]string{"/bin/sh", "-c", "exit 3"}, filepath.Join(t.TempDir(), "log"), nil))
	if <-p.Done(); p.Crash() == nil {
		t.Fatal("no crash")
	}
}

func TestAProcessMayDieOfAStopOnlyBeforeItHasBegun(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	begun := must(rig.Start([]string{"/bin/sh", "-c", "echo started; exec sleep 1000"}, log, nil))
	for len(must(os.ReadFile(log))) == 0 {
		time.Sleep(time.Millisecond)
	}
	begun.Stop()
	if <-begun.Done(); begun.Crash() == nil {
		t.Error("a process that had begun died of the signal, and passed for stopped")
	}
	starting := must(rig.Start([]string{"/bin/sleep", "1000"}, log, nil))
	starting.Stop()
	<-starting.Done()
	check(t, starting.Crash())
}

func TestRunsShareAMachine(t *testing.T) {
	a, b := must(rig.NewScratch("")), must(rig.NewScratch(""))
	if a.Dir == b.Dir || must(a.Address()) == must(b.Address()) {
		t.Fatal("two runs share a directory or a port")
	}
	check(t, a.Close(), b.Close())
	if _, err := os.Stat(a.Dir); err == nil {
		t.Fatal("the directory is still there")
	}
}
