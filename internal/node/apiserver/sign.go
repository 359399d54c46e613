package apiserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	newID       = "sign under a new ID, which no retry could repeat"
	notForBatch = "Idempotency-Key cannot stand for a batch; give each request its own request_id"
)

// findsAtOnce bounds the questions to the parties for the labels of one batch.
const findsAtOnce = 64

func (a *api) Sign(ctx context.Context, r *pb.SignRequest) (*pb.SignResponse, error) {
	var o order
	done := make(chan struct{})
	if no := a.submitOne(ctx, r, &o, func() { close(done) }); no != nil {
		return nil, no
	}
	<-done
	return a.signed(passOf(ctx), &o)
}

// startSign is Sign as a unary.
func (a *api) startSign(p *pass, bind binding, finish func(proto.Message, error)) {
	r, o := new(pb.SignRequest), new(order)
	if err := bind(r, nil); err != nil {
		p.post(func() { finish(nil, err) })
		return
	}
	answer := func() { finish(a.signed(p, o)) }
	sign := func() {
		if no := a.submitOne(p.into(context.Background()), r, o, func() { p.post(answer) }); no != nil {
			p.post(func() { finish(nil, no) })
		}
	}
	if r.Label != "" && !p.labels.has(r) {
		a.crew.Go(sign) // it will wait for the parties
	} else {
		sign()
	}
}

func (a *api) submitOne(ctx context.Context, r *pb.SignRequest, o *order, done func()) *refusal {
	p := passOf(ctx)
	in, no := a.callOf(ctx, service.Sign, r, p.idempotencyKey)
	if no == nil {
		o.ins, o.refusals = []*pb.Call{in}, make([]*refusal, 1)
		no = a.submit(p, o, done)
	}
	if no != nil {
		return a.stamped(no)
	}
	return nil
}

// signed is the reply to an order of one.
func (a *api) signed(p *pass, o *order) (*pb.SignResponse, error) {
	if a.settle(p, o); o.refusals[0] != nil {
		return nil, a.stamped(o.refusals[0])
	}
	call := &o.calls[0]
	return &pb.SignResponse{RequestId: o.ins[0].RequestId, Signature: call.Signature[:], Stamp: a.stamp(), Key: call.Key.String()}, nil
}

func (a *api) SignBatch(ctx context.Context, r *pb.SignBatchRequest) (*pb.SignBatchResponse, error) {
	return a.signBatch(ctx, r, nil)
}

// startBatch is SignBatch as a unary, where a row may be unreadable.
func (a *api) startBatch(p *pass, bind binding, finish func(proto.Message, error)) {
	a.wait(p, finish, func(ctx context.Context) (any, error) {
		r, unreadable := new(pb.SignBatchRequest), faults{}
		if err := bind(r, unreadable); err != nil {
			return nil, err
		}
		return a.signBatch(ctx, r, unreadable)
	})
}

func (a *api) signBatch(ctx context.Context, r *pb.SignBatchRequest, unreadable faults) (*pb.SignBatchResponse, error) {
	p, n := passOf(ctx), len(r.Requests)
	if n == 0 {
		return nil, a.stamped(invalid("requests", "one call takes 1 to %d", maxItems))
	}
	if p.idempotencyKey != nil && !slices.ContainsFunc(r.Requests, func(r *pb.SignRequest) bool { return r.RequestId != nil }) {
		return nil, a.stamped(invalid("requests", notForBatch))
	}
	if no := p.work(n * itemCost); no != nil {
		return nil, a.stamped(no)
	}
	a.learnLabels(ctx, r.Requests)
	ins, refusals := make([]*pb.Call, n), make([]*refusal, n)
	var finding errgroup.Group
	finding.SetLimit(findsAtOnce)
	for i, request := range r.Requests {
		read := func() error {
			ins[i], refusals[i] = a.callOf(ctx, service.Sign, request, nil)
			if p.idempotencyKey != nil && request.RequestId == nil {
				refusals[i] = invalid("request_id", notForBatch)
			}
			if refusals[i] = cmp.Or(unreadable[i], refusals[i]); refusals[i] != nil {
				ins[i].RequestId = request.GetRequestId()
			}
			return nil
		}
		if request.Label != "" && !p.labels.has(request) {
			finding.Go(read)
		} else {
			_ = read()
		}
	}
	_ = finding.Wait() // each has its own refusal
	// Nobody can tell what an unreadable row was meant to be, nor so what the credential should cover.
	o := &order{ins: ins, refusals: refusals, garbled: len(unreadable) > 0}
	if no := a.serve(p, o); no != nil {
		return nil, a.stamped(no)
	}
	calls := o.calls
	reply := &pb.SignBatchResponse{Results: make([]*pb.SignResult, n), Stamp: a.stamp()}
	for i := range n {
		reply.Results[i] = &pb.SignResult{RequestId: ins[i].RequestId}
		if refusals[i] != nil {
			reply.Results[i].Refusal = refusals[i].body
		} else {
			reply.Results[i].Signature, reply.Results[i].Key = calls[i].Signature[:], calls[i].Key.String()
		}
	}
	return reply, nil
}

// callOf puts a request in the form that a stream takes. It returns a call even
// with a refusal, since a credential covers all the calls of a batch.
func (a *api) callOf(ctx context.Context, op service.Op, r *pb.SignRequest, idempotencyKey *string) (*pb.Call, *refusal) {
	in := &pb.Call{Key: r.Key, Path: r.Path, RequestId: r.GetRequestId(), Message: r.Message, Tags: r.Tags, Approval: r.Approval}
	if r.RequestId == nil && idempotencyKey != nil {
		in.RequestId = strings.Trim(*idempotencyKey, `"`)
	}
	switch {
	case r.Message != nil && r.MessageHex != nil:
		return in, invalid("message_hex", "give this or message, not both")
	case r.MessageHex != nil:
		var err error
		if in.Message, err = hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.Join(strings.Fields(*r.MessageHex), "")), "0x")); err != nil {
			return in, invalid("message_hex", "must be pairs of hex digits, with or without 0x")
		}
	case r.Message == nil:
		return in, invalid("message", `missing; to sign the empty message, send ""`)
	}
	switch {
	case r.Label != "" && r.Key != "":
		return in, invalid("label", "give this or key, not both")
	case r.Label != "":
		key, no := a.labelled(ctx, r.Group, r.Label)
		if no != nil {
			return in, no
		}
		in.Key = key.String()
	case r.GetGroup() != "":
		return in, invalid("group", "goes only with label")
	}
	switch {
	case in.RequestId != "" || op != service.Sign:
	case r.RequestId != nil:
		return in, unset("request_id", newID)
	case idempotencyKey != nil:
		return in, invalid("request_id", "the Idempotency-Key header is empty; give an ID, or leave the header out to %s", newID)
	case passOf(ctx).tagger != nil:
		stamp := a.stamp()
		if stamp == "" {
			return in, refuse(service.Retry, noStampOpen)
		}
		in.RequestId = stamp + "." + strings.ToLower(rand.Text())
	}
	return in, nil
}

func (a *api) stamped(r *refusal) *refusal {
	r.body.Stamp = a.stamp()
	return r
}
