package jobs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
)

var unfinished = refused(service.Retry, "the job is not finished yet; send it again")

// order is jobs that arrived together. Each is answered once: when it ends, or else when their time is up. The round that
// is then with the parties still has its replies stored, or a job whose every step is slow would never get further.
type order struct {
	goal    job.Goal
	arrived time.Time
	began   time.Time // its stages
	tasks   []task
	// admitted is set by the window, before the order begins.
	admitted admission

	ctx        context.Context // ends once all are answered
	finish     context.CancelFunc
	unanswered atomic.Int32
}

type task struct {
	job.Worker
	*Request
	tell     func(*task, Result)
	place    int // in its call
	answered atomic.Bool
	watch    stopwatch

	// The rest belongs to its batch.
	ended bool
	row   *store.Row // as the store last gave it
	// allowed means that during this call, the parties have let the client use the key.
	allowed bool
	// barred is their final word against that, which the task gets once its name is bound.
	barred *service.Refusal
}

// start begins the order's time, and takes it to the window. Cancels need no room there.
func (g *Gateway) start(o *order) {
	o.ctx, o.finish = context.WithDeadline(context.Background(), o.arrived.Add(answerWithin))
	o.began = time.Now()
	for i := range o.tasks {
		o.tasks[i].watch.stage, o.tasks[i].watch.since = service.Room, o.began
	}
	o.unanswered.Store(int32(len(o.tasks)))
	context.AfterFunc(o.ctx, o.answerLate)
	if o.goal == job.ToSign {
		g.window.enter(o)
	} else {
		g.begin(o)
	}
}

func (o *order) answer(t *task, result Result) {
	if t.answered.Swap(true) {
		return
	}
	result.Began, result.Times = o.began, t.watch.lap(time.Now(), nil, service.Replying)
	if t.tell(t, result); o.unanswered.Add(-1) == 0 {
		o.finish()
	}
}

func (o *order) answerLate() {
	for i := 0; i < len(o.tasks) && o.unanswered.Load() > 0; i++ {
		if t := &o.tasks[i]; t.watch.atStore() {
			o.answer(t, tooSlow)
		} else {
			o.answer(t, unfinished)
		}
	}
}

// run serves the jobs of one call.
func (g *Gateway) run(arrived time.Time, goal job.Goal, requests []Request) []Result {
	o, results := &order{goal: goal, arrived: arrived, tasks: make([]task, len(requests))}, make([]Result, len(requests))
	var answers sync.WaitGroup
	answers.Add(len(requests))
	tell := func(t *task, result Result) {
		results[t.place] = result
		answers.Done()
	}
	for i := range requests {
		o.tasks[i] = task{Request: &requests[i], tell: tell, place: i}
	}
	g.start(o)
	answers.Wait()
	return results
}

// Single is a call of one job, which has no goroutine of its own.
type Single interface {
	// Job is what the call asks for. Nobody may change that afterwards.
	Job() *Request
	// Answer is called once, from any goroutine, and must not wait.
	Answer(Result)
}

// singles is the calls that a burst of connections has brought so far.
type singles struct {
	mu      sync.Mutex
	arrived time.Time // the first
	calls   []Single
}

// Gather is Sign for a call that has just arrived, and cannot wait. It takes its steps along with the others
// of its burst. afterBurst must call a function once those have been gathered.
func (g *Gateway) Gather(call Single, afterBurst func(func())) {
	s := &g.singles
	s.mu.Lock()
	s.calls = append(s.calls, call)
	first := len(s.calls) == 1
	if first {
		s.arrived = time.Now()
	}
	s.mu.Unlock()
	if first {
		afterBurst(g.startSingles)
	}
}

func (g *Gateway) startSingles() {
	s := &g.singles
	s.mu.Lock()
	calls, arrived := s.calls, s.arrived
	s.calls = nil
	s.mu.Unlock()
	o := &order{goal: job.ToSign, arrived: arrived, tasks: make([]task, len(calls))}
	tell := func(t *task, result Result) { calls[t.place].Answer(result) }
	for i, call := range calls {
		o.tasks[i] = task{Request: call.Job(), tell: tell, place: i}
	}
	g.start(o)
}
