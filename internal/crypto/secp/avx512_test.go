//go:build goexperiment.simd && amd64 && !go1.27

package secp

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

func (v *dense) value(lane int) *big.Int {
	n := new(big.Int)
	for i := limbs - 1; i >= 0; i-- {
		n.Lsh(n, limbBits).Add(n, big.NewInt(lanesOf(&v[i])[lane]))
	}
	return n.Mod(n, prime)
}

func TestEightLanesAreExactUpToTheirBounds(t *testing.T) {
	if widest.width() != maxLanes {
		t.Skip("this CPU has no AVX-512")
	}
	const tight = 1<<limbBits + 1<<48
	rng := rand.New(rand.NewPCG(3, 4))
	draw := func(size int64) *dense {
		v := new(dense)
		for lane := range maxLanes {
			sign := 2*rng.Int64N(2) - 1
			for i := range v {
				extreme := sign * (size*tight - rng.Int64N(1<<20))
				lanesOf(&v[i])[lane] = []int64{extreme, rng.Int64N(2*size*tight) - size*tight, 0}[rng.IntN(1+lane%3)]
			}
		}
		return v
	}
	for range 2000 {
		a, b := draw(4), draw(5)
		product, multiple := new(dense).Multiply(a, b), new(dense).Times(b, thriceB)
		for lane := range maxLanes {
			for got, factor := range map[*dense]*big.Int{product: a.value(lane), multiple: big.NewInt(thriceB)} {
				if want := factor.Mul(factor, b.value(lane)); got.value(lane).Cmp(want.Mod(want, prime)) != 0 {
					t.Fatalf("lane %d of %v times %v is wrong", lane, a, b)
				}
				for i := range got {
					if limb := lanesOf(&got[i])[lane]; limb < -1<<48 || limb > tight {
						t.Fatalf("limb %d is %x", i, limb)
					}
				}
			}
			var stored field
			eightLanes{}.store(&stored, b, lane)
			if stored = stored.reduced(); stored.value().Cmp(b.value(lane)) != 0 {
				t.Fatalf("lane %d of %v is stored as %x", lane, b, stored)
			}
		}
	}
}
