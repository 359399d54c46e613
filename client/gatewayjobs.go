package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/line"
)

// GatewayJobs signs jobs that the gateways keep in their own store, so that its user needs none.
// Each call verifies its signature, and moves between gateways. After ErrRetry, call it again.
// It is safe for concurrent use.
type GatewayJobs struct {
	client   *Client
	space    atomic.Pointer[string]
	learning chan struct{} // held by the call that asks the gateways for it
}

// GatewayJobs is for a client that has the token of gateways with a job store. It uses only those
// whose database and namespace are the job space that is given. If that is empty, it sends no job
// until every gateway has answered, and with the same one, so make one GatewayJobs and share it.
func (c *Client) GatewayJobs(space string) *GatewayJobs {
	g := &GatewayJobs{client: c, learning: make(chan struct{}, 1)}
	if space != "" {
		g.space.Store(&space)
	}
	return g
}

// Sign returns a job's one signature. Its ID may have MaxName bytes. The same
// ID with another key, path or message gives ErrConflict, and a job that was cancelled gives ErrCancelled.
func (g *GatewayJobs) Sign(ctx context.Context, j Job) ([]byte, error) {
	if j.Approve != nil {
		return nil, invalid("approval", errors.New("it covers one request ID, and a gateway takes new IDs by itself; set Approval"))
	}
	r, err := j.request()
	if err != nil {
		return nil, err
	}
	call := r.named()
	reply, err := inSpace(ctx, g, j.ID, len(j.Message), func(ctx context.Context, api pb.SignerClient, space string) (*pb.SignResponse, error) {
		reply, err := api.Sign(ctx, &pb.SignRequest{Job: &j.ID, JobSpace: space, Key: call.Key, Path: call.Path, Message: call.Message, Approval: j.Approval}, withToken, asJob)
		if err := (subject{job: j.ID, key: call.Key}).check(reply, err); err != nil {
			return nil, err
		}
		return reply, r.verify(g.client.cfg.Curve, reply.Signature)
	})
	return reply.GetSignature(), err
}

// Cancel stops a job from being given a signature, unless it has one. The outcome is
// Signed, NeverSigned or Withdrawn, and never changes.
func (g *GatewayJobs) Cancel(ctx context.Context, j Job) (Cancellation, error) {
	r, err := j.request()
	if err != nil {
		return Cancellation{}, err
	}
	call := r.named()
	reply, err := inSpace(ctx, g, j.ID, len(j.Message), func(ctx context.Context, api pb.SignerClient, space string) (*pb.CancelResponse, error) {
		reply, err := api.Cancel(ctx, &pb.CancelRequest{Job: &j.ID, JobSpace: space, Key: call.Key, Path: call.Path, Message: call.Message}, withToken, asJob)
		if err := (subject{job: j.ID, key: call.Key}).check(reply, err); err != nil {
			return nil, err
		}
		return reply, r.checkOutcome(g.client.cfg.Curve, reply, Withdrawn)
	})
	return Cancellation{Outcome: Outcome(reply.GetOutcome()), Signature: reply.GetSignature()}, err
}

// Lookup returns a job's signature, or ErrNotFound or ErrCancelled. It never signs, so
// it gives ErrUnfinished for a job that has been begun and that nobody finishes.
func (g *GatewayJobs) Lookup(ctx context.Context, j Job) ([]byte, error) {
	r, err := j.request()
	if err != nil {
		return nil, err
	}
	call := r.named()
	reply, err := inSpace(ctx, g, j.ID, len(j.Message), func(ctx context.Context, api pb.SignerClient, space string) (*pb.LookupResponse, error) {
		reply, err := api.LookupMessage(ctx, &pb.LookupMessageRequest{Job: &j.ID, JobSpace: space, Key: call.Key, Path: call.Path, Message: call.Message}, withToken, asJob)
		if err := (subject{job: j.ID, key: call.Key}).check(reply, err); err != nil {
			return nil, err
		}
		return reply, r.verify(g.client.cfg.Curve, reply.Signature)
	})
	return reply.GetSignature(), err
}

// LookupUnverified is Lookup by a job's ID alone. A gateway keeps no message, so
// the result has none, and its signature is only the gateway's word.
func (g *GatewayJobs) LookupUnverified(ctx context.Context, id string) (Result, error) {
	reply, err := inSpace(ctx, g, id, 0, func(ctx context.Context, api pb.SignerClient, space string) (*pb.LookupResponse, error) {
		reply, err := api.LookupMessage(ctx, &pb.LookupMessageRequest{Job: &id, JobSpace: space}, withToken, asJob)
		return reply, subject{job: id}.check(reply, err)
	})
	if err != nil {
		return Result{}, err
	}
	key, err := ParseKeyID(reply.Key)
	return Result{Key: key, Path: reply.Path, RequestID: RequestID(reply.RequestId), Signature: reply.Signature, Curve: g.client.cfg.Curve}, err
}

// inSpace makes a call about a job. A gateway with another job space counts as one that is down.
func inSpace[Reply any](ctx context.Context, g *GatewayJobs, job string, size int,
	call func(_ context.Context, _ pb.SignerClient, space string) (*Reply, error),
) (*Reply, error) {
	if err := ident.CheckNewName(job); err != nil {
		return nil, invalid("job", err)
	}
	return atGateways(ctx, g, size, call)
}

// atGateways is inSpace for a call that need not name a job.
func atGateways[Reply any](ctx context.Context, g *GatewayJobs, size int,
	call func(_ context.Context, _ pb.SignerClient, space string) (*Reply, error),
) (*Reply, error) {
	if g.client.cfg.Identity != nil {
		return nil, invalid("job", errors.New("jobs are kept by a gateway, so they need a gateway's token"))
	}
	ctx, cancel := bound(ctx, g.client.cfg.Timeout)
	defer cancel()
	space, err := g.jobSpace(ctx)
	if err != nil {
		return nil, err
	}
	reply, err := routeJob(ctx, g.client, size, func(ctx context.Context, api pb.SignerClient) (*Reply, error) {
		reply, err := call(ctx, api, space)
		if errors.Is(line.Explain("", err), ErrWrongJobSpace) {
			return nil, fmt.Errorf("%w: it has another job store or namespace", ErrWrongJobSpace)
		}
		return reply, err
	})
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// asJob keeps a gateway of a release without jobs from signing one. It drops the fields that it does not know, and
// would sign under a new ID, but it refuses an Idempotency-Key with no stamp. One that reads the job ignores that header.
var asJob = grpc.PerRPCCredentials(jobHeader{})

type jobHeader struct{}

func (jobHeader) RequireTransportSecurity() bool { return false }

func (jobHeader) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"idempotency-key": "job"}, nil
}

// withToken has a call carry the client's token, which covers any call.
var withToken = line.Covering{}
