package jobs

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
)

// A signature is stored only after the parties have witnessed its ID, so whoever finds one may give it. That a job is
// cancelled, is bound to another message or does not exist may be so in only one copy of the store. So such an answer is
// first settled: the parties witness the transaction that showed it, and one more sees that the store has all their marks.

// settledFor is how long a verdict waits for the call that is sent in place of a late one.
const settledFor = 10 * time.Second

// verdict is what such an answer rests on.
type verdict struct {
	name, id, end string
	digest        [sha256.Size]byte
}

func verdictOn(name string, s *job.State) verdict {
	return verdict{name, s.ID, string(s.End), s.Digest}
}

func needsSettling(r Result) bool {
	if r.Refusal != nil {
		return r.Refusal.Code != service.Retry
	}
	return r.Outcome != job.Signed
}

// show has the parties witness the store, and returns a function that waits for that.
func (g *Gateway) show() func() error {
	shown := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), answerWithin)
		defer cancel()
		shown <- g.store.Show(ctx)
	}()
	return sync.OnceValue(func() error { return <-shown })
}

// settle begins to settle some verdicts. Its function waits while the call lasts, and returns nil if they may be given.
func (g *Gateway) settle(call context.Context, verdicts ...verdict) func() *Result {
	if !slices.ContainsFunc(verdicts, func(v verdict) bool { _, settled := g.settled.Load(v); return !settled }) {
		return func() *Result { return nil }
	}
	settled := make(chan *Result, 1)
	go func() {
		failure := g.check(verdicts[0].name)
		for _, v := range verdicts {
			if failure == nil && call.Err() != nil && v.id != "" { // or with distant parties, every call would be late
				g.settled.Store(v, nil)
				time.AfterFunc(settledFor, func() { g.settled.Delete(v) })
			}
		}
		settled <- failure
	}()
	return sync.OnceValue(func() *Result {
		select {
		case failure := <-settled:
			return failure
		case <-call.Done():
			return &unfinished
		}
	})
}

func (g *Gateway) check(anyName string) *Result {
	if err := g.show()(); err != nil {
		return new(unwitnessed(err))
	}
	ctx, cancel := context.WithTimeout(context.Background(), answerWithin)
	defer cancel()
	if _, err := g.store.Swap(ctx, g.namespace, []store.Write{{Name: anyName}}); err != nil {
		return &Result{Refusal: storeFailed(err), FromStore: true}
	}
	return nil
}

func unwitnessed(err error) Result {
	if no, ok := errors.AsType[*service.Refusal](err); ok {
		return Result{Refusal: no}
	}
	return refused(service.Retry, "the parties have not yet witnessed the job store; send the job again")
}
