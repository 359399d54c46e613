package withhold

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/rig"
)

const (
	step      = 500 * time.Microsecond
	listEvery = 250 * time.Millisecond
)

// Result is what a command went through.
type Result struct {
	Status int // of its exit, or -1 after a signal
	Stalls int
	Share  float64 // of its threads' time, as it turned out
}

// thread is traced only during a stall, so that its signals take their usual way.
type thread struct {
	from, until     time.Time // its stall, which may be yet to come
	seized, stopped bool
	signal          syscall.Signal // that it was about to take
}

type host struct {
	share   float64
	longest time.Duration
	random  *rand.Rand
	threads map[int]*thread

	stalls         int
	withheld, kept time.Duration
}

// Run returns when the command ends. It reaps any other child of this process too.
func Run(ctx context.Context, argv []string, share float64, longest time.Duration) (Result, error) {
	runtime.LockOSThread() // a tracer is one thread
	defer runtime.UnlockOSThread()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := cmd.Start(); err != nil {
		return Result{}, err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(syscall.SIGTERM) })()
	defer rig.Favour()()
	ctx, end := context.WithCancel(context.Background())
	defer end()
	var listed atomic.Pointer[[]int]
	go func() {
		for ; ctx.Err() == nil; time.Sleep(listEvery) {
			listed.Store(new(descendants(cmd.Process.Pid)))
		}
	}()
	h := &host{share: share, longest: longest, random: rand.New(rand.NewPCG(1, 1)), threads: map[int]*thread{}}
	for then := time.Now(); ; rig.Sleep(step) {
		now := time.Now()
		if ids := listed.Swap(nil); ids != nil {
			h.adopt(*ids, now)
		}
		if status, ended := h.reap(cmd.Process.Pid); ended {
			return Result{status, h.stalls, h.withheld.Seconds() / max(h.withheld+h.kept, 1).Seconds()}, nil
		}
		if err := h.turn(now, now.Sub(then)); err != nil {
			return Result{}, errors.Join(err, cmd.Process.Signal(syscall.SIGTERM))
		}
		then = now
	}
}

// descendants lists the threads of a process and of all below it.
func descendants(pid int) (ids []int) {
	tasks, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // empty if it has ended
	for _, task := range tasks {
		id, _ := strconv.Atoi(task.Name())
		ids = append(ids, id)
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, id))
		for child := range strings.FieldsSeq(string(children)) {
			number, _ := strconv.Atoi(child)
			ids = append(ids, descendants(number)...)
		}
	}
	return ids
}

// adopt forgets the threads that are not listed, so that no stranger is stalled under a number that one had.
func (h *host) adopt(ids []int, now time.Time) {
	known := h.threads
	h.threads = map[int]*thread{}
	for id, t := range known {
		if t.seized {
			h.threads[id] = t
		}
	}
	for _, id := range ids {
		if h.threads[id] = known[id]; known[id] == nil {
			h.threads[id] = h.next(now)
		}
	}
}

func (h *host) next(now time.Time) *thread {
	run, stall := workload.NextStall(h.random, h.share, h.longest)
	return &thread{from: now.Add(run), until: now.Add(run + stall)}
}

// reap takes the news of threads that have stopped or ended.
func (h *host) reap(command int) (status int, ended bool) {
	for {
		var news unix.WaitStatus
		switch id, _ := unix.Wait4(-1, &news, unix.WNOHANG|unix.WALL, nil); {
		case id <= 0:
			return 0, false
		case !news.Exited() && !news.Signaled():
			t := &thread{seized: true, stopped: true}
			if known := h.threads[id]; known != nil { // a thread that starts a program takes its leader's number
				t.until = known.until
			}
			if news>>16 == 0 {
				t.signal = news.StopSignal()
			}
			h.threads[id] = t
		case id == command:
			return news.ExitStatus(), true
		default:
			delete(h.threads, id)
		}
	}
}

// turn begins and ends the stalls that are due. A thread that waits for a disk stops only afterwards.
func (h *host) turn(now time.Time, passed time.Duration) error {
	for id, t := range h.threads {
		if t.seized {
			h.withheld += passed
		} else {
			h.kept += passed
		}
		switch {
		case t.stopped && now.After(t.until):
			if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(id), 0, uintptr(t.signal), 0, 0); errno == 0 { // or it was killed
				h.threads[id] = h.next(now)
			}
		case !t.seized && now.After(t.from):
			err := unix.PtraceSeize(id)
			if errors.Is(err, unix.EPERM) && os.Geteuid() != 0 {
				return fmt.Errorf("stalling a node's threads needs root: %w", err)
			}
			if t.seized = err == nil; !t.seized { // it has ended
				delete(h.threads, id)
				continue
			}
			h.stalls++
			_ = unix.PtraceInterrupt(id) // if it has ended, reap learns of it
		}
	}
	return nil
}
