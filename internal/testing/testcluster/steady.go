package testcluster

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

// Steady is load at a fixed rate, for a test that does its own deeds to the cluster meanwhile.
type Steady struct {
	Clients []*client.Client // used in turn
	Rate    int
	// Sessions bounds the requests under way, so that no machine is overloaded. Zero or less is no limit.
	Sessions int
	// Keys are used in turn. Nil means all the cluster's.
	Keys []client.Key
	// Deadline, unless zero, ends a request this long after it was due.
	Deadline time.Duration
	// RepeatEvery, unless zero, has one request in so many sent again a second after its answer.
	RepeatEvery int
	// Ended counts the requests that have ended.
	Ended atomic.Int64

	c        *Cluster
	requests []*request
	stop     func()
}

// request is what became of one, whose message is its ID.
type request struct {
	id               client.RequestID
	key              client.KeyID
	due, latency     time.Duration
	signature, again []byte
	err              error
}

// StartSteady sends the load until Finish, or the end of the test.
func (c *Cluster) StartSteady(s *Steady) *Steady {
	if s.Keys == nil {
		s.Keys = c.Keys
	}
	var sender sync.WaitGroup
	var stopped atomic.Bool
	sender.Go(func() {
		var calls errgroup.Group
		if s.Sessions > 0 {
			calls.SetLimit(s.Sessions)
		}
		for i, began := 0, time.Now(); !stopped.Load(); i++ {
			r := &request{key: s.Keys[i%len(s.Keys)].ID, due: time.Duration(i) * time.Second / time.Duration(s.Rate)}
			s.requests = append(s.requests, r)
			time.Sleep(time.Until(began.Add(r.due)))
			calls.Go(func() error { s.send(i, r, began.Add(r.due)); return nil })
		}
		_ = calls.Wait() // the requests hold the errors
	})
	s.c, s.stop = c, func() { stopped.Store(true); sender.Wait() }
	c.t.Cleanup(s.stop)
	return s
}

// send shares no lock with other requests, not even a context's.
func (s *Steady) send(i int, r *request, due time.Time) {
	ctx, api := context.Background(), s.Clients[i%len(s.Clients)]
	if s.Deadline > 0 {
		var cancel func()
		ctx, cancel = context.WithDeadline(ctx, due.Add(s.Deadline))
		defer cancel()
	}
	if r.id, r.err = api.NewRequestID(ctx, ""); r.err == nil {
		r.signature, r.err = api.Sign(ctx, r.id, r.key, []byte(r.id))
	}
	r.latency = time.Since(due)
	if s.Ended.Add(1); r.err == nil && s.RepeatEvery > 0 && i%s.RepeatEvery == 0 {
		time.Sleep(time.Second)
		r.again, _ = api.Sign(ctx, r.id, r.key, []byte(r.id)) // only a second signature would be wrong
	}
}

// Finish ends the load. It fails the test for a signature that another library refuses, and for an
// ID with two. It returns the errors of the requests that got none, and a line about the times.
func (s *Steady) Finish() (failures []error, summary string) {
	s.stop()
	var checkers errgroup.Group
	checkers.SetLimit(runtime.GOMAXPROCS(0))
	for some := range slices.Chunk(s.requests, 1000) {
		checkers.Go(func() error {
			for _, r := range some {
				if r.err == nil && !s.valid(r) || r.again != nil && !bytes.Equal(r.again, r.signature) {
					return fmt.Errorf("%s has an invalid signature, or two", r.id)
				}
			}
			return nil
		})
	}
	s.c.Must(checkers.Wait())
	var seconds load.Series
	var latency load.Histogram
	for _, r := range s.requests {
		seconds.Add(r.due, r.err == nil && r.latency <= 250*time.Millisecond)
		if latency.Add(r.latency); r.err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", r.id, r.err))
		}
	}
	worst, from := seconds.Worst(0, 10)
	p99, _ := latency.Quantile(0.99, latency.Count())
	slowest, _ := latency.Quantile(1, latency.Count())
	return failures, fmt.Sprintf("%d requests at %d/s, %d failed, p99 %v, slowest %v; the worst 10 s, from %d s, had %.3f%% within 250 ms",
		len(s.requests), s.Rate, len(failures), p99, slowest, from, 100*worst.Fraction())
}

// Replay follows Finish. It sends about so many of the signed requests again, spread over the
// whole load, and returns an error for each that does not get its signature.
func (s *Steady) Replay(about int) (failures []error) {
	var calls errgroup.Group
	var mu sync.Mutex
	calls.SetLimit(64)
	for i := 0; i < len(s.requests); i += max(1, len(s.requests)/about) {
		if r := s.requests[i]; r.err == nil {
			calls.Go(func() error {
				if again, err := s.Clients[0].Sign(context.Background(), r.id, r.key, []byte(r.id)); !bytes.Equal(again, r.signature) {
					mu.Lock()
					defer mu.Unlock()
					failures = append(failures, fmt.Errorf("%s, due at %v, no longer has its signature: %w", r.id, r.due, err))
				}
				return nil
			})
		}
	}
	_ = calls.Wait() // failures holds the errors
	return failures
}

func (s *Steady) valid(r *request) bool {
	return solver.Verify(frost.On(ec.Curve(s.Clients[0].Curve())), ident.Key(r.key), "", []byte(r.id), r.signature)
}
