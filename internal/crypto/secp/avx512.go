//go:build goexperiment.simd && amd64 && !go1.27

package secp

import (
	"math"
	"simd/archsimd"
	"sync"
	"unsafe"
)

// The field on eight lanes, by the method of package curve's integer back end. Its rules for
// vector code hold here too: see vector.go there.
//
// An element is five signed limbs of 52 bits. A column of a product is summed twice: in words,
// which give its low 64 bits exactly, and in floats, which give an estimate that is a multiple of
// 2^60. The estimate is carried. It is off by less than 2^62, so the low bits say what it leaves.
//
// Limbs of products and of loaded values are within 2^48 of [0, 2^52); sums are not reduced.
// A product is exact if its operands' limbs are at most a and b times that, with a·b <= 20,
// since its columns are then below 2^111. Every float is a whole number, so none is subnormal.

const (
	limbs       = 5
	limbBits    = 52
	limbMask    = 1<<limbBits - 1
	estimateBit = 60
	wrap        = gap << (limbs*limbBits - 256) // is 2^260 in the field
)

type (
	integers = archsimd.Int64x8
	floats   = archsimd.Float64x8
)

// dense is a field element in each of 8 lanes.
type dense [limbs]integers

// eightLanes is the AVX-512 back end.
type eightLanes struct{}

// vectorEngines returns those that this CPU can run, the widest last.
func vectorEngines() (found []multiplier) {
	if archsimd.X86.AVX512() {
		found = append(found, newEngine[dense](eightLanes{}))
	}
	return found
}

// factors holds constants in every lane.
type factors struct {
	start, wrapFloat    floats
	unstart, wrap, mask integers
	small               [thriceB + 1]integers
}

// constants is on the heap, where it is aligned. An estimate starts from 1.5·2^112, whose
// last place is 2^60, so its low bits count those places.
var constants = func() *factors {
	k := new(factors)
	start := int64(math.Float64bits(3 << (51 + estimateBit)))
	put(&k.start, start)
	put(&k.unstart, start<<(estimateBit-limbBits))
	put(&k.wrapFloat, int64(math.Float64bits(wrap)))
	put(&k.wrap, wrap)
	put(&k.mask, limbMask)
	for i := range k.small {
		put(&k.small[i], int64(i))
	}
	return k
}()

// lanesOf reaches into a vector without running a vector instruction, which the CPU may lack.
func lanesOf[V integers | floats](v *V) *[maxLanes]int64 {
	return (*[maxLanes]int64)(unsafe.Pointer(v))
}

func put[V integers | floats](v *V, bits int64) {
	for lane := range maxLanes {
		lanesOf(v)[lane] = bits
	}
}

func (eightLanes) width() int { return maxLanes }

func (eightLanes) load(dst *dense, lane int, w *field) {
	for i, limb := range [limbs]uint64{w[0], w[0]>>52 | w[1]<<12, w[1]>>40 | w[2]<<24, w[2]>>28 | w[3]<<36, w[3] >> 16} {
		lanesOf(&dst[i])[lane] = int64(limb & limbMask)
	}
}

// store first adds 256 times the prime, which makes every limb positive.
func (eightLanes) store(dst *field, src *dense, lane int) {
	var n [limbs]uint64
	for i, prime := range [limbs]uint64{1<<limbBits - gap, limbMask, limbMask, limbMask, limbMask >> 4} {
		n[i] = uint64(lanesOf(&src[i])[lane]) + prime<<8
	}
	dst.setLimbs(&n)
}

// setLimbs takes limbs that are 52 bits apart, and each below 2^63.
func (v *field) setLimbs(n *[limbs]uint64) {
	var carry uint64
	for i := range n {
		sum := n[i] + carry
		n[i], carry = sum&limbMask, sum>>limbBits
	}
	v.fold(n[0]|n[1]<<52, n[1]>>12|n[2]<<40, n[2]>>24|n[3]<<28, n[3]>>36|n[4]<<16, n[4]>>48|carry<<4)
}

// Add sets v to a + b.
//
//go:norace
func (v *dense) Add(a, b *dense) *dense {
	v[0], v[1], v[2], v[3], v[4] = a[0].Add(b[0]), a[1].Add(b[1]), a[2].Add(b[2]), a[3].Add(b[3]), a[4].Add(b[4])
	archsimd.ClearAVXUpperBits()
	return v
}

// Subtract sets v to a - b.
//
//go:norace
func (v *dense) Subtract(a, b *dense) *dense {
	v[0], v[1], v[2], v[3], v[4] = a[0].Sub(b[0]), a[1].Sub(b[1]), a[2].Sub(b[2]), a[3].Sub(b[3]), a[4].Sub(b[4])
	archsimd.ClearAVXUpperBits()
	return v
}

// Times sets v to k·a.
//
//go:norace
func (v *dense) Times(a *dense, k uint8) *dense {
	factor := constants.small[k]
	return v.carry(a[0].Mul(factor), a[1].Mul(factor), a[2].Mul(factor), a[3].Mul(factor), a[4].Mul(factor))
}

// carry sets v, moving what each limb holds beyond its width into the next.
//
//go:norace
func (v *dense) carry(t0, t1, t2, t3, t4 integers) *dense {
	k := constants
	v[0] = t0.And(k.mask).Add(t4.ShiftAllRight(limbBits).Mul(k.wrap))
	v[1] = t1.And(k.mask).Add(t0.ShiftAllRight(limbBits))
	v[2] = t2.And(k.mask).Add(t1.ShiftAllRight(limbBits))
	v[3] = t3.And(k.mask).Add(t2.ShiftAllRight(limbBits))
	v[4] = t4.And(k.mask).Add(t3.ShiftAllRight(limbBits))
	archsimd.ClearAVXUpperBits()
	return v
}

// cut returns what stays in a column, and what it carries to the next.
//
//go:norace
func (k *factors) cut(low integers, estimate floats) (rest, carry integers) {
	places := estimate.AsInt64x8()
	return low.Sub(places.ShiftAllLeft(estimateBit)), places.ShiftAllLeft(estimateBit - limbBits).Sub(k.unstart)
}

// wrapped adds to a column the one that lies five above it.
//
//go:norace
func (k *factors) wrapped(low integers, estimate floats, above integers) (integers, floats) {
	return low.Add(above.Mul(k.wrap)), above.ConvertToFloat64().MulAdd(k.wrapFloat, estimate)
}

// Multiply sets v to a·b. It takes columns 8 and 4 first, since each carries into one that wraps round.
//
//go:norace
func (v *dense) Multiply(a, b *dense) *dense {
	k := constants
	x0, x1, x2, x3, x4 := a[0].ConvertToFloat64(), a[1].ConvertToFloat64(), a[2].ConvertToFloat64(), a[3].ConvertToFloat64(), a[4].ConvertToFloat64()
	y0, y1, y2, y3, y4 := b[0].ConvertToFloat64(), b[1].ConvertToFloat64(), b[2].ConvertToFloat64(), b[3].ConvertToFloat64(), b[4].ConvertToFloat64()
	h8 := x4.MulAdd(y4, k.start)
	h7 := x3.MulAdd(y4, x4.MulAdd(y3, k.start))
	h6 := x2.MulAdd(y4, x3.MulAdd(y3, x4.MulAdd(y2, k.start)))
	h5 := x1.MulAdd(y4, x2.MulAdd(y3, x3.MulAdd(y2, x4.MulAdd(y1, k.start))))
	h4 := x0.MulAdd(y4, x1.MulAdd(y3, x2.MulAdd(y2, x3.MulAdd(y1, x4.MulAdd(y0, k.start)))))
	h3 := x0.MulAdd(y3, x1.MulAdd(y2, x2.MulAdd(y1, x3.MulAdd(y0, k.start))))
	h2 := x0.MulAdd(y2, x1.MulAdd(y1, x2.MulAdd(y0, k.start)))
	h1 := x0.MulAdd(y1, x1.MulAdd(y0, k.start))
	h0 := x0.MulAdd(y0, k.start)

	a0, a1, a2, a3, a4 := a[0], a[1], a[2], a[3], a[4]
	b0, b1, b2, b3, b4 := b[0], b[1], b[2], b[3], b[4]
	t8, c9 := k.cut(a4.Mul(b4), h8)
	t4, c5 := k.cut(k.wrapped(a0.Mul(b4).Add(a1.Mul(b3)).Add(a2.Mul(b2).Add(a3.Mul(b1))).Add(a4.Mul(b0)), h4, c9))
	t7, c8 := k.cut(a3.Mul(b4).Add(a4.Mul(b3)), h7)
	t6, c7 := k.cut(a2.Mul(b4).Add(a3.Mul(b3)).Add(a4.Mul(b2)), h6)
	t5, c6 := k.cut(a1.Mul(b4).Add(a2.Mul(b3)).Add(a3.Mul(b2).Add(a4.Mul(b1))), h5)
	t3, c4 := k.cut(k.wrapped(a0.Mul(b3).Add(a1.Mul(b2)).Add(a2.Mul(b1).Add(a3.Mul(b0))), h3, t8.Add(c8)))
	t2, c3 := k.cut(k.wrapped(a0.Mul(b2).Add(a1.Mul(b1)).Add(a2.Mul(b0)), h2, t7.Add(c7)))
	t1, c2 := k.cut(k.wrapped(a0.Mul(b1).Add(a1.Mul(b0)), h1, t6.Add(c6)))
	t0, c1 := k.cut(k.wrapped(a0.Mul(b0), h0, t5.Add(c5)))
	return v.carry(t0, t1.Add(c1), t2.Add(c2), t3.Add(c3), t4.Add(c4))
}

// digits is [digit] for each lane.
//
//go:norace
func digits(windows *choices) (entry, negative integers) {
	values := archsimd.LoadUint64x8((*[maxLanes]uint64)(windows)).AsInt64x8().Sub(constants.small[entries])
	negative = values.ShiftAllRight(63)
	return values.Xor(negative), negative
}

//go:norace
func (eightLanes) pick(dst *point[dense], table *multiples[dense], windows *choices) {
	entry, negative := digits(windows)
	for i := range limbs {
		x, y, z := table[0].x[i], table[0].y[i], table[0].z[i]
		for j := 1; j < entries; j++ {
			p, chosen := &table[j], entry.Equal(constants.small[j])
			x, y, z = p.x[i].Merge(x, chosen), p.y[i].Merge(y, chosen), p.z[i].Merge(z, chosen)
		}
		dst.x[i], dst.y[i], dst.z[i] = x, y.Xor(negative).Sub(negative), z
	}
	archsimd.ClearAVXUpperBits()
}

// baseRow holds a row of [baseTable], eight entries to an element.
type baseRow struct{ x, y [entries / maxLanes]dense }

var denseTable = sync.OnceValue(func() *[baseRows]baseRow {
	rows := new([baseRows]baseRow)
	for row, table := range baseTable() {
		for i := range table {
			eightLanes{}.load(&rows[row].x[i/maxLanes], i%maxLanes, &table[i].x)
			eightLanes{}.load(&rows[row].y[i/maxLanes], i%maxLanes, &table[i].y)
		}
	}
	return rows
})

// lookup reads the whole row, and chooses within registers.
//
//go:norace
func (eightLanes) lookup(dst *point[dense], row int, windows *choices) {
	table := &denseTable()[row]
	entry, negative := digits(windows)
	for i := range limbs {
		dst.x[i] = table.x[0][i].ConcatPermute(table.x[1][i], entry.AsUint64x8())
		dst.y[i] = table.y[0][i].ConcatPermute(table.y[1][i], entry.AsUint64x8()).Xor(negative).Sub(negative)
	}
	archsimd.ClearAVXUpperBits()
}
