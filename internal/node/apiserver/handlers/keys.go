package handlers

import (
	"context"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
)

// keyRequest is a request about keys, which a client approves.
type keyRequest interface {
	Digest(ident.ClusterID) ident.Digest
}

// requestsIn is what a call about keys counts against a rate limit.
func requestsIn(r keyRequest) int {
	if create, ok := r.(service.CreateKeys); ok {
		return min(len(create.Labels), service.MaxLabels)
	}
	return 1
}

// askKeys charges a caller for its call about keys, and makes it.
func askKeys[Request keyRequest, Reply any](ctx context.Context, a *API, r Request, tags []byte,
	call func(context.Context, Request, service.Approval) (Reply, error),
) (none Reply, _ error) {
	if no := admission.PassOf(ctx).Charge(requestsIn(r)); no != nil {
		return none, no
	}
	return askFree(ctx, a, r, tags, call)
}

// askFree is askKeys without the charge. An earlier epoch does not know what its successor has disabled.
// So it shows a key only for a freeze, or for a token whose requests it still signs.
func askFree[Request keyRequest, Reply any](ctx context.Context, a *API, r Request, tags []byte,
	call func(context.Context, Request, service.Approval) (Reply, error),
) (Reply, error) {
	switch any(r).(type) {
	case service.GetKey, service.FindKey, service.FindKeys, service.VouchKeys: // a page or a ceremony takes as long as its size demands
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, service.Deadline(ctx))
		defer cancel()
	}
	p, inEarlier := admission.PassOf(ctx), false
	switch any(r).(type) {
	case service.GetKey, service.FindKey:
		inEarlier = p.ToFreeze && a.mayLackSuccessor() || len(tags) == 0 && a.stillSigning() != nil
	case service.VouchKeys:
		inEarlier = p.ToFreeze && a.mayLackSuccessor()
	}
	if inEarlier {
		return askLiving(ctx, a, r, tags, call)
	}
	return askPaid(ctx, a, r, tags, call)
}

// askPaid approves a request and puts it to the parties, for a call that has been charged.
// To charge it again could refuse it for its own debt, at every try.
func askPaid[Request keyRequest, Reply any](ctx context.Context, a *API, r Request, tags []byte,
	call func(context.Context, Request, service.Approval) (Reply, error),
) (Reply, error) {
	return askIn(ctx, a, a.manifest.Load().keysOf(admission.PassOf(ctx).Client), r, tags, call)
}

// askIn is askPaid for one epoch.
func askIn[Request keyRequest, Reply any](ctx context.Context, a *API, epoch *manifest.Manifest, r Request, tags []byte,
	call func(context.Context, Request, service.Approval) (Reply, error),
) (Reply, error) {
	var none Reply
	p := admission.PassOf(ctx)
	if no := p.Covers(func() credential.Subject { return credential.KeyCall(r.Digest(a.origin), tags) }); no != nil {
		return none, no
	}
	consent := service.Approval{Epoch: epoch.FirstCell, Client: p.Client, Unproven: !p.Proven}
	if no := approve(&consent.Tags, epoch, p.Caller, tags, r.Digest); no != nil {
		return none, no
	}
	reply, err := call(ctx, r, consent)
	if err != nil {
		return none, refusal.Of(err)
	}
	p.Served()
	return reply, nil
}

// CreateKeys implements pb.SignerServer.
func (a *API) CreateKeys(ctx context.Context, r *pb.CreateKeysRequest) (*pb.CreateKeysResponse, error) {
	if no := checkGroup(r.Group); no != nil {
		return nil, no
	}
	request := service.CreateKeys{Group: groupOf(admission.PassOf(ctx).Caller, r.Group), Labels: pb.Labels(r.Labels)}
	if no := admission.PassOf(ctx).Work(len(r.Labels) * itemCost); no != nil {
		return nil, no
	}
	made, err := askKeys(ctx, a, request, r.Tags, a.keys.Create)
	if err != nil {
		return nil, hintAtGroup(refusal.Of(err), request.Group)
	}
	// Its next call would wait for a batch of signatures that it is no part of.
	admission.PassOf(ctx).Hurry()
	reply := &pb.CreateKeysResponse{Keys: a.keysOf(made.Keys...)}
	if len(r.Tags) > 0 {
		reply.Vouchers = vouchersOf(made.Vouchers)
	}
	return reply, nil
}

// ListKeys implements pb.SignerServer.
func (a *API) ListKeys(ctx context.Context, r *pb.ListKeysRequest) (*pb.ListKeysResponse, error) {
	if no := checkGroup(r.Group); no != nil {
		return nil, no
	}
	if r.Label != nil {
		return a.findKey(ctx, r)
	}
	return a.listKeys(ctx, r, false)
}

// listKeys gives one page, which an earlier page of the same call may have paid for.
func (a *API) listKeys(ctx context.Context, r *pb.ListKeysRequest, paid bool) (*pb.ListKeysResponse, error) {
	request := service.ListKeys{Group: pb.Label(r.GetGroup()), Cursor: r.Cursor, Limit: int(r.Limit)}
	if no := admission.PassOf(ctx).Work(min(max(request.Limit, service.DefaultPage), service.MaxPage) * itemCost); no != nil {
		return nil, no
	}
	ask := askKeys[service.ListKeys, service.KeyPage]
	if paid {
		ask = askPaid
	}
	page, err := ask(ctx, a, request, r.Tags, a.keys.List)
	return &pb.ListKeysResponse{Keys: a.keysOf(page.Keys...), Next: page.Next}, err
}

func (a *API) findKey(ctx context.Context, r *pb.ListKeysRequest) (*pb.ListKeysResponse, error) {
	request := service.FindKey{Group: groupOf(admission.PassOf(ctx).Caller, r.Group), Label: pb.Label(*r.Label)}
	key, err := askKeys(ctx, a, request, r.Tags, a.keys.Find)
	if err == nil {
		return &pb.ListKeysResponse{Keys: a.keysOf(key)}, nil
	}
	no := refusal.Of(err)
	if no.Has(service.UnknownKey) {
		return &pb.ListKeysResponse{UnknownLabel: r.Label}, nil
	}
	return nil, hintAtGroup(no, request.Group)
}

// hintAtGroup tells a client that is denied the default group what it has most likely left out.
// It says only what the client sent, so a stranger learns nothing. It changes the refusal.
func hintAtGroup(no *refusal.Refusal, group string) *refusal.Refusal {
	if no.Has(service.Denied) && group == service.DefaultGroup {
		no.Body.Message += `; the call is for group "` + service.DefaultGroup + `", as it is unless it names another`
	}
	return no
}

// GetKey implements pb.SignerServer.
func (a *API) GetKey(ctx context.Context, r *pb.GetKeyRequest) (*pb.Key, error) {
	id, err := ident.ParseKey(r.Id)
	if err != nil {
		return nil, refusal.Invalid("id", "%v", err)
	}
	path, no := a.pathOf(r.Path)
	if no != nil {
		return nil, no
	}
	if err := pb.CheckAddress(r.GetPath()); err != nil {
		return nil, refusal.Invalid("path", "%v", err)
	}
	key, err := askKeys(ctx, a, service.GetKey{ID: id, Path: path}, r.Tags, a.keys.Get)
	if err != nil {
		return nil, err
	}
	key.ID, err = service.SigningKey(a.binding, id, path)
	reply := a.keysOf(key)[0]
	if path != "" {
		reply.Parent = new(id.String())
		reply.Path = &path
	}
	return reply, err
}

// VouchKeys implements pb.SignerServer.
func (a *API) VouchKeys(ctx context.Context, r *pb.VouchKeysRequest) (*pb.VouchKeysResponse, error) {
	if no := admission.PassOf(ctx).Work(len(r.Keys) * itemCost); no != nil {
		return nil, no
	}
	if r.Challenge != nil && len(r.Challenge) != service.ChallengeSize {
		return nil, refusal.Invalid("challenge", "must be %d random bytes", service.ChallengeSize)
	}
	request := service.VouchKeys{Challenge: r.Challenge}
	for i, key := range r.Keys {
		id, err := ident.ParseKey(key.Id)
		if err != nil {
			return nil, refusal.Invalid("keys", "key %d: %v", i, err)
		}
		if key.Parent != nil || key.Path != nil {
			return nil, refusal.Invalid("keys", "key %d is a derived key, and the parties vouch only for stored ones; "+
				"send its parent as GET /v1/keys/PARENT returns it, and derive the child from that", i)
		}
		request.Keys = append(request.Keys, service.KeyInfo{ID: id, Group: key.Group, Label: key.Label, Disabled: key.Disabled})
	}
	vouchers, err := askKeys(ctx, a, request, r.Tags, a.keys.Vouch)
	return &pb.VouchKeysResponse{Vouchers: vouchersOf(vouchers)}, err
}

func vouchersOf(vouchers []service.Voucher) (out []*pb.Voucher) {
	for _, v := range vouchers {
		out = append(out, &pb.Voucher{Party: uint32(v.Party), Signature: v.Signature[:]})
	}
	return out
}

func (a *API) keysOf(infos ...service.KeyInfo) []*pb.Key {
	keys := make([]*pb.Key, len(infos))
	for i, info := range infos {
		keys[i] = &pb.Key{Id: info.ID.String(), Label: info.Label, Group: info.Group, Disabled: info.Disabled, Curve: a.curve()}
		if info.Frozen {
			keys[i].Frozen = new(true)
		}
	}
	return keys
}
