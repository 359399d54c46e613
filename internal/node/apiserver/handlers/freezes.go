package handlers

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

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
	if no := chargeForTargets(admission.PassOf(ctx), r); no != nil {
		return nil, no
	}
	return a.freezeOrSplit(ctx, r)
}

// freezeOrSplit lets no key that is in doubt keep the rest of a bearer's call from being frozen.
func (a *API) freezeOrSplit(ctx context.Context, r *pb.FreezeRequest) (*pb.FreezeResponse, error) {
	reply, err := a.changeFreezes(ctx, r, false)
	if err != nil && refusal.Of(err).Has(service.Retry) && lacksKey(err) && len(r.Tags) == 0 && len(r.Keys) > 1 {
		parts, _ := service.Apart(r.Keys, err)
		for _, part := range parts {
			if ctx.Err() == nil && time.Since(service.Began(ctx)) < service.FreezePatience {
				_, _ = a.freezeOrSplit(ctx, &pb.FreezeRequest{Group: r.Group, Reason: r.Reason, Keys: part}) // the call gets its retry anyway
			}
		}
	}
	return reply, err
}

func lacksKey(err error) bool {
	return refusal.Of(err).Has(service.UnknownKey) || strings.Contains(err.Error(), service.LacksKey)
}

// Thaw implements pb.SignerServer.
func (a *API) Thaw(ctx context.Context, r *pb.FreezeRequest) (*pb.FreezeResponse, error) {
	if no := chargeForTargets(admission.PassOf(ctx), r); no != nil {
		return nil, no
	}
	return a.changeFreezes(ctx, r, true)
}

// GetFreezes implements pb.SignerServer.
func (a *API) GetFreezes(ctx context.Context, r *pb.FreezeRequest) (*pb.GetFreezesResponse, error) {
	if no := chargeForTargets(admission.PassOf(ctx), r); no != nil {
		return nil, no
	}
	q, err := a.targetsOf(ctx, r, false)
	if err != nil {
		return nil, err
	}
	ask := askPaid[freeze.Query, service.Shown]
	if len(r.Tags) > 0 || len(r.Keys[0].NextMark) > 0 { // an earlier epoch may lack a thaw, so its word is only for a freeze to build on
		ask = askLiving
	}
	var meanwhile errgroup.Group
	frozenAbove := map[freeze.Target]string{} // with their reasons
	if len(r.Tags) == 0 {
		meanwhile.Go(func() error {
			for some := range slices.Chunk(freeze.Above(a.binding, q.Targets...), freeze.MaxItems) {
				theirs, err := ask(ctx, a, freeze.Query{Group: q.Group, Targets: some}, nil, a.freezer.States)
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
	var challenge freeze.Mark
	if len(r.Tags) > 0 {
		copy(challenge[:], r.Keys[0].NextMark)
	}
	shown, err := ask(ctx, a, q, r.Tags, func(ctx context.Context, q freeze.Query, by service.Approval) (service.Shown, error) {
		by.Challenge = challenge
		return a.freezer.States(ctx, q, by)
	})
	if err := cmp.Or(err, meanwhile.Wait()); err != nil {
		return nil, err
	}
	reply := &pb.GetFreezesResponse{Vouchers: vouchersFor(r, &shown.By)}
	for _, c := range shown.Clocks {
		if challenge != (freeze.Mark{}) {
			reply.Clocks = append(reply.Clocks, &pb.Clock{Party: uint32(c.Party), UnixMs: c.UnixMilli, Signature: c.Signature[:]})
		}
	}
	next := nextMarks(ctx, q, &shown)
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
	change := freeze.Change{Query: q, Thaw: thaw, Reason: r.GetReason()}
	if thaw || len(r.Tags) > 0 { // a gateway never chooses a thaw's marks: it may have been sent, and given up, before the freeze that now holds
		if change.Marks, err = marksOf(r, thaw); err != nil {
			return nil, err
		}
	}
	for i, t := range q.Targets {
		switch ending := t.Path[len(a.binding.Trunk(t.Path)):]; {
		case ending == "":
		case !thaw:
			return nil, refusal.Invalid("keys", "key %d: a freeze of an output would leave its script paths open; leave out the path's ending, %q", i, ending)
		case change.Marks[i] == freeze.Mark{}:
			return nil, refusal.Invalid("keys", "key %d: an output is frozen and thawed by its path; leave out the ending, %q", i, ending)
		}
	}
	if change.Marks == nil {
		if change.Marks, err = a.bearersMarks(ctx, r, q); err != nil {
			return nil, err
		}
	}
	ask := askLiving[freeze.Change, *freeze.Record]
	if thaw {
		ask = askPaid
	}
	var approved service.Approval
	record, err := ask(ctx, a, change, r.Tags, func(ctx context.Context, change freeze.Change, by service.Approval) (*freeze.Record, error) {
		approved = by
		return a.freezer.Certify(ctx, change, by)
	})
	if err != nil {
		return nil, err
	}
	done, err := a.freezer.Store(ctx, record, approved)
	if err != nil {
		return nil, refusal.Of(err)
	}
	reply := &pb.FreezeResponse{Withstands: uint32(done.Withstands), Receipts: vouchersFor(r, &done.Synced)}
	for _, mark := range record.Marks {
		reply.Marks = append(reply.Marks, mark[:])
	}
	return reply, nil
}

// nextMarks are from when the call came, so that a try which was held up here loses to its repeat. They
// go by the parties' clocks if this one is wrong, since after a restore only the time puts a mark above those that were lost.
func nextMarks(ctx context.Context, q freeze.Query, now *service.Shown) []freeze.Mark {
	began := service.Began(ctx)
	return q.Freezing(now.States, freeze.NewNonce(), began.Add(now.Skew(began, time.Now()))).Marks
}

// askLiving is askPaid, but after a retry it goes on to each earlier epoch that may still sign, since an owner must be able
// to stop that (rule 43). Tags fit only one epoch. An earlier one's refusal is never the answer, since it may be out of date.
func askLiving[Request keyRequest, Reply any](ctx context.Context, a *API, r Request, tags []byte,
	call func(context.Context, Request, service.Approval) (Reply, error),
) (Reply, error) {
	epochs := a.manifest.Load().keysOf(admission.PassOf(ctx).Client).Signing()
	reply, err := askIn(ctx, a, epochs[0], r, tags, call)
	if len(tags) > 0 && !a.mayLackSuccessor() { // or a client could choose the epoch whose policies judge it
		return reply, err
	}
	for i := 1; i < len(epochs) && err != nil && refusal.Of(err).Has(service.Retry); i++ {
		if reply, no := askIn(ctx, a, epochs[i], r, tags, call); no == nil {
			return reply, nil
		} else if lacksKey(no) && service.LackingIn(err) == "" {
			err = refusal.New(service.Retry, "the old epoch "+service.LacksKey+"s that the call names, and too few parties of its successor answer"+service.LackingIn(no))
		}
	}
	return reply, err
}

func (a *API) mayLackSuccessor() bool { return a.stillSigning() != nil || !a.signer.Ready() }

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

// marksOf reads a thaw, or a freeze with tags.
func marksOf(r *pb.FreezeRequest, thaw bool) (marks []freeze.Mark, _ error) {
	for i, target := range r.Keys {
		if len(target.Mark) != markBytes {
			return nil, refusal.Invalid("keys", "key %d needs the mark of its freeze, the %d bytes that /v1/freeze and /v1/frozen give", i, markBytes)
		}
		if marks = append(marks, freeze.Mark(target.Mark)); !thaw && marks[i] == (freeze.Mark{}) {
			return nil, refusal.Invalid("keys", "key %d: with tags, a freeze needs a new mark, and zeros name none", i)
		}
	}
	return marks, nil
}

// bearersMarks takes a freeze's next marks, or chooses some. With only the marks that its bearer has seen, a
// request could not say whether it is a late copy of a freeze that was thawed, or another freeze.
func (a *API) bearersMarks(ctx context.Context, r *pb.FreezeRequest, q freeze.Query) (marks []freeze.Mark, _ error) {
	if slices.ContainsFunc(r.Keys, func(target *pb.FreezeTarget) bool { return len(target.NextMark)+len(target.Mark) > 0 }) {
		for i, target := range r.Keys {
			if len(target.NextMark) != markBytes {
				return nil, refusal.Invalid("keys", "key %d: give every key its next_mark, the %d bytes that /v1/frozen gives, or give no mark of either kind", i, markBytes)
			}
			marks = append(marks, freeze.Mark(target.NextMark))
		}
	}
	now, err := askLiving(ctx, a, q, nil, a.freezer.States)
	if err != nil {
		return nil, err
	}
	for i, mark := range marks {
		if !now.States[i].Admits(mark) {
			return nil, refusal.New(service.Conflict, fmt.Sprintf("key %d has been frozen or thawed since that next_mark, so this try froze nothing; get fresh ones from /v1/frozen", i))
		}
	}
	if marks == nil {
		marks = nextMarks(ctx, q, &now)
	}
	return marks, nil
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

// targetsOf reads a call about freezes.
func (a *API) targetsOf(ctx context.Context, r *pb.FreezeRequest, takesReason bool) (q freeze.Query, _ error) {
	p := admission.PassOf(ctx)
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
	findings, err := askLiving(ctx, a, search, nil, func(ctx context.Context, search service.FindKeys, by service.Approval) ([]service.Finding, error) {
		findings, err := a.keys.FindAll(ctx, search, by)
		lacks := func(target int) bool {
			i, labelled := slices.BinarySearch(places, target)
			return labelled && findings[i].Refusal != nil
		}
		for _, f := range findings {
			if no := f.Refusal; no != nil && no.Code == service.Retry {
				why := "this cell " + service.LacksKey + "s that the call names: " + no.Message + service.Lacking(len(r.Keys), lacks)
				return nil, &service.Refusal{Code: service.Retry, Message: why}
			} else if no != nil {
				return nil, no
			}
		}
		return findings, err
	})
	for i, found := range findings {
		q.Targets[places[i]].Key = found.Key.ID
	}
	return err
}
