package frost

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/crypto/curve"
)

// Fingerprint is a hash of every public scalar in the shares of one signature. Two shares
// under one nonce and key share are equal if their signers computed the same fingerprint.
type Fingerprint [16]byte

// Fingerprint returns signature i's.
func (r *Round) Fingerprint(i int) Fingerprint {
	const label, mostScalars = "oncesig scalars v1", 2*9 + 2
	var room [len(label) + 32*mostScalars]byte
	text := append(room[:0], label...)
	for s := range r.lambdas {
		text = append(text, r.lambdas[s].Bytes()...)
	}
	for k := range r.factors {
		text = append(text, r.factors[k][i].Bytes()...)
	}
	tweak := r.tweak(i)
	sum := sha256.Sum256(append(append(text, r.challenges[i].Bytes()...), tweak.Bytes()...))
	return Fingerprint(sum[:])
}

// Order is a signature as a coordinator knows it. None of it need be valid.
type Order struct {
	Key         curve.Encoded
	Path        string // of Key's child, if that signs
	Message     []byte
	Commitments []Commitment
}

// Fingerprints returns what the signers should compute for each order. That of an order
// which no signer would sign is zero, and it spoils no other.
func (b Binding) Fingerprints(signers []uint8, orders []Order) []Fingerprint {
	prints, reqs, places := make([]Fingerprint, len(orders)), make([]Request, 0, len(orders)), make([]int, 0, len(orders))
	for i, o := range orders {
		if len(o.Path) > MaxPath {
			continue
		}
		if signer, err := ChildOf(o.Key, o.Path); err == nil && !signer.Key.IsIdentity() {
			reqs = append(reqs, Request{Key: signer.Key, Tweak: signer.Tweak, Message: o.Message, MessageHash: sha256.Sum256(o.Message), Commitments: o.Commitments})
			places = append(places, i)
		}
	}
	round, err := b.Prepare(signers, reqs)
	if err != nil {
		return prints // the signers or the commitments are bad, and each signer will find that too
	}
	for j, i := range places {
		prints[i] = round.Fingerprint(j)
	}
	return prints
}
