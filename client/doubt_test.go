package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// doubting is a coordinator that is in doubt about some calls, and a store for jobs.
type doubting struct {
	*testing.T
	cluster *apitest.Cluster
	co      *apitest.Coordinator
	store   *jobs
	job     client.Job

	mu    sync.Mutex
	first string // the first ID that it was asked about
	calls []service.Op
}

// doubtFirstID is in doubt about those kinds of call, for the first ID that it sees.
func doubtFirstID(t *testing.T, ops ...service.Op) *doubting {
	d := &doubting{T: t, cluster: apitest.NewCluster(t), store: &jobs{states: map[string]client.JobState{}}}
	d.co = d.cluster.Start(t, 1)
	d.job = client.Job{ID: "payout", Key: keyOf(d.cluster), Message: []byte("pay 5")}
	d.co.Handle(func(call *service.Call) {
		if d.note(call) && slices.Contains(ops, call.Op) {
			apitest.Doubt(6, 7)(call)
		} else {
			d.cluster.Serve(call)
		}
	})
	return d
}

// note reports whether a call is about the first ID.
func (d *doubting) note(call *service.Call) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.first == "" {
		d.first = call.ID.String()
	}
	if d.first != call.ID.String() {
		return false
	}
	d.calls = append(d.calls, call.Op)
	return true
}

func (d *doubting) saw(op service.Op) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Contains(d.calls, op)
}

func (d *doubting) worker(wait time.Duration) *client.Client {
	c := must[*client.Client](d)(client.New(client.Config{Coordinators: []string{d.co.URL}, Access: gateway, Timeout: patience, Patience: wait}))
	d.Cleanup(c.Close)
	return c
}

func (d *doubting) storedID() string { return string(d.store.states[d.job.ID].RequestID) }

// stopAtSecondID runs SignJob until it has stored a second ID, which it does not send.
func (d *doubting) stopAtSecondID(c *client.Client) {
	job, approvals := d.job, 0
	job.Approve = func(context.Context, client.Request) ([]byte, error) {
		approvals++
		if approvals > 1 {
			return nil, errDied
		}
		return nil, nil
	}
	want(d, second(c.SignJob(d.Context(), d.store, job)), errDied)
}

// untilRefused gives a context that ends once a coordinator has had two calls, so the first refusal has been read.
func untilRefused(t *testing.T, co *apitest.Coordinator, first, later func(*service.Call)) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	var calls atomic.Int64
	co.Handle(func(call *service.Call) {
		switch calls.Add(1) {
		case 1:
			first(call)
		case 2:
			later(call)
		default:
			cancel()
			later(call)
		}
	})
	return ctx
}

func TestEveryCallSaysThatItsIDIsInDoubt(t *testing.T) {
	cluster := apitest.NewCluster(t)
	r := client.Request{ID: client.Stamp(cluster.Stamp().String()).ID("x"), Key: keyOf(cluster)}
	for name, call := range map[string]func(context.Context, *client.Client) error{
		"Sign":          func(ctx context.Context, c *client.Client) error { return second(c.SignRequest(ctx, r)) },
		"Lookup":        func(ctx context.Context, c *client.Client) error { return second(c.Lookup(ctx, r.ID)) },
		"LookupMessage": func(ctx context.Context, c *client.Client) error { return second(c.LookupMessage(ctx, r)) },
		"Cancel":        func(ctx context.Context, c *client.Client) error { return second(c.Cancel(ctx, r)) },
	} {
		t.Run(name, func(t *testing.T) {
			co := cluster.Start(t, 1)
			c, busy := connect(t, gateway, co), apitest.Refuse(service.Retry)
			err := call(untilRefused(t, co, apitest.Doubt(2, 5), busy), c)
			want(t, err, client.ErrRetry, client.ErrInDoubt, context.Canceled)
			if refusal, _ := errors.AsType[*client.Refusal](err); refusal == nil || !slices.Equal(refusal.Unheard, []int{2, 5}) {
				t.Errorf("got %+v", refusal)
			}
			co = cluster.Start(t, 2)
			if err := call(untilRefused(t, co, busy, busy), connect(t, gateway, co)); errors.Is(err, client.ErrInDoubt) {
				t.Errorf("a plain retry gave %v", err)
			}
		})
	}
}

func TestAJobInDoubtIsCancelledAndSignedUnderANewID(t *testing.T) {
	d := doubtFirstID(t, service.Sign, service.Cancel)
	c := d.worker(time.Millisecond)
	signature := must[[]byte](t)(c.SignJob(t.Context(), d.store, d.job))
	published, _ := d.cluster.Published(d.storedID())
	if !d.saw(service.Cancel) || d.storedID() == d.first || !slices.Equal(published[:], signature) {
		t.Errorf("%s had the calls %v, and the job has %s", d.first, d.calls, d.storedID())
	}
}

func TestAJobTakesTheSignatureThatItsCancelFinds(t *testing.T) {
	d := doubtFirstID(t, service.Sign)
	c := d.worker(time.Millisecond)
	var found []byte
	d.job.Approve = func(ctx context.Context, r client.Request) (approval []byte, err error) {
		found, err = connect(t, gateway, d.cluster.Start(t, 2)).SignRequest(ctx, r)
		return nil, err
	}
	if got := must[[]byte](t)(c.SignJob(t.Context(), d.store, d.job)); !slices.Equal(got, found) || d.storedID() != d.first {
		t.Errorf("the job has %s, and its first ID was %s", d.storedID(), d.first)
	}
}

func TestAJobKeepsItsIDWhileItsPatienceLasts(t *testing.T) {
	d := doubtFirstID(t)
	c := d.worker(time.Hour)
	ctx := untilRefused(t, d.co, apitest.Doubt(7), apitest.Doubt(7))
	want(t, second(c.SignJob(ctx, d.store, d.job)), client.ErrRetry, client.ErrInDoubt)
	id := d.storedID()
	d.co.Handle(d.cluster.Serve)
	want(t, second(c.SignJob(t.Context(), d.store, d.job)), nil)
	if d.storedID() != id {
		t.Errorf("%s was replaced by %s", id, d.storedID())
	}
}

func TestNoOtherRetryCostsAJobItsID(t *testing.T) {
	d := doubtFirstID(t)
	busy := apitest.Refuse(service.Retry)
	want(t, second(d.worker(time.Nanosecond).SignJob(untilRefused(t, d.co, busy, busy), d.store, d.job)), client.ErrRetry)
	if strings.Contains(d.storedID(), "!") {
		t.Errorf("it gave up %s", d.storedID())
	}
}

// Each call is shorter than its patience, and comes from a new client. Calls grow until the machine has the time for them.
func TestPatienceSpansCallsAndWorkers(t *testing.T) {
	var call time.Duration
	d := doubtFirstID(t, service.Sign)
	err := error(client.ErrRetry)
	for began := time.Now(); errors.Is(err, client.ErrRetry) || errors.Is(err, context.DeadlineExceeded); {
		if time.Since(began) > patience {
			t.Fatalf("the job has not ended: %v", err)
		}
		call += 40 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), call)
		_, err = d.worker(3*call).SignJob(ctx, d.store, d.job)
		cancel()
	}
	want(t, err, nil)
}

func TestAJobIsNeverSignedOnlyIfEachOfItsIDsIs(t *testing.T) {
	for outcome, doubts := range map[client.Outcome][]service.Op{
		client.NeverSigned:    {service.Sign},
		client.OutcomeUnknown: {service.Sign, service.Cancel},
	} {
		d := doubtFirstID(t, doubts...)
		c := d.worker(time.Millisecond)
		d.stopAtSecondID(c)
		if end, err := c.CancelJob(t.Context(), d.store, d.job); end.Outcome != outcome {
			t.Errorf("want %s, got %+v, %v", outcome, end, err)
		}
	}
}

func TestAJobsEarlierIDGivesNoSignatureAfterItIsReplaced(t *testing.T) {
	d := doubtFirstID(t, service.Sign)
	c := d.worker(time.Millisecond)
	d.stopAtSecondID(c)
	d.co.Handle(d.cluster.Serve)
	// This is a worker that took the job up earlier, and has only now got its approval.
	want(t, second(c.Sign(t.Context(), client.RequestID(d.first), d.job.Key, d.job.Message)), client.ErrCancelled)
}

func TestCancellingAnIDToReplaceItDoesNotCancelTheJob(t *testing.T) {
	d := doubtFirstID(t, service.Sign)
	c := d.worker(time.Millisecond)
	d.store.fails = func(client.JobState) bool { return d.saw(service.Cancel) }
	want(t, second(c.SignJob(t.Context(), d.store, d.job)), errDied)
	d.store.fails = nil
	d.co.Handle(d.cluster.Serve)
	want(t, second(c.SignJob(t.Context(), d.store, d.job)), nil)
}

func TestCancelJobEndsThoughItsIDStaysInDoubt(t *testing.T) {
	d := doubtFirstID(t, service.Cancel)
	c := d.worker(time.Millisecond)
	for range 2 {
		if end, err := c.CancelJob(t.Context(), d.store, d.job); end.Outcome != client.OutcomeUnknown {
			t.Errorf("got %+v, %v", end, err)
		}
		d.co.Handle(d.cluster.Serve)
	}
	want(t, second(c.SignJob(t.Context(), d.store, d.job)), client.ErrCancelled)
}

func TestTheStoredIDsOfEarlierReleasesStillOpen(t *testing.T) {
	for name, outcome := range map[string]client.Outcome{
		"payout/1zj4n7vxq2kdw3m5hbyc6tfrlae": client.NeverSigned,    // a first ID
		"payout/zj4n7vxq2kdw3m5hbyc6tfrlae":  client.OutcomeUnknown, // a later one, or any of release 0.2.0
	} {
		d := doubtFirstID(t, service.Sign)
		id := client.Stamp(d.cluster.Stamp().String()).ID(name)
		d.store.fails = func(next client.JobState) bool {
			next.RequestID = id
			d.store.states[d.job.ID] = next
			return true
		}
		c := d.worker(time.Millisecond)
		want(t, second(c.SignJob(t.Context(), d.store, d.job)), errDied)
		d.store.fails = nil
		d.stopAtSecondID(c)
		if end, err := c.CancelJob(t.Context(), d.store, d.job); end.Outcome != outcome || d.first != string(id) {
			t.Errorf("%s: sent %s, and got %+v, %v", name, d.first, end, err)
		}
	}
}

func TestACryptoSignerReplacesAnIDInDoubt(t *testing.T) {
	d := doubtFirstID(t, service.Sign, service.Cancel)
	signature, err := d.worker(time.Millisecond).Signer(d.job.Key).Sign(nil, d.job.Message, nil)
	if !(client.Result{Key: d.job.Key, Message: d.job.Message, Signature: signature}).Valid() || !d.saw(service.Cancel) {
		t.Errorf("got %x, %v, after the calls %v", signature, err, d.calls)
	}
}
