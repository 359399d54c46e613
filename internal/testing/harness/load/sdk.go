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

const (
	// sdkConnections is the most that a quiet SDK holds, and sdkIdle the longest that it leaves one unused.
	sdkConnections = 4
	sdkIdle        = 4 * time.Second
	// maxSDKs share a process. More would each send their calls singly, on some twenty
	// goroutines, and the harness would take more cores than the cluster.
	maxSDKs = 70
)

// sdkLink is a whole SDK client on its default settings. It retries and fails
// over by itself, so it never breaks.
type sdkLink struct {
	sdk     *client.Client
	answers func([]client.Answer)
	ctx     context.Context
	end     context.CancelFunc
	done    chan struct{}
	calls   sync.WaitGroup
	open    atomic.Int64
}

func (c *Client) dialSDK(ctx context.Context, to Coordinator, answers func([]client.Answer)) (Link, error) {
	sdk, err := client.New(client.Config{Access: c.Access, Coordinators: append([]string{to.URL}, to.Others...), OnTry: to.Tried})
	if err != nil {
		return nil, err
	}
	if _, err := sdk.NewRequestID(ctx, "stamp"); err != nil {
		sdk.Close()
		return nil, err
	}
	l := &sdkLink{sdk: sdk, answers: answers, done: make(chan struct{})}
	l.ctx, l.end = context.WithCancel(context.Background())
	return l, nil
}

// Stamp is empty while the SDK has none, since the load must not wait.
func (l *sdkLink) Stamp() client.Stamp {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	id, _ := l.sdk.NewRequestID(ctx, "stamp")
	return client.Stamp(strings.TrimSuffix(string(id), ".stamp"))
}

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
		signature, err := l.sdk.SignRequest(l.ctx, r)
		a := client.Answer{Ref: r.Ref, Result: client.Result{Signature: signature}}
		if a.Refusal, _ = errors.AsType[*client.Refusal](err); err != nil && a.Refusal == nil {
			a.Refusal = &client.Refusal{Code: client.ErrRetry, Message: err.Error()}
		}
		if l.ctx.Err() == nil {
			l.answers([]client.Answer{a})
		}
	})
	return nil
}
