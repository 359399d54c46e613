package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// job is some commands that run in turn, and must all succeed.
type job struct {
	name     string
	commands [][]string
	dir      string
	env      []string
	// cores is how many the job can keep busy. It gets fewer on a machine that has fewer.
	// With none, it waits for no other job, and may use all.
	cores int
	// threads is its GOMAXPROCS, if it keeps no real time and that is not its cores.
	threads int
	// realTime means that its verdict could change if it had to wait for a core.
	realTime bool
	// realDisk means that it keeps real time, and yet must write to the machine's disk.
	realDisk bool
	// online means that it may fetch packages, and so stays in the machine's network.
	online bool
	// tests means that it runs Go tests verbosely, and must report at least one.
	tests bool
}

func shell(script string) [][]string { return [][]string{{"bash", "-euo", "pipefail", "-c", script}} }

// outcome is how a job ended.
type outcome struct {
	*job
	err       error
	log       string
	wall, cpu time.Duration
	ended     time.Duration // since the gate began
	// verdicts has a line for each top-level test, such as "PASS: TestSeeds".
	verdicts []string
}

var verdictLine = regexp.MustCompile(`(?m)^--- ((?:PASS|FAIL|SKIP): \S+)`)

// run ends the job if ctx ends. Its output goes to the file log.
func (j *job) run(ctx context.Context, cores []int, log string) outcome {
	o := outcome{job: j, log: log}
	file, err := os.Create(log)
	if err != nil {
		o.err = err
		return o
	}
	defer file.Close()
	start := time.Now()
	for _, command := range j.commands {
		cmd := j.confine(ctx, command, cores)
		cmd.Env = append(cmd.Env, "ONCESIG_TEST_LOGS="+strings.TrimSuffix(log, ".log"))
		cmd.Stdout = file
		cmd.Stderr = file
		o.err = cmd.Run()
		if cmd.ProcessState != nil {
			o.cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
			_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // what it left running, if anything
		}
		if o.err != nil {
			o.err = errors.Join(o.err, context.Cause(ctx))
			break
		}
	}
	o.wall = time.Since(start)
	if j.tests {
		o.err = errors.Join(o.err, o.readVerdicts())
	}
	return o
}

// isolated runs a command in a network of its own. It ends as the command did.
var isolated = []string{"unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "-"}

// inMemory gives a command a temporary directory in memory, since one job's writes make
// another's syncs take seconds on a shared disk. If it fails, what it left there is kept.
var inMemory = []string{"unshare", "--mount", "sh", "-c", `
	export TMPDIR=$(mktemp -d)
	trap 'umount --lazy $TMPDIR; rmdir $TMPDIR' EXIT
	mount -t tmpfs tmpfs $TMPDIR || exit
	"$@" && exit
	status=$?
	cp -a $TMPDIR/. "$ONCESIG_TEST_LOGS"
	exit $status`, "-"}

// confine gives a command the job's cores or priority, its network and its disk.
func (j *job) confine(ctx context.Context, command []string, cores []int) *exec.Cmd {
	env := j.env
	if j.realTime && !j.realDisk {
		command = slices.Concat(inMemory, command)
	}
	if !j.online {
		command = slices.Concat(isolated, command)
	}
	switch {
	case j.realTime:
		var list []string
		for _, core := range cores {
			list = append(list, strconv.Itoa(core))
		}
		command = slices.Concat([]string{"taskset", "--cpu-list", strings.Join(list, ",")}, command)
	case j.cores > 0:
		// Unlike with nice, a thread that wakes takes such a core at once, as if it were idle.
		command = slices.Concat([]string{"chrt", "--idle", "0"}, command)
		env = slices.Concat(env, []string{fmt.Sprint("GOMAXPROCS=", cmp.Or(j.threads, len(cores)))})
	}
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir = j.dir
	cmd.Env = append(cmd.Environ(), env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// On SIGQUIT a Go program prints where it hangs.
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGQUIT) }
	cmd.WaitDelay = 5 * time.Second
	return cmd
}

func (o *outcome) readVerdicts() error {
	text, err := os.ReadFile(o.log)
	if err != nil {
		return err
	}
	for _, line := range verdictLine.FindAllSubmatch(text, -1) {
		o.verdicts = append(o.verdicts, string(line[1]))
	}
	if o.verdicts == nil {
		return errors.New("no test ran")
	}
	return nil
}
