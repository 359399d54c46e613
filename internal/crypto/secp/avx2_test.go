//go:build goexperiment.simd && amd64 && !go1.27

package secp

import (
	"math/big"
	"math/rand/v2"
	"simd/archsimd"
	"testing"
)

func (v *narrow) value(lane int) *big.Int {
	n := new(big.Int)
	for i := narrowLimbs - 1; i >= 0; i-- {
		n.Lsh(n, narrowBits).Add(n, new(big.Int).SetUint64(wordsIn(&v[i])[lane]))
	}
	return n.Mod(n, prime)
}

func TestFourLanesAreExactUpToTheirBounds(t *testing.T) {
	if !archsimd.X86.AVX2() {
		t.Skip("this CPU has no AVX2")
	}
	const tight = 17 << (narrowBits - 4)
	rng := rand.New(rand.NewPCG(5, 6))
	draw := func(size uint64) *narrow {
		v := new(narrow)
		for lane := range narrowLanes {
			for i := range v {
				wordsIn(&v[i])[lane] = []uint64{size*tight - rng.Uint64N(1<<10), rng.Uint64N(size * tight), 0}[rng.IntN(1+lane%3)]
			}
		}
		return v
	}
	for round := range 3000 {
		a, b, c := draw([]uint64{10, 50}[round%2]), draw([]uint64{10, 2}[round%2]), draw(6)
		subtracted := draw(2)
		product, multiple, difference := new(narrow).Multiply(a, b), new(narrow).Times(c, thriceB), new(narrow).Subtract(c, subtracted)
		for lane := range narrowLanes {
			for got, want := range map[*narrow]*big.Int{
				product:    new(big.Int).Mul(a.value(lane), b.value(lane)),
				multiple:   new(big.Int).Mul(c.value(lane), big.NewInt(thriceB)),
				difference: new(big.Int).Sub(c.value(lane), subtracted.value(lane)),
			} {
				var stored field
				fourLanes{}.store(&stored, got, lane)
				if stored = stored.reduced(); got.value(lane).Cmp(want.Mod(want, prime)) != 0 || stored.value().Cmp(want) != 0 {
					t.Fatalf("round %d is wrong in lane %d", round, lane)
				}
				for i := range got {
					if limb := wordsIn(&got[i])[lane]; got != difference && limb > tight {
						t.Fatalf("limb %d is %x", i, limb)
					}
				}
			}
		}
	}
}
