package hostile

import (
	"encoding/hex"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/secp"
)

// torsion is a point of order eight.
var torsion = func() *edwards25519.Point {
	encoded, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	p, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil {
		panic(err)
	}
	return p
}()

func onSecp256k1(e *curve.Eighth) bool {
	return !e.IsIdentity() && secp.Validate([]curve.Eighth{*e}) == nil
}

// shift adds a point to the one whose coordinates e holds. One of secp256k1 it negates, which keeps its encoding.
func shift(e *curve.Eighth, by *edwards25519.Point) {
	if onSecp256k1(e) {
		secp.Negate(e)
		return
	}
	x, _ := new(field.Element).SetBytes(e[:32]) // the length is right
	y, _ := new(field.Element).SetBytes(e[32:])
	p, err := new(edwards25519.Point).SetExtendedCoordinates(x, y, new(field.Element).One(), new(field.Element).Multiply(x, y))
	if err != nil {
		return // already spoiled
	}
	x, y, z, _ := p.Add(p, by).ExtendedCoordinates()
	z.Invert(z)
	copy(e[:32], x.Multiply(x, z).Bytes())
	copy(e[32:], y.Multiply(y, z).Bytes())
}

// spoil makes e stand for another point, for the identity, or for no point.
func (d dice) spoil(e *curve.Eighth) {
	switch d.IntN(3) {
	case 0:
		shift(e, edwards25519.NewGeneratorPoint())
	case 1:
		*e = curve.Eighth{32: 1}
		shift(e, torsion)
	default:
		d.flip(e[:])
	}
}
