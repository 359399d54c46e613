package dkg

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
)

// Proof shows that a dealer knows the constant term x of one polynomial, so that
// it cannot have chosen it to cancel the others' terms.
//
// It is the Schnorr proof of PedPoP (Komlo and Goldberg, figure 1): Z = r + e·x,
// where R = r·B. For the first key and no context it is byte for byte as the
// Zcash Foundation makes it.
type Proof struct {
	R curve.Eighth
	Z [32]byte
}

func (p *Proof) fields(c *codec.Codec) {
	c.Fixed(p.R[:])
	c.Fixed(p.Z[:])
}

// challenges takes every key's constant term and then every key's R. A challenge
// covers its key's position, without leading zeros: that is unambiguous, since
// nothing else in it varies in length.
func challenges(context []byte, dealer ident.Party, points []curve.Eighth) ([]curve.Scalar, error) {
	encoded := make([]curve.Encoded, len(points))
	if err := curve.Encode(encoded, points); err != nil {
		return nil, err
	}
	prefix := slices.Concat([]byte("FROST-ED25519-SHA512-v1dkg"), (&[32]byte{byte(dealer)})[:], context)
	out := make([]curve.Scalar, len(points)/2)
	var hasher curve.Hasher
	var position [4]byte
	for i := range out {
		binary.BigEndian.PutUint32(position[:], uint32(i))
		hasher.Add(&out[i], prefix, bytes.TrimLeft(position[:], "\x00"), encoded[i][:], encoded[len(out)+i][:])
	}
	hasher.Flush()
	return out, nil
}

// prove needs nonces that are used for no other context or secrets.
func prove(context []byte, dealer ident.Party, secrets []curve.Scalar, constants []curve.Eighth, nonces []curve.Scalar) []Proof {
	n := len(secrets)
	points := slices.Concat(constants, make([]curve.Eighth, n))
	curve.BaseMult(points[n:], nonces)
	e, err := challenges(context, dealer, points)
	if err != nil {
		panic(err) // the points are our own
	}
	proofs := make([]Proof, n)
	for i := range proofs {
		proofs[i] = Proof{R: points[n+i], Z: [32]byte(e[i].MultiplyAdd(&e[i], &secrets[i], &nonces[i]).Bytes())}
	}
	return proofs
}

// verifyProofs checks a random combination of the proofs. The dealer must have
// been unable to predict seed.
func verifyProofs(context []byte, dealer ident.Party, constants []curve.Eighth, proofs []Proof, seed [32]byte) error {
	n := len(constants)
	if len(proofs) != n {
		return ErrShape
	}
	points := append(make([]curve.Eighth, 0, 2*n), constants...)
	for i := range proofs {
		points = append(points, proofs[i].R)
	}
	e, err := challenges(context, dealer, points)
	if err != nil {
		return err
	}
	scalars := make([]curve.Scalar, 2*n)
	weights := scalars[n:]
	curve.Weights(weights, seed)
	var base, z curve.Scalar
	for i := range proofs {
		if _, err := z.SetCanonicalBytes(proofs[i].Z[:]); err != nil {
			return ErrProof
		}
		scalars[i].Multiply(&weights[i], &e[i])
		base.MultiplyAdd(&weights[i], &z, &base)
	}
	ok, err := curve.VarTimeCheck(base.Negate(&base), scalars, points)
	if err == nil && !ok {
		return ErrProof
	}
	return err
}
