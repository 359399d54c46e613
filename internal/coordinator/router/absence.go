package router

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// To say that a key does not exist, a party needs word from its twins in the two lowest cells, and has no link to
// any other party there (rule 29). Both cells may have t parties up while fewer than t operators have both. Only a
// coordinator can then carry that word: t parties of the second cell say that the first still makes keys, and
// t of the first that they have no such key. Both answers are newer than the question (rule 31).

const (
	// askAgainWithin counts from the start of the call, so that a refusal is no later than any other.
	askAgainWithin = time.Second

	absentFor    = 10 * time.Second
	maxAbsent    = 4096
	checksAtOnce = 4
)

// askBoth returns an approval with the second cell's fresh word, for a question to the first.
func (v *view) askBoth(ctx context.Context, a service.Approval) (_ service.Approval, backed bool) {
	if !v.bothReady() || ctx.Err() != nil {
		return a, false
	}
	a.Backer = v.second.number
	return a, v.second.keys.Backs(ctx, v.maker.number)
}

func (v *view) bothReady() bool {
	return v.second != nil && v.second.machine.Ready() && v.maker.machine.Ready()
}

// read puts a question about keys to the best cell. If that cannot tell, it asks the two lowest together.
// unsettled, unless it is nil, reports whether part of an answer is retry.
func read[Request, Result any](ctx context.Context, v *view, ask func(service.Keys, context.Context, Request, service.Approval) (Result, error),
	r Request, a service.Approval, unsettled func(Result) bool,
) (Result, error) {
	began := time.Now()
	result, err := ask(cmp.Or(v.serving(), v.stamps[0]).keys, ctx, r, a)
	if !isRetry(err) && (unsettled == nil || !unsettled(result)) {
		return result, err
	}
	ctx, cancel := context.WithDeadline(ctx, began.Add(askAgainWithin))
	defer cancel()
	a, backed := v.askBoth(ctx, a)
	if !backed {
		return result, err
	}
	again, againErr := ask(v.maker.keys, ctx, r, a)
	if isRetry(againErr) {
		return result, err
	}
	return again, againErr
}

func anyRetry(found []service.Finding) bool {
	return slices.ContainsFunc(found, func(f service.Finding) bool { return f.Refusal != nil && f.Refusal.Code == service.Retry })
}

// absences is the keys that the two lowest cells have lately shown not to exist, for requests to sign.
// No client can know a key's ID before the key exists, so that word stays true.
type absences struct {
	mu       sync.Mutex
	until    map[ident.Key]time.Time
	checking map[ident.Key]bool
}

// absent reports whether a key is known not to exist. If not, it finds out for when the request is judged again.
// It is called in a cell's step, and does not wait.
func (r *Router) absent(key ident.Key) bool {
	v, x := r.view.Load(), &r.absences
	x.mu.Lock()
	defer x.mu.Unlock()
	if time.Now().Before(x.until[key]) {
		return true
	}
	if v.bothReady() && !x.checking[key] && len(x.checking) < checksAtOnce {
		x.checking[key] = true
		go x.check(v, key)
	}
	return false
}

func (x *absences) check(v *view, key ident.Key) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*askAgainWithin)
	defer cancel()
	a, backed := v.askBoth(ctx, service.Approval{Unproven: true})
	absent := backed && v.maker.keys.NoKey(ctx, key, a)

	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.checking, key)
	if len(x.until) >= maxAbsent {
		clear(x.until)
	}
	if absent {
		x.until[key] = time.Now().Add(absentFor)
	}
}
