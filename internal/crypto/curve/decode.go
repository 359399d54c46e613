package curve

import (
	"bytes"
	"encoding/hex"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// oneEighth is the inverse of the cofactor.
var oneEighth = func() *Scalar {
	eight := ScalarOf(8)
	return new(Scalar).Invert(&eight)
}()

var (
	identity  = Eighth{32: 1}
	generator = affine(new(edwards25519.Point).ScalarBaseMult(oneEighth))

	oneHalf = fraction(1, 2)
	twiceD  = new(field.Element).Negate(fraction(2*121665, 121666))
)

func fraction(numerator, denominator uint32) *field.Element {
	v := new(field.Element).One()
	return v.Mult32(v.Invert(v.Mult32(v, denominator)), numerator)
}

// smallOrder lists the eight points that the cofactor kills.
var smallOrder = func() (list [8]Eighth) {
	raw, err := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	if err != nil {
		panic(err)
	}
	orderEight, err := new(edwards25519.Point).SetBytes(raw)
	if err != nil {
		panic(err)
	}
	p := edwards25519.NewIdentityPoint()
	for i := range list {
		list[i] = affine(p)
		p.Add(p, orderEight)
	}
	return list
}()

// Decode returns an Eighth of an encoded point. It refuses encodings that are
// not canonical and points outside the prime-order subgroup. It costs a full
// scalar multiplication, so keep it off the signing path.
func Decode(e Encoded) (Eighth, error) {
	p, err := new(edwards25519.Point).SetBytes(e[:])
	if err != nil {
		return Eighth{}, ErrInvalidPoint
	}
	p.ScalarMult(oneEighth, p)
	if !bytes.Equal(new(edwards25519.Point).MultByCofactor(p).Bytes(), e[:]) {
		return Eighth{}, ErrInvalidPoint
	}
	return affine(p), nil
}

func affine(p *edwards25519.Point) (out Eighth) {
	x, y, z, _ := p.ExtendedCoordinates()
	inverse := new(field.Element).Invert(z)
	copy(out[:32], x.Multiply(x, inverse).Bytes())
	copy(out[32:], y.Multiply(y, inverse).Bytes())
	return out
}

func setBytes(v *field.Element, b *[32]byte) {
	_, _ = v.SetBytes(b[:]) // fails only on a wrong length
}
