//go:build goexperiment.simd && amd64

package curve

import (
	"simd/archsimd"
	"sync/atomic"
)

// Arithmetic modulo 2^255 - 19 on eight lanes, in floating point, because
// archsimd has no wide integer multiplication.
//
// An element is six signed limbs. Limb i is a multiple of 2^ceil(42.5·i), and
// is stored divided by 2^(43·(i+1)). With that scale a carry is a fractional
// part, the high half of a product is in the next limb's units, and a product
// that passes 2^255 comes back multiplied by 19·2^3.
//
// A limb is tight if it is no more than half of the next limb's unit. Products
// and loaded values are tight; sums are not reduced. Every operation is exact
// as long as a product's operands are at most a and b times tight, with
// a·b <= 12. TestLimbBounds proves it. No value is ever subnormal or
// infinite, the cases in which these instructions take longer.
//
// Every function that the engine calls ends by clearing the upper halves of the
// vector registers, or the SSE instructions of ordinary Go code would stall. For
// the same reason vector code takes its constants from memory, has no scalar
// floating point and no variable shift count, and is kept from the race detector.

type vector = archsimd.Float64x8

// wide is eight field elements.
type wide [limbs]vector

// factors holds the constants of limbs.go in every lane.
type factors struct {
	start, unit, perUnit                 [limbs][maxLanes]float64
	width, spare, mask                   [limbs][maxLanes]int64
	nineteen                             [maxLanes]int64
	wrap, unstart, up, down, wrappedDown [maxLanes]float64
	fence                                atomic.Uint32
}

func spread[T int64 | uint64 | float64](x T) [maxLanes]T { return [...]T{x, x, x, x, x, x, x, x} }

// constants is on the heap, where it is aligned.
var constants *factors

func newFactors() *factors {
	k := &factors{
		nineteen: spread[int64](19), wrap: spread(wrap), unstart: spread(-wrap * magic(limbs-1)),
		up: spread[float64](radix), down: spread(1.0 / radix), wrappedDown: spread(wrap / radix),
	}
	for i := range k.start {
		k.start[i], k.unit[i], k.perUnit[i] = spread(columnStart(i)), spread(unit(i)), spread(1/unit(i))
		width := int64(limbStart[i+1] - limbStart[i])
		k.width[i], k.spare[i], k.mask[i] = spread(width), spread(64-width), spread[int64](1<<width-1)
	}
	return k
}

func get(x *[maxLanes]float64) vector { return archsimd.LoadFloat64x8(x) }

func getInt(x *[maxLanes]int64) integers { return archsimd.LoadInt64x8(x) }

//go:norace
func (v *wide) Add(a, b *wide) *wide {
	v[0], v[1], v[2] = a[0].Add(b[0]), a[1].Add(b[1]), a[2].Add(b[2])
	v[3], v[4], v[5] = a[3].Add(b[3]), a[4].Add(b[4]), a[5].Add(b[5])
	archsimd.ClearAVXUpperBits()
	return v
}

//go:norace
func (v *wide) Subtract(a, b *wide) *wide {
	v[0], v[1], v[2] = a[0].Sub(b[0]), a[1].Sub(b[1]), a[2].Sub(b[2])
	v[3], v[4], v[5] = a[3].Sub(b[3]), a[4].Sub(b[4]), a[5].Sub(b[5])
	archsimd.ClearAVXUpperBits()
	return v
}

// split returns start + a·b, which the size of start rounds to a multiple of the
// next limb's unit, and exactly what the rounding dropped.
func split(a *vector, b vector, start *[maxLanes]float64) (newHigh, low vector) {
	high := archsimd.LoadFloat64x8(start)
	newHigh = a.MulAdd(b, high)
	return newHigh, a.MulAdd(b, high.Sub(newHigh))
}

// accumulate adds a·b to a column. Given a pointer, it loads just before use.
func accumulate(a *vector, b, high, low vector) (newHigh, newLow vector) {
	newHigh = a.MulAdd(b, high)
	return newHigh, low.Add(a.MulAdd(b, high.Sub(newHigh)))
}

func (k *factors) wrapped(x vector) vector { return x.Mul(archsimd.LoadFloat64x8(&k.wrap)) }

func twice(x vector) vector { return x.Add(x) }

// reload makes the compiler read operands from memory again. It allots only 15
// vector registers, and would otherwise spill them to a stack that is not aligned.
func (k *factors) reload() { k.fence.Load() }

// Multiply sums column k of the product as a high half hk and a low half lk, one
// row at a time. It ends by moving each high half, and then whatever a limb holds
// of the next limb's unit, into that next limb. Square has a copy of that ending,
// since a shared function is too long to inline and the call spills the columns.
//
//go:norace
func (v *wide) Multiply(a, b *wide) *wide {
	k := constants
	x := a[0]
	h0, l0 := split(&b[0], x, &k.start[0])
	h1, l1 := split(&b[1], x, &k.start[1])
	h2, l2 := split(&b[2], x, &k.start[2])
	h3, l3 := split(&b[3], x, &k.start[3])
	h4, l4 := split(&b[4], x, &k.start[4])
	h5, l5 := split(&b[5], x, &k.start[5])
	k.reload()
	x = a[1]
	h1, l1 = accumulate(&b[0], x, h1, l1)
	h2, l2 = accumulate(&b[1], x, h2, l2)
	h3, l3 = accumulate(&b[2], x, h3, l3)
	h4, l4 = accumulate(&b[3], x, h4, l4)
	h5, l5 = accumulate(&b[4], x, h5, l5)
	x = k.wrapped(x)
	h0, l0 = accumulate(&b[5], x, h0, l0)
	k.reload()
	x = a[2]
	h2, l2 = accumulate(&b[0], x, h2, l2)
	h3, l3 = accumulate(&b[1], x, h3, l3)
	h4, l4 = accumulate(&b[2], x, h4, l4)
	h5, l5 = accumulate(&b[3], x, h5, l5)
	x = k.wrapped(x)
	h0, l0 = accumulate(&b[4], x, h0, l0)
	h1, l1 = accumulate(&b[5], x, h1, l1)
	k.reload()
	x = a[3]
	h3, l3 = accumulate(&b[0], x, h3, l3)
	h4, l4 = accumulate(&b[1], x, h4, l4)
	h5, l5 = accumulate(&b[2], x, h5, l5)
	x = k.wrapped(x)
	h0, l0 = accumulate(&b[3], x, h0, l0)
	h1, l1 = accumulate(&b[4], x, h1, l1)
	h2, l2 = accumulate(&b[5], x, h2, l2)
	k.reload()
	x = a[4]
	h4, l4 = accumulate(&b[0], x, h4, l4)
	h5, l5 = accumulate(&b[1], x, h5, l5)
	x = k.wrapped(x)
	h0, l0 = accumulate(&b[2], x, h0, l0)
	h1, l1 = accumulate(&b[3], x, h1, l1)
	h2, l2 = accumulate(&b[4], x, h2, l2)
	h3, l3 = accumulate(&b[5], x, h3, l3)
	k.reload()
	x = a[5]
	h5, l5 = accumulate(&b[0], x, h5, l5)
	x = k.wrapped(x)
	h0, l0 = accumulate(&b[1], x, h0, l0)
	h1, l1 = accumulate(&b[2], x, h1, l1)
	h2, l2 = accumulate(&b[3], x, h2, l2)
	h3, l3 = accumulate(&b[4], x, h3, l3)
	h4, l4 = accumulate(&b[5], x, h4, l4)
	k.reload()
	up := get(&k.up)
	t1 := l1.MulAdd(up, h0)
	t2 := l2.MulAdd(up, h1)
	t3 := l3.MulAdd(up, h2)
	t4 := l4.MulAdd(up, h3)
	t5 := l5.MulAdd(up, h4)
	t0 := l0.MulAdd(up, h5.MulAdd(get(&k.wrap), get(&k.unstart)))
	r0 := t0.RoundToEvenScaledResidue(0)
	r1 := t1.RoundToEvenScaledResidue(1)
	r2 := t2.RoundToEvenScaledResidue(1)
	r3 := t3.RoundToEvenScaledResidue(2)
	r4 := t4.RoundToEvenScaledResidue(2)
	r5 := t5.RoundToEvenScaledResidue(3)
	down := get(&k.down)
	v[0] = t5.Sub(r5).MulAdd(get(&k.wrappedDown), r0)
	v[1] = t0.Sub(r0).MulAdd(down, r1)
	v[2] = t1.Sub(r1).MulAdd(down, r2)
	v[3] = t2.Sub(r2).MulAdd(down, r3)
	v[4] = t3.Sub(r3).MulAdd(down, r4)
	v[5] = t4.Sub(r4).MulAdd(down, r5)
	archsimd.ClearAVXUpperBits()
	return v
}

//go:norace
func (v *wide) Square(a *wide) *wide {
	k := constants
	x := a[0]
	h0, l0 := split(&a[0], x, &k.start[0])
	x = twice(x)
	h1, l1 := split(&a[1], x, &k.start[1])
	h2, l2 := split(&a[2], x, &k.start[2])
	h3, l3 := split(&a[3], x, &k.start[3])
	h4, l4 := split(&a[4], x, &k.start[4])
	h5, l5 := split(&a[5], x, &k.start[5])
	k.reload()
	x = a[1]
	h2, l2 = accumulate(&a[1], x, h2, l2)
	x = twice(x)
	h3, l3 = accumulate(&a[2], x, h3, l3)
	h4, l4 = accumulate(&a[3], x, h4, l4)
	h5, l5 = accumulate(&a[4], x, h5, l5)
	k.reload()
	x = a[2]
	h4, l4 = accumulate(&a[2], x, h4, l4)
	x = twice(x)
	h5, l5 = accumulate(&a[3], x, h5, l5)
	k.reload()
	x = k.wrapped(a[5])
	h4, l4 = accumulate(&a[5], x, h4, l4)
	x = twice(x)
	h0, l0 = accumulate(&a[1], x, h0, l0)
	h1, l1 = accumulate(&a[2], x, h1, l1)
	h2, l2 = accumulate(&a[3], x, h2, l2)
	h3, l3 = accumulate(&a[4], x, h3, l3)
	k.reload()
	x = k.wrapped(a[4])
	h2, l2 = accumulate(&a[4], x, h2, l2)
	x = twice(x)
	h0, l0 = accumulate(&a[2], x, h0, l0)
	h1, l1 = accumulate(&a[3], x, h1, l1)
	k.reload()
	x = k.wrapped(a[3])
	h0, l0 = accumulate(&a[3], x, h0, l0)
	k.reload()
	up := get(&k.up)
	t1 := l1.MulAdd(up, h0)
	t2 := l2.MulAdd(up, h1)
	t3 := l3.MulAdd(up, h2)
	t4 := l4.MulAdd(up, h3)
	t5 := l5.MulAdd(up, h4)
	t0 := l0.MulAdd(up, h5.MulAdd(get(&k.wrap), get(&k.unstart)))
	r0 := t0.RoundToEvenScaledResidue(0)
	r1 := t1.RoundToEvenScaledResidue(1)
	r2 := t2.RoundToEvenScaledResidue(1)
	r3 := t3.RoundToEvenScaledResidue(2)
	r4 := t4.RoundToEvenScaledResidue(2)
	r5 := t5.RoundToEvenScaledResidue(3)
	down := get(&k.down)
	v[0] = t5.Sub(r5).MulAdd(get(&k.wrappedDown), r0)
	v[1] = t0.Sub(r0).MulAdd(down, r1)
	v[2] = t1.Sub(r1).MulAdd(down, r2)
	v[3] = t2.Sub(r2).MulAdd(down, r3)
	v[4] = t3.Sub(r3).MulAdd(down, r4)
	v[5] = t4.Sub(r4).MulAdd(down, r5)
	archsimd.ClearAVXUpperBits()
	return v
}
