package handlers

import (
	"context"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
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

func (o *onBehalf) Stamp() (ident.Stamp, bool) { return o.api.draw() }

func (o *onBehalf) Outage(cell ident.Cell) time.Duration { return o.api.signer.Outage(cell) }

func (o *onBehalf) Floor() time.Duration { return o.api.signer.Outlook().Floor }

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
	return o.findToSign(ctx, r, o.approve(r, o.api.manifest.Load().Manifest))
}

func (o *onBehalf) findToSign(ctx context.Context, r service.FindKeys, newest service.Approval) ([]service.Finding, error) {
	if epoch := o.api.stillSigning(); epoch != nil {
		return o.api.findInEither(ctx, r, o.approve(r, epoch), newest)
	}
	return o.api.keys.FindAll(ctx, r, newest)
}

// findInEither first asks an earlier epoch that still gets the new IDs, since its successor may be unable to answer.
// Only the successor can call a key unknown, since it may have made some.
func (a *API) findInEither(ctx context.Context, r service.FindKeys, earlier, newest service.Approval) ([]service.Finding, error) {
	found, oldErr := a.keys.FindAll(ctx, r, earlier)
	if oldErr == nil && !slices.ContainsFunc(found, func(f service.Finding) bool { return f.Refusal != nil }) {
		return found, nil
	}
	if latest, err := a.keys.FindAll(ctx, r, newest); err == nil || oldErr != nil {
		return latest, err
	}
	for i, f := range found {
		if f.Refusal != nil && f.Refusal.Code == service.UnknownKey {
			found[i].Refusal = &service.Refusal{Code: service.Retry, Message: "only the successor could have this key, and too few of its parties answer"}
		}
	}
	return found, nil
}

// stillSigning is the epoch that gets new IDs, or nil if that is the newest.
func (a *API) stillSigning() *manifest.Manifest {
	m := a.manifest.Load()
	if stamp, open := a.draw(); open && stamp.Cell < m.FirstCell {
		return m.EpochOf(stamp.Cell)
	}
	return nil
}

func (o *onBehalf) approve(r keyRequest, epoch *manifest.Manifest) service.Approval {
	consent := service.Approval{Epoch: epoch.FirstCell, Client: o.client}
	o.tagger.For(epoch).Tags(r.Digest(epoch.Cluster().ID), &consent.Tags)
	return consent
}

// CheckClient asks the parties whether their policies give a client any right.
func (a *API) CheckClient(ctx context.Context, client *secret.Client) error {
	o := a.checked.Load()
	if o == nil || o.client != client.ID() {
		o = &onBehalf{a, client.ID(), approval.NewTagger(client, a.manifest.Load().Manifest)}
		a.checked.Store(o)
	}
	_, err := o.FindAll(ctx, service.FindKeys{})
	return err
}
