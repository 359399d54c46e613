package handlers

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/freeze"
)

// Freeze implements pb.SignerServer.
func (a *API) Freeze(ctx context.Context, r *pb.FreezeRequest) (*pb.FreezeResponse, error) {
	return a.changeFreezes(ctx, r, false)
}

// Thaw implements pb.SignerServer.
func (a *API) Thaw(ctx context.Context, r *pb.FreezeRequest) (*pb.FreezeResponse, error) {
	return a.changeFreezes(ctx, r, true)
}

// GetFreezes implements pb.SignerServer.
func (a *API) GetFreezes(ctx context.Context, r *pb.FreezeRequest) (*pb.GetFreezesResponse, error) {
	ctx = service.Begin(ctx)
	q, err := a.targetsOf(ctx, r)
	if err != nil {
		return nil, err
	}
	shown, err := askPaid(ctx, a, q, r.Tags, a.freezer.States)
	if err != nil {
		return nil, err
	}
	frozenKeys := map[ident.Key]bool{}
	if parents := parentsOf(q); len(r.Tags) == 0 && len(parents.Targets) > 0 {
		theirs, err := askPaid(ctx, a, parents, nil, a.freezer.States)
		if err != nil {
			return nil, err
		}
		for i, s := range theirs.States {
			frozenKeys[parents.Targets[i].Key] = s.Frozen()
		}
	}
	reply := &pb.GetFreezesResponse{Vouchers: vouchersFor(r, &shown.By)}
	for i, s := range shown.States {
		inherited := !s.Frozen() && frozenKeys[q.Targets[i].Key]
		reply.States = append(reply.States, &pb.FreezeState{Frozen: s.Frozen() || inherited, Mark: s.Mark[:], Inherited: inherited})
	}
	return reply, nil
}

// parentsOf names the keys of a query's paths.
func parentsOf(q freeze.Query) freeze.Query {
	parents := freeze.Query{Group: q.Group}
	seen := map[ident.Key]bool{}
	for _, t := range q.Targets {
		if t.Path != "" && !seen[t.Key] {
			seen[t.Key] = true
			parents.Targets = append(parents.Targets, freeze.Target{Key: t.Key})
		}
	}
	return parents
}

func (a *API) changeFreezes(ctx context.Context, r *pb.FreezeRequest, thaw bool) (*pb.FreezeResponse, error) {
	ctx = service.Begin(ctx)
	q, err := a.targetsOf(ctx, r)
	if err != nil {
		return nil, err
	}
	change, err := a.changeOf(ctx, r, q, thaw)
	if err != nil {
		return nil, err
	}
	done, err := askPaid(ctx, a, change, r.Tags, a.freezer.Change)
	if err != nil {
		return nil, err
	}
	reply := &pb.FreezeResponse{Withstands: uint32(done.Withstands), Receipts: vouchersFor(r, &done.Synced)}
	for _, mark := range change.Marks {
		reply.Marks = append(reply.Marks, mark[:])
	}
	return reply, nil
}

// vouchersFor gives none to a bearer, which trusts its gateway.
func vouchersFor(r *pb.FreezeRequest, all *freeze.Signatures) (vouchers []*pb.Voucher) {
	if len(r.Tags) == 0 {
		return nil
	}
	for p := range all.Present().All() {
		vouchers = append(vouchers, &pb.Voucher{Party: uint32(p), Signature: all[p-1][:]})
	}
	return vouchers
}

// changeOf takes the request's marks, but chooses those of a bearer's freeze. It never chooses a
// thaw's: the call may have been sent, and given up, before the freeze that now holds.
func (a *API) changeOf(ctx context.Context, r *pb.FreezeRequest, q freeze.Query, thaw bool) (none freeze.Change, _ error) {
	choose := !thaw && len(r.Tags) == 0
	marks := make([]freeze.Mark, len(r.Keys))
	for i, target := range r.Keys {
		if len(target.Mark) != len(freeze.Mark{}) && (!choose || len(target.Mark) > 0) {
			return none, refusal.Invalid("keys", "key %d needs the mark of its freeze, the %d bytes that /v1/freeze and /v1/frozen give", i, len(freeze.Mark{}))
		}
		copy(marks[i][:], target.Mark)
		if !thaw && !choose && marks[i] == (freeze.Mark{}) {
			return none, refusal.Invalid("keys", "key %d: with tags, a freeze needs a new mark, and zeros name none", i)
		}
	}
	if !choose {
		return freeze.Change{Query: q, Thaw: thaw, Marks: marks}, nil
	}
	now, err := askPaid(ctx, a, q, nil, a.freezer.States)
	if err != nil {
		return none, err
	}
	for i, s := range now.States {
		if len(r.Keys[i].Mark) > 0 && s.Thawed && s.Mark.Outdates(marks[i]) {
			return none, refusal.New(service.Conflict, fmt.Sprintf("key %d has been frozen and thawed since that mark, so nothing was frozen; leave the marks out to freeze in any case", i))
		}
	}
	var nonce freeze.Nonce
	rand.Read(nonce[:])
	return q.Freezing(now.States, nonce, time.Now()), nil
}

// targetsOf reads a call about freezes, and charges for it.
func (a *API) targetsOf(ctx context.Context, r *pb.FreezeRequest) (freeze.Query, error) {
	p := admission.PassOf(ctx)
	q := freeze.Query{Group: groupOf(p.Caller, r.Group)}
	if no := checkGroup(r.Group); no != nil {
		return q, no
	}
	if len(r.Keys) == 0 || len(r.Keys) > freeze.MaxItems {
		return q, refusal.Invalid("keys", "one call takes 1 to %d, and this one has %d", freeze.MaxItems, len(r.Keys))
	}
	if no := cmp.Or(p.Charge(1), p.Work(len(r.Keys)*itemCost)); no != nil {
		return q, no
	}
	for i, given := range r.Keys {
		path, no := pathOf(given.Path)
		key, err := ident.ParseKey(given.Key)
		switch {
		case no != nil:
			return q, no
		case (given.Key == "") == (given.Label == ""):
			return q, refusal.Invalid("keys", "key %d: give either its key or its label", i)
		case given.Label != "" && p.Tagger == nil:
			return q, refusal.Invalid("keys", "key %d: only the bearer of a gateway's token may give a label", i)
		case given.Label == "" && err != nil:
			return q, refusal.Invalid("keys", "key %d: %v", i, err)
		}
		q.Targets = append(q.Targets, freeze.Target{Key: key, Path: path})
	}
	if err := a.findTargets(ctx, r, &q); err != nil {
		return q, err
	}
	if no := service.CheckTargets(&q); no != nil {
		return q, refusal.Of(no)
	}
	return q, nil
}

// findTargets fills in the keys that were given by label.
func (a *API) findTargets(ctx context.Context, r *pb.FreezeRequest, q *freeze.Query) error {
	var search service.FindKeys
	var places []int
	for i, given := range r.Keys {
		if given.Label != "" {
			search.Names = append(search.Names, service.FindKey{Group: q.Group, Label: pb.Label(given.Label)})
			places = append(places, i)
		}
	}
	if len(places) == 0 {
		return nil
	}
	findings, err := askPaid(ctx, a, search, nil, a.keys.FindAll)
	for i, found := range findings {
		if found.Refusal != nil {
			return refusal.Of(found.Refusal)
		}
		q.Targets[places[i]].Key = found.Key.ID
	}
	return err
}
