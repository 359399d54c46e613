// Package ec makes the curve a parameter. It passes each operation to package
// curve, for edwards25519, or to package secp, and the first of those documents them.
package ec

import (
	"unsafe"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/secp"
)

// Curve is a group of prime order. It branches, where an interface would make every operand escape.
type Curve uint8

// The curves.
const (
	Ed25519 Curve = iota
	Secp256k1
)

func (c Curve) String() string { return [...]string{"Ed25519", "secp256k1"}[c] }

// Scalar is an integer modulo one curve's order, and means nothing to the other. Equal
// scalars are equal values, and the zero value is zero. A result may be stored over an operand.
// Every operation on scalars but [Curve.VarTimeInvert] takes constant time.
type Scalar curve.Scalar

// The two libraries' scalars fill the same room.
var _ = [1]int{}[unsafe.Sizeof(Scalar{})-unsafe.Sizeof(secp.Scalar{})]

// Edwards views a scalar of [Ed25519] as package curve's.
func (s *Scalar) Edwards() *curve.Scalar { return (*curve.Scalar)(s) }

// Edwards views scalars of [Ed25519] as package curve's.
func Edwards(scalars []Scalar) []curve.Scalar { return as[curve.Scalar](scalars) }

// FromEdwards is the reverse of [Edwards].
func FromEdwards(scalars []curve.Scalar) []Scalar { return *(*[]Scalar)(unsafe.Pointer(&scalars)) }

func (s *Scalar) secp() *secp.Scalar { return (*secp.Scalar)(unsafe.Pointer(s)) }

func as[S curve.Scalar | secp.Scalar](scalars []Scalar) []S { return *(*[]S)(unsafe.Pointer(&scalars)) }

func rowsAs[S curve.Scalar | secp.Scalar](rows [][]Scalar) [][]S {
	return *(*[][]S)(unsafe.Pointer(&rows))
}

// Add sets s to a + b.
func (c Curve) Add(s, a, b *Scalar) *Scalar {
	if c == Secp256k1 {
		s.secp().Add2(a.secp(), b.secp())
	} else {
		s.Edwards().Add(a.Edwards(), b.Edwards())
	}
	return s
}

// Negate sets s to -a.
func (c Curve) Negate(s, a *Scalar) *Scalar {
	if c == Secp256k1 {
		s.secp().NegateVal(a.secp())
	} else {
		s.Edwards().Negate(a.Edwards())
	}
	return s
}

// Subtract sets s to a - b.
func (c Curve) Subtract(s, a, b *Scalar) *Scalar { return c.Add(s, a, c.Negate(new(Scalar), b)) }

// Multiply sets s to a·b.
func (c Curve) Multiply(s, a, b *Scalar) *Scalar {
	if c == Secp256k1 {
		s.secp().Mul2(a.secp(), b.secp())
	} else {
		s.Edwards().Multiply(a.Edwards(), b.Edwards())
	}
	return s
}

// MultiplyAdd sets s to a·b + d.
func (c Curve) MultiplyAdd(s, a, b, d *Scalar) *Scalar {
	if c == Secp256k1 {
		return c.Add(s, c.Multiply(new(Scalar), a, b), d)
	}
	s.Edwards().MultiplyAdd(a.Edwards(), b.Edwards(), d.Edwards())
	return s
}

// VarTimeInvert sets s to 1/a.
func (c Curve) VarTimeInvert(s, a *Scalar) *Scalar {
	if c == Secp256k1 {
		s.secp().InverseValNonConst(a.secp())
	} else {
		s.Edwards().Invert(a.Edwards())
	}
	return s
}

// Bytes encodes a scalar as the curve's signatures do: little-endian for [Ed25519], and otherwise big-endian.
func (c Curve) Bytes(s *Scalar) [32]byte {
	if c == Secp256k1 {
		return s.secp().Bytes()
	}
	return [32]byte(s.Edwards().Bytes())
}

// SetBytes is the reverse of [Curve.Bytes]. If b is not below the order it reports false, and s means nothing.
func (c Curve) SetBytes(s *Scalar, b *[32]byte) bool {
	if c == Secp256k1 {
		return s.secp().SetBytes(b) == 0
	}
	_, err := s.Edwards().SetCanonicalBytes(b[:])
	return err == nil
}

// ScalarOf returns n as a scalar.
func (c Curve) ScalarOf(n uint32) (s Scalar) {
	if c == Secp256k1 {
		s.secp().SetInt(n)
		return s
	}
	return Scalar(curve.ScalarOf(uint64(n)))
}

// Uniform turns uniform bytes into a scalar within 2^-127 of uniform. For [Secp256k1]
// that is their big-endian value, reduced, since the order is 2^256 less a 129-bit number.
func (c Curve) Uniform(b *[32]byte) (s Scalar) {
	if c == Secp256k1 {
		s.secp().SetBytes(b)
		return s
	}
	return Scalar(curve.ShortScalar(b))
}

// Weights is [curve.Weights].
func (c Curve) Weights(out []Scalar, seed [32]byte) {
	curve.Weights(Edwards(out), seed)
	for i := 0; c == Secp256k1 && i < len(out); i++ {
		out[i] = c.Uniform(new(Ed25519.Bytes(&out[i]))) // 128 random bits, if not the lowest
	}
}

// AppendScalar appends its [Curve.Bytes].
func (c Curve) AppendScalar(dst []byte, s *Scalar) []byte {
	b := c.Bytes(s)
	return append(dst, b[:]...)
}
