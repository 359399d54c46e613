//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"
	"unsafe"
)

const (
	denseUnit = 1 << denseWidth
	// denseSlack is how far a product's limb may stray from [0, 2^51), by its last carry.
	denseSlack = 19 << (63 - denseWidth)
)

// proveDense follows the worst case through Multiply, for operands of the given
// product of sizes. Square has the same columns in fewer terms.
func proveDense(size float64) error {
	// A sum of no more than maxProduct values strays by as many times the slack,
	// which the margin covers along with this function's own rounding.
	const margin = 1 + 0x1p-20
	if 2*maxProduct*denseSlack > denseUnit*(margin-1)/2 {
		return errors.New("the margin is too small")
	}
	var column, estimated [denseLimbs]float64
	for i := range denseLimbs {
		for j := range denseLimbs {
			term := size * denseUnit * denseUnit * margin
			if i+j >= denseLimbs {
				term *= 19
			}
			k := (i + j) % denseLimbs
			column[k] += term
			// Two conversions and the factor of 19 may each round, and then the sum does.
			estimated[k] += 3*0x1p-53*term + 1<<estimateBit/2
		}
	}
	for k := range denseLimbs {
		if reach := column[k] + estimated[k] + 3<<estimateBit; reach >= 1<<(51+estimateBit) {
			return fmt.Errorf("estimate %d may move by %g, and change its exponent", k, reach)
		}
		below := (k + denseLimbs - 1) % denseLimbs
		carried := (column[below] + estimated[below]) / denseUnit
		if k == 0 {
			carried *= 19
		}
		if limb := estimated[k] + carried; limb >= 1<<63 {
			return fmt.Errorf("uncarried limb %d may reach %g", k, limb)
		}
	}
	return nil
}

func TestDenseLimbBounds(t *testing.T) {
	if err := proveDense(maxDenseProduct); err != nil {
		t.Error(err)
	}
	if proveDense(14) == nil {
		t.Error("the proof accepts operands whose first column is known to pass 2^112")
	}
}

func needDense(tb testing.TB) {
	tb.Helper()
	if backends["avx512-integer"] == nil {
		tb.Skip("this CPU lacks AVX-512 with VBMI2")
	}
}

func (v *dense) words() *[denseLimbs][maxLanes]int64 {
	return (*[denseLimbs][maxLanes]int64)(unsafe.Pointer(v))
}

// value returns a lane modulo p.
func (v *dense) value(lane int) *big.Int {
	sum := new(big.Int)
	for _, limb := range slices.Backward(v.words()[:]) {
		sum.Add(sum.Lsh(sum, denseWidth), big.NewInt(limb[lane]))
	}
	return sum.Mod(sum, prime)
}

func (v *dense) check(t *testing.T, lane int, want *big.Int) {
	t.Helper()
	for i, limb := range v.words() {
		if limb[lane] < -denseSlack || limb[lane] >= denseUnit+denseSlack {
			t.Fatalf("limb %d is %d", i, limb[lane])
		}
	}
	if v.value(lane).Cmp(new(big.Int).Mod(want, prime)) != 0 {
		t.Fatalf("lane %d of %v is not %x", lane, *v.words(), want)
	}
}

// extremeDense has limbs at or near the edge of their range, or near zero.
func extremeDense(r *source, size float64) *dense {
	v := new(dense)
	for lane := range maxLanes {
		style, sign := r.IntN(4), int64(1-2*r.IntN(2))
		for i := range v {
			edge := int64(size*(denseUnit+denseSlack)) - r.Int64N(1<<r.IntN(40))
			v.words()[i][lane] = sign * [...]int64{edge, edge * (r.Int64N(3) - 1), r.Int64N(2*edge) - edge, r.Int64N(5) - 2}[style]
		}
	}
	return v
}

func checkDenseProducts(t *testing.T, r *source) {
	t.Helper()
	for _, size := range []float64{1, 2, 3, maxDenseProduct} {
		a, b, c := extremeDense(r, size), extremeDense(r, maxDenseProduct/size), extremeDense(r, math.Sqrt(maxDenseProduct))
		ab, cc, loaded := *a, *c, new(dense)
		ab.Multiply(&ab, b)
		cc.Square(&cc)
		var stored laneBytes
		eightIntegers{}.store(&stored, a)
		eightIntegers{}.load(loaded, &stored)
		for lane := range maxLanes {
			x, y, z := a.value(lane), b.value(lane), c.value(lane)
			if stored[lane] != littleEndian(x) {
				t.Fatalf("%x was stored as %x", x, stored[lane])
			}
			loaded.check(t, lane, x)
			ab.check(t, lane, y.Mul(x, y))
			cc.check(t, lane, z.Mul(z, z))
		}
	}
}

func TestDenseAtItsLimits(t *testing.T) {
	needDense(t)
	r := newSource(nil)
	for range 1000 {
		checkDenseProducts(t, r)
	}
}

func TestDenseStoreNearMultiplesOfThePrime(t *testing.T) {
	needDense(t)
	for multiple := int64(-maxDenseProduct); multiple <= maxDenseProduct; multiple++ {
		for offset := int64(-160); offset <= 160; offset++ {
			var v dense
			var stored laneBytes
			v.words()[0][0], v.words()[denseLimbs-1][0] = offset, multiple*denseUnit
			eightIntegers{}.store(&stored, &v)
			if stored[0] != littleEndian(v.value(0)) {
				t.Fatalf("%d·2^255%+d was stored as %x", multiple, offset, stored[0])
			}
		}
	}
}

func FuzzDense(f *testing.F) {
	needDense(f)
	f.Add(slices.Repeat([]byte{0xff}, 32))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkDenseProducts(t, newSource(data))
		var in laneBytes
		var v dense
		copy(in[3][:], data)
		eightIntegers{}.load(&v, &in)
		in[3][31] &= 0x7f
		slices.Reverse(in[3][:])
		v.check(t, 3, new(big.Int).SetBytes(in[3][:]))
	})
}

func TestDenseScratchIsAligned(t *testing.T) {
	needDense(t)
	w := newEngine[dense](eightIntegers{}).worker()
	for _, p := range []unsafe.Pointer{
		unsafe.Pointer(&w.value), unsafe.Pointer(denseConstants), unsafe.Pointer(&denseTable()[0]),
		unsafe.Pointer(&resize(w.results, 3)[0]), unsafe.Pointer(&resize(w.tables, 17)[0]),
	} {
		if uintptr(p)%unsafe.Sizeof(w.value[0]) != 0 {
			t.Errorf("%p is not aligned", p)
		}
	}
}

// BenchmarkDense times two independent operations.
func BenchmarkDense(b *testing.B) {
	needDense(b)
	r := newSource(nil)
	x, y, z := extremeDense(r, 1), extremeDense(r, 1), extremeDense(r, 1)
	b.Run("Multiply", func(b *testing.B) {
		for b.Loop() {
			x.Multiply(x, z)
			y.Multiply(y, z)
		}
	})
	b.Run("Square", func(b *testing.B) {
		for b.Loop() {
			x.Square(x)
			y.Square(y)
		}
	})
}
