package handlers

import (
	"context"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

// Lookup implements pb.SignerServer.
func (a *API) Lookup(ctx context.Context, r *pb.LookupRequest) (*pb.LookupResponse, error) {
	if no := admission.PassOf(ctx).Charge(1); no != nil {
		return nil, a.Stamped(no)
	}
	if no := admission.PassOf(ctx).Work(lookupWeight); no != nil {
		return nil, no
	}
	return a.lookUp(ctx, service.Lookup, &pb.Call{RequestId: r.RequestId, Tags: r.Tags, Lookup: true})
}

// LookupMessage implements pb.SignerServer.
func (a *API) LookupMessage(ctx context.Context, r *pb.LookupMessageRequest) (*pb.LookupResponse, error) {
	request := &pb.SignRequest{
		Key: r.Key, RequestId: given(r.RequestId), Message: r.Message, MessageHex: r.MessageHex, Tags: r.Tags, Path: r.Path, Label: r.Label, Group: r.Group,
		Job: r.Job, JobSpace: r.JobSpace,
	}
	if p := admission.PassOf(ctx); isOneJob(p, request) {
		return a.lookUpJob(p, request)
	}
	if no := admission.PassOf(ctx).Charge(1); no != nil {
		return nil, a.Stamped(no)
	}
	in, no := a.oneCall(ctx, service.Match, request)
	if no != nil {
		return nil, a.Stamped(no)
	}
	return a.lookUp(ctx, service.Match, in)
}

func (a *API) lookUp(ctx context.Context, op service.Op, in *pb.Call) (*pb.LookupResponse, error) {
	call, no := a.serveOne(ctx, op, in)
	if no != nil {
		return nil, a.Stamped(no)
	}
	message := call.Message
	if message == nil { // which would mean that it is not known
		message = []byte{}
	}
	return &pb.LookupResponse{
		RequestId: in.RequestId, Signature: call.Signature[:], Stamp: a.stamp(),
		Key: call.Key.String(), Path: call.Path, Message: message, DerivedKey: a.derivedKeyOf(call),
	}, nil
}

// Cancel implements pb.SignerServer.
func (a *API) Cancel(ctx context.Context, r *pb.CancelRequest) (*pb.CancelResponse, error) {
	request := &pb.SignRequest{
		Key: r.Key, RequestId: given(r.RequestId), Message: r.Message, MessageHex: r.MessageHex, Tags: r.Tags, Path: r.Path, Label: r.Label, Group: r.Group,
		Job: r.Job, JobSpace: r.JobSpace,
	}
	if p := admission.PassOf(ctx); isOneJob(p, request) {
		return a.cancelJob(p, request)
	}
	if no := admission.PassOf(ctx).Charge(1); no != nil {
		return nil, a.Stamped(no)
	}
	in, no := a.oneCall(ctx, service.Cancel, request)
	if no != nil {
		return nil, a.Stamped(no)
	}
	call, no := a.serveOne(ctx, service.Cancel, in)
	reply := &pb.CancelResponse{RequestId: in.RequestId, Stamp: a.stamp()}
	switch {
	case no == nil:
		reply.Outcome, reply.Signature = pb.OutcomeSigned, call.Signature[:]
		reply.DerivedKey = a.derivedKeyOf(call)
	case no.Has(service.NeverSigned):
		reply.Outcome = pb.OutcomeNeverSigned
	case no.Has(service.OutcomeUnknown):
		reply.Outcome = pb.OutcomeUnknown
	default:
		return nil, a.Stamped(no)
	}
	reply.Key = call.Key.String()
	return reply, nil
}

// given is nil for an ID that the body left out, so that an Idempotency-Key may stand for it.
func given(requestID string) *string {
	if requestID == "" {
		return nil
	}
	return &requestID
}

func (a *API) serveOne(ctx context.Context, op service.Op, in *pb.Call) (*service.Call, *refusal.Refusal) {
	o := &order{op: op, ins: []*pb.Call{in}, refusals: make([]*refusal.Refusal, 1)}
	if no := a.serve(admission.PassOf(ctx), o); no != nil {
		return nil, no
	}
	return &o.calls[0], o.refusals[0]
}
