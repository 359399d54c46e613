package e2e

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// oneJob is the store of a single job.
type oneJob struct {
	mu    sync.Mutex
	state client.JobState
}

func (s *oneJob) Swap(_ context.Context, _ string, was client.RequestID, next client.JobState) (client.JobState, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state.RequestID == "" || s.state.RequestID == was && len(s.state.Signature) == 0 {
		s.state = next
	}
	return s.state, nil
}

// Four seats are enough to sign an ID, but not to prove that it has no signature.
func TestCancelJobEndsWhileThreeSeatsAreDown(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.AwaitSeated(c.Parties...)
	worker, err := client.New(client.Config{
		Coordinators: []string{c.Coordinators[0].URL()}, Access: client.Access{Token: c.Token},
		Timeout: testcluster.Patience, Patience: 100 * time.Millisecond,
	})
	c.Must(err)
	defer worker.Close()

	var store oneJob
	errDied := errors.New("the worker died")
	job := client.Job{ID: "payout", Key: c.Keys[0].ID, Approve: func(context.Context, client.Request) ([]byte, error) { return nil, errDied }}
	if _, err := worker.SignJob(t.Context(), &store, job); !errors.Is(err, errDied) {
		t.Fatal(err)
	}
	c.Kill(c.Parties[4:]...)
	if end, err := worker.CancelJob(t.Context(), &store, job); end.Outcome != client.OutcomeUnknown {
		t.Fatalf("the cancel gave %+v, %v", end, err)
	}
}

// Three parties restart, which ends their seats, and three others go away. The four that are up
// can then neither sign the jobs' first IDs nor prove anything about them, however long they wait.
func TestJobsEndWithAnyFourPartiesUp(t *testing.T) {
	type fault func(*cluster, []*dev.Node)
	for name, away := range map[string]struct{ leave, comeBack fault }{
		"killed": {
			func(c *cluster, nodes []*dev.Node) { c.Kill(nodes...) },
			func(c *cluster, nodes []*dev.Node) { c.Start(nodes...) },
		},
		"paused": {
			func(c *cluster, nodes []*dev.Node) { c.Signal(syscall.SIGSTOP, nodes...) },
			func(c *cluster, nodes []*dev.Node) { c.Signal(syscall.SIGCONT, nodes...) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, testcluster.Options{})
			ctx, key := t.Context(), c.Keys[0].ID
			worker, err := client.New(client.Config{
				Coordinators: []string{c.Coordinators[0].URL(), c.Coordinators[1].URL()}, Access: client.Access{Token: c.Token},
				Timeout: testcluster.Patience, Patience: 100 * time.Millisecond,
			})
			c.Must(err)
			defer worker.Close()
			job := func(i int) client.Job {
				return client.Job{ID: fmt.Sprint("payout-", i), Key: key, Message: fmt.Append(nil, "pay ", i)}
			}

			// Each job is taken up by a worker that dies before it sends anything.
			var stores [2]oneJob
			var first [2]client.Request
			errDied := errors.New("the worker died")
			for i := range stores {
				dying := job(i)
				dying.Approve = func(_ context.Context, r client.Request) ([]byte, error) {
					first[i] = r
					return nil, errDied
				}
				if _, err := worker.SignJob(ctx, &stores[i], dying); !errors.Is(err, errDied) {
					t.Fatal(err)
				}
			}
			for _, n := range c.Parties[:3] {
				c.Restart(n)
			}
			c.AwaitSeated(c.Parties...)
			away.leave(c, c.Parties[4:])

			signature, err := worker.SignJob(ctx, &stores[0], job(0))
			if err != nil || !ed25519.Verify(key.PublicKey(), job(0).Message, signature) || stores[0].state.RequestID == first[0].ID {
				t.Fatalf("the job got %x under %s: %v", signature, stores[0].state.RequestID, err)
			}
			if end, err := worker.CancelJob(ctx, &stores[1], job(1)); end.Outcome != client.OutcomeUnknown {
				t.Fatalf("the cancel gave %+v, %v", end, err)
			}

			// Four seats of the first IDs may now be back, and a worker that was held up sends them.
			away.comeBack(c, c.Parties[4:])
			c.AwaitSeated(c.Parties...)
			for _, r := range first {
				c.Await(func() error {
					brief, stop := context.WithTimeout(ctx, time.Second)
					defer stop()
					_, err := worker.SignRequest(brief, r)
					if err == nil {
						t.Fatalf("%s was signed after its job had ended", r.ID)
					}
					if errors.Is(err, client.ErrInDoubt) || errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrCancelled) {
						return nil
					}
					return err
				})
			}
			if again, err := worker.SignJob(ctx, &stores[0], job(0)); !bytes.Equal(again, signature) {
				t.Errorf("the job then got %x, %v", again, err)
			}
		})
	}
}
