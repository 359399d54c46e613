package jobs

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	// idPrefix begins the names of jobs' request IDs. The parties do not learn a job's own name.
	idPrefix = "job"
	// maxRounds lets a call replace a job's ID twice. A job that needs more goes on at its caller's pace.
	maxRounds = 5
	// otherCellPatience is how long a job keeps an ID that another cell is too busy to sign, or a cancel waits for a cell that is down.
	otherCellPatience = 2 * time.Second
)

var unfinished = refused(service.Retry, "the job is not finished yet; send it again")

// batch takes the jobs of one call through their steps together.
type batch struct {
	*Gateway
	goal    job.Goal
	tasks   []task
	storing atomic.Bool // it is waiting for the store

	mu      sync.Mutex
	results []Result // zero until a task has ended
}

type task struct {
	job.Worker
	*Request
	place int
	ended bool
	// allowed means that during this call, the parties have let the client use the key.
	allowed bool
	// barred is their final word against that, which the task gets once its name is bound.
	barred *service.Refusal
}

// run answers on time with what it has. The round that is then with the parties still has its
// replies stored, or a job whose every step is slow would never get further.
func (g *Gateway) run(arrived time.Time, goal job.Goal, requests []Request) []Result {
	b := &batch{Gateway: g, goal: goal, tasks: make([]task, len(requests)), results: make([]Result, len(requests))}
	for i := range requests {
		r := &requests[i]
		b.tasks[i] = task{Worker: job.NewWorker(goal, idPrefix, &r.Content), Request: r, place: i, allowed: goal == job.ToWithdraw}
	}
	ctx, finish := context.WithDeadline(context.Background(), arrived.Add(answerWithin))
	go func() {
		defer finish()
		b.makeIDs()
		b.screen(ctx)
		b.refresh(ctx)
		b.record(ctx)
		for round := 0; round < maxRounds && ctx.Err() == nil; round++ {
			b.ask()
			b.record(ctx)
		}
	}()
	<-ctx.Done()
	return b.resultsSoFar()
}

func (b *batch) resultsSoFar() []Result {
	late := unfinished
	if b.storing.Load() {
		late = Result{Refusal: storeFailed(context.DeadlineExceeded), FromStore: true}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	results := slices.Clone(b.results)
	for i := range results {
		if results[i].Outcome == "" && results[i].Refusal == nil {
			results[i] = late
		}
	}
	return results
}

// at lists the tasks that need one of some steps.
func (b *batch) at(steps ...job.Step) (tasks []*task) {
	for i := range b.tasks {
		if t := &b.tasks[i]; !t.ended && slices.Contains(steps, t.Step()) {
			tasks = append(tasks, t)
		}
	}
	return tasks
}

func (b *batch) end(t *task, result Result) {
	t.ended = true
	b.mu.Lock()
	defer b.mu.Unlock()
	b.results[t.place] = result
}

// screen ends the tasks if the client may not write. Otherwise all bind their names, even those that will be refused.
// The answer also serves those that the store then ends, since distant parties leave a call no time for a second question.
func (b *batch) screen(ctx context.Context) {
	tasks := b.at(job.Store)
	if len(tasks) == 0 || b.standing.good() {
		return
	}
	refusals, no := b.mayGive(ctx, tasks)
	for i, t := range tasks {
		switch {
		case no != nil:
			b.end(t, Result{Refusal: no})
		case refusals[i] == nil:
			t.allowed = true
		case refusals[i].Code != service.Retry:
			t.barred = refusals[i]
		}
	}
}

// refresh ends the tasks unless the store is about to be held to what the parties have lately witnessed.
func (b *batch) refresh(ctx context.Context) {
	if tasks := b.at(job.Store); len(tasks) > 0 {
		b.endUnwitnessed(tasks, b.store.Refresh(ctx))
	}
}

func (b *batch) endUnwitnessed(tasks []*task, err error) {
	if err != nil {
		for _, t := range tasks {
			b.end(t, unwitnessed(err))
		}
	}
}

// record takes each task as far as the store can, so that it has ended or needs the parties.
func (b *batch) record(ctx context.Context) {
	b.makeIDs()
	for tasks := b.at(job.Store); len(tasks) > 0; tasks = b.at(job.Store) {
		b.swap(ctx, tasks)
	}
}

func (b *batch) makeIDs() {
	tasks := b.at(job.MakeID)
	if len(tasks) == 0 {
		return
	}
	stamp, open := b.parties.Stamp()
	prefix := stamp.String() + "."
	now := time.Now()
	for _, t := range tasks {
		if open {
			t.TakeID(prefix + t.NewName(now))
		} else {
			b.end(t, refused(service.Retry, "too few parties are up; try again shortly"))
		}
	}
}

func (b *batch) swap(ctx context.Context, tasks []*task) {
	writes := make([]store.Write, len(tasks))
	for i, t := range tasks {
		was, next := t.Write()
		writes[i] = store.Write{Name: t.Name, Was: was, Next: store.Row{State: next, Key: t.Key, Path: t.Path}}
	}
	storing, cancel := context.WithTimeout(context.Background(), answerWithin)
	defer cancel()
	b.storing.Store(true)
	defer b.storing.Store(false)
	rows, err := b.store.Swap(storing, b.namespace, writes)
	if err != nil {
		failure := Result{Refusal: storeFailed(err), FromStore: true}
		for _, t := range tasks {
			b.end(t, failure)
		}
		return
	}
	b.storing.Store(false)
	var held []*task
	var results []Result
	var verdicts []verdict
	for i, t := range tasks {
		result, final := b.takeUp(t, &rows[i])
		switch {
		case t.barred != nil:
			b.end(t, Result{Refusal: t.barred})
		case !final:
		case needsSettling(result):
			held, results, verdicts = append(held, t), append(results, result), append(verdicts, verdictOn(t.Name, &rows[i].State))
		case t.allowed:
			b.end(t, result)
		default:
			held, results = append(held, t), append(results, result)
		}
	}
	b.release(ctx, held, results, b.settle(ctx, verdicts...))
}

// takeUp shows a task its row, and returns its result if that ends it.
func (b *batch) takeUp(t *task, row *store.Row) (_ Result, final bool) {
	if row.ID == "" { // it was pruned just now
		return unfinished, true
	}
	err := t.Stored(row.State)
	switch {
	case err != nil:
		return mismatched(err), true
	case t.Step() != job.Done:
		return Result{}, false
	case b.goal == job.ToSign:
		return signatureOf(t.State()), true
	}
	return outcomeOf(t.State()), true
}

// release gives those of the results, which have come from the store alone, that the parties let the client see.
func (b *batch) release(ctx context.Context, tasks []*task, results []Result, settle func() *Result) {
	if unasked := slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool { return t.allowed }); len(unasked) > 0 {
		refusals, _ := b.mayGive(ctx, unasked)
		for i, no := range refusals {
			if no != nil {
				b.end(unasked[i], Result{Refusal: no})
			}
		}
	}
	for i, t := range tasks {
		if t.ended {
			continue
		}
		if needsSettling(results[i]) && settle() != nil {
			results[i] = *settle()
		}
		b.end(t, results[i])
	}
}

// mayGive is consult for some tasks. A cancel goes past a freeze.
func (b *batch) mayGive(ctx context.Context, tasks []*task) (each []*service.Refusal, all *service.Refusal) {
	keys := make([]service.GetKey, len(tasks))
	for i, t := range tasks {
		keys[i] = service.GetKey{ID: t.Key, Path: t.Path}
	}
	found, all := b.consult(ctx, keys...)
	for _, f := range found {
		if b.goal == job.ToSign {
			f.Refusal = f.ToSign()
		}
		each = append(each, f.Refusal)
	}
	return each, all
}

// round waits for some calls.
type round struct{ sync.WaitGroup }

// Answer implements service.Caller.
func (r *round) Answer(*service.Call) { r.Done() }

// submit returns once the calls have their answers.
func (g *Gateway) submit(calls []*service.Call) {
	var answers round
	for _, call := range calls {
		call.Caller = &answers
	}
	answers.Add(len(calls))
	g.parties.Submit(calls)
	answers.Wait()
}

// ask has the parties sign or cancel each task's ID.
func (b *batch) ask() {
	tasks := b.at(job.Sign, job.Cancel)
	if len(tasks) == 0 {
		return
	}
	calls := make([]service.Call, len(tasks))
	sent := make([]*service.Call, 0, len(tasks))
	for i, t := range tasks {
		id, err := ident.ParseRequestID(t.ID())
		if err != nil {
			b.end(t, refused(service.Retry, "the job cannot go on: the store holds a damaged request ID for it"))
			continue
		}
		calls[i] = service.Call{ID: id, Key: t.Key, Path: t.Path, Message: t.Message, MessageHash: sha256.Sum256(t.Message)}
		if t.Step() == job.Cancel {
			calls[i].Op = service.Cancel
		}
		sent = append(sent, &calls[i])
	}
	asked, shown := time.Now(), b.show()
	b.submit(sent)
	for i, t := range tasks {
		if !t.ended {
			b.standing.note(asked, calls[i].Refusal)
			b.hear(t, &calls[i])
		}
	}
	if tasks = b.at(job.MakeID, job.Store); len(tasks) > 0 {
		b.endUnwitnessed(tasks, shown())
	}
}

// hear waits for no doubt to pass, since the store lets only one of a job's IDs give a signature.
func (b *batch) hear(t *task, call *service.Call) {
	switch no := call.Refusal; {
	case no == nil:
		t.allowed = t.allowed || call.Op == service.Sign // a cancel goes past a freeze
		t.Heard(job.HasSignature, call.Signature[:])
	case no.Code == service.NeverSigned:
		t.Heard(job.HasNone, nil)
	case no.Code == service.OutcomeUnknown:
		t.Heard(job.Forgotten, nil)
	// Only the store says that a job is cancelled or in conflict. Whoever spoils its ID costs it just that ID.
	case no.InDoubt, no.Code == service.Cancelled, no.Code == service.Conflict, no.Code == service.Retry && b.stranded(t, call):
		t.Heard(job.InDoubt, nil)
	default:
		b.end(t, Result{Refusal: no, FromParties: true})
	}
}

// stranded reports whether a job should leave a cell that has said retry, for the one that this gateway uses.
// A cancel that gives up can no longer be never_signed, so it outwaits a short outage.
func (b *batch) stranded(t *task, call *service.Call) bool {
	cell := call.ID.Stamp.Cell
	if stamp, open := b.parties.Stamp(); !open || stamp.Cell == cell {
		return false
	}
	if !t.Withdrawing() {
		return b.parties.Outage(cell) > 0 || t.Age(time.Now()) > otherCellPatience
	}
	return b.parties.Outage(cell) > otherCellPatience
}
