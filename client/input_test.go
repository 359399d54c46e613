package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
)

func TestCheckLabelsSeesOneLabelInTwoForms(t *testing.T) {
	want(t, client.CheckLabels("", []string{"Zo\u00eb", "Zoe\u0308"}), client.ErrInvalid)
}

func TestACursorThatIsNotTextIsInvalid(t *testing.T) {
	c := connect(t, gateway, apitest.NewCluster(t).Start(t, 1))
	want(t, second(c.ListKeys(t.Context(), "", "\xff", 0)), client.ErrInvalid)
}

func TestAPaddedIDIsNotCalledUnsigned(t *testing.T) {
	cluster := apitest.NewCluster(t)
	c, id := connect(t, gateway, cluster.Start(t, 1)), client.Stamp(cluster.Stamp().String()).ID("payout ")
	want(t, second(c.Sign(t.Context(), id, keyOf(cluster), nil)), client.ErrInvalid)
	want(t, second(c.Lookup(t.Context(), id)), client.ErrInvalid)
}

func TestAPaddedJobIDIsRefusedUnlessItWasTakenUpBefore(t *testing.T) {
	cluster := apitest.NewCluster(t)
	c, ctx, store := connect(t, gateway, cluster.Start(t, 1)), t.Context(), &jobs{states: map[string]client.JobState{}}
	job := client.Job{ID: "payout", Key: keyOf(cluster)}
	signature := must[[]byte](t)(c.SignJob(ctx, store, job))
	job.ID = "payout  "
	for range 2 {
		want(t, second(c.SignJob(ctx, store, job)), client.ErrInvalid)
		want(t, second(c.CancelJob(ctx, store, job)), client.ErrInvalid)
	}
	store.states[job.ID] = store.states["payout"] // as an earlier release left it
	if got, err := c.SignJob(ctx, store, job); !slices.Equal(got, signature) {
		t.Errorf("got %x, %v", got, err)
	}
}

func TestAFinishedJobsCancelNeedsNoCluster(t *testing.T) {
	cluster := apitest.NewCluster(t)
	up, down, store := cluster.Start(t, 1), cluster.Start(t, 2), &jobs{states: map[string]client.JobState{}}
	down.Kill()
	c, cutOff := connect(t, gateway, up), connect(t, gateway, down)
	finished, fresh := client.Job{ID: "finished", Key: keyOf(cluster)}, client.Job{ID: "fresh", Key: keyOf(cluster)}
	signature := must[[]byte](t)(c.SignJob(t.Context(), store, finished))
	// The context outlasts its deadline, so that a slow machine leaves the store its turn.
	late, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	soon := func() context.Context { return dueAt{late, time.Now().Add(100 * time.Millisecond)} }
	if got, err := cutOff.CancelJob(soon(), store, finished); !slices.Equal(got.Signature, signature) {
		t.Errorf("got %+v, %v", got, err)
	}
	brief, stop := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer stop()
	if got, err := cutOff.SignJob(brief, store, finished); got != nil || err == nil {
		t.Errorf("the key may be frozen, and yet SignJob gave %x, %v", got, err)
	}
	if got, err := c.SignJob(t.Context(), store, finished); !slices.Equal(got, signature) {
		t.Errorf("with the cluster, SignJob gave %x, %v", got, err)
	}

	// A job that was first met in the outage has had no real ID.
	ctx, cancel := context.WithCancel(soon())
	store.fails = func(client.JobState) bool { cancel(); return false }
	want(t, second(cutOff.SignJob(ctx, store, fresh)), client.ErrRetry)
	if end, err := c.CancelJob(t.Context(), store, fresh); end.Outcome != client.NeverSigned {
		t.Errorf("got %+v, %v", end, err)
	}
}

type dueAt struct {
	context.Context
	at time.Time
}

func (d dueAt) Deadline() (time.Time, bool) { return d.at, true }
