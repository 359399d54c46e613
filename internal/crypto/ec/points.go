package ec

import (
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/secp"
)

// BaseMult is [curve.BaseMult].
func (c Curve) BaseMult(out []curve.Eighth, scalars []Scalar) {
	if c == Secp256k1 {
		secp.BaseMult(out, as[secp.Scalar](scalars))
	} else {
		curve.BaseMult(out, Edwards(scalars))
	}
}

// BaseMultUniform is [Curve.BaseMult] of each secret's [Curve.Uniform]. It erases the secrets.
func (c Curve) BaseMultUniform(out []curve.Eighth, secrets [][32]byte) {
	if c == Ed25519 {
		curve.BaseMultShort(out, secrets)
		return
	}
	scalars := make([]Scalar, len(secrets))
	for i := range secrets {
		scalars[i] = c.Uniform(&secrets[i])
	}
	c.BaseMult(out, scalars)
	clear(scalars)
	clear(secrets)
}

// Validate is [curve.Validate].
func (c Curve) Validate(points []curve.Eighth) error {
	if c == Secp256k1 {
		return secp.Validate(points)
	}
	return curve.Validate(points)
}

// Encode is [curve.Encode]. It takes [Curve.Odd] as well to fix a point.
func (c Curve) Encode(out []curve.Encoded, points []curve.Eighth) error {
	if c == Secp256k1 {
		return secp.Encode(out, points)
	}
	return curve.Encode(out, points)
}

// Odd reports whether a point is the opposite of the one that its encoding stands for. None of [Ed25519] is.
func (c Curve) Odd(p *curve.Eighth) bool { return c == Secp256k1 && secp.Odd(p) }

// MakeEven negates a valid point if it is [Curve.Odd], and reports whether it was.
func (c Curve) MakeEven(p *curve.Eighth) bool {
	odd := c.Odd(p)
	if odd {
		secp.Negate(p)
	}
	return odd
}

// AppendPoint appends the only bytes that stand for p, given its encoding. For [Secp256k1] they are SEC 1's 33.
func (c Curve) AppendPoint(dst []byte, p *curve.Eighth, e *curve.Encoded) []byte {
	if c == Secp256k1 {
		dst = append(dst, 2+p[63]&1)
	}
	return append(dst, e[:]...)
}

// Sum is [curve.Sum].
func (c Curve) Sum(out []curve.Eighth, terms [][]curve.Eighth) error {
	return c.Evaluate(out, terms, 1)
}

// Evaluate is [curve.Evaluate].
func (c Curve) Evaluate(out []curve.Eighth, coefficients [][]curve.Eighth, x uint8) error {
	if c == Secp256k1 {
		return secp.Evaluate(out, coefficients, x)
	}
	return curve.Evaluate(out, coefficients, x)
}

// VarTimeCombine is [curve.VarTimeCombine].
func (c Curve) VarTimeCombine(out []curve.Eighth, encoded []curve.Encoded, points [][]curve.Eighth, scalars [][]Scalar) error {
	if c == Secp256k1 {
		return secp.VarTimeCombine(out, encoded, points, rowsAs[secp.Scalar](scalars))
	}
	return curve.VarTimeCombine(out, encoded, points, rowsAs[curve.Scalar](scalars))
}

// VarTimeCheck is [curve.VarTimeCheck].
func (c Curve) VarTimeCheck(base *Scalar, scalars []Scalar, points []curve.Eighth) (bool, error) {
	if c == Secp256k1 {
		return secp.VarTimeCheck(base.secp(), as[secp.Scalar](scalars), points)
	}
	return curve.VarTimeCheck(base.Edwards(), Edwards(scalars), points)
}
