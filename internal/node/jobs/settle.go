package jobs

import (
	"context"
	"crypto/sha256"
	"sync"

	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
)

// What a transaction shows may be so in only one copy of the store. So every answer from it is first settled (rule 40):
// the parties witness that transaction, and the store is then seen to have all the marks that they have shown.

// settle begins that for every transaction so far, and calls then if it succeeds, even after the call has ended.
// Its function returns the result that it is given, or else why that may not be. It waits while the call lasts.
func (g *Gateway) settle(call context.Context, then func()) (give func(Result) Result) {
	ended := make(chan *Result, 1)
	go func() {
		failure := g.witness()
		if failure == nil {
			then()
		}
		ended <- failure
	}()
	wait := sync.OnceValue(func() *Result {
		select {
		case failure := <-ended:
			return failure
		case <-call.Done():
			return &unfinished
		}
	})
	return func(r Result) Result {
		if no := r.Refusal; no != nil && no.Code == service.Retry && !no.Unfinished || wait() == nil {
			return r
		}
		return *wait()
	}
}

func (g *Gateway) witness() *Result {
	ctx, cancel := context.WithTimeout(context.Background(), 2*answerWithin)
	defer cancel()
	found, err := g.store.Show(ctx)
	if err != nil {
		return new(unwitnessed(err))
	}
	verified := make(chan error, 1)
	select {
	case <-found:
	default:
		go func() { verified <- g.store.Verify(ctx, g.namespace) }()
		select {
		case <-found:
		case err = <-verified:
		}
	}
	if err != nil {
		return &Result{Refusal: storeFailed(err), FromStore: true}
	}
	return nil
}

// read returns some jobs' rows, which have yet to be settled.
func (g *Gateway) read(ctx context.Context, names ...string) ([]store.Row, *service.Refusal) {
	if err := g.store.Refresh(ctx); err != nil {
		return nil, unwitnessed(err).Refusal
	}
	reads := make([]store.Write, len(names))
	for i, name := range names {
		reads[i].Name = name
	}
	rows, err := g.store.Swap(ctx, g.namespace, reads)
	if err != nil {
		return nil, storeFailed(err)
	}
	return rows, nil
}

func unwitnessed(err error) Result {
	return Result{Refusal: refusalOf(err, "the parties have not yet witnessed the job store; send the job again")}
}

// verdict is what the answer to a sign or a cancel rests on. None of that ever changes.
type verdict struct {
	name, id, end string
	digest        [sha256.Size]byte
}

func verdictOn(name string, s *job.State) verdict {
	return verdict{name, s.ID, string(s.End), s.Digest}
}

// mostLate is about how many verdicts follow one before it is dropped.
const mostLate = 8192

// lateVerdicts took longer to settle than their calls had. Without them, every call to distant parties would be late.
type lateVerdicts struct {
	mu         sync.Mutex
	young, old map[verdict]bool
}

func (l *lateVerdicts) add(verdicts []verdict) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.young == nil || len(l.young) >= mostLate {
		l.young, l.old = map[verdict]bool{}, l.young
	}
	for _, v := range verdicts {
		l.young[v] = true
	}
}

func (l *lateVerdicts) has(v verdict) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.young[v] || l.old[v]
}
