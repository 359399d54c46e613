package frost

import (
	"fmt"
	"sync"

	"keelway.example/oncesig/internal/crypto/ec"
)

// identifier is where a signer's share lies on the polynomial. It is wider than
// the exported uint8 so that published vectors with larger ones can be run.
type identifier uint16

func (id identifier) bytes() [32]byte { return [32]byte{byte(id), byte(id >> 8)} }

func identifiers(signers []uint8) ([]identifier, error) {
	if len(signers) < 2 {
		return nil, fmt.Errorf("%w: got %v", ErrSigners, signers)
	}
	ids := make([]identifier, len(signers))
	var last uint8
	for s, signer := range signers {
		if signer <= last {
			return nil, fmt.Errorf("%w: got %v", ErrSigners, signers)
		}
		ids[s], last = identifier(signer), signer
	}
	return ids, nil
}

// inverses holds, for each curve, 1/n for every distance n between two identifiers. A scalar
// inversion costs more than the rest of a small batch.
var inverses = [...]func() *[256]ec.Scalar{ec.Ed25519: inversesOn(ec.Ed25519), ec.Secp256k1: inversesOn(ec.Secp256k1)}

func inversesOn(c ec.Curve) func() *[256]ec.Scalar {
	return sync.OnceValue(func() *[256]ec.Scalar {
		var table [256]ec.Scalar
		factorial := c.ScalarOf(1)
		for n := uint32(1); n < 256; n++ {
			table[n] = factorial
			c.Multiply(&factorial, &factorial, new(c.ScalarOf(n)))
		}
		c.VarTimeInvert(&factorial, &factorial)
		for n := uint32(255); n > 0; n-- {
			c.Multiply(&table[n], &table[n], &factorial)
			c.Multiply(&factorial, &factorial, new(c.ScalarOf(n)))
		}
		return &table
	})
}

// lagrange returns the coefficient of self's share in the secret.
func lagrange(c ec.Curve, signers []identifier, self identifier) ec.Scalar {
	lambda := c.ScalarOf(1)
	for _, other := range signers {
		if other == self {
			continue
		}
		x := c.ScalarOf(uint32(other))
		c.Multiply(&x, negateIf(c, other < self, &x), &inverses[c]()[max(other, self)-min(other, self)])
		c.Multiply(&lambda, &lambda, &x)
	}
	return lambda
}

// Lagrange returns the coefficient of one share in the secret that the holders, who differ, have together.
func Lagrange(c ec.Curve, holders []uint8, self uint8) ec.Scalar {
	ids := make([]identifier, len(holders))
	for i, holder := range holders {
		ids[i] = identifier(holder)
	}
	return lagrange(c, ids, identifier(self))
}
