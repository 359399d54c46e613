//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"testing"
	"unsafe"
)

// tight is the most that limb i of a product can be: half the next limb's unit,
// and a little for the carry it receives.
func tight(i int) float64 { return unit(i+1) * radix / 2 * (1 + 0x1p-20) }

// limbProof follows the worst case through an operation, for operands of a given
// product of sizes. Its error is the first step that might round.
type limbProof struct {
	size float64
	err  error
	// The most that each column's high half strays from the constant in it, and its low half from zero.
	high, low [limbs]float64
	constant  [limbs]float64 // that is left in each high half when it is carried
}

func (p *limbProof) need(what string, limb int, value, limit float64) {
	if value*(1+0x1p-40) > limit && p.err == nil { // the margin covers this proof's own rounding
		p.err = fmt.Errorf("%s %d may reach %g, over %g", what, limb, value, limit)
	}
}

// term is the most that limb i times limb j adds to its column, whose high half rounds to the given unit.
func (p *limbProof) term(i, j int, rounding float64) float64 {
	k := (i + j) % limbs
	factor := 1.0
	lastPlace := unit(i) * unit(j)
	if i+j >= limbs {
		factor = wrap
		lastPlace *= wrap / 19
	}
	p.need("half the unit of column", k, unit(k)/radix/2, lastPlace) // both are powers of two
	p.low[k] += rounding / 2
	return factor*p.size*tight(i)*tight(j) + rounding/2
}

func (p *limbProof) square() {
	for i := range limbs {
		p.need("wrapped operand", i, 19*p.size*tight(i), 0x1p53*unit(i))
		for j := range limbs {
			k := (i + j) % limbs
			p.high[k] += p.term(i, j, unit(k+1))
		}
	}
	for k := range limbs {
		p.high[k] += math.Abs(columnStart(k) - magic(k))
		p.need("high half", k, p.high[k], magic(k)/3)
		p.constant[k] = magic(k)
	}
}

// multiply starts both columns of a pair with a0·b0 + a0·b1. Each later product
// exchanges one of those terms for the column's own, so at any time it has one or the other.
func (p *limbProof) multiply() {
	for i := 0; i < limbs; i += 2 {
		p.need("wrapped sum or difference", i, 19*2*p.size*tight(i), 0x1p53*unit(i))
		for j := 0; j < limbs; j += 2 {
			k := (i + j) % limbs
			rounding := unit(k + 1)
			evens := p.term(i, j, rounding)
			mixed := p.term(i, j+1, rounding)
			p.high[k] += evens + max(mixed, p.term((i+limbs-1)%limbs, j+1, rounding))
			p.high[k+1] += mixed + max(evens, p.term(i+1, j, rounding))
		}
	}
	for k := 0; k < limbs; k += 2 {
		p.need("half the unit of limb", k, unit(k)/2, unit(k+1)) // so a pair's limbs add exactly
		p.need("high half", k, p.high[k], magic(k)/3)
		p.need("high half", k+1, p.high[k+1], magic(k)/3)
		p.constant[k] = magic(k)
		p.high[k+1] += magic(k) / radix
	}
}

func (p *limbProof) carry() {
	for k := range limbs {
		p.need("low half", k, p.low[k], 0x1p53*unit(k)/radix)
		total := p.low[k]*radix + wrap*p.high[limbs-1]
		if k > 0 {
			total = p.low[k]*radix + p.constant[k-1] + p.high[k-1]
		}
		p.need("uncarried limb", k, total, 0x1p53*unit(k))
		p.need("limb to be rounded", k, total, magic(k)*radix/3)
		next := (k + 1) % limbs
		carry := (total + tight(k)) / radix
		if next == 0 {
			carry *= wrap
		}
		p.need("carried limb", next, unit(next+1)*radix/2+carry, tight(next))
	}
}

func TestLimbBounds(t *testing.T) {
	for name, operation := range map[string]struct {
		follow    func(*limbProof)
		overflows float64
	}{"Multiply": {(*limbProof).multiply, 16}, "Square": {(*limbProof).square, 14}} {
		prove := func(size float64) error {
			p := limbProof{size: size}
			operation.follow(&p)
			p.carry()
			return p.err
		}
		if err := prove(maxProduct); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if prove(operation.overflows) == nil {
			t.Errorf("%s: the proof accepts operands that are known to overflow", name)
		}
	}
}

// vectorField tests one width of the field.
type vectorField[E any, P element[E]] struct{ lanes[E] }

type fieldTests interface {
	checkProducts(t *testing.T, r *source)
	checkStores(t *testing.T)
	checkLoad(t *testing.T, data []byte)
	checkAlignment(t *testing.T)
	benchmark(b *testing.B)
}

// vectorFields returns those that this CPU can run.
func vectorFields(tb testing.TB) map[string]fieldTests {
	tb.Helper()
	fields := map[string]fieldTests{"avx2": vectorField[quad, *quad]{fourLanes{}}, "avx512": vectorField[wide, *wide]{eightFloats{}}}
	maps.DeleteFunc(fields, func(name string, _ fieldTests) bool { return backends[name] == nil })
	if len(fields) == 0 {
		tb.Skip("this CPU lacks AVX2")
	}
	return fields
}

func (f vectorField[E, P]) limb(v *E, i, lane int) *float64 {
	n := f.shape().lanes
	return &unsafe.Slice((*float64)(unsafe.Pointer(v)), limbs*n)[i*n+lane]
}

// value returns a lane modulo p, and fails unless its limbs are whole and tight.
func (f vectorField[E, P]) value(t *testing.T, v *E, lane int, size float64) *big.Int {
	t.Helper()
	sum := new(big.Int)
	for i := range limbs {
		limb := *f.limb(v, i, lane)
		whole := limb / unit(i)
		if whole != math.Trunc(whole) || math.Abs(limb) > size*tight(i) {
			t.Fatalf("limb %d is %v units", i, whole)
		}
		sum.Add(sum, new(big.Int).Lsh(big.NewInt(int64(whole)), uint(limbStart[i])))
	}
	return sum.Mod(sum, prime)
}

// extreme has limbs at or near the edge of their range, or near zero.
func (f vectorField[E, P]) extreme(r *source, size float64) *E {
	v := new(E)
	for lane := range f.shape().lanes {
		style, sign := r.IntN(4), float64(1-2*r.IntN(2))
		for i := range limbs {
			edge := math.Floor(size*tight(i)/unit(i)) - float64(r.IntN(64))
			whole := [...]float64{edge, edge * float64(r.IntN(3)-1), math.Floor(edge * (2*r.Float64() - 1)), 0}[style]
			if style == 3 && i == 0 {
				whole = float64(r.IntN(40))
			}
			*f.limb(v, i, lane) = sign * whole * unit(i)
		}
	}
	return v
}

func (f vectorField[E, P]) checkProducts(t *testing.T, r *source) {
	t.Helper()
	for _, size := range []float64{1, 2, 3, 4, 6, maxProduct} {
		a, b, c := f.extreme(r, size), f.extreme(r, maxProduct/size), f.extreme(r, math.Sqrt(maxProduct))
		ab, cc, loaded := *a, *c, new(E)
		P(&ab).Multiply(&ab, b)
		P(&cc).Square(&cc)
		var stored laneBytes
		f.store(&stored, a)
		f.load(loaded, &stored)
		for lane := range f.shape().lanes {
			x, y, z := f.value(t, a, lane, size), f.value(t, b, lane, maxProduct), f.value(t, c, lane, maxProduct)
			if stored[lane] != littleEndian(x) || f.value(t, loaded, lane, 1).Cmp(x) != 0 {
				t.Fatalf("%x was stored as %x", x, stored[lane])
			}
			if f.value(t, &ab, lane, 1).Cmp(y.Mod(y.Mul(x, y), prime)) != 0 || f.value(t, &cc, lane, 1).Cmp(z.Mod(z.Mul(z, z), prime)) != 0 {
				t.Fatalf("wrong product of %v and %v, or square of %v", *a, *b, *c)
			}
		}
	}
}

func TestFieldAtItsLimits(t *testing.T) {
	for _, f := range vectorFields(t) {
		r := newSource(nil)
		for range 500 {
			f.checkProducts(t, r)
		}
	}
}

func (f vectorField[E, P]) checkStores(t *testing.T) {
	t.Helper()
	for multiple := -5; multiple <= 5; multiple++ {
		for offset := -160; offset <= 160; offset++ {
			var v E
			var stored laneBytes
			*f.limb(&v, 0, 0), *f.limb(&v, limbs-1, 0) = float64(offset)*unit(0), float64(multiple)*unit(limbs)*radix
			f.store(&stored, &v)
			if stored[0] != littleEndian(f.value(t, &v, 0, maxProduct)) {
				t.Fatalf("%d·2^255%+d was stored as %x", multiple, offset, stored[0])
			}
		}
	}
}

// Values near each multiple of p take every branch of the final reduction.
func TestStoreNearMultiplesOfThePrime(t *testing.T) {
	for _, f := range vectorFields(t) {
		f.checkStores(t)
	}
}

func (f vectorField[E, P]) checkLoad(t *testing.T, data []byte) {
	t.Helper()
	var in laneBytes
	var v E
	copy(in[3][:], data)
	f.load(&v, &in)
	in[3][31] &= 0x7f
	slices.Reverse(in[3][:])
	if want := new(big.Int).SetBytes(in[3][:]); f.value(t, &v, 3, 1).Cmp(want.Mod(want, prime)) != 0 {
		t.Fatalf("loaded %v", v)
	}
}

func FuzzField(f *testing.F) {
	fields := vectorFields(f)
	f.Add(slices.Repeat([]byte{0xff}, 32))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, field := range fields {
			field.checkProducts(t, newSource(data))
			field.checkLoad(t, data)
		}
	})
}

func (f vectorField[E, P]) checkAlignment(t *testing.T) {
	t.Helper()
	w := newEngine[E, P](f.lanes).worker()
	for _, p := range []unsafe.Pointer{
		unsafe.Pointer(&w.value), unsafe.Pointer(constants),
		unsafe.Pointer(&resize(w.results, 3)[0]), unsafe.Pointer(&resize(w.tables, 17)[0]),
	} {
		if uintptr(p)%(unsafe.Sizeof(w.value)/limbs) != 0 {
			t.Errorf("%p is not aligned", p)
		}
	}
}

// Misaligned scratch is still correct, but much slower.
func TestScratchIsAligned(t *testing.T) {
	for _, f := range vectorFields(t) {
		f.checkAlignment(t)
	}
}

func (f vectorField[E, P]) benchmark(b *testing.B) {
	b.Helper()
	r := newSource(nil)
	x, y, z := f.extreme(r, 1), f.extreme(r, 1), f.extreme(r, 1)
	b.Run("Multiply", func(b *testing.B) {
		for b.Loop() {
			P(x).Multiply(x, z)
			P(y).Multiply(y, z)
		}
	})
	b.Run("Square", func(b *testing.B) {
		for b.Loop() {
			P(x).Square(x)
			P(y).Square(y)
		}
	})
}

// BenchmarkField times two independent operations.
func BenchmarkField(b *testing.B) {
	for name, f := range vectorFields(b) {
		b.Run(name, f.benchmark)
	}
}
