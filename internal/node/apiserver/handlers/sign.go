package handlers

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	newID       = "sign under a new ID, which no retry could repeat"
	notForBatch = "Idempotency-Key cannot stand for a batch; give each request its own job or request_id"
)

// errDelayed stands in for the refusal of a request that waits for its label, while the others are signed.
var errDelayed = new(refusal.Refusal)

// Sign implements pb.SignerServer.
func (a *API) Sign(ctx context.Context, r *pb.SignRequest) (*pb.SignResponse, error) {
	if p := admission.PassOf(ctx); isOneJob(p, r) {
		return a.signJob(p, r)
	}
	var o order
	done := make(chan struct{})
	if no := a.submitOne(ctx, r, &o, func() { close(done) }); no != nil {
		return nil, no
	}
	<-done
	return a.signed(admission.PassOf(ctx), &o)
}

// StartSign is Sign for a caller that cannot wait. It calls finish once, in a later turn of the connection.
func (a *API) StartSign(p *admission.Pass, r *pb.SignRequest, finish func(proto.Message, error)) {
	if isOneJob(p, r) {
		a.startJob(p, r, finish)
		return
	}
	o := new(order)
	answer := func() { finish(a.signed(p, o)) }
	sign := func() {
		if no := a.submitOne(p.Into(context.Background()), r, o, func() { p.Post(answer) }); no != nil {
			p.Post(func() { finish(nil, no) })
		}
	}
	if r.Label != "" && !knowsLabel(p, r) {
		a.crew.Go(sign) // it will wait for the parties
	} else {
		sign()
	}
}

func (a *API) submitOne(ctx context.Context, r *pb.SignRequest, o *order, done func()) *refusal.Refusal {
	p := admission.PassOf(ctx)
	if no := p.Charge(1); no != nil {
		return a.Stamped(no)
	}
	in, no := a.oneCall(ctx, service.Sign, r)
	if no != nil {
		return a.Stamped(p.Count(no, 1))
	}
	o.ins, o.refusals = []*pb.Call{in}, make([]*refusal.Refusal, 1)
	if no := a.submit(p, o, done); no != nil {
		return a.Stamped(no)
	}
	return nil
}

// signed is the reply to an order of one.
func (a *API) signed(p *admission.Pass, o *order) (*pb.SignResponse, error) {
	if a.settle(p, o); o.refusals[0] != nil {
		return nil, a.Stamped(o.refusals[0])
	}
	call := &o.calls[0]
	return &pb.SignResponse{
		RequestId: o.ins[0].RequestId, Signature: call.Signature[:], Stamp: a.stamp(),
		Key: call.Key.String(), DerivedKey: a.derivedKeyOf(call),
	}, nil
}

// SignBatch implements pb.SignerServer.
func (a *API) SignBatch(ctx context.Context, r *pb.SignBatchRequest) (*pb.SignBatchResponse, error) {
	return a.SignRows(ctx, r, nil)
}

// Faults are the refusals of some rows of a list, by index.
type Faults map[int]*refusal.Refusal

// SignRows is SignBatch for a request some of whose rows could not be read.
func (a *API) SignRows(ctx context.Context, r *pb.SignBatchRequest, unreadable Faults) (*pb.SignBatchResponse, error) {
	if len(r.Requests) == 0 {
		return nil, a.Stamped(refusal.Invalid("requests", "one call takes 1 to %d", pb.MaxBatchCalls))
	}
	if no := admission.PassOf(ctx).Charge(len(r.Requests)); no != nil {
		return nil, a.Stamped(no)
	}
	if slices.ContainsFunc(r.Requests, isJob) {
		return a.signWithJobs(ctx, r, unreadable)
	}
	return a.signIDs(ctx, r, unreadable)
}

// signIDs is SignRows for a batch that has no job.
func (a *API) signIDs(ctx context.Context, r *pb.SignBatchRequest, unreadable Faults) (*pb.SignBatchResponse, error) {
	p, n := admission.PassOf(ctx), len(r.Requests)
	if p.IdempotencyKey != nil && !slices.ContainsFunc(r.Requests, func(r *pb.SignRequest) bool { return r.RequestId != nil }) {
		return nil, a.Stamped(refusal.Invalid("requests", notForBatch))
	}
	if no := p.Work(n * itemCost); no != nil {
		return nil, a.Stamped(no)
	}
	labels := a.startSearch(p, time.Now(), r.Requests...)
	ins, refusals := make([]*pb.Call, n), make([]*refusal.Refusal, n)
	read := func(i int) {
		request := r.Requests[i]
		ins[i], refusals[i] = a.callOf(p, labels, service.Sign, request, nil)
		if p.IdempotencyKey != nil && request.RequestId == nil {
			refusals[i] = refusal.Invalid("request_id", notForBatch)
		}
		if refusals[i] = cmp.Or(unreadable[i], refusals[i]); refusals[i] != nil {
			ins[i].RequestId = request.GetRequestId()
		}
	}
	var delayed []int // they hold up no other
	for i, request := range r.Requests {
		if labels.delays(request) {
			delayed, ins[i], refusals[i] = append(delayed, i), new(pb.Call), errDelayed
		} else {
			read(i)
		}
	}
	// Nobody can tell what an unreadable row was meant to be, nor so what the credential should cover.
	o, done := &order{ins: ins, refusals: refusals, garbled: len(unreadable) > 0}, make(chan struct{})
	if no := a.submit(p, o, func() { close(done) }); no != nil {
		return nil, a.Stamped(no)
	}
	for _, i := range delayed {
		read(i)
	}
	<-done
	a.settle(p, o)
	calls := o.calls
	reply := &pb.SignBatchResponse{Results: make([]*pb.SignResult, n), Stamp: a.stamp()}
	for i := range n {
		reply.Results[i] = &pb.SignResult{RequestId: ins[i].RequestId}
		if refusals[i] != nil {
			reply.Results[i].Refusal = refusals[i].Body
		} else {
			reply.Results[i].Signature, reply.Results[i].Key = calls[i].Signature[:], calls[i].Key.String()
			reply.Results[i].DerivedKey = a.derivedKeyOf(&calls[i])
		}
	}
	return reply, nil
}

// oneCall is callOf for a call of one request.
func (a *API) oneCall(ctx context.Context, op service.Op, r *pb.SignRequest) (*pb.Call, *refusal.Refusal) {
	p := admission.PassOf(ctx)
	var labels *search
	if r.Label != "" {
		labels = a.startSearch(p, time.Now(), r)
	}
	return a.callOf(p, labels, op, r, p.IdempotencyKey)
}

// callOf puts a request in the form that a stream takes. It returns a call even
// with a refusal, since a credential covers all the calls of a batch.
func (a *API) callOf(p *admission.Pass, labels *search, op service.Op, r *pb.SignRequest, idempotencyKey *string) (*pb.Call, *refusal.Refusal) {
	in := &pb.Call{Key: r.Key, Path: r.Path, RequestId: r.GetRequestId(), Message: r.Message, Tags: r.Tags, Approval: r.Approval}
	if r.RequestId == nil && idempotencyKey != nil {
		var no *refusal.Refusal
		if in.RequestId, no = idOfHeader(*idempotencyKey); no != nil {
			return in, no
		}
	}
	switch {
	case r.Message != nil && r.MessageHex != nil:
		return in, refusal.Invalid("message_hex", "give this or message, not both")
	case r.MessageHex != nil:
		var err error
		if in.Message, err = hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.Join(strings.Fields(*r.MessageHex), "")), "0x")); err != nil {
			return in, refusal.Invalid("message_hex", "must be pairs of hex digits, with or without 0x")
		}
	case r.Message == nil:
		return in, refusal.Invalid("message", `missing; to sign the empty message, send ""`)
	}
	switch {
	case r.Label != "" && r.Key != "":
		return in, refusal.Invalid("label", "give this or key, not both")
	case r.Label != "":
		key, no := labels.key(p, r.Group, r.Label)
		if no != nil {
			return in, no
		}
		in.Key = key.String()
	case r.Key == "":
		return in, refusal.Invalid("key", "give this or label; both are empty or left out")
	case r.GetGroup() != "":
		return in, refusal.Invalid("group", "goes only with label")
	}
	switch {
	case in.RequestId != "" || op != service.Sign:
	case r.RequestId != nil:
		return in, unset("request_id", newID)
	case idempotencyKey != nil:
		return in, refusal.Invalid("request_id", "the Idempotency-Key header is empty; give an ID, or leave the header out to %s", newID)
	case p.Tagger != nil:
		stamp := a.stamp()
		if stamp == "" {
			return in, refusal.New(service.Retry, noStampOpen)
		}
		in.RequestId = stamp + "." + strings.ToLower(rand.Text())
	}
	return in, nil
}

// Stamped adds the current stamp to a refusal.
func (a *API) Stamped(r *refusal.Refusal) *refusal.Refusal {
	r.Body.Stamp = a.stamp()
	return r
}
