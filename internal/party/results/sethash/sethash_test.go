package sethash

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/crypto/seal"
)

func TestAHashIsTheProductOfItsFactorsLessOne(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	largest := Key(slices.Repeat([]uint64{prime - 1}, len(Key{})))
	for _, key := range []*Key{NewKey(seal.Key{1}), &largest, {prime - 2}, {prime - 1}} {
		var got uint64
		product := big.NewInt(1)
		text := [Size]byte(slices.Repeat([]byte{0xff}, Size))
		for range 1000 {
			got = Union(got, key.Hash(new(NewMember(&text))))
			factor := new(big.Int).SetUint64(key[0] + 1)
			for i, b := range text {
				term := new(big.Int).SetUint64(uint64(b) << (8 * (i % limbBytes)))
				factor.Add(factor, term.Mul(term, new(big.Int).SetUint64(key[1+i/limbBytes])))
			}
			product.Mod(product.Mul(product, factor), big.NewInt(prime))
			if want := (product.Uint64() + prime - 1) % prime; got != want {
				t.Fatalf("got %d, want %d", got, want)
			}
			_, _ = random.Read(text[:])
		}
	}
}
