package handlers

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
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
	case in.Policies:
		if no := a.checkOperator(ctx, epoch, in.Successor); no != nil {
			return nil, no
		}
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

// checkOperator refuses a caller who is not an operator of an epoch, or of the successor in a text.
func (a *API) checkOperator(ctx context.Context, epoch *manifest.Manifest, successor string) *refusal.Refusal {
	if successor != "" {
		next, no := a.successors.read(epoch, successor, admission.PassOf(ctx).Work)
		if no != nil {
			return no
		}
		epoch = next
	}
	if !slices.Contains(secret.Observers(epoch), admission.PassOf(ctx).Client) {
		return notOperator()
	}
	return nil
}

func notOperator() *refusal.Refusal {
	return refusal.New(service.Denied, "only an operator of that epoch, or of a signed successor, may see the policies")
}

// successorReader checks texts whose senders are not known until that is done, so anyone can make it work.
// It takes them one at a time, and rests after each (rule 33).
type successorReader struct {
	turn chan struct{}
	last atomic.Pointer[checkedSuccessor] // which all its operators send at about one time
}

type checkedSuccessor struct {
	*manifest.Manifest
	text string
	of   ident.Edition
}

const (
	// readerRest is how many times as long it rests as it has worked.
	readerRest     = 9
	readerPatience = 500 * time.Millisecond
)

func (r *successorReader) known(epoch *manifest.Manifest, text string) *manifest.Manifest {
	if last := r.last.Load(); last != nil && last.of == epoch.Edition() && last.text == text {
		return last.Manifest
	}
	return nil
}

func (r *successorReader) read(epoch *manifest.Manifest, text string, charge func(int) *refusal.Refusal) (*manifest.Manifest, *refusal.Refusal) {
	if next := r.known(epoch, text); next != nil {
		return next, nil
	}
	select {
	case r.turn <- struct{}{}:
	case <-time.After(readerPatience):
		return nil, refusal.New(service.Retry, "other callers' successors are being checked")
	}
	if next := r.known(epoch, text); next != nil {
		<-r.turn
		return next, nil
	}
	began := time.Now()
	defer func() { time.AfterFunc(readerRest*time.Since(began), func() { <-r.turn }) }()
	if no := charge(textfile.Weight(text)); no != nil {
		return nil, no
	}
	next, err := manifest.Parse([]byte(text))
	if err != nil || next.Follows(epoch) != nil {
		return nil, notOperator()
	}
	r.last.Store(&checkedSuccessor{next, text, epoch.Edition()})
	return next, nil
}
