package main

import (
	"cmp"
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
// The jobs that keep real time are one queue and the others a second. Each queue has all the cores.
func (r *runner) run(ctx context.Context, jobs []*job) (passed bool) {
	failedBefore := len(r.failures())
	queues := map[bool][]*job{}
	for _, j := range jobs {
		queues[j.realTime] = append(queues[j.realTime], j)
	}
	// Narrow jobs would keep a wide one waiting until the end.
	slices.SortStableFunc(queues[true], func(a, b *job) int { return cmp.Compare(b.cores, a.cores) })
	var both sync.WaitGroup
	both.Go(func() { r.runQueue(ctx, queues[true], r.cores) })
	both.Go(func() { r.runQueue(ctx, queues[false], slices.Repeat(r.cores, 2)[:overbooked(len(r.cores))]) })
	both.Wait()
	return len(r.failures()) == failedBefore
}

// overbooked is how many cores the second queue hands out, since its jobs seldom keep all of theirs busy.
func overbooked(cores int) int { return cores + cores/2 }

// runQueue always starts the first job for which enough cores are free, so give the longest first.
func (r *runner) runQueue(ctx context.Context, queue []*job, cores []int) {
	needs := func(j *job) int { return min(j.cores, len(cores)) }
	free := slices.Clone(cores)
	freed := make(chan []int, len(queue))
	var running sync.WaitGroup
	for len(queue) > 0 {
		next := slices.IndexFunc(queue, func(j *job) bool { return needs(j) <= len(free) })
		if next < 0 {
			free = append(free, <-freed...)
			continue
		}
		j := queue[next]
		queue = slices.Delete(queue, next, next+1)
		held := free[:needs(j)]
		free = free[len(held):]
		running.Go(func() {
			r.runOne(ctx, j, held)
			freed <- held
		})
	}
	running.Wait()
}

var notInFileName = regexp.MustCompile(`[^\w.-]+`)

func (r *runner) runOne(ctx context.Context, j *job, cores []int) {
	limit := hangLimit * time.Duration(max(fullSize/len(r.cores), 1))
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("it had not ended after %v", limit))
	defer cancel()
	o := j.run(ctx, cores, filepath.Join(r.logs, notInFileName.ReplaceAllString(j.name, "_")+".log"))
	o.ended = time.Since(r.start)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outcomes = append(r.outcomes, o)
	r.report(o)
}
