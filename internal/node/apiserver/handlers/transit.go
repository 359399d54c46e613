package handlers

import (
	"context"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/node/transit"
	"keelway.example/oncesig/internal/protocol/service"
)

// Transit is the API in the terms of package transit, for one call.
func (a *API) Transit() transit.Cluster { return forTransit{a, time.Now()} }

// TransitState is how the coordinator is, in the terms of package transit.
func (a *API) TransitState() transit.State {
	m := a.manifest.Load()
	canSign := a.news().ready && !a.revoked.Load() && !a.Roomless.Load() && a.jobStore != nil && a.jobStore.Failing() == nil
	return transit.State{CanSign: canSign, Cluster: a.identity.Cluster, Threshold: m.Threshold, Parties: len(m.Parties)}
}

// A listed name costs its place in a list that grows, and is then spelled in JSON and in the reply.
const nameCost, nameCopies = 32, 4

type forTransit struct {
	*API
	arrived time.Time
}

func defaultGroup(ctx context.Context) string { return groupOf(admission.PassOf(ctx).Caller, nil) }

func (a forTransit) Create(ctx context.Context, name string) (ident.Key, error) {
	made, err := askKeys(ctx, a.API, service.CreateKeys{Group: defaultGroup(ctx), Labels: []string{pb.Label(name)}}, nil, a.keys.Create)
	if err != nil {
		return ident.Key{}, refusal.Of(err).Cause()
	}
	return live(made.Keys[0])
}

func (a forTransit) Read(ctx context.Context, name string) (ident.Key, error) {
	key, err := askKeys(ctx, a.API, service.FindKey{Group: defaultGroup(ctx), Label: pb.Label(name)}, nil, a.keys.Find)
	if err != nil {
		return ident.Key{}, refusal.Of(err).Cause()
	}
	return live(key)
}

// live refuses a disabled key, since Vault's shape has no place to say so.
func live(key service.KeyInfo) (ident.Key, error) {
	if key.Disabled {
		return ident.Key{}, &service.Refusal{Code: service.Denied, Message: "the operators have disabled this key"}
	}
	return key.ID, nil
}

func (a forTransit) Find(ctx context.Context, name string) (ident.Key, error) {
	p := admission.PassOf(ctx)
	if no := p.Charge(0); no != nil { // signing will count
		return ident.Key{}, no.Cause()
	}
	key, no := a.startSearch(p, time.Now(), &pb.SignRequest{Label: name}).key(p, nil, name)
	if no != nil {
		_ = p.Charge(1) // it is refused in any case
		return key, no.Cause()
	}
	return key, nil
}

func (a forTransit) List(ctx context.Context, cursor string) (names []string, next string, _ error) {
	p := admission.PassOf(ctx)
	kept := p.Held()
	page, err := a.listKeys(ctx, &pb.ListKeysRequest{Group: new(defaultGroup(ctx)), Cursor: cursor, Limit: service.MaxPage}, cursor != "")
	if err != nil {
		return nil, "", refusal.Of(err).Cause()
	}
	for _, key := range page.Keys {
		if !key.Disabled {
			names, kept = append(names, key.Label), kept+nameCost+nameCopies*len(key.Label)
		}
	}
	// Only the names outlast the page.
	if no := p.Work(kept - p.Held()); no != nil {
		return nil, "", no.Cause()
	}
	return names, page.Next, nil
}

// Sign gives one key and message the same signature every time, as Vault does. That takes
// a job store, and Vault's libraries retry by themselves, so it signs nothing without one.
func (a forTransit) Sign(ctx context.Context, key ident.Key, messages [][]byte) ([]transit.Signed, error) {
	p := admission.PassOf(ctx)
	g := a.gatewayOf(p.Caller)
	if g == nil {
		return nil, noJobStore(p).Cause()
	}
	if no := p.Charge(len(messages)); no != nil {
		return nil, no.Cause()
	}
	leave, no := a.jobRoom.enter(p, len(messages), jobCallCost)
	if no != nil {
		return nil, no.Cause()
	}
	defer leave()
	requests := make([]jobs.Request, len(messages))
	for i, message := range messages {
		requests[i] = jobs.ByContent(job.Content{Key: key, Message: message})
	}
	signed := make([]transit.Signed, len(messages))
	results := g.Sign(a.arrived, requests)
	for i, result := range results {
		signed[i] = transit.Signed{RequestID: result.RequestID, Signature: result.Signature}
		if no := a.jobRefusal(p, &requests[i], &result); no != nil {
			signed[i].Err = no.Cause()
		}
	}
	if no := storeFailedAll(results); no != nil {
		return nil, no
	}
	return signed, nil
}
