package handlers

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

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
	q, err := a.targetsOf(ctx, r, false)
	if err != nil {
		return nil, err
	}
	var meanwhile errgroup.Group
	frozenAbove := map[freeze.Target]string{} // with their reasons
	if len(r.Tags) == 0 {
		meanwhile.Go(func() error {
			for some := range slices.Chunk(freeze.Above(a.binding, q.Targets...), freeze.MaxItems) {
				theirs, err := askPaid(ctx, a, freeze.Query{Group: q.Group, Targets: some}, nil, a.freezer.States)
				if err != nil {
					return err
				}
				for i, s := range theirs.States {
					if s.Frozen() {
						frozenAbove[some[i]] = theirs.Reasons[i]
					}
				}
			}
			return nil
		})
	}
	shown, err := askPaid(ctx, a, q, r.Tags, a.freezer.States)
	if err := cmp.Or(err, meanwhile.Wait()); err != nil {
		return nil, err
	}
	reply := &pb.GetFreezesResponse{Vouchers: vouchersFor(r, &shown.By)}
	next := q.Freezing(shown.States, freeze.NewNonce(), service.Began(ctx)).Marks
	for i, s := range shown.States {
		state, reason := &pb.FreezeState{Frozen: s.Frozen(), Mark: s.Mark[:], NextMark: next[i][:]}, shown.Reasons[i]
		for _, above := range freeze.Above(a.binding, q.Targets[i]) {
			if theirs, frozen := frozenAbove[above]; frozen && !s.Frozen() {
				state.Frozen, state.Inherited, reason = true, true, theirs
			}
		}
		if state.Frozen && reason != "" {
			state.Reason = &reason
		}
		reply.States = append(reply.States, state)
	}
	return reply, nil
}

func (a *API) changeFreezes(ctx context.Context, r *pb.FreezeRequest, thaw bool) (*pb.FreezeResponse, error) {
	q, err := a.targetsOf(ctx, r, !thaw)
	if err != nil {
		return nil, err
	}
	for i, t := range q.Targets {
		if trunk := a.binding.Trunk(t.Path); trunk != t.Path && !thaw {
			return nil, refusal.Invalid("keys", "key %d: a freeze of an output would leave its script paths open; leave out the path's ending, %q", i, t.Path[len(trunk):])
		}
	}
	change, seen := freeze.Change{Query: q, Thaw: thaw}, freeze.Seen(nil)
	if thaw || len(r.Tags) > 0 { // a gateway never chooses a thaw's marks: it may have been sent, and given up, before the freeze that now holds
		change.Marks, err = marksOf(r, thaw)
	} else {
		change, seen, err = a.bearersFreeze(ctx, r, q)
	}
	if err != nil {
		return nil, err
	}
	change.Reason = r.GetReason()
	record, err := askPaid(ctx, a, change, r.Tags, a.freezer.Certify)
	if err != nil {
		return nil, err
	}
	done, err := askPaid(ctx, a, change, r.Tags, func(ctx context.Context, _ freeze.Change, by service.Approval) (service.Changed, error) {
		return a.freezer.Store(ctx, record, seen, by)
	})
	if err != nil {
		return nil, err
	}
	reply := &pb.FreezeResponse{Withstands: uint32(done.Withstands), Receipts: vouchersFor(r, &done.Synced)}
	for _, mark := range record.Marks {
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

const markBytes = len(freeze.Mark{})

func badMark(i int) error {
	return refusal.Invalid("keys", "key %d needs the mark of its freeze, the %d bytes that /v1/freeze and /v1/frozen give", i, markBytes)
}

// marksOf reads a thaw, or a freeze with tags.
func marksOf(r *pb.FreezeRequest, thaw bool) (marks []freeze.Mark, _ error) {
	for i, target := range r.Keys {
		if len(target.Mark) != markBytes {
			return nil, badMark(i)
		}
		if marks = append(marks, freeze.Mark(target.Mark)); !thaw && marks[i] == (freeze.Mark{}) {
			return nil, refusal.Invalid("keys", "key %d: with tags, a freeze needs a new mark, and zeros name none", i)
		}
	}
	return marks, nil
}

// bearersFreeze takes the request's next marks. Without those it chooses some, and also returns any marks that the bearer has seen.
func (a *API) bearersFreeze(ctx context.Context, r *pb.FreezeRequest, q freeze.Query) (none freeze.Change, _ freeze.Seen, _ error) {
	change, seen := freeze.Change{Query: q}, make(freeze.Seen, len(r.Keys))
	named := slices.ContainsFunc(r.Keys, func(target *pb.FreezeTarget) bool { return len(target.NextMark) > 0 })
	for i, target := range r.Keys {
		switch {
		case len(target.Mark) > 0 && len(target.Mark) != markBytes:
			return none, nil, badMark(i)
		case named && len(target.NextMark) != markBytes:
			return none, nil, refusal.Invalid("keys", "key %d: give every key its next_mark, the %d bytes that /v1/frozen gives, or give none", i, markBytes)
		case named:
			change.Marks = append(change.Marks, freeze.Mark(target.NextMark))
		default:
			seen[i].Given = copy(seen[i].Mark[:], target.Mark) > 0
		}
	}
	now, err := askPaid(ctx, a, q, nil, a.freezer.States)
	if err != nil {
		return none, nil, err
	}
	for i, mark := range change.Marks {
		if !now.States[i].Admits(mark) {
			return none, nil, refusal.New(service.Conflict, fmt.Sprintf("key %d has been frozen or thawed since that next_mark, so this try froze nothing; get fresh ones from /v1/frozen", i))
		}
	}
	if i, late := seen.Outdated(now.States); late {
		return none, nil, refusal.New(service.Conflict, fmt.Sprintf("key %d has been frozen and thawed since that mark, so nothing was frozen; leave the marks out to freeze in any case", i))
	}
	if !named {
		change = q.Freezing(now.States, freeze.NewNonce(), service.Began(ctx)) // so a try that was held up here loses to its repeat
	}
	if !slices.ContainsFunc(seen, func(s freeze.SeenMark) bool { return s.Given }) {
		seen = nil
	}
	return change, seen, nil
}

func chargeForTargets(p *admission.Pass, r *pb.FreezeRequest) *refusal.Refusal {
	if no := checkGroup(r.Group); no != nil {
		return no
	}
	if len(r.Keys) == 0 || len(r.Keys) > freeze.MaxItems {
		return refusal.Invalid("keys", "one call takes 1 to %d, and this one has %d", freeze.MaxItems, len(r.Keys))
	}
	return cmp.Or(p.Charge(1), p.Work(len(r.Keys)*itemCost))
}

// targetsOf charges for a call about freezes, and reads it.
func (a *API) targetsOf(ctx context.Context, r *pb.FreezeRequest, takesReason bool) (q freeze.Query, _ error) {
	p := admission.PassOf(ctx)
	if no := chargeForTargets(p, r); no != nil {
		return q, no
	}
	if r.Reason != nil && !takesReason {
		return q, refusal.Invalid("reason", "goes only with a freeze")
	}
	if no := service.CheckReason(r.GetReason()); r.Reason != nil && no != nil {
		return q, refusal.Invalid("reason", "%s", no.Message)
	}
	q.Group = groupOf(p.Caller, r.Group)
	for i, given := range r.Keys {
		path, no := a.pathOf(given.Path)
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
