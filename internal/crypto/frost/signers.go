package frost

import (
	"fmt"
	"sync"

	"keelway.example/oncesig/internal/crypto/curve"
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

// inverses holds 1/n for every distance n between two identifiers. A scalar
// inversion costs more than the rest of a small batch.
var inverses = sync.OnceValue(func() *[256]curve.Scalar {
	var table [256]curve.Scalar
	factorial := curve.ScalarOf(1)
	for n := uint64(1); n < 256; n++ {
		table[n] = factorial
		factor := curve.ScalarOf(n)
		factorial.Multiply(&factorial, &factor)
	}
	factorial.Invert(&factorial)
	for n := uint64(255); n > 0; n-- {
		table[n].Multiply(&table[n], &factorial)
		factor := curve.ScalarOf(n)
		factorial.Multiply(&factorial, &factor)
	}
	return &table
})

// lagrange returns the coefficient of self's share in the secret.
func lagrange(signers []identifier, self identifier) curve.Scalar {
	lambda := curve.ScalarOf(1)
	for _, other := range signers {
		if other == self {
			continue
		}
		x := curve.ScalarOf(uint64(other))
		if other < self {
			x.Negate(&x)
		}
		x.Multiply(&x, &inverses()[max(other, self)-min(other, self)])
		lambda.Multiply(&lambda, &x)
	}
	return lambda
}

// Lagrange returns the coefficient of one share in the secret that the holders, who differ, have together.
func Lagrange(holders []uint8, self uint8) curve.Scalar {
	ids := make([]identifier, len(holders))
	for i, holder := range holders {
		ids[i] = identifier(holder)
	}
	return lagrange(ids, identifier(self))
}
