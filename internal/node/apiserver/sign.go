package apiserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
)

const whyStamps = "The stamp names the parties that remember the ID, so that a rolled-back or forked cluster cannot sign it twice."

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
func (a *api) startSign(p *pass, bind func(any) error, finish func(proto.Message, error)) {
	r, o := new(pb.SignRequest), new(order)
	if err := bind(r); err != nil {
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
	in, no := a.callOf(ctx, r, p.idempotencyKey)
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
	if o.settle(p); o.refusals[0] != nil {
		return nil, a.stamped(o.refusals[0])
	}
	call := &o.calls[0]
	return &pb.SignResponse{RequestId: o.ins[0].RequestId, Signature: call.Signature[:], Stamp: a.stamp(), Key: call.Key.String()}, nil
}

func (a *api) Lookup(ctx context.Context, r *pb.LookupRequest) (*pb.LookupResponse, error) {
	if no := passOf(ctx).work(lookupWeight); no != nil {
		return nil, no
	}
	refusals := make([]*refusal, 1)
	calls, no := a.serve(ctx, []*pb.Call{{RequestId: r.RequestId, Tags: r.Tags, Lookup: true}}, refusals)
	if no = cmp.Or(no, refusals[0]); no != nil {
		return nil, a.stamped(no)
	}
	call := &calls[0]
	return &pb.LookupResponse{
		RequestId: r.RequestId, Signature: call.Signature[:], Stamp: a.stamp(),
		Key: call.Key.String(), Path: call.Path, Message: call.Message,
	}, nil
}

func (a *api) SignBatch(ctx context.Context, r *pb.SignBatchRequest) (*pb.SignBatchResponse, error) {
	p, n := passOf(ctx), len(r.Requests)
	if n == 0 {
		return nil, a.stamped(invalid("requests", "one call takes 1 to %d", maxItems))
	}
	if p.idempotencyKey != "" && slices.ContainsFunc(r.Requests, func(r *pb.SignRequest) bool { return r.RequestId == nil }) {
		return nil, a.stamped(invalid("requests", "Idempotency-Key cannot stand for a batch; give each request its own request_id"))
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
			ins[i], refusals[i] = a.callOf(ctx, request, "")
			return nil
		}
		if request.Label != "" && !p.labels.has(request) {
			finding.Go(read)
		} else {
			_ = read()
		}
	}
	_ = finding.Wait() // each has its own refusal
	calls, no := a.serve(ctx, ins, refusals)
	if no != nil {
		return nil, a.stamped(no)
	}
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
func (a *api) callOf(ctx context.Context, r *pb.SignRequest, idempotencyKey string) (*pb.Call, *refusal) {
	in := &pb.Call{Key: r.Key, Path: r.Path, RequestId: cmp.Or(r.GetRequestId(), strings.Trim(idempotencyKey, `"`)), Message: r.Message, Tags: r.Tags}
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
		key, no := a.labelled(ctx, r.GetGroup(), r.Label)
		if no != nil {
			return in, no
		}
		in.Key = key.String()
	case r.GetGroup() != "":
		return in, invalid("group", "goes only with label")
	}
	if in.RequestId == "" && passOf(ctx).tagger != nil {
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

// order is some requests that are answered together.
type order struct {
	ins      []*pb.Call
	refusals []*refusal
	calls    []service.Call
	left     atomic.Int32
	done     func()
}

// Answer implements service.Caller.
func (o *order) Answer(*service.Call) {
	if o.left.Add(-1) == 0 {
		o.done()
	}
}

// submit starts the requests that have no refusal yet, unless all are refused at once.
// It then calls done, which must not block, when the order can be settled.
func (a *api) submit(p *pass, o *order, done func()) *refusal {
	if no := p.covers(func() credential.Subject { return credential.Calls(o.ins...) }); no != nil {
		return no
	}
	o.calls, o.done = make([]service.Call, len(o.ins)), done
	taken := make([]*service.Call, 0, len(o.ins))
	for i, in := range o.ins {
		call := &o.calls[i]
		if o.refusals[i] == nil {
			o.refusals[i] = a.prepare(call, p.caller, in)
		}
		if o.refusals[i] == nil {
			call.Caller, call.Unproven, taken = o, !p.proven, append(taken, call)
		}
	}
	if o.left.Store(int32(len(taken))); len(taken) == 0 {
		done()
	}
	a.intake.add(taken...)
	return nil
}

// settle leaves each request with a signature or a refusal.
func (o *order) settle(p *pass) {
	for i := range o.calls {
		switch {
		case o.refusals[i] != nil:
		case o.calls[i].Refusal == nil:
			p.served()
		default:
			o.refusals[i] = refusalOf(o.calls[i].Refusal)
			o.refusals[i].body.RequestId = o.ins[i].RequestId
		}
	}
}

// serve submits an order, waits, and settles it.
func (a *api) serve(ctx context.Context, ins []*pb.Call, refusals []*refusal) ([]service.Call, *refusal) {
	p, o, done := passOf(ctx), &order{ins: ins, refusals: refusals}, make(chan struct{})
	if no := a.submit(p, o, func() { close(done) }); no != nil {
		return nil, no
	}
	<-done
	o.settle(p)
	return o.calls, nil
}

// prepare checks a request and fills in its call.
func (a *api) prepare(call *service.Call, who *caller, in *pb.Call) *refusal {
	if call.Client, call.Ref = who.client, in.Ref; in.Lookup {
		call.Op = service.Lookup
	}
	var err error
	if !in.Lookup {
		if call.Key, err = ident.ParseKey(in.Key); err != nil {
			return invalid("key", "%v", err)
		}
		var no *refusal
		if call.Path, no = pathOf(in.Path); no != nil {
			return no
		}
		if len(in.Message) > ident.MaxMessage {
			return invalid("message", "the limit is %d bytes, and this one has %d", ident.MaxMessage, len(in.Message))
		}
		call.Message, call.MessageHash = in.Message, sha256.Sum256(in.Message)
	}
	if call.ID, err = ident.ParseRequestID(in.RequestId); err != nil {
		return a.refuseID(in, err)
	}
	return approve(&call.Tags, a.manifest.Load().EpochOf(call.ID.Stamp.Cell), who, in.Tags, func(cluster ident.ClusterID) ident.Digest {
		if in.Lookup {
			return approval.Lookup(cluster, call.ID)
		}
		return approval.Sign(cluster, call.ID, call.Key, call.Path, call.MessageHash)
	})
}

// pathOf reads a derived key's path. An empty one is refused, or a caller's
// unset variable would sign with the parent.
func pathOf(given *string) (string, *refusal) {
	if given == nil {
		return "", nil
	}
	path := pb.Label(*given)
	if no := service.CheckPath(path); no != nil {
		return "", invalid("path", "%s", no.Message)
	}
	return path, nil
}

// refuseID explains a bad ID. To sign under a bare name it offers a stamped ID,
// but never uses one itself: a retry would get another.
func (a *api) refuseID(in *pb.Call, err error) *refusal {
	switch {
	case in.RequestId == "":
		return invalid("request_id", "missing; a request ID is <stamp>.<name>")
	case !errors.Is(err, ident.ErrNoStamp) || in.Lookup:
		return invalid("request_id", "%v", err)
	}
	if bad := ident.CheckName(in.RequestId); bad != nil {
		return invalid("request_id", "%v; also, %v", err, bad)
	}
	stamp := a.stamp()
	if stamp == "" {
		return invalid("request_id", "%v. %s None is open now; get one later from /v1/stamp", err, whyStamps)
	}
	suggested := stamp + "." + in.RequestId
	r := invalid("request_id", "%v. %s Store this ID with your job and send it on every try: %s", err, whyStamps, suggested)
	r.body.SuggestedRequestId = suggested
	return r
}

// approve sets a call's tags: the gateway's own, or those that the caller sent.
func approve(tags *ident.Tags, epoch *manifest.Manifest, who *caller, sent []byte, digest func(ident.ClusterID) ident.Digest) *refusal {
	switch {
	case who.tagger == nil && who.key == nil:
		return refuse(service.Denied, "this coordinator holds no client key, so its token opens only stamp and status; use your own client key, or a gateway")
	case who.tagger != nil && len(sent) != 0:
		return invalid("tags", "omit them with a bearer token")
	case who.tagger != nil:
		who.tagger.For(epoch).Tags(digest(epoch.Cluster().ID), tags)
	default:
		if err := approval.ReadTags(tags, epoch, sent); errors.Is(err, approval.ErrEpoch) {
			no := refuse(service.Retry, "tags: "+err.Error())
			no.body.Field = "tags"
			return no
		} else if err != nil {
			return invalid("tags", "%v", err)
		}
	}
	return nil
}
