package dkg

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/bitcoin"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// Proof shows that a dealer knows the constant term x of one polynomial, so that
// it cannot have chosen it to cancel the others' terms.
//
// It is the Schnorr proof of PedPoP (Komlo and Goldberg, figure 1): Z = r + e·x,
// where R = r·B. For the first Ed25519 key and no context it is byte for byte as the
// Zcash Foundation makes it.
type Proof struct {
	R curve.Eighth
	Z [32]byte
}

func (p *Proof) fields(c *codec.Codec) {
	c.Fixed(p.R[:])
	c.Fixed(p.Z[:])
}

var proofTag = bitcoin.NewTag("oncesig/dkg proof")

// challenges takes every key's constant term and then every key's R. A challenge
// covers its key's position, without leading zeros: that is unambiguous, since
// nothing else in it varies in length.
func challenges(c ec.Curve, context []byte, dealer ident.Party, points []curve.Eighth) ([]ec.Scalar, error) {
	encoded := make([]curve.Encoded, len(points))
	if err := c.Encode(encoded, points); err != nil {
		return nil, err
	}
	prefix := slices.Concat([]byte("FROST-ED25519-SHA512-v1dkg"), (&[32]byte{byte(dealer)})[:], context)
	out := make([]ec.Scalar, len(points)/2)
	var hasher curve.Hasher
	var position [4]byte
	var text []byte
	for i := range out {
		binary.BigEndian.PutUint32(position[:], uint32(i))
		j := len(out) + i
		text = append(text[:0], bytes.TrimLeft(position[:], "\x00")...)
		text = c.AppendPoint(c.AppendPoint(text, &points[i], &encoded[i]), &points[j], &encoded[j])
		if c == ec.Secp256k1 {
			out[i] = c.Uniform(new(proofTag.Sum([]byte{byte(dealer)}, context, text)))
		} else {
			hasher.Add(out[i].Edwards(), prefix, text)
		}
	}
	hasher.Flush()
	return out, nil
}

// prove needs nonces that are used for no other context or secrets.
func prove(c ec.Curve, context []byte, dealer ident.Party, secrets []ec.Scalar, constants []curve.Eighth, nonces []ec.Scalar) []Proof {
	n := len(secrets)
	points := slices.Concat(constants, make([]curve.Eighth, n))
	c.BaseMult(points[n:], nonces)
	e, err := challenges(c, context, dealer, points)
	if err != nil {
		panic(err) // the points are our own
	}
	proofs := make([]Proof, n)
	for i := range proofs {
		proofs[i] = Proof{R: points[n+i], Z: c.Bytes(c.MultiplyAdd(&e[i], &e[i], &secrets[i], &nonces[i]))}
	}
	return proofs
}

// verifyProofs checks a random combination of the proofs. The dealer must have
// been unable to predict seed.
func verifyProofs(c ec.Curve, context []byte, dealer ident.Party, constants []curve.Eighth, proofs []Proof, seed [32]byte) error {
	n := len(constants)
	if len(proofs) != n {
		return ErrShape
	}
	points := append(make([]curve.Eighth, 0, 2*n), constants...)
	for i := range proofs {
		points = append(points, proofs[i].R)
	}
	e, err := challenges(c, context, dealer, points)
	if err != nil {
		return err
	}
	scalars := make([]ec.Scalar, 2*n)
	weights := scalars[n:]
	c.Weights(weights, seed)
	var base, z ec.Scalar
	for i := range proofs {
		if !c.SetBytes(&z, &proofs[i].Z) {
			return ErrProof
		}
		c.Multiply(&scalars[i], &weights[i], &e[i])
		c.MultiplyAdd(&base, &weights[i], &z, &base)
	}
	ok, err := c.VarTimeCheck(c.Negate(&base, &base), scalars, points)
	if err == nil && !ok {
		return ErrProof
	}
	return err
}
