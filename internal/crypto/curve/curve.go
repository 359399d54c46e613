// Package curve does edwards25519 group arithmetic on batches of points.
//
// Points cross process boundaries as an [Eighth]. Every function checks the
// Eighths it is given, and whatever it reports about one concerns the product
// 8·Eighth, which always lies in the prime-order subgroup (rule 18).
//
// Of the operations on points only [BaseMult], [BaseMultShort] and [Agree] may be given
// secrets. All read no randomness and are safe for concurrent use. Slices that
// must be of one length and are not cause a panic, and after an error the outputs
// mean nothing.
//
// One engine (engine.go, basemult.go, vartime.go) holds the algorithms and one
// file (group.go) the formulas. A back end supplies a field and table look-ups.
// The portable one takes an item at a time. With GOEXPERIMENT=simd one takes
// four with AVX2 and FMA, and two take eight with AVX-512 (one suits Intel's CPUs
// and one AMD's), so batches of a multiple of eight cost least. All give the same bytes.
package curve

//go:generate go run ./gen

import (
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"

	"filippo.io/edwards25519"
)

// Scalar is an integer modulo the order of the prime-order subgroup.
type Scalar = edwards25519.Scalar

// Encoded is the RFC 8032 encoding of a point. Each point has exactly one.
type Encoded [32]byte

// IsIdentity reports whether e encodes the neutral element.
func (e Encoded) IsIdentity() bool { return e == Encoded{1} }

// Eighth is the wire form of a point P: the affine x and y, little-endian, of
// any point Q with 8·Q = P. There are eight such Q, so hash and compare the
// result of [Encode], never these bytes.
type Eighth [64]byte

// IsIdentity reports whether e stands for the neutral element.
func (e *Eighth) IsIdentity() bool {
	for i := range smallOrder {
		if e[32] == smallOrder[i][32] && *e == smallOrder[i] {
			return true
		}
	}
	return false
}

// ErrInvalidPoint means that bytes are not the canonical form of a point.
var ErrInvalidPoint = errors.New("not the canonical form of a point of the group")

// PointError locates an invalid Eighth. It matches [ErrInvalidPoint].
type PointError struct {
	Row   int // position in the outer slice, where the argument has one
	Index int // position in the batch
}

func (e *PointError) Error() string {
	return fmt.Sprintf("point %d of row %d: %v", e.Index, e.Row, ErrInvalidPoint)
}

// Unwrap returns [ErrInvalidPoint].
func (e *PointError) Unwrap() error { return ErrInvalidPoint }

// ScalarOf returns n as a scalar.
func ScalarOf(n uint64) Scalar {
	var b [32]byte
	binary.LittleEndian.PutUint64(b[:], n)
	return ShortScalar(&b)
}

const shortMask = 0x0f

// ShortScalar returns the low 252 bits of b, little-endian, in constant time.
// The order is 2^252 plus a 125-bit number, so uniform bytes give a scalar
// within 2^-127 of uniform.
func ShortScalar(b *[32]byte) Scalar {
	short := *b
	defer clear(short[:])
	short[31] &= shortMask
	var s Scalar
	if _, err := s.SetCanonicalBytes(short[:]); err != nil {
		panic(err)
	}
	return s
}

// WideScalar reduces a 512-bit little-endian integer, in constant time.
func WideScalar(b *[64]byte) (s Scalar) {
	if _, err := s.SetUniformBytes(b[:]); err != nil {
		panic(err)
	}
	return s
}

// Weights fills out with 128-bit scalars for a randomised batch check. Whoever
// chose the equations must have been unable to predict seed.
func Weights(out []Scalar, seed [32]byte) {
	const perHash = sha512.Size / 16
	var in [40]byte
	var stream [sha512.Size]byte
	copy(in[:], seed[:])
	for i := range out {
		if i%perHash == 0 {
			binary.LittleEndian.PutUint64(in[32:], uint64(i))
			stream = sha512.Sum512(in[:])
		}
		var weight [32]byte
		copy(weight[:16], stream[i%perHash*16:])
		out[i] = ShortScalar(&weight)
	}
}

func sameLength(want, got int) {
	if want != got {
		panic(fmt.Sprintf("curve: batch of %d given with a batch of %d", got, want))
	}
}
