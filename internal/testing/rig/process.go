package rig

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Process is a running child. It dies with the harness.
type Process struct {
	cmd             *exec.Cmd
	done            chan struct{}
	killed, stopped atomic.Bool
	log             string
	logged          int64 // the log's size before the process began

	mu     sync.Mutex
	frozen bool
	stalls int // under way
}

// Start runs argv with its output appended to a log file. With a disk, the
// child's syncs go through that disk's watcher.
func Start(argv []string, logPath string, watched *Disk) (*Process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	before, err := log.Stat()
	if err != nil {
		return nil, err
	}
	p := &Process{cmd: exec.Command(argv[0], argv[1:]...), done: make(chan struct{}), log: logPath, logged: before.Size()}
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = log, log, childAttributes()
	started := make(chan error)
	go func() {
		// The child inherits this thread's sync filter, and is killed when this
		// thread ends. So the thread is never unlocked, and outlives the child.
		runtime.LockOSThread()
		disfavour()
		var err error
		if watched != nil {
			err = interceptSyncs(watched.syncing)
		}
		if err == nil {
			err = p.cmd.Start()
		}
		if started <- err; err == nil {
			_ = p.cmd.Wait() // Crash reports the status
			close(p.done)
		}
	}()
	return p, <-started
}

// PID is the process's ID.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Running reports whether the process has not ended.
func (p *Process) Running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Crash says how the process ended, if it did so by itself or failed to stop cleanly.
func (p *Process) Crash() error {
	if p.Running() || p.killed.Load() || p.stopped.Load() && (p.cmd.ProcessState.Success() || p.neverBegan()) {
		return nil
	}
	return errors.New(p.cmd.ProcessState.String())
}

// neverBegan reports whether SIGTERM ended the process before its first line of log.
// No program can catch a signal in its first moments.
func (p *Process) neverBegan() bool {
	status, _ := p.cmd.ProcessState.Sys().(syscall.WaitStatus)
	log, err := os.Stat(p.log)
	return status.Signal() == syscall.SIGTERM && err == nil && log.Size() == p.logged
}

// Signal does nothing if the process has ended.
func (p *Process) Signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

// Kill ends the process without warning, and does not wait.
func (p *Process) Kill() {
	if p.Running() {
		p.killed.Store(true)
		p.Signal(syscall.SIGKILL)
	}
}

// Stop asks the process to end, and does not wait.
func (p *Process) Stop() {
	if p.Running() {
		p.stopped.Store(true)
		p.Signal(syscall.SIGTERM)
	}
}

// Freeze stops the process, and does not wait.
func (p *Process) Freeze() { p.restrain(func() { p.frozen = true }) }

// Thaw undoes Freeze.
func (p *Process) Thaw() { p.restrain(func() { p.frozen = false }) }

// Stall gives the process no CPU for a time, and returns how long that really was. One that is frozen stays so.
func (p *Process) Stall(d time.Duration) time.Duration {
	p.restrain(func() { p.stalls++ })
	began := time.Now()
	Sleep(d)
	p.restrain(func() { p.stalls-- })
	return time.Since(began)
}

// restrain changes the reasons for which the process is stopped, and lets it run if none is left.
func (p *Process) restrain(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if change(); p.frozen || p.stalls > 0 {
		p.Signal(syscall.SIGSTOP)
	} else {
		p.Signal(syscall.SIGCONT)
	}
}

// AwaitFrozen returns once no thread of a frozen process can change a file.
func (p *Process) AwaitFrozen() {
	for p.Running() && !p.still() {
		time.Sleep(100 * time.Microsecond)
	}
}

func (p *Process) still() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", p.PID()))
	for _, thread := range threads {
		fields := statFields(filepath.Join(thread, "stat"))
		if len(fields) > 0 && !bytes.ContainsAny(fields[0], "TZX") && !inSync(thread) {
			return false
		}
	}
	return true
}

// statFields returns the fields of a stat file, from the state on.
func statFields(path string) [][]byte {
	stat, _ := os.ReadFile(path) // empty if the process is gone
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
}

// tick is the unit of CPU time in /proc.
const tick = 10 * time.Millisecond

// Usage is what a process has consumed so far.
type Usage struct {
	CPU      time.Duration
	Kernel   time.Duration // a part of CPU
	Switches int64         // of context, by all its threads
	Written  int64         // bytes that it has sent on their way to a disk
	RSS      int64         // bytes
	PeakRSS  int64
}

// Usage works after the process has ended, too.
func (p *Process) Usage() Usage {
	for ; p.Running(); time.Sleep(time.Millisecond) { // it may be ending, or this process may be out of descriptors
		if u, alive := UsageOf(p.PID()); alive && p.Running() {
			return u
		}
	}
	state := p.cmd.ProcessState
	const blockSize = 512
	total := state.SysUsage().(*syscall.Rusage)
	return Usage{
		CPU: state.UserTime() + state.SystemTime(), Kernel: state.SystemTime(),
		Switches: total.Nvcsw + total.Nivcsw, Written: total.Oublock * blockSize,
	}
}

// UsageOf reads a live process's usage from /proc.
func UsageOf(pid int) (u Usage, alive bool) {
	const userTime, systemTime = 11, 12
	fields := statFields(fmt.Sprintf("/proc/%d/stat", pid))
	if len(fields) <= systemTime {
		return u, false
	}
	u.CPU = time.Duration(number(fields[userTime])+number(fields[systemTime])) * tick
	u.Kernel = time.Duration(number(fields[systemTime])) * tick
	dir := fmt.Sprint("/proc/", pid)
	status, _ := os.ReadFile(dir + "/status")
	traffic, _ := os.ReadFile(dir + "/io")
	u.RSS, u.PeakRSS, u.Written = figure(status, "VmRSS:")<<10, figure(status, "VmHWM:")<<10, figure(traffic, "write_bytes:")
	threads, _ := filepath.Glob(dir + "/task/*/status")
	for _, path := range threads {
		thread, _ := os.ReadFile(path)
		u.Switches += figure(thread, "voluntary_ctxt_switches:") + figure(thread, "nonvoluntary_ctxt_switches:")
	}
	return u, true
}

// figure is the number that follows a label at the start of a line, or zero.
func figure(text []byte, label string) int64 {
	for line := range bytes.Lines(text) {
		if rest, found := bytes.CutPrefix(line, []byte(label)); found {
			return number(bytes.Fields(rest)[0])
		}
	}
	return 0
}

// CoreTimes is what has become of some cores' time. The rest was idle.
type CoreTimes struct {
	User, Kernel time.Duration
	Disk         time.Duration // idle, while some task waited for a disk
	Withheld     time.Duration // by a virtual machine's host
}

// Busy is the time in which anything ran.
func (c CoreTimes) Busy() time.Duration { return c.User + c.Kernel }

// ReadCoreTimes covers the cores that this process may use.
func ReadCoreTimes() CoreTimes {
	stat, _ := os.ReadFile("/proc/stat")
	return coreTimesOf(stat, mayUse)
}

func coreTimesOf(stat []byte, counts func(core int) bool) (c CoreTimes) {
	var idle time.Duration
	columns := []*time.Duration{&c.User, &c.User, &c.Kernel, &idle, &c.Disk, &c.Kernel, &c.Kernel, &c.Withheld}
	for row := range bytes.Lines(stat) {
		name, ticks, _ := bytes.Cut(row, []byte(" "))
		core, found := bytes.CutPrefix(name, []byte("cpu"))
		if !found || len(core) == 0 || !counts(int(number(core))) {
			continue
		}
		for i, field := range bytes.Fields(ticks) {
			if i < len(columns) { // the rest is guests' time, which User has too
				*columns[i] += time.Duration(number(field)) * tick
			}
		}
	}
	return c
}

// Confined is a command that runs only on the last few of the cores that this process may use, after it has skipped some.
func Confined(argv []string, skip, cores int) []string {
	const mostCores = 1024
	var list []string
	for core := mostCores - 1; core >= 0 && len(list) < skip+cores; core-- {
		if mayUse(core) {
			list = append(list, strconv.Itoa(core))
		}
	}
	return append([]string{"taskset", "--cpu-list", strings.Join(list[max(len(list)-cores, 0):], ",")}, argv...)
}

// SentBytes is what the busiest network device but loopback has sent.
func SentBytes() (most int64) {
	const sent = 8
	table, _ := os.ReadFile("/proc/net/dev")
	for row := range bytes.Lines(table) {
		name, counts, _ := bytes.Cut(bytes.TrimSpace(row), []byte(":"))
		if fields := bytes.Fields(counts); len(fields) > sent && string(name) != "lo" {
			most = max(most, number(fields[sent]))
		}
	}
	return most
}

func number(text []byte) int64 {
	n, _ := strconv.ParseInt(string(text), 10, 64) // zero if it is not a number
	return n
}

// Configured finds the processes that were started with --config, by the real
// path of that file.
func Configured() map[string]int {
	found := map[string]int{}
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, command := range commands {
		text, _ := os.ReadFile(command) // empty if the process is gone
		args := strings.Split(strings.Replace(string(text), "\x00--config=", "\x00--config\x00", 1), "\x00")
		at := slices.Index(args, "--config")
		if at < 0 || at+1 == len(args) {
			continue
		}
		dir, path := filepath.Dir(command), args[at+1]
		if !filepath.IsAbs(path) {
			cwd, _ := os.Readlink(filepath.Join(dir, "cwd"))
			path = filepath.Join(cwd, path)
		}
		// A wrapper such as timeout has the same arguments, after its own.
		if path, err := filepath.EvalSymlinks(path); err == nil && at == 2 {
			found[path] = int(number([]byte(filepath.Base(dir))))
		}
	}
	return found
}
