package service

import (
	"cmp"
	"crypto/ed25519"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
)

// VouchKeys asks the parties to sign that 1 to MaxLabels keys are theirs, under
// these groups and labels. Without that, a coordinator could give a client a
// thief's public key in place of its own.
type VouchKeys struct {
	Keys []KeyInfo
	// Challenge is empty, or ChallengeSize random bytes. A key's ID, group and label never change, but
	// only a voucher that covers a fresh challenge shows that the key has not been disabled since.
	Challenge []byte
}

// ChallengeSize is the length of a VouchKeys' challenge.
const ChallengeSize = 32

// Voucher is one party's signature on a VouchKeys.
type Voucher struct {
	Party     ident.Party
	Signature [ed25519.SignatureSize]byte
}

func (k *KeyInfo) naming(c *codec.Codec) {
	c.Fixed(k.ID[:])
	c.String(&k.Group, MaxGroup)
	c.String(&k.Label, ident.MaxName)
}

// Fields codes the request.
func (r *VouchKeys) Fields(c *codec.Codec) {
	codec.List(c, &r.Keys, MaxLabels, func(k *KeyInfo, c *codec.Codec) {
		k.naming(c)
		c.Bool(&k.Disabled)
	})
	c.Bytes(&r.Challenge, ChallengeSize)
	c.Require(len(r.Challenge)%ChallengeSize == 0)
}

// Digest is what the client tags, and what the parties vouch for: any challenge,
// the keys, and then the position of each that is disabled.
func (r VouchKeys) Digest(cluster ident.ClusterID) ident.Digest {
	purpose := "vouch for keys"
	if len(r.Challenge) > 0 {
		purpose = "vouch for keys now"
	}
	return approval.Other(cluster, purpose, codec.Append(nil, func(c *codec.Codec) {
		c.Fixed(r.Challenge)
		codec.List(c, &r.Keys, MaxLabels, (*KeyInfo).naming)
		for i := range r.Keys {
			if r.Keys[i].Disabled {
				codec.Uint(c, &i)
			}
		}
	}))
}

// Check refuses a request that is past a limit.
func (r VouchKeys) Check() *Refusal {
	if len(r.Keys) == 0 || len(r.Keys) > MaxLabels {
		return invalid("keys: one call takes 1 to %d, and this one has %d", MaxLabels, len(r.Keys))
	}
	for i, key := range r.Keys {
		// An inherited key may have no label (rule 23).
		if refusal := (FindKey{Group: key.Group, Label: cmp.Or(key.Label, "none")}).Check(); refusal != nil {
			return invalid("keys[%d].%s", i, refusal.Message)
		}
	}
	return nil
}

func voucherText(d ident.Digest) []byte { return append([]byte("oncesig voucher v1"), d[:]...) }

// NewVoucher signs a request's digest with a party's identity.
func NewVoucher(p ident.Party, identity ed25519.PrivateKey, d ident.Digest) Voucher {
	return Voucher{Party: p, Signature: [ed25519.SignatureSize]byte(ed25519.Sign(identity, voucherText(d)))}
}

// Valid reports whether v is its party's signature on a request's digest.
func (v Voucher) Valid(m *manifest.Manifest, d ident.Digest) bool {
	card := m.Party(v.Party)
	return card != nil && ed25519.Verify(card.Identity, voucherText(d), v.Signature[:])
}

// Vouched reports whether t parties, and so an honest one, signed for the keys.
func (r VouchKeys) Vouched(m *manifest.Manifest, vouchers []Voucher) bool {
	var parties ident.PartySet
	d := r.Digest(m.Cluster().ID)
	for _, v := range vouchers[:min(len(vouchers), ident.MaxParties)] {
		if v.Valid(m, d) {
			parties = parties.With(v.Party)
		}
		if parties.Len() >= m.Threshold {
			return true
		}
	}
	return false
}
