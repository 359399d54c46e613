package handlers

import (
	"context"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/freeze"
)

// gatewayKey is what the tokens that share a jobs.Gateway have in common.
type gatewayKey struct {
	client    ident.Client
	namespace string
}

// gatewayOf returns what serves a caller's jobs, or nil if it has none.
func (a *API) gatewayOf(who *admission.Caller) *jobs.Gateway {
	if a.jobStore == nil || who == nil || who.Namespace == "" {
		return nil
	}
	key := gatewayKey{who.Client, who.Namespace}
	g, known := a.gateways.Load(key)
	if !known {
		g, _ = a.gateways.LoadOrStore(key, jobs.New(a.jobStore, who.Namespace, &onBehalf{a, who.Client, who.Tagger}))
	}
	return g.(*jobs.Gateway)
}

// onBehalf is jobs.Parties for a gateway's client.
type onBehalf struct {
	api    *API
	client ident.Client
	tagger *approval.Tagger
}

func (o *onBehalf) Stamp() (ident.Stamp, bool) { return o.api.signer.Stamp() }

func (o *onBehalf) Submit(calls []*service.Call) {
	m := o.api.manifest.Load()
	for _, call := range calls {
		epoch := m.EpochOf(call.ID.Stamp.Cell)
		call.Client = o.client
		o.tagger.For(epoch).Tags(digestOf(epoch.Cluster().ID, call), &call.Tags)
	}
	o.api.intake.add(calls...)
}

func (o *onBehalf) FindAll(ctx context.Context, r service.FindKeys) ([]service.Finding, error) {
	return o.api.keys.FindAll(ctx, r, o.approve(r))
}

func (o *onBehalf) Freezes(ctx context.Context, q freeze.Query) (freeze.States, error) {
	shown, err := o.api.freezer.States(ctx, q, o.approve(q))
	return shown.States, err
}

func (o *onBehalf) approve(r keyRequest) service.Approval {
	epoch := o.api.manifest.Load().Manifest
	consent := service.Approval{Epoch: epoch.FirstCell, Client: o.client}
	o.tagger.For(epoch).Tags(r.Digest(epoch.Cluster().ID), &consent.Tags)
	return consent
}
