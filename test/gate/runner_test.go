package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func testRunner(t *testing.T) (*runner, *strings.Builder) {
	t.Setenv("TMPDIR", t.TempDir())
	out := new(strings.Builder)
	r, err := newRunner(out)
	if err != nil {
		t.Fatal(err)
	}
	return r, out
}

func TestEveryJobRunsAndAnyFailureFailsTheGate(t *testing.T) {
	r, out := testRunner(t)
	jobs := []*job{
		{name: "exits", commands: shell("echo the cause; exit 3"), realTime: true, cores: 1},
		{name: "first of two", commands: [][]string{{"false"}, {"true"}}, cores: 1},
		{name: "missing", commands: [][]string{{"no-such-program"}}},
		{name: "silent", commands: shell("echo PASS"), tests: true},
		{name: "sound", commands: shell("echo '--- PASS: TestOne (0s)'"), tests: true, realTime: true, cores: 1000},
	}
	for _, j := range jobs {
		j.online = true // these two need no root
		j.realDisk = true
	}
	if r.run(t.Context(), jobs) || r.finish() == nil {
		t.Error("it passed")
	}
	for _, want := range []string{"| the cause", "no test ran", "jobs: 1 passed, 4 failed"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, out)
		}
	}
	if tests, err := os.ReadFile(filepath.Join(r.logs, "tests.txt")); string(tests) != "sound\tPASS: TestOne\n" {
		t.Errorf("tests.txt has %q, %v", tests, err)
	}
}

func TestNoTwoRealTimeJobsShareACore(t *testing.T) {
	r, out := testRunner(t)
	// A job holds a directory named for its core, which fails if another holds it.
	script := `core=$(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status); [[ $core != *[,-]* ]]; mkdir $core; sleep 0.05; rmdir $core`
	dir := t.TempDir()
	var jobs []*job
	for i := range 3 * len(r.cores) {
		jobs = append(jobs, &job{name: fmt.Sprint(i), commands: shell(script), dir: dir, realTime: true, cores: 1, online: true, realDisk: true})
	}
	if !r.run(t.Context(), jobs) {
		t.Error(out)
	}
}

func TestAJobThatIsCutShortFails(t *testing.T) {
	started := filepath.Join(t.TempDir(), "started")
	ctx, cancel := context.WithCancelCause(t.Context())
	tooLong := errors.New("too long")
	go func() {
		for ctx.Err() == nil {
			if _, err := os.Stat(started); err == nil {
				cancel(tooLong)
			}
		}
	}()
	j := &job{commands: shell("trap 'exit 0' QUIT; touch " + started + "; while :; do sleep 0.01; done"), dir: t.TempDir(), online: true}
	if o := j.run(ctx, nil, filepath.Join(t.TempDir(), "log")); !errors.Is(o.err, tooLong) {
		t.Errorf("got %v", o.err)
	}
}

func TestARealTimeJobHasItsOwnNetworkAndLeavesItsFilesOnlyIfItFails(t *testing.T) {
	if _, err := exec.LookPath("ip"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and iproute2")
	}
	r, out := testRunner(t)
	network, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		t.Fatal(err)
	}
	script := fmt.Sprintf(`[[ $(readlink /proc/self/ns/net) != %q && $(stat -fc %%T $TMPDIR) == tmpfs ]]; touch $TMPDIR/record`, network)
	r.run(t.Context(), []*job{
		{name: "sound", commands: shell(script), realTime: true, cores: 1},
		{name: "broken", commands: shell(script + "; exit 1"), realTime: true, cores: 1},
	})
	kept, _ := filepath.Glob(filepath.Join(r.logs, "*", "record"))
	if failed := r.failures(); len(failed) != 1 || len(kept) != 1 || kept[0] != filepath.Join(r.logs, "broken", "record") {
		t.Errorf("it kept %q, and printed:\n%s", kept, out)
	}
}
