package client

import (
	"context"
	"fmt"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
)

// Outcome is what became of a request ID or a job that was cancelled.
type Outcome string

// The outcomes.
const (
	// Signed means that the cancellation came too late. The signature is returned.
	Signed Outcome = pb.OutcomeSigned
	// NeverSigned means that no signature exists, and none will.
	NeverSigned Outcome = pb.OutcomeNeverSigned
	// OutcomeUnknown means that a signature may exist, and that no new one will be made.
	// Treat the request as signed.
	OutcomeUnknown Outcome = pb.OutcomeUnknown
	// Withdrawn takes its place for a job at a gateway: no signature was or will be given, though one may exist.
	Withdrawn Outcome = pb.OutcomeWithdrawn
)

// Cancellation is the answer to Cancel and CancelJob.
type Cancellation struct {
	Outcome   Outcome
	Signature []byte // verified, and set only if the outcome is Signed
}

// Cancel stops a request's ID from ever giving a new signature, and says whether it has
// given one. It needs the request's key, path and message, but no approval. It never
// signs. After ErrRetry the ID may or may not be cancelled, so call it again. If that error is
// also ErrInDoubt, the parties in reach have cancelled it, but cannot say whether it has a signature.
func (c *Client) Cancel(ctx context.Context, r Request) (Cancellation, error) {
	return c.cancel(ctx, r, nil)
}

// cancel is Cancel, and calls onDoubt, if set, when a coordinator first says that the ID is in doubt.
func (c *Client) cancel(ctx context.Context, r Request, onDoubt func()) (Cancellation, error) {
	if no := r.check(); no != nil {
		return Cancellation{}, no
	}
	reply, err := unaryRequest(ctx, c, r.ID, onDoubt, func(ctx context.Context, api pb.SignerClient) (*pb.CancelResponse, error) {
		call := c.about(service.Cancel, &r)
		reply, err := api.Cancel(ctx, &pb.CancelRequest{
			RequestId: call.RequestId, Key: call.Key, Path: call.Path, Message: call.Message, Tags: call.Tags,
		}, line.Covering{Subject: credential.Cancel(call)})
		if err := (subject{requestID: call.RequestId, key: call.Key}).check(reply, err); err != nil {
			return nil, err
		}
		return reply, r.checkOutcome(c.cfg.Curve, reply, OutcomeUnknown)
	})
	if err != nil {
		return Cancellation{}, err
	}
	return Cancellation{Outcome: Outcome(reply.Outcome), Signature: reply.Signature}, nil
}

// checkOutcome verifies the reply to a cancel, whose outcome without proof is given.
func (r *Request) checkOutcome(on Curve, reply *pb.CancelResponse, unproved Outcome) error {
	switch Outcome(reply.Outcome) {
	case Signed:
		return r.verify(on, reply.Signature)
	case NeverSigned, unproved:
		reply.Signature = nil
		return nil
	}
	return fmt.Errorf("it gave the unknown outcome %.40q", reply.Outcome)
}

// LookupMessage returns the verified signature that a request's ID has given for its key,
// path and message, or ErrNotFound. It never signs. One party that holds the signature is
// enough, where Lookup needs a threshold of them.
func (c *Client) LookupMessage(ctx context.Context, r Request) ([]byte, error) {
	if no := r.check(); no != nil {
		return nil, no
	}
	reply, err := unaryRequest(ctx, c, r.ID, nil, func(ctx context.Context, api pb.SignerClient) (*pb.LookupResponse, error) {
		call := c.about(service.Match, &r)
		reply, err := api.LookupMessage(ctx, &pb.LookupMessageRequest{
			RequestId: call.RequestId, Key: call.Key, Path: call.Path, Message: call.Message, Tags: call.Tags,
		}, line.Covering{Subject: credential.LookupMessage(call)})
		if err := (subject{requestID: call.RequestId, key: call.Key}).check(reply, err); err != nil {
			return nil, err
		}
		return reply, r.verify(c.cfg.Curve, reply.Signature)
	})
	if err != nil {
		return nil, err
	}
	return reply.Signature, nil
}

// about is the part of a unary call that names a request.
func (c *Client) about(op service.Op, r *Request) *pb.Call {
	call := r.named()
	call.Tags = c.cfg.Identity.inner().AppendRequestTags(nil, op, new(r.inner()))
	return call
}

// named is that without the tags. Its message is never nil, which would mean none.
func (r *Request) named() *pb.Call {
	call := &pb.Call{RequestId: string(r.ID), Key: r.Key.String(), Message: append([]byte{}, r.Message...)}
	if r.Path != "" {
		call.Path = &r.Path
	}
	return call
}

func (r *Request) verify(on Curve, signature []byte) error {
	return Result{Key: r.Key, Path: r.Path, Message: r.Message, Signature: signature, Curve: on}.check()
}
