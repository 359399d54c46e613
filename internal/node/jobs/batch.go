package jobs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
)

const (
	// idPrefix begins the names of jobs' request IDs. The parties do not learn a job's own name, but for a hash of one that has an approval.
	idPrefix = approval.JobPrefix
	// maxRounds lets a call replace a job's ID twice. A job that needs more goes on at its caller's pace.
	maxRounds = 5
	// otherCellPatience is how long a job keeps an ID that another cell is too busy to sign, or a cancel waits for a cell that is down.
	otherCellPatience = 2 * time.Second
	// stragglers is how long the jobs that the parties have answered wait for the others of their batch.
	stragglers = 2 * time.Millisecond

	otherEpoch = "; this approval is of another cluster or epoch, so give the approver the latest manifest, and ask it again"
)

var noStamp = refused(service.Retry, "too few parties are up; try again shortly")

// batch takes some of an order's jobs through their steps together, on one goroutine. Those that would hold the others up go on in another.
type batch struct {
	*Gateway
	*order
	tasks  []*task // that have yet to give back their room
	rounds int     // with the parties, so far
}

func (g *Gateway) begin(o *order) {
	go func() {
		b := &batch{Gateway: g, order: o, tasks: make([]*task, len(o.tasks))}
		for i := range o.tasks {
			t := &o.tasks[i]
			b.tasks[i], t.Worker, t.allowed = t, job.NewWorker(o.goal, idPrefix, &t.Content), o.goal == job.ToWithdraw
		}
		b.makeIDs()
		b.screen(b.ctx)
		b.refresh(b.ctx)
		b.goOn()
	}()
}

// goOn ends the batch's tasks, or has them split off.
func (b *batch) goOn() {
	for b.record(); b.rounds < maxRounds && b.ctx.Err() == nil && len(b.at(job.Sign, job.Cancel)) > 0; b.record() {
		b.rounds++
		b.witnessIDs()
		b.ask()
	}
	b.close()
}

func (b *batch) close() {
	for _, t := range b.tasks {
		b.answer(t, unfinished)
	}
	b.giveBackRoom()
}

func (b *batch) giveBackRoom() {
	if b.goal == job.ToSign && len(b.tasks) > 0 {
		b.window.leave(len(b.tasks))
	}
}

// took tells the window how long some tasks have taken, which are at a stage.
func (b *batch) took(tasks []*task, stage service.Stage) {
	if b.goal == job.ToSign {
		b.window.took(b.admitted, tasks[0].watch.lap(time.Now(), nil, stage), len(tasks))
	}
}

// split moves some tasks, which are in the batch's order, to a batch of their own.
func (b *batch) split(tasks []*task) *batch {
	left := tasks
	b.tasks = slices.DeleteFunc(b.tasks, func(t *task) bool {
		goes := len(left) > 0 && left[0] == t
		if goes {
			left = left[1:]
		}
		return goes
	})
	return &batch{Gateway: b.Gateway, order: b.order, tasks: tasks, rounds: b.rounds}
}

// at lists the tasks that need one of some steps.
func (b *batch) at(steps ...job.Step) (tasks []*task) {
	for i, t := range b.tasks {
		if !t.ended && slices.Contains(steps, t.Step()) {
			tasks = append(slices.Grow(tasks, len(b.tasks)-i), t)
		}
	}
	return tasks
}

func (b *batch) end(t *task, result Result) {
	t.ended = true
	b.answer(t, result)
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
		enter(service.Witnessing, tasks...)
		if err := b.store.Refresh(ctx); err != nil {
			for _, t := range tasks {
				b.end(t, unwitnessed(err))
			}
		}
	}
}

// record takes each task as far as the store can, so that it has ended or needs the parties.
func (b *batch) record() {
	b.makeIDs()
	for tasks := b.writers(); len(tasks) > 0; tasks = b.writers() {
		b.swap(tasks)
	}
}

// writers lists the tasks that need the store. None writes never_signed for a job that
// may have an approval, since that holds under IDs which the store never sees (rule 28).
func (b *batch) writers() []*task {
	denying := slices.DeleteFunc(b.at(job.Store), func(t *task) bool { return !t.Denying() })
	var words []service.Finding
	switch {
	case len(denying) == 0:
	case b.goal == job.ToWithdraw:
		words = []service.Finding{*denying[0].word}
	default: // a call to sign is finishing others' cancels, and may have been answered
		asking, cancel := context.WithTimeout(context.Background(), answerWithin)
		defer cancel()
		words, _ = b.consult(asking, keysOf(denying)...)
	}
	for i, word := range words {
		if word.Refusal != nil {
			b.end(denying[i], Result{Refusal: word.Refusal})
		} else if word.Supervised {
			denying[i].Withdraw()
		}
	}
	return b.at(job.Store)
}

// makeIDs may have no stamp. A job's first write is then only a read, since one that has ended needs none.
func (b *batch) makeIDs() {
	tasks := b.at(job.MakeID)
	if len(tasks) == 0 {
		return
	}
	stamp, open := b.parties.Stamp()
	prefix := stamp.String() + "."
	now := time.Now()
	for _, t := range tasks {
		switch {
		case open:
			t.TakeID(prefix + t.NewName(now) + t.Approval.Mark)
		case t.row == nil:
			t.TakeID("")
		default:
			b.end(t, noStamp)
		}
	}
}

func (b *batch) swap(tasks []*task) {
	writes := make([]store.Write, len(tasks))
	for i, t := range tasks {
		was, next := t.Write()
		writes[i] = store.Write{Name: t.Name, Was: was, Next: store.Row{State: next, Key: t.Key, Path: t.Path}}
		writes[i].Follow(t.row)
	}
	stage := service.Storing
	if b.rounds == 0 {
		stage = service.Binding
	}
	enter(stage, tasks...)
	storing, cancel := context.WithTimeout(context.Background(), answerWithin)
	defer cancel()
	rows, err := b.store.Swap(storing, b.namespace, writes)
	if storing.Err() != nil {
		b.took(tasks, stage)
	}
	if err != nil {
		failure := Result{Refusal: storeFailed(err), FromStore: true}
		for _, t := range tasks {
			b.end(t, failure)
		}
		return
	}
	enter(service.Witnessing, tasks...) // which all but cancels now wait for
	var held []*task
	var results []Result
	for i, t := range tasks {
		t.row = &rows[i]
		if result, final := b.takeUp(t, t.row); t.barred != nil {
			b.end(t, Result{Refusal: t.barred})
		} else if final {
			held, results = append(held, t), append(results, result)
		}
	}
	if len(held) > 0 {
		go b.split(held).release(results)
	}
}

// takeUp shows a task its row, and returns its result if that ends it.
func (b *batch) takeUp(t *task, row *store.Row) (_ Result, final bool) {
	if err := faultOf(row); err != nil {
		return mismatched(err), true
	}
	if row.ID == "" {
		return noStamp, true
	}
	err := t.Stored(row.State)
	switch {
	case err != nil:
		return mismatched(err), true
	case t.Step() == job.Sign && !strings.HasSuffix(t.ID(), t.Approval.Mark): // it was begun with no approval, which this ID cannot carry
		t.Heard(job.InDoubt, nil)
		return Result{}, false
	case t.Step() != job.Done:
		return Result{}, false
	case b.goal == job.ToSign:
		return signatureOf(t.State()), true
	}
	return outcomeOf(t.State()), true
}

// release gives the tasks' results, once they are settled and the parties let the client see them.
func (b *batch) release(results []Result) {
	verdicts := make([]verdict, len(b.tasks))
	for i, t := range b.tasks {
		verdicts[i] = verdictOn(t.Name, &t.row.State)
	}
	give := b.settle(b.ctx, func() {
		if errors.Is(b.ctx.Err(), context.DeadlineExceeded) {
			b.late.add(verdicts)
		}
	})
	if unasked := slices.DeleteFunc(slices.Clone(b.tasks), func(t *task) bool { return t.allowed }); len(unasked) > 0 {
		refusals, _ := b.mayGive(b.ctx, unasked)
		for i, no := range refusals {
			if no != nil {
				b.end(unasked[i], Result{Refusal: no})
			}
		}
	}
	for i, t := range b.tasks {
		if !t.ended && b.late.has(verdicts[i]) {
			b.end(t, results[i])
		}
	}
	for i, t := range b.tasks {
		if !t.ended {
			b.end(t, give(results[i]))
		}
	}
	if b.rounds == 1 {
		b.took(b.tasks, service.Replying)
	}
	b.giveBackRoom()
}

// mayGive is consult for some tasks. A cancel goes past a freeze.
func (b *batch) mayGive(ctx context.Context, tasks []*task) (each []*service.Refusal, all *service.Refusal) {
	enter(service.Asking, tasks...)
	defer enter(service.Witnessing, tasks...)
	found, all := b.consult(ctx, keysOf(tasks)...)
	for _, f := range found {
		if b.goal == job.ToSign {
			f.Refusal = f.ToSign()
		}
		each = append(each, f.Refusal)
	}
	return each, all
}

func keysOf(tasks []*task) []service.GetKey {
	keys := make([]service.GetKey, len(tasks))
	for i, t := range tasks {
		keys[i] = service.GetKey{ID: t.Key, Path: t.Path}
	}
	return keys
}

// witnessIDs ends the tasks that would sign, unless their rows are settled. Otherwise a copy of the store that lacks an ID could call its job never_signed.
func (b *batch) witnessIDs() {
	if tasks := b.at(job.Sign); len(tasks) > 0 {
		if failure := b.witness(); failure != nil {
			for _, t := range tasks {
				b.end(t, *failure)
			}
		}
	}
}

// round is some calls to the parties.
type round struct {
	news chan struct{} // has a token after the first answer that has not been taken, and after the last of all

	mu       sync.Mutex
	answered []*service.Call
	left     int
}

// Answer implements service.Caller.
func (r *round) Answer(call *service.Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answered = append(r.answered, call)
	if r.left--; len(r.answered) == 1 || r.left == 0 {
		select {
		case r.news <- struct{}{}:
		default:
		}
	}
}

// next waits for some answers, and returns them in the order of their Ref.
func (r *round) next() (calls []*service.Call, last bool) {
	<-r.news
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.left > 0 {
		r.mu.Unlock()
		select {
		case <-r.news:
		case <-time.After(stragglers):
		}
		r.mu.Lock()
	}
	calls, r.answered = r.answered, nil
	slices.SortFunc(calls, func(a, b *service.Call) int { return cmp.Compare(a.Ref, b.Ref) })
	return calls, r.left == 0
}

// ask has the parties sign or cancel each task's ID. It leaves the batch with those that were answered last.
func (b *batch) ask() {
	tasks := b.at(job.Sign, job.Cancel)
	calls := make([]service.Call, len(tasks))
	sent := make([]*service.Call, 0, len(tasks))
	r := &round{news: make(chan struct{}, 1), answered: make([]*service.Call, 0, len(tasks))}
	for i, t := range tasks {
		id, err := ident.ParseRequestID(t.ID())
		if err != nil {
			b.end(t, refused(service.Retry, "the job cannot go on: the store holds a damaged request ID for it"))
			continue
		}
		calls[i] = service.Call{ID: id, Key: t.Key, Path: t.Path, Message: t.Message, MessageHash: sha256.Sum256(t.Message), Limited: true, Caller: r, Ref: uint64(i)}
		if t.Step() == job.Cancel {
			calls[i].Op = service.Cancel
		} else {
			calls[i].Approval = t.Approval.In(id.Stamp.Cell)
		}
		sent = append(sent, &calls[i])
	}
	if r.left = len(sent); r.left == 0 {
		return
	}
	asked := time.Now()
	enter(service.Queued, tasks...)
	b.parties.Submit(sent)
	for {
		answered, last := r.next()
		heard, now := make([]*task, len(answered)), time.Now()
		for i, call := range answered {
			heard[i] = tasks[call.Ref]
			heard[i].watch.lap(now, &call.Times, service.Storing)
			b.standing.note(asked, call.Refusal)
		}
		if last {
			b.hearAll(heard, answered)
			return
		}
		ahead := b.split(heard)
		go func() {
			ahead.hearAll(heard, answered)
			ahead.goOn()
		}()
	}
}

// hearAll gives each task its call's answer. An earlier epoch may deny what the newest allows, as it does a client's new
// secret. So a job that is denied in another cell than this gateway's leaves it, if the parties now allow its key.
func (b *batch) hearAll(tasks []*task, calls []*service.Call) {
	var doubted []*task
	var denials []*service.Call
	for i, call := range calls {
		if call.Refusal != nil && call.Refusal.Code == service.Denied && b.elsewhere(call) {
			doubted, denials = append(doubted, tasks[i]), append(denials, call)
		} else {
			b.hear(tasks[i], call)
		}
	}
	if len(doubted) == 0 {
		return
	}
	asking, cancel := context.WithTimeout(context.Background(), answerWithin)
	defer cancel()
	refusals, _ := b.mayGive(asking, doubted)
	for i, t := range doubted {
		switch no := refusals[i]; {
		case no == nil:
			t.Heard(job.InDoubt, nil)
		case no.Code == service.Retry:
			b.end(t, Result{Refusal: no})
		default:
			b.hear(t, denials[i])
		}
	}
}

// elsewhere reports whether a call has gone to another cell than the one that this gateway uses.
func (b *batch) elsewhere(call *service.Call) bool {
	stamp, open := b.parties.Stamp()
	return open && stamp.Cell != call.ID.Stamp.Cell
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
	case no.OfKey && !b.stranded(t, call) && call.Op == service.Sign: // more rounds would only hold up its batch's reply
		b.end(t, Result{Refusal: &service.Refusal{Code: no.Code, Message: no.Message}, FromParties: true})
	// Only the store says that a job is cancelled or in conflict. Whoever spoils its ID costs it just that ID.
	case no.InDoubt, no.Code == service.Cancelled, no.Code == service.Conflict, no.Code == service.Retry && b.stranded(t, call):
		t.Heard(job.InDoubt, nil)
	case no.Code == service.Denied && call.Op == service.Sign && t.Approval.Mark != "" && call.Approval == nil:
		b.end(t, Result{Refusal: &service.Refusal{Code: no.Code, Message: no.Message + otherEpoch}, FromParties: true})
	default:
		if no.Overloaded {
			b.window.overloaded()
		}
		b.end(t, Result{Refusal: no, FromParties: true})
	}
}

// stranded reports whether a job should leave a cell that has said retry, for the one that this gateway uses.
// A cancel that gives up can no longer be never_signed, so it outwaits a short outage.
func (b *batch) stranded(t *task, call *service.Call) bool {
	cell := call.ID.Stamp.Cell
	if !b.elsewhere(call) {
		return false
	}
	if !t.Withdrawing() {
		return b.parties.Outage(cell) > 0 || t.Age(time.Now()) > otherCellPatience
	}
	return b.parties.Outage(cell) > otherCellPatience
}
