package curve

import (
	"encoding/binary"
	"math/big"
	"slices"
	"testing"
)

func checkWide(t *testing.T, b [64]byte) {
	t.Helper()
	if varTimeWide(&b) != WideScalar(&b) {
		t.Fatalf("%x", b)
	}
}

func TestVarTimeWideAgreesWhereItsCarriesAreRare(t *testing.T) {
	r := newSource(nil)
	edges := []uint64{0, 1, 1<<60 - 1, 1 << 60, 1<<64 - 1, orderLow, orderHigh}
	for range 100_000 {
		var b [64]byte
		for i := 0; i < len(b); i += 8 {
			w := r.Uint64()
			if pick := r.Uint32() % 10; int(pick) < len(edges) {
				w = edges[pick]
			}
			binary.LittleEndian.PutUint64(b[i:], w)
		}
		checkWide(t, b)
	}
	// Next to a multiple of the order, the last subtraction may go below zero.
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	for shift := range uint(196) {
		for _, offset := range []int64{-1, 0, 1} {
			n := new(big.Int).Lsh(new(big.Int).SetUint64(r.Uint64()|1), shift)
			var b [64]byte
			slices.Reverse(n.Add(n.Mul(n, order), big.NewInt(offset)).FillBytes(b[:]))
			checkWide(t, b)
		}
	}
}

func FuzzVarTimeWide(f *testing.F) {
	f.Add(slices.Repeat([]byte{0xff}, 64))
	f.Fuzz(func(t *testing.T, data []byte) {
		var b [64]byte
		copy(b[:], data)
		checkWide(t, b)
	})
}

func BenchmarkWide(b *testing.B) {
	digest := [64]byte(slices.Repeat([]byte{0xa7}, 64))
	for name, reduce := range map[string]func(*[64]byte) Scalar{"constant-time": WideScalar, "public": varTimeWide} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				reduce(&digest)
			}
		})
	}
}
