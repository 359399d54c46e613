package apiserver

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"strings"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
)

const whyStamps = "The stamp names the parties that remember the ID, so that a rolled-back or forked cluster cannot sign it twice."

func (a *api) Sign(ctx context.Context, r *pb.SignRequest) (*pb.SignResponse, error) {
	who, no := a.door.admit(ctx)
	if no != nil {
		return nil, no
	}
	if r.Message == nil {
		return nil, a.stamped(invalid("message", `missing; to sign the empty message, send ""`))
	}
	id := r.RequestId
	if id == "" && who.approver != nil {
		stamp := a.stamp()
		if stamp == "" {
			return nil, refuse(service.Retry, noStampOpen)
		}
		id = stamp + "." + strings.ToLower(rand.Text())
	}
	call, no := a.await(ctx, who, &pb.Call{Key: r.Key, Path: r.Path, RequestId: id, Message: r.Message, Tags: r.Tags})
	if no != nil {
		return nil, a.stamped(no)
	}
	return &pb.SignResponse{RequestId: id, Signature: call.Signature[:], Stamp: a.stamp()}, nil
}

func (a *api) Lookup(ctx context.Context, r *pb.LookupRequest) (*pb.LookupResponse, error) {
	who, no := a.door.admit(ctx)
	if no != nil {
		return nil, no
	}
	call, no := a.await(ctx, who, &pb.Call{RequestId: r.RequestId, Tags: r.Tags, Lookup: true})
	if no != nil {
		return nil, a.stamped(no)
	}
	return &pb.LookupResponse{
		RequestId: r.RequestId, Signature: call.Signature[:], Stamp: a.stamp(),
		Key: call.Key.String(), Path: call.Path, Message: call.Message,
	}, nil
}

func (a *api) stamped(r *refusal) *refusal {
	r.body.Stamp = a.stamp()
	return r
}

// waiter is the caller of a single call.
type waiter chan struct{}

func (w waiter) Answer(*service.Call) { close(w) }

// await submits one call and waits for its answer.
func (a *api) await(ctx context.Context, who *caller, in *pb.Call) (*service.Call, *refusal) {
	answered := make(waiter)
	call := &service.Call{Caller: answered}
	if no := a.prepare(call, who, in); no != nil {
		return nil, no
	}
	a.signer.Submit([]*service.Call{call})
	var no *refusal
	select {
	case <-answered:
		if call.Refusal == nil {
			return call, nil
		}
		no = refusalOf(call.Refusal)
	case <-ctx.Done():
		no = refusalOf(ctx.Err())
	}
	no.body.RequestId = in.RequestId
	return nil, no
}

// prepare checks a request and fills in its call.
func (a *api) prepare(call *service.Call, who *caller, in *pb.Call) *refusal {
	call.Client, call.Lookup, call.Ref = who.client, in.Lookup, in.Ref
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
	return a.approve(&call.Tags, who, in.Tags, func(cluster ident.ClusterID) ident.Digest {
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
func (a *api) approve(tags *ident.Tags, who *caller, sent []byte, digest func(ident.ClusterID) ident.Digest) *refusal {
	const size = len(ident.Tag{})
	switch {
	case who.observer:
		return refuse(service.Denied, "this coordinator holds no client key, so its token opens only stamp and status; use your own client key, or a gateway")
	case who.approver != nil && len(sent) != 0:
		return invalid("tags", "omit them with a bearer token")
	case who.approver != nil:
		who.approver.Tags(digest(a.cluster.ID), tags)
	case len(sent) != size*a.cluster.Parties:
		return invalid("tags", "%d parties need %d bytes, and this has %d", a.cluster.Parties, size*a.cluster.Parties, len(sent))
	default:
		for p := range a.cluster.Parties {
			tags[p] = ident.Tag(sent[p*size:])
		}
	}
	return nil
}
