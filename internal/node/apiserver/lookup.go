package apiserver

import (
	"context"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/service"
)

func (a *api) Lookup(ctx context.Context, r *pb.LookupRequest) (*pb.LookupResponse, error) {
	if no := passOf(ctx).work(lookupWeight); no != nil {
		return nil, no
	}
	return a.lookUp(ctx, service.Lookup, &pb.Call{RequestId: r.RequestId, Tags: r.Tags, Lookup: true})
}

func (a *api) LookupMessage(ctx context.Context, r *pb.LookupMessageRequest) (*pb.LookupResponse, error) {
	in, no := a.callOf(ctx, service.Match, &pb.SignRequest{
		Key: r.Key, RequestId: &r.RequestId, Message: r.Message, MessageHex: r.MessageHex, Tags: r.Tags, Path: r.Path, Label: r.Label, Group: r.Group,
	}, nil)
	if no != nil {
		return nil, a.stamped(no)
	}
	return a.lookUp(ctx, service.Match, in)
}

func (a *api) lookUp(ctx context.Context, op service.Op, in *pb.Call) (*pb.LookupResponse, error) {
	call, no := a.serveOne(ctx, op, in)
	if no != nil {
		return nil, a.stamped(no)
	}
	return &pb.LookupResponse{
		RequestId: in.RequestId, Signature: call.Signature[:], Stamp: a.stamp(),
		Key: call.Key.String(), Path: call.Path, Message: call.Message,
	}, nil
}

func (a *api) Cancel(ctx context.Context, r *pb.CancelRequest) (*pb.CancelResponse, error) {
	in, no := a.callOf(ctx, service.Cancel, &pb.SignRequest{
		Key: r.Key, RequestId: &r.RequestId, Message: r.Message, MessageHex: r.MessageHex, Tags: r.Tags, Path: r.Path, Label: r.Label, Group: r.Group,
	}, nil)
	if no != nil {
		return nil, a.stamped(no)
	}
	call, no := a.serveOne(ctx, service.Cancel, in)
	reply := &pb.CancelResponse{RequestId: in.RequestId, Stamp: a.stamp()}
	switch {
	case no == nil:
		reply.Outcome, reply.Signature = pb.OutcomeSigned, call.Signature[:]
	case no.is(service.NeverSigned):
		reply.Outcome = pb.OutcomeNeverSigned
	case no.is(service.OutcomeUnknown):
		reply.Outcome = pb.OutcomeUnknown
	default:
		return nil, a.stamped(no)
	}
	reply.Key = call.Key.String()
	return reply, nil
}

func (a *api) serveOne(ctx context.Context, op service.Op, in *pb.Call) (*service.Call, *refusal) {
	o := &order{op: op, ins: []*pb.Call{in}, refusals: make([]*refusal, 1)}
	if no := a.serve(passOf(ctx), o); no != nil {
		return nil, no
	}
	return &o.calls[0], o.refusals[0]
}
