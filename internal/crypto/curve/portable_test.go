package curve

import (
	"math"
	"math/big"
	"slices"
	"testing"
)

func (v *narrow) big() *big.Int {
	n := new(big.Int)
	for _, word := range slices.Backward(v[:]) {
		n.Or(n.Lsh(n, 64), new(big.Int).SetUint64(word))
	}
	return n
}

func checkNarrow(t *testing.T, a, b narrow) {
	t.Helper()
	x, y := a.big(), b.big()
	check := func(op string, got *narrow, want *big.Int) {
		var stored [32]byte
		if got.putBytes(&stored); stored != littleEndian(want.Mod(want, prime)) {
			t.Fatalf("%x %s %x gave %x", x, op, y, got.big())
		}
	}
	sum, difference, product, square := a, b, a, a
	check("alone, and not", &a, a.big())
	check("plus", sum.Add(&sum, &b), new(big.Int).Add(x, y))
	check("minus", difference.Subtract(&a, &difference), new(big.Int).Sub(x, y))
	check("plus twice", new(narrow).AddTwice(&a, &b), new(big.Int).Add(x, new(big.Int).Add(y, y)))
	check("plus, in a butterfly,", sum.Butterfly(&difference, &a, &b), new(big.Int).Add(x, y))
	check("minus, in a butterfly,", &difference, new(big.Int).Sub(x, y))
	check("times", product.Multiply(&product, &b), new(big.Int).Mul(x, y))
	check("squared, and not", square.Square(&square), new(big.Int).Mul(x, x))
}

// Random words would never reach the rare carries, so most of these are near
// zero, a half or the top.
func (r *source) narrow() (v narrow) {
	for i := range v {
		edge := [...]uint64{0, 0, math.MaxUint64, math.MaxUint64, topBit, topBit - 1, math.MaxUint64 / 38, r.Uint64()}[r.IntN(8)]
		if i == 0 || r.IntN(8) == 0 {
			edge += r.Uint64N(81) - 40
		}
		v[i] = edge
	}
	return v
}

func TestPortableFieldAtItsCarries(t *testing.T) {
	r := newSource(nil)
	for range 30_000 {
		checkNarrow(t, r.narrow(), r.narrow())
	}
	const ones = math.MaxUint64
	for low := range uint64(80) {
		for _, a := range []narrow{{low}, {^low, ones, ones, topBit - 1}, {low, 0, 0, topBit}, {^low, ones, ones, ones}} {
			checkNarrow(t, a, narrow{ones, ones, ones, ones})
		}
	}
}

func FuzzPortableField(f *testing.F) {
	f.Add(slices.Repeat([]byte{0xff}, 64))
	f.Fuzz(func(t *testing.T, data []byte) {
		var raw [64]byte
		var a, b narrow
		copy(raw[:], data)
		a[0], a[1], a[2], a[3] = wordsOf((*[32]byte)(raw[:]))
		b[0], b[1], b[2], b[3] = wordsOf((*[32]byte)(raw[32:]))
		checkNarrow(t, a, b)
		r := newSource(data)
		checkNarrow(t, r.narrow(), r.narrow())
	})
}
