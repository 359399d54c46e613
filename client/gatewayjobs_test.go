package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestJobsAtAGateway(t *testing.T) {
	cluster := apitest.NewCluster(t)
	ctx := t.Context()
	jobs := connect(t, gateway, cluster.Start(t, 1, apitest.NewJobStore().In("ours"))).GatewayJobs("")
	job := client.Job{ID: "payout", Key: keyOf(cluster)}
	want(t, second(jobs.Lookup(ctx, job)), client.ErrNotFound)
	signature := must[[]byte](t)(jobs.Sign(ctx, job))
	for what, got := range map[string][]byte{
		"Sign":             must[[]byte](t)(jobs.Sign(ctx, job)),
		"Lookup":           must[[]byte](t)(jobs.Lookup(ctx, job)),
		"LookupUnverified": must[client.Result](t)(jobs.LookupUnverified(ctx, job.ID)).Signature,
		"Cancel":           must[client.Cancellation](t)(jobs.Cancel(ctx, job)).Signature,
	} {
		if !slices.Equal(got, signature) {
			t.Errorf("%s gave another signature", what)
		}
	}
	job.Message = []byte("another")
	want(t, second(jobs.Sign(ctx, job)), client.ErrConflict)
	job.ID = "unwanted"
	if end, err := jobs.Cancel(ctx, job); end.Outcome != client.NeverSigned {
		t.Errorf("got %+v and %v", end, err)
	}
	want(t, second(jobs.Sign(ctx, job)), client.ErrCancelled)
	job.Approve = func(context.Context, client.Request) ([]byte, error) { return nil, nil }
	want(t, second(jobs.Sign(ctx, job)), client.ErrInvalid)
}

func TestAClientPassesOverAGatewayWithOtherJobs(t *testing.T) {
	cluster := apitest.NewCluster(t)
	store := apitest.NewJobStore()
	ours := store.In("ours")
	first := cluster.Start(t, 1, ours)
	foreign := cluster.Start(t, 2, apitest.NewJobStore().In("ours"))
	thaw := foreign.Freeze() // so that it is not the first to answer
	defer thaw()
	last := cluster.Start(t, 3, ours)
	last.Kill()
	c := connect(t, gateway, first, foreign, last)
	jobs := c.GatewayJobs(store.Space("ours"))
	job := client.Job{ID: "payout", Key: keyOf(cluster)}
	signature := must[[]byte](t)(jobs.Sign(t.Context(), job))
	first.Kill()
	thaw()
	want(t, second(c.Status(t.Context())), nil) // which only the foreign one can have answered
	brief, stop := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer stop()
	want(t, second(jobs.Sign(brief, job)), client.ErrRetry)
	cluster.StartAt(t, last.Address, 3, ours)
	if got, err := jobs.Sign(t.Context(), job); !slices.Equal(got, signature) || foreign.Calls.Load() != 0 {
		t.Errorf("got %x and %v, and the foreign gateway made %d calls", got, err, foreign.Calls.Load())
	}
}

func TestAGatewaysFalseSignatureForAJobIsNotBelieved(t *testing.T) {
	cluster := apitest.NewCluster(t)
	co := cluster.Start(t, 1, apitest.NewJobStore().In("ours"))
	faults["lies"](t, co)
	c := must[*client.Client](t)(client.New(client.Config{Coordinators: []string{co.URL}, Access: gateway}))
	defer c.Close()
	signature, err := c.GatewayJobs("").Sign(t.Context(), client.Job{ID: "payout", Key: keyOf(cluster)})
	want(t, err, client.ErrRetry)
	if signature != nil {
		t.Errorf("it returned %x", signature)
	}
}

func TestAWorkerThatStartsAtAForeignGatewayGetsOneSignature(t *testing.T) {
	cluster := apitest.NewCluster(t)
	store := apitest.NewJobStore()
	ours := cluster.Start(t, 1, store.In("ours"))
	foreign := cluster.Start(t, 2, apitest.NewJobStore().In("ours"))
	job := client.Job{ID: "payout", Key: keyOf(cluster)}
	signature := must[[]byte](t)(connect(t, gateway, ours).GatewayJobs("").Sign(t.Context(), job))
	ours.Kill()
	restarted := connect(t, gateway, ours, foreign)
	want(t, second(restarted.Status(t.Context())), nil)
	brief, stop := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer stop()
	want(t, second(restarted.GatewayJobs("not the foreign one's").Sign(brief, job)), client.ErrRetry)
	jobs := restarted.GatewayJobs("")
	brief, stop = context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer stop()
	want(t, second(jobs.Sign(brief, job)), client.ErrRetry)
	cluster.StartAt(t, ours.Address, 1, store.In("ours"))
	want(t, second(jobs.Sign(t.Context(), job)), client.ErrWrongJobSpace)
	foreign.Kill()
	cluster.StartAt(t, foreign.Address, 2, store.In("ours"))
	if again, err := jobs.Sign(t.Context(), job); !slices.Equal(again, signature) || foreign.Calls.Load() != 0 {
		t.Errorf("got %x and %v, and the foreign gateway made %d calls", again, err, foreign.Calls.Load())
	}
}

func TestALookupDoesNotWaitForAJobThatNobodyFinishes(t *testing.T) {
	apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		parties := new(judging)
		co := cluster.Start(t, 1, apitest.NewJobStore().In("ours"), parties.serve)
		jobs, job := connect(t, gateway, co).GatewayJobs(""), client.Job{ID: "payout", Key: keyOf(cluster)}
		co.Handle(apitest.Refuse(service.Denied))
		want(t, second(jobs.Sign(t.Context(), job)), client.ErrDenied)
		time.Sleep(time.Minute)
		for code, word := range map[client.Code]*service.Finding{client.ErrDenied: {Unsignable: &service.Refusal{Code: service.Denied}}, client.ErrRetry: nil} {
			parties.word.Store(word)
			began := time.Now()
			if _, err := jobs.Lookup(t.Context(), job); !errors.Is(err, client.ErrUnfinished) || !errors.Is(err, code) || time.Since(began) > 2*judgingTrip {
				t.Errorf("want %s at once, and after %v got %v", code, time.Since(began), err)
			}
		}
	})
}
