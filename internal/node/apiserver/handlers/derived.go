package handlers

import (
	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

// derivedKeyOf is the ID of the child under which a call's signature verifies. It is nil if the
// call has no path, or one whose address is never given out because programs may disagree on it.
func (a *API) derivedKeyOf(call *service.Call) *string {
	if call.Path == "" || pb.CheckAddress(call.Path) != nil {
		return nil
	}
	if call.Hint != nil {
		return new(call.Hint.Signer.String())
	}
	child, err := service.SigningKey(a.binding, call.Key, call.Path)
	if err != nil {
		return nil
	}
	return new(child.String())
}

// curve is what replies say of a key's curve. Ed25519's say nothing.
func (a *API) curve() *string {
	if a.binding != frost.BIP445 {
		return nil
	}
	return new(a.binding.Curve().String())
}

// NeedsEd25519 refuses what only Ed25519's keys can do, if the cluster has others.
func (a *API) NeedsEd25519(what string) *refusal.Refusal {
	if a.binding != frost.BIP445 {
		return nil
	}
	return refusal.New(service.Invalid, what+" is only for Ed25519, and this cluster's keys are on secp256k1")
}
