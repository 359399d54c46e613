package load

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/client"
)

// sdkLink is a whole SDK client on its default settings. It retries and fails
// over by itself, so it never breaks, and the harness sees only each call's outcome.
type sdkLink struct {
	sdk     *client.Client
	answers func([]client.Answer)
	latest  *atomic.Pointer[client.Stamp]
	ctx     context.Context
	end     context.CancelFunc
	done    chan struct{}
	calls   sync.WaitGroup
	open    atomic.Int64

	mu       sync.Mutex
	ended    []client.Answer
	draining bool
}

func (c *Client) sdkDialer() Dialer {
	var stamps sync.Map // by URL
	return func(ctx context.Context, to Coordinator, answers func([]client.Answer)) (Link, error) {
		sdk, err := client.New(client.Config{Access: c.Access, Coordinators: append([]string{to.URL}, to.Others...)})
		if err != nil {
			return nil, err
		}
		l := &sdkLink{sdk: sdk, answers: answers, done: make(chan struct{})}
		found, _ := stamps.LoadOrStore(to.URL, new(atomic.Pointer[client.Stamp]))
		l.latest, _ = found.(*atomic.Pointer[client.Stamp])
		if err := l.refresh(ctx); err != nil {
			sdk.Close()
			return nil, err
		}
		if l.ctx, l.end = context.WithCancel(context.Background()); !to.Session {
			l.calls.Go(l.watch)
		}
		return l, nil
	}
}

func (l *sdkLink) refresh(ctx context.Context) error {
	id, err := l.sdk.NewRequestID(ctx, "stamp")
	if err == nil {
		l.latest.Store(new(client.Stamp(strings.TrimSuffix(string(id), ".stamp"))))
	}
	return err
}

func (l *sdkLink) watch() {
	for ; l.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		_ = l.refresh(l.ctx) // the last stamp serves until there is a new one
	}
}

func (l *sdkLink) Stamp() client.Stamp   { return *l.latest.Load() }
func (l *sdkLink) Done() <-chan struct{} { return l.done }

// Close must follow the last Send.
func (l *sdkLink) Close() {
	l.end()
	l.calls.Wait()
	l.sdk.Close()
	close(l.done)
}

func (l *sdkLink) Send(r client.Request) error {
	if l.open.Load() > backlog {
		return errBacklog
	}
	l.open.Add(1)
	l.calls.Go(func() {
		defer l.open.Add(-1)
		var signature []byte
		var err error
		if r.Path == "" {
			signature, err = l.sdk.Sign(l.ctx, r.ID, r.Key, r.Message)
		} else {
			signature, err = l.sdk.SignDerived(l.ctx, r.ID, r.Key, r.Path, r.Message)
		}
		a := client.Answer{Ref: r.Ref, Result: client.Result{Signature: signature}}
		if a.Refusal, _ = errors.AsType[*client.Refusal](err); err != nil && a.Refusal == nil {
			a.Refusal = &client.Refusal{Code: client.ErrRetry, Message: err.Error()}
		}
		if l.ctx.Err() == nil {
			l.report(a)
		}
	})
	return nil
}

// report hands answers over in lots. If each call queued for the driver's lock, the
// sender would wait behind them all, and never catch up once it was late.
func (l *sdkLink) report(a client.Answer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended = append(l.ended, a); l.draining {
		return
	}
	for l.draining = true; len(l.ended) > 0; l.mu.Lock() {
		lot := l.ended
		l.ended = nil
		l.mu.Unlock()
		l.answers(lot)
	}
	l.draining = false
}
