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
	// otherCellPatience is how long a job keeps an ID that another cell cannot serve.
	otherCellPatience = 2 * time.Second
	// slowScreen is a wait for the parties after which a call may have no time for a second question.
	slowScreen = 150 * time.Millisecond
)

var unfinished = refused(service.Retry, "the job is not finished yet; send it again")

// batch takes the jobs of one call through their steps together.
type batch struct {
	*Gateway
	goal    job.Goal
	tasks   []task
	storing atomic.Bool // it is waiting for the store
	// foreseen has the parties' word on every task's key, if that was asked for beside a slow screen.
	foreseen func() []*service.Refusal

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
}

func (t *task) signer() service.GetKey { return service.GetKey{ID: t.Key, Path: t.Path} }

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
		if b.record(ctx); b.foreseen != nil {
			go b.foretell(b.at(job.Sign))
		}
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
func (b *batch) screen(ctx context.Context) {
	tasks := b.at(job.Store)
	if len(tasks) == 0 || b.standing.good() {
		return
	}
	keys := make([]service.GetKey, len(b.tasks)+1) // the last is no key, so it is denied only to a client that may use none
	for i := range b.tasks {
		keys[i] = b.tasks[i].signer()
	}
	var answers []*service.Refusal
	answered := make(chan struct{})
	hedge := time.AfterFunc(slowScreen, func() {
		answers = b.mayGive(ctx, keys)
		close(answered)
	})
	refusals := b.mayRead(ctx, keys[:1]) // one usually does
	if !hedge.Stop() {
		b.foreseen = func() []*service.Refusal {
			<-answered
			return answers
		}
	}
	switch {
	case showsAUser(refusals[0]):
	case b.foreseen != nil:
		refusals = b.foreseen()
	default:
		refusals = b.mayRead(ctx, keys[1:])
	}
	if slices.ContainsFunc(refusals, showsAUser) {
		return
	}
	for _, t := range tasks {
		b.end(t, Result{Refusal: refusals[len(refusals)-1]})
	}
}

// foretell gives the tasks that the parties are about to refuse that answer, in case the call cannot wait for it.
func (b *batch) foretell(tasks []*task) {
	refusals := b.foreseen()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range tasks {
		no, result := refusals[t.place], &b.results[t.place]
		if no != nil && no.Code != service.Retry && result.Outcome == "" && result.Refusal == nil {
			result.Refusal = no
		}
	}
}

// showsAUser reports whether mayRead's answer is one that the parties give only to a client that may use some group.
func showsAUser(no *service.Refusal) bool { return no == nil || no.Code == service.UnknownKey }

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
	var held []heldResult
	for i, t := range tasks {
		result, final := b.takeUp(t, &rows[i])
		switch {
		case !final:
		case t.allowed:
			b.end(t, result)
		default:
			held = append(held, heldResult{t, result})
		}
	}
	b.release(ctx, held)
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

// heldResult has come from the store alone.
type heldResult struct {
	task   *task
	result Result
}

// release gives those of the results that the parties let the client see.
func (b *batch) release(ctx context.Context, held []heldResult) {
	if len(held) == 0 {
		return
	}
	keys := make([]service.GetKey, len(held))
	var refusals []*service.Refusal
	for i, h := range held {
		if keys[i] = h.task.signer(); b.foreseen != nil {
			refusals = append(refusals, b.foreseen()[h.task.place])
		}
	}
	if refusals == nil {
		refusals = b.mayGive(ctx, keys)
	}
	for i, no := range refusals {
		if no != nil {
			held[i].result = Result{Refusal: no}
		}
		b.end(held[i].task, held[i].result)
	}
}

func (b *batch) mayGive(ctx context.Context, keys []service.GetKey) []*service.Refusal {
	if b.goal == job.ToSign {
		return b.maySign(ctx, keys)
	}
	return b.mayRead(ctx, keys)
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
	asked := time.Now()
	b.submit(sent)
	for i, t := range tasks {
		if !t.ended {
			b.standing.note(asked, calls[i].Refusal)
			b.noteCell(&calls[i])
			b.hear(t, &calls[i])
		}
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

// noteCell repeats a cancel that has found its cell down until that answers, so that one outage does not count towards the next.
func (g *Gateway) noteCell(call *service.Call) {
	cell, since := call.ID.Stamp.Cell, time.Now()
	if !unserved(call) {
		g.unserved.Delete(cell)
		return
	}
	if call.Op != service.Cancel {
		return
	}
	if _, known := g.unserved.LoadOrStore(cell, since); known {
		return
	}
	cancel := service.Call{Op: call.Op, ID: call.ID, Key: call.Key, Path: call.Path, Message: call.Message, MessageHash: call.MessageHash}
	var repeat func()
	repeat = func() {
		if noted, _ := g.unserved.Load(cell); noted != since {
			return
		}
		again := cancel
		if g.submit([]*service.Call{&again}); unserved(&again) {
			time.AfterFunc(otherCellPatience, repeat)
		} else {
			g.unserved.CompareAndDelete(cell, since)
		}
	}
	time.AfterFunc(otherCellPatience/2, repeat)
}

func unserved(call *service.Call) bool {
	return call.Refusal != nil && call.Refusal.Code == service.Retry && !call.Refusal.InDoubt
}

// stranded reports whether a job has waited long enough for a cell that this gateway does not use, and that may be down.
// A cancel that gives up can no longer be never_signed, so one retry is not enough for that, however old the ID.
func (b *batch) stranded(t *task, call *service.Call) bool {
	if stamp, open := b.parties.Stamp(); !open || stamp.Cell == call.ID.Stamp.Cell {
		return false
	}
	if b.goal == job.ToSign {
		return t.Age(time.Now()) > otherCellPatience
	}
	since, unserved := b.unserved.Load(call.ID.Stamp.Cell)
	return unserved && time.Since(since.(time.Time)) > otherCellPatience
}
