package client_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestCancelHasThreeOutcomes(t *testing.T) {
	inBothModes(t, func(t *testing.T, cluster *apitest.Cluster, c *client.Client) {
		ctx := t.Context()
		request := func(name string) client.Request {
			return client.Request{ID: must[client.RequestID](t)(c.NewRequestID(ctx, name)), Key: keyOf(cluster)}
		}
		signed, unsent, old := request("signed"), request("unsent"), request("old")
		signature := must[[]byte](t)(c.SignRequest(ctx, signed))
		cancel := func(r client.Request, outcome client.Outcome, signature []byte) {
			if got, err := c.Cancel(ctx, r); got.Outcome != outcome || !slices.Equal(got.Signature, signature) {
				t.Errorf("%s: got %+v, %v", r.ID.Name(), got, err)
			}
		}
		if found, err := c.LookupMessage(ctx, signed); !slices.Equal(found, signature) {
			t.Errorf("found %x, %v", found, err)
		}
		want(t, second(c.LookupMessage(ctx, unsent)), client.ErrNotFound)
		cancel(signed, client.Signed, signature)
		cancel(unsent, client.NeverSigned, nil)
		want(t, second(c.SignRequest(ctx, unsent)), client.ErrCancelled)
		cluster.NewStamp()
		cancel(old, client.OutcomeUnknown, nil)
	})
}

func TestACancelThatBringsAFalseSignatureIsNotBelieved(t *testing.T) {
	cluster := apitest.NewCluster(t)
	co := cluster.Start(t, 1)
	faults["lies"](t, co)
	c := must[*client.Client](t)(client.New(client.Config{Coordinators: []string{co.URL}, Access: gateway}))
	defer c.Close()
	r := client.Request{ID: client.Stamp(cluster.Stamp().String()).ID("x"), Key: keyOf(cluster)}
	want(t, second(c.Cancel(t.Context(), r)), client.ErrRetry, client.ErrBadSignature)
}

// jobs is a store such as a user of release 0.2.0 would have written.
type jobs struct {
	sync.Mutex
	states map[string]client.JobState
	fails  func(client.JobState) bool
}

var errDied = errors.New("the worker died")

func (s *jobs) Swap(_ context.Context, job string, was client.RequestID, next client.JobState) (client.JobState, error) {
	s.Lock()
	defer s.Unlock()
	if s.fails != nil && s.fails(next) {
		return client.JobState{}, errDied
	}
	if old, ok := s.states[job]; !ok || old.RequestID == was && len(old.Signature) == 0 {
		s.states[job] = next
	}
	return s.states[job], nil
}

func TestACancelledJobStaysCancelled(t *testing.T) {
	cluster := apitest.NewCluster(t)
	co, ctx, store := cluster.Start(t, 1), t.Context(), &jobs{states: map[string]client.JobState{}}
	c := connect(t, gateway, co)
	job := func(id string) client.Job { return client.Job{ID: id, Key: keyOf(cluster), Message: []byte(id)} }
	dieBeforeTheEnd := func(next client.JobState) bool { return len(next.Signature) > 0 }

	signature := must[[]byte](t)(c.SignJob(ctx, store, job("signed")))
	want(t, second(c.CancelJob(ctx, store, job("unsent"))), nil)
	store.fails = dieBeforeTheEnd
	want(t, second(c.CancelJob(ctx, store, job("interrupted"))), errDied)
	store.fails = nil
	want(t, second(c.SignJob(ctx, store, job("interrupted"))), client.ErrCancelled)
	// This one's first ID may have been signed, and its second is never sent.
	replaced, approvals := job("replaced"), 0
	replaced.Approve = func(context.Context, client.Request) ([]byte, error) {
		if approvals++; approvals > 1 {
			return nil, errDied
		}
		return nil, nil
	}
	co.Handle(apitest.Refuse(service.OutcomeUnknown))
	want(t, second(c.SignJob(ctx, store, replaced)), errDied)
	co.Handle(cluster.Serve)
	want(t, second(c.CancelJob(ctx, store, replaced)), nil)

	cluster.NewStamp()
	c = connect(t, gateway, co)
	for id, outcome := range map[string]client.Outcome{
		"signed": client.Signed, "unsent": client.NeverSigned, "interrupted": client.NeverSigned, "replaced": client.OutcomeUnknown,
	} {
		again, err := c.SignJob(ctx, store, job(id))
		if outcome != client.Signed {
			want(t, err, client.ErrCancelled)
		}
		if got, err := c.CancelJob(ctx, store, job(id)); got.Outcome != outcome || !slices.Equal(got.Signature, again) || (outcome == client.Signed) != slices.Equal(again, signature) {
			t.Errorf("%s: got %+v, %v", id, got, err)
		}
	}
}

func TestAnApprovalGoesWithItsRequest(t *testing.T) {
	cluster := apitest.NewCluster(t)
	co, seen := cluster.Start(t, 3), make(chan byte, 1)
	co.Handle(func(call *service.Call) {
		seen <- call.Approval[6][0]
		cluster.Serve(call)
	})
	job := client.Job{ID: "j", Key: keyOf(cluster), Approve: func(context.Context, client.Request) ([]byte, error) {
		return slices.Repeat([]byte{7}, 7*16), nil
	}}
	want(t, second(connect(t, gateway, co).SignJob(t.Context(), &jobs{states: map[string]client.JobState{}}, job)), nil)
	if got := <-seen; got != 7 {
		t.Errorf("the approval began with %d", got)
	}
}
