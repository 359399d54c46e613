package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// judging is parties that take a round trip to give one word on every key. Only the first epoch's answer.
type judging struct {
	service.Keys
	word      atomic.Pointer[service.Finding]
	questions atomic.Int64
}

const judgingTrip = 40 * time.Millisecond

func (j *judging) serve(cfg *apiserver.Config) { j.Keys, cfg.Keys = cfg.Keys, j }

func (j *judging) FindAll(ctx context.Context, r service.FindKeys, a service.Approval) ([]service.Finding, error) {
	j.questions.Add(1)
	if time.Sleep(judgingTrip); a.Epoch != 0 {
		return nil, &service.Refusal{Code: service.Retry}
	}
	found, err := j.Keys.FindAll(ctx, r, a)
	for i := range found {
		if word := j.word.Load(); word != nil {
			found[i] = *word
		}
	}
	return found, err
}

func TestAFinishedJobGivesItsSignatureOnlyWhileItsClientMaySign(t *testing.T) {
	apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		parties, store := new(judging), &jobs{states: map[string]client.JobState{}}
		c := connect(t, gateway, cluster.Start(t, 1, parties.serve))
		job := client.Job{ID: "payout", Key: keyOf(cluster)}
		signature := must[[]byte](t)(c.SignJob(t.Context(), store, job))
		for _, code := range []service.Code{service.Retry, service.Denied} {
			for _, word := range []service.Finding{{Refusal: &service.Refusal{Code: code}}, {Unsignable: &service.Refusal{Code: code}}} {
				parties.word.Store(&word)
				want(t, second(c.SignJob(t.Context(), store, job)), client.Code(code))
			}
		}
		if end, err := c.CancelJob(t.Context(), store, job); string(end.Signature) != string(signature) {
			t.Errorf("its cancel got %+v, %v", end, err)
		}
		parties.word.Store(nil)
		if again, err := c.SignJob(t.Context(), store, job); string(again) != string(signature) {
			t.Errorf("after the thaw it got %x, %v", again, err)
		}
	})
}

func TestFinishedJobsShareQuestionsAndWaitForNoRequestID(t *testing.T) {
	apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		parties, store := new(judging), &jobs{states: map[string]client.JobState{}}
		co := cluster.Start(t, 1, parties.serve)
		c := connect(t, gateway, co)
		signAll := func() {
			var workers sync.WaitGroup
			for i := range 500 {
				workers.Go(func() {
					want(t, second(c.SignJob(t.Context(), store, client.Job{ID: fmt.Sprint(i), Key: keyOf(cluster)})), nil)
				})
			}
			workers.Wait()
		}
		if signAll(); parties.questions.Load() != 0 {
			t.Error("a new job asked a question")
		}
		co.Handle(apitest.Refuse(service.Retry)) // as for the IDs of a cell that is down
		began := time.Now()
		if signAll(); parties.questions.Load() > 10 || time.Since(began) > 3*judgingTrip {
			t.Errorf("they took %d questions, and %v", parties.questions.Load(), time.Since(began))
		}
	})
}

func TestAFinishedJobNeedsNoSuccessorThatCannotSignYet(t *testing.T) {
	for _, bearer := range []bool{false, true} {
		apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
			mode, access := apitest.Shared, client.Access{Identity: cluster.Identity(t, cluster.Client)}
			if bearer {
				mode, access = func(*apiserver.Config) {}, gateway
			}
			co := cluster.Start(t, 1, mode, new(judging).serve)
			c, store := connect(t, access, co), &jobs{states: map[string]client.JobState{}}
			job := client.Job{ID: "payout", Key: keyOf(cluster)}
			want(t, second(c.SignJob(t.Context(), store, job)), nil)
			next, err := cluster.Succeed(rand.NewChaCha8([32]byte{2}), 4, 7, cluster.Manifest.Cluster().Everyone())
			want(t, err, nil)
			co.Server.SetManifest(next.Manifest)
			want(t, second(c.SignJob(t.Context(), store, job)), nil)
		})
	}
}
