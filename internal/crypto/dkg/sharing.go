package dkg

import (
	"crypto/ecdh"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/seal"
)

// Ciphertext is a share plus its pad, as a scalar's bytes. The sum of
// several is the sum of their shares plus the sum of their pads.
type Ciphertext [32]byte

// Sharing is a polynomial for each key of a run: one dealer's, or the sum of all.
type Sharing struct {
	Commitments [][]curve.Eighth // by coefficient, then by key
	Shares      [][]Ciphertext   // by recipient, then by key
}

func (s *Sharing) fields(c *codec.Codec) {
	codec.List(c, &s.Commitments, ident.MaxParties, func(row *[]curve.Eighth, c *codec.Codec) {
		codec.List(c, row, MaxKeys, func(p *curve.Eighth, c *codec.Codec) { c.Fixed(p[:]) })
	})
	codec.List(c, &s.Shares, ident.MaxParties, func(row *[]Ciphertext, c *codec.Codec) {
		codec.List(c, row, MaxKeys, func(x *Ciphertext, c *codec.Codec) { c.Fixed(x[:]) })
	})
}

// checkShape demands exactly t commitments for each key: one more would raise
// the threshold unnoticed, and a last one that is the identity would lower it.
func (s *Sharing) checkShape(c ident.Cluster, keys int) error {
	if len(s.Commitments) != c.Threshold || len(s.Shares) != c.Parties ||
		slices.ContainsFunc(s.Commitments, func(row []curve.Eighth) bool { return len(row) != keys }) ||
		slices.ContainsFunc(s.Shares, func(row []Ciphertext) bool { return len(row) != keys }) {
		return ErrShape
	}
	for _, row := range s.Commitments {
		for i := range row {
			if row[i].IsIdentity() {
				return ErrIdentity
			}
		}
	}
	return nil
}

// addTo adds one recipient's ciphertexts to sums.
func addTo(c ec.Curve, sums []ec.Scalar, row []Ciphertext) error {
	var x ec.Scalar
	for i := range row {
		if !c.SetBytes(&x, (*[32]byte)(&row[i])) {
			return ErrShare
		}
		c.Add(&sums[i], &sums[i], &x)
	}
	return nil
}

func ciphertexts(c ec.Curve, scalars []ec.Scalar) []Ciphertext {
	row := make([]Ciphertext, len(scalars))
	for i := range row {
		row[i] = c.Bytes(&scalars[i])
	}
	return row
}

// unpad removes from shares the pads that one dealer put on them, as its run's keys at those positions.
func (m *Member) unpad(shares []ec.Scalar, positions []int, context ident.Digest, dealer ident.Party, ephemeral [32]byte) error {
	public, err := ecdh.X25519().NewPublicKey(ephemeral[:])
	if err != nil {
		return err
	}
	pad, err := pads(m.Curve, m.decryption, public, context, dealer, m.party, ephemeral, slices.Max(positions)+1)
	if err != nil {
		return err
	}
	m.subtractPad(shares, positions, pad)
	return nil
}

// unpadAll is unpad for every dealer of a transcript. Its agreements, which are most of what a small run costs, are made side by side.
func (m *Member) unpadAll(shares []ec.Scalar, t *Transcript) error {
	ephemerals := make([][32]byte, len(t.dealers))
	for i, d := range t.dealers {
		ephemerals[i] = d.ephemeral
	}
	shared := make([][32]byte, len(ephemerals))
	defer clear(shared)
	if err := curve.Agree(shared, m.decryption, ephemerals); err != nil {
		return fmt.Errorf("share encryption: %w", err)
	}
	context := m.context(t.dealt())
	positions := t.positions()
	for i, dealer := range m.dealersOf(&t.Run) {
		pad := padsFrom(m.Curve, (*seal.Key)(&shared[i]), context, dealer, m.party, ephemerals[i], slices.Max(positions)+1)
		m.subtractPad(shares, positions, pad)
	}
	return nil
}

// subtractPad erases the pad.
func (m *Member) subtractPad(shares []ec.Scalar, positions []int, pad []ec.Scalar) {
	for i := range shares {
		m.Curve.Subtract(&shares[i], &shares[i], &pad[positions[i]])
	}
	clear(pad)
}

// checkShares tests a random combination of the member's shares against the
// commitments. The digest must cover both, and the weights depend on it and on
// the member's secret, so nobody can choose errors that cancel.
func (m *Member) checkShares(shares []ec.Scalar, commitments [][]curve.Eighth, digest ident.Digest) error {
	c, n := m.Curve, len(shares)
	points, weights := make([]curve.Eighth, n+1), make([]ec.Scalar, n+1)
	if err := c.Evaluate(points[:n], commitments, uint8(m.party)); err != nil {
		return err
	}
	c.Weights(weights[:n], m.prf.Derive("dkg weights", digest[:]))
	// The combination is secret, so it goes through the constant-time multiplication.
	sum := make([]ec.Scalar, 1)
	for i := range shares {
		c.MultiplyAdd(&sum[0], &weights[i], &shares[i], &sum[0])
	}
	c.Negate(&sum[0], &sum[0])
	c.BaseMult(points[n:], sum)
	clear(sum)
	weights[n] = c.ScalarOf(1)
	ok, err := c.VarTimeCheck(new(ec.Scalar), weights, points)
	if err == nil && !ok {
		return ErrShare
	}
	return err
}

// evaluate returns every polynomial's value at x.
func evaluate(c ec.Curve, coefficients [][]ec.Scalar, at ident.Party) []ec.Scalar {
	x := c.ScalarOf(uint32(at))
	values := slices.Clone(coefficients[len(coefficients)-1])
	for k := len(coefficients) - 2; k >= 0; k-- {
		for i := range values {
			c.MultiplyAdd(&values[i], &values[i], &x, &coefficients[k][i])
		}
	}
	return values
}
