package handlers

import (
	"cmp"
	"context"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

var defaultGroup = service.DefaultGroup

// knowsLabel reports whether a request's label can be found without asking the parties.
func knowsLabel(p *admission.Pass, r *pb.SignRequest) bool {
	_, ok := p.Labels.Find(nameOf(r.Group, r.Label))
	return ok
}

func nameOf(group *string, label string) service.FindKey {
	return service.FindKey{Group: pb.Label(*cmp.Or(group, &defaultGroup)), Label: pb.Label(label)}
}

// learnLabels asks one question for all of a batch's new labels. Those that it leaves
// unknown, for whatever reason, are then asked for one by one and get their own refusals.
func (a *API) learnLabels(ctx context.Context, requests []*pb.SignRequest) {
	p := admission.PassOf(ctx)
	var wanted service.FindKeys
	for _, r := range requests {
		if r.Label == "" || p.Tagger == nil || knowsLabel(p, r) {
			continue
		}
		if name := nameOf(r.Group, r.Label); name.Check() == nil {
			wanted.Names = append(wanted.Names, name)
		}
	}
	if len(wanted.Names) > 1 {
		keys, _ := askKeys(ctx, a, wanted, nil, a.keys.FindAll)
		p.Labels.Add(keys...)
	}
}

// labelled returns the key with a label, for the bearer of a gateway's token.
func (a *API) labelled(ctx context.Context, group *string, label string) (ident.Key, *refusal.Refusal) {
	if no := checkGroup(group); no != nil {
		return ident.Key{}, no
	}
	p, name := admission.PassOf(ctx), nameOf(group, label)
	if p.Key != nil {
		return ident.Key{}, refusal.Invalid("label", "a client's tags cover the key's ID, so give key; GET /v1/keys?label= finds it")
	}
	if key, ok := p.Labels.Find(name); ok {
		return key, nil
	}
	info, err := askKeys(ctx, a, name, nil, a.keys.Find)
	if err != nil {
		return ident.Key{}, refusal.Of(err)
	}
	p.Labels.Add(info)
	return info.ID, nil
}
