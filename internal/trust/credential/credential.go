// Package credential is how a client tells a coordinator who it is. That only
// decides whose share of the queue a call takes: parties check its tags for
// themselves (rule 16).
//
// A credential is the client's public key and a tag under the key that it shares
// with one coordinator, so it is of no use at any other.
package credential

import (
	"crypto/ecdh"
	"encoding/hex"
	"errors"

	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Scheme is the first word of the Authorization header.
const Scheme = "Client"

// ErrWrong means that a credential is malformed, or not for this coordinator.
var ErrWrong = errors.New("the client credential is not valid at this coordinator")

func digest(cluster ident.ClusterID) ident.Digest { return approval.Other(cluster, "credential", nil) }

// Make returns a client's credential for a coordinator.
func Make(cluster ident.ClusterID, client *approval.Approver, coordinator *manifest.Card) string {
	public, tag := client.Public(), client.KeyFor(coordinator).Tag(digest(cluster))
	return hex.EncodeToString(append(public[:], tag[:]...))
}

// Check returns the client that a credential proves. It costs one X25519.
func Check(cluster ident.ClusterID, own *ecdh.PrivateKey, credential string) (ident.Client, error) {
	raw, err := hex.DecodeString(credential)
	if err != nil || len(raw) != len(secret.ClientKey{})+len(ident.Tag{}) {
		return ident.Client{}, ErrWrong
	}
	public := secret.ClientKey(raw)
	key, err := approval.Accept(cluster, own, public)
	if err != nil || !key.Verify(digest(cluster), ident.Tag(raw[len(public):])) {
		return ident.Client{}, ErrWrong
	}
	return public.ID(), nil
}
