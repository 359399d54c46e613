package main

import (
	"crypto/ed25519"
	"crypto/sha512"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// BenchmarkVoi times, in curve25519-voi, the three multiplications that a FROST3
// signature needs: eight of Base, four of Variable and a 64th of Check.
func BenchmarkVoi(b *testing.B) {
	const batch = 64
	scalars, points := make([]*scalar.Scalar, 2*batch), make([]*curve.EdwardsPoint, 2*batch)
	for i := range scalars {
		wide := sha512.Sum512([]byte{byte(i)})
		if i >= batch {
			clear(wide[16:]) // a weight
		}
		var err error
		if scalars[i], err = scalar.NewFromBytesModOrderWide(wide[:]); err != nil {
			b.Fatal(err)
		}
		points[i] = curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalars[i])
	}
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signature := ed25519.Sign(private, nil)
	var p curve.EdwardsPoint
	for name, op := range map[string]func(){
		"V":        func() { ed25519.Verify(ed25519.PublicKey(private[ed25519.SeedSize:]), nil, signature) },
		"Base":     func() { p.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalars[0]) },
		"Variable": func() { p.MultiscalarMulVartime(scalars[:1], points[:1]) },
		"Check":    func() { p.MultiscalarMulVartime(scalars, points) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				op()
			}
		})
	}
}
