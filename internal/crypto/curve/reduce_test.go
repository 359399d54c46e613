package curve

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"
)

func checkWide(t *testing.T, b [64]byte) {
	t.Helper()
	if got := WideScalar(&b); got != *must(new(Scalar).SetUniformBytes(b[:])) {
		t.Fatalf("%x gave %x", b, got.Bytes())
	}
}

func TestWideScalar(t *testing.T) {
	r := newSource(nil)
	order := new(big.Int).SetBit(new(big.Int), 252, 1)
	order.Add(order, new(big.Int).SetBits([]big.Word{excess0, excess1}))
	for range 20000 {
		var b [64]byte
		for i := 0; i < len(b); i += 8 {
			edges := [...]uint64{0, 1, below252, ^uint64(below252), ^uint64(0), excess0, excess1, r.Uint64(), r.Uint64()}
			binary.LittleEndian.PutUint64(b[i:], edges[r.IntN(len(edges))])
		}
		checkWide(t, b)

		// Results at either end of the range decide the last additions.
		n := new(big.Int).SetBytes(b[:r.IntN(len(b))+1])
		n.Abs(n.Sub(n.Sub(n, new(big.Int).Mod(n, order)), big.NewInt(r.Int64N(3))))
		slices.Reverse(n.FillBytes(b[:]))
		checkWide(t, b)
	}
}

func FuzzWideScalar(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, 64))
	f.Fuzz(func(t *testing.T, data []byte) {
		var b [64]byte
		copy(b[:], data)
		checkWide(t, b)
	})
}

func BenchmarkWideScalar(b *testing.B) {
	in := [64]byte(bytes.Repeat([]byte{0xa7}, 64))
	b.Run("ours", func(b *testing.B) {
		for b.Loop() {
			WideScalar(&in)
		}
	})
	b.Run("filippo", func(b *testing.B) {
		var s Scalar
		for b.Loop() {
			must(s.SetUniformBytes(in[:]))
		}
	})
}
