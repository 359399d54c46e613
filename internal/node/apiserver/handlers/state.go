package handlers

import (
	"cmp"
	"context"
	"slices"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// GetSignedState implements pb.SignerServer.
func (a *API) GetSignedState(ctx context.Context, in *pb.GetSignedStateRequest) (*pb.SignedState, error) {
	p := admission.PassOf(ctx)
	if no := cmp.Or(p.Covers(func() credential.Subject { return credential.SignedState(in) }), p.Work(surveyCost(p))); no != nil {
		return nil, no
	}
	var epoch *manifest.Manifest
	if len(in.Epoch) == len(ident.ClusterID{}) {
		epoch = a.manifest.Load().Find(ident.ClusterID(in.Epoch))
	}
	switch {
	case len(in.Challenge) != len(policy.Challenge{}):
		return nil, refusal.Invalid("challenge", "must be 32 random bytes")
	case epoch == nil || a.poller == nil:
		return nil, refusal.Invalid("epoch", "is not the ID of an epoch in this coordinator's manifest")
	case in.Policies && !operates(p.Client, epoch, in.Successor):
		return nil, refusal.New(service.Denied, "only an operator of that epoch, or of a signed successor, may see the policies")
	}
	state, err := a.poller.Poll(ctx, epoch.Cluster().ID, policy.Challenge(in.Challenge))
	if err != nil {
		return nil, refusal.Of(err)
	}
	reply := new(pb.SignedState)
	for _, ack := range state.Acknowledgements {
		reply.Acknowledgements = append(reply.Acknowledgements, &pb.PartyFile{Cell: uint32(ack.Cell), Party: uint32(ack.Party), Signed: ack.Signed})
	}
	for _, m := range state.Revisions {
		reply.Manifests = append(reply.Manifests, string(m.Bytes()))
	}
	if in.Policies {
		for _, s := range state.Policies {
			reply.Policies = append(reply.Policies, &pb.PartyFile{Party: uint32(s.Party()), Signed: s.Bytes()})
		}
	}
	return reply, nil
}

// operates reports whether a client is an operator of an epoch, or of the successor in a text.
func operates(client ident.Client, epoch *manifest.Manifest, successor string) bool {
	cards := epoch.Parties
	if successor != "" {
		next, err := manifest.Parse([]byte(successor))
		if err != nil || next.Follows(epoch) != nil {
			return false
		}
		cards = next.Parties
	}
	return slices.ContainsFunc(cards, func(c manifest.Card) bool {
		key, err := secret.ObserverKey(c.Admin)
		return err == nil && key.ID() == client
	})
}
