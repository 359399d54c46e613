package secp

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 256), big.NewInt(gap))

func (v *field) value() *big.Int {
	n := new(big.Int)
	for i := range v {
		n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(v[3-i]))
	}
	return n
}

// Random words would never reach a second carry, so most of these are at the edges.
func TestTheFieldAgreesWithBigIntegers(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	const most = 1<<64 - 1
	draw := func() (v field) {
		fill := -rng.Uint64N(2)
		for i := range v {
			v[i] = []uint64{fill, fill, fill, fill, 1, gap, most - gap, most - gap + 1, most - 1, rng.Uint64()}[rng.IntN(10)]
		}
		return v
	}
	for range 30000 {
		a, b := draw(), draw()
		x, y := a.value(), b.value()
		for name, c := range map[string]struct {
			got  *field
			want *big.Int
		}{
			"sum":        {new(field).Add(&a, &b), new(big.Int).Add(x, y)},
			"difference": {new(field).Subtract(&a, &b), new(big.Int).Sub(x, y)},
			"product":    {new(field).Multiply(&a, &b), new(big.Int).Mul(x, y)},
			"multiple":   {new(field).Times(&a, thriceB), new(big.Int).Mul(x, big.NewInt(thriceB))},
		} {
			if got := c.got.reduced(); got.value().Cmp(c.want.Mod(c.want, prime)) != 0 {
				t.Fatalf("the %s of %x and %x is not %x", name, a, b, got)
			}
		}
	}
}
