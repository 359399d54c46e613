package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// hangLimit is how long a job may take on fullSize cores, before it counts as hung.
// It gets longer in proportion on a machine with fewer.
const (
	hangLimit = 40 * time.Minute
	fullSize  = 32
)

// runner shares the machine among jobs, and keeps their outcomes.
type runner struct {
	out   io.Writer
	logs  string
	cores []int
	start time.Time

	mu       sync.Mutex // also keeps each report in one piece
	outcomes []outcome
}

func newRunner(out io.Writer) (*runner, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	r := &runner{out: out, start: time.Now()}
	for core := 0; len(r.cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			r.cores = append(r.cores, core)
		}
	}
	var err error
	r.logs, err = os.MkdirTemp("", "oncesig-gate-")
	return r, err
}

// run runs every job, whether or not others fail, and reports whether all passed.
// The jobs that keep real time are one queue and the others a second. Each queue has
// all the cores, and starts its jobs in the order given, so give the longest first.
func (r *runner) run(ctx context.Context, jobs []*job) (passed bool) {
	failedBefore := len(r.failures())
	var running sync.WaitGroup
	// The second queue books half the cores twice, since its jobs seldom keep all of theirs busy.
	queues := map[bool]pool{true: newPool(r.cores), false: newPool(slices.Concat(r.cores, r.cores[:len(r.cores)/2]))}
	for realTime, free := range queues {
		running.Go(func() {
			for _, j := range jobs {
				if j.realTime != realTime {
					continue
				}
				cores := free.take(j.cores)
				running.Go(func() {
					r.runOne(ctx, j, cores)
					free.give(cores)
				})
			}
		})
	}
	running.Wait()
	return len(r.failures()) == failedBefore
}

var notInFileName = regexp.MustCompile(`[^\w.-]+`)

func (r *runner) runOne(ctx context.Context, j *job, cores []int) {
	limit := hangLimit * time.Duration(max(fullSize/len(r.cores), 1))
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("it had not ended after %v", limit))
	defer cancel()
	o := j.run(ctx, cores, filepath.Join(r.logs, notInFileName.ReplaceAllString(j.name, "_")+".log"))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outcomes = append(r.outcomes, o)
	r.report(o)
}

// pool is the cores that no job of one queue holds. Only one goroutine may take.
type pool chan int

func newPool(cores []int) pool {
	p := make(pool, len(cores))
	p.give(cores)
	return p
}

// take waits for that many cores, or for all that there are.
func (p pool) take(count int) []int {
	cores := make([]int, min(count, cap(p)))
	for i := range cores {
		cores[i] = <-p
	}
	return cores
}

func (p pool) give(cores []int) {
	for _, core := range cores {
		p <- core
	}
}
