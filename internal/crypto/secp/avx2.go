//go:build goexperiment.simd && amd64 && !go1.27

package secp

import (
	"simd/archsimd"
	"sync"
	"unsafe"
)

// The field on four lanes. AVX2 multiplies only halves of words, so an element is ten unsigned limbs of 26 bits.
//
// Limbs of products and of loaded values are at most 17/16 of 2^26; sums are not reduced. A difference
// has 64 times the prime added, whose limbs are 4·2^26 and so outweigh two products'. A product is exact if its
// operands' limbs are at most a and b times a product's, with a·b <= 100 and neither above 50.

const (
	narrowLanes = 4
	narrowLimbs = 10
	narrowBits  = 26
	narrowMask  = 1<<narrowBits - 1
	// wrap is wrapLow, and 2^wrapShift in the next limb.
	wrapLow, wrapShift = wrap & narrowMask, 10
)

type words = archsimd.Uint64x4

// narrow is a field element in each of 4 lanes.
type narrow [narrowLimbs]words

// fourLanes is the AVX2 back end.
type fourLanes struct{}

// narrowFactors holds constants in every lane, but for only, of which each is all ones in one lane.
type narrowFactors struct {
	mask, wrapLow words
	bias          narrow
	only          [narrowLanes]words
	small         [thriceB + 1]words
}

var narrowConstants = func() *narrowFactors {
	k := new(narrowFactors)
	for lane := range narrowLanes {
		wordsIn(&k.mask)[lane], wordsIn(&k.wrapLow)[lane], wordsIn(&k.only[lane])[lane] = narrowMask, wrapLow, 1<<64-1
		for i, less := range [narrowLimbs]uint64{wrapLow - 1, 1 << wrapShift} {
			wordsIn(&k.bias[i])[lane] = 4 * (narrowMask - less)
		}
		for i := range k.small {
			wordsIn(&k.small[i])[lane] = uint64(i)
		}
	}
	return k
}()

func wordsIn(v *words) *[narrowLanes]uint64 { return (*[narrowLanes]uint64)(unsafe.Pointer(v)) }

func (fourLanes) width() int { return narrowLanes }

func narrowLimb(w *field, i int) uint64 {
	word, shift := i*narrowBits/64, uint(i*narrowBits%64)
	limb := w[word] >> shift
	if word+1 < len(w) {
		limb |= w[word+1] << 1 << (63 - shift)
	}
	return limb & narrowMask
}

func (fourLanes) load(dst *narrow, lane int, src *field) {
	for i := range dst {
		wordsIn(&dst[i])[lane] = narrowLimb(src, i)
	}
}

func (fourLanes) store(dst *field, src *narrow, lane int) {
	var pairs [limbs]uint64
	for i := range pairs {
		pairs[i] = wordsIn(&src[2*i])[lane] + wordsIn(&src[2*i+1])[lane]<<narrowBits
	}
	dst.setLimbs(&pairs)
}

// Add sets v to a + b.
//
//go:norace
func (v *narrow) Add(a, b *narrow) *narrow {
	v[0], v[1], v[2], v[3], v[4] = a[0].Add(b[0]), a[1].Add(b[1]), a[2].Add(b[2]), a[3].Add(b[3]), a[4].Add(b[4])
	v[5], v[6], v[7], v[8], v[9] = a[5].Add(b[5]), a[6].Add(b[6]), a[7].Add(b[7]), a[8].Add(b[8]), a[9].Add(b[9])
	archsimd.ClearAVXUpperBits()
	return v
}

// Subtract sets v to a - b.
//
//go:norace
func (v *narrow) Subtract(a, b *narrow) *narrow {
	bias := &narrowConstants.bias
	d := func(i int) words { return a[i].Add(bias[i]).Sub(b[i]) }
	v[0], v[1], v[2], v[3], v[4] = d(0), d(1), d(2), d(3), d(4)
	v[5], v[6], v[7], v[8], v[9] = d(5), d(6), d(7), d(8), d(9)
	archsimd.ClearAVXUpperBits()
	return v
}

// halves multiplies the low halves of words.
//
//go:norace
func halves(a, b words) words { return a.AsUint32x8().MulEvenWiden(b.AsUint32x8()) }

// Times sets v to n·a.
//
//go:norace
func (v *narrow) Times(a *narrow, n uint8) *narrow {
	k := narrowConstants
	factor, mask := k.small[n], k.mask
	top := halves(a[9], factor).ShiftAllRight(narrowBits)
	below := halves(a[0], factor)
	v[0] = below.And(mask).Add(halves(top, k.wrapLow))
	below = below.Add(top.ShiftAllLeft(narrowBits + wrapShift))
	for i := 1; i < narrowLimbs; i++ {
		t := halves(a[i], factor)
		v[i], below = t.And(mask).Add(below.ShiftAllRight(narrowBits)), t
	}
	archsimd.ClearAVXUpperBits()
	return v
}

// step finishes a limb from its column and the one ten above it, and returns what each carries.
//
//go:norace
func (k *narrowFactors) step(low, high words) (limb, lowCarry, highCarry words) {
	above := high.And(k.mask)
	low = low.Add(halves(above, k.wrapLow))
	return low.And(k.mask), low.ShiftAllRight(narrowBits).Add(above.ShiftAllLeft(wrapShift)), high.ShiftAllRight(narrowBits)
}

// Multiply sets v to a·b.
//
//go:norace
func (v *narrow) Multiply(a, b *narrow) *narrow {
	k := narrowConstants
	p := func(i, j int) words { return halves(a[i], b[j]) }
	middle := p(0, 9).Add(p(1, 8)).Add(p(2, 7)).Add(p(3, 6)).Add(p(4, 5)).Add(p(5, 4)).Add(p(6, 3)).Add(p(7, 2)).Add(p(8, 1)).Add(p(9, 0))
	high := middle.ShiftAllRight(narrowBits)
	t0, low, high := k.step(p(0, 0), high.Add(p(1, 9).Add(p(2, 8)).Add(p(3, 7)).Add(p(4, 6)).Add(p(5, 5)).Add(p(6, 4)).Add(p(7, 3)).Add(p(8, 2)).Add(p(9, 1))))
	t1, low, high := k.step(low.Add(p(0, 1).Add(p(1, 0))), high.Add(p(2, 9).Add(p(3, 8)).Add(p(4, 7)).Add(p(5, 6)).Add(p(6, 5)).Add(p(7, 4)).Add(p(8, 3)).Add(p(9, 2))))
	t2, low, high := k.step(low.Add(p(0, 2).Add(p(1, 1)).Add(p(2, 0))), high.Add(p(3, 9).Add(p(4, 8)).Add(p(5, 7)).Add(p(6, 6)).Add(p(7, 5)).Add(p(8, 4)).Add(p(9, 3))))
	t3, low, high := k.step(low.Add(p(0, 3).Add(p(1, 2)).Add(p(2, 1)).Add(p(3, 0))), high.Add(p(4, 9).Add(p(5, 8)).Add(p(6, 7)).Add(p(7, 6)).Add(p(8, 5)).Add(p(9, 4))))
	t4, low, high := k.step(low.Add(p(0, 4).Add(p(1, 3)).Add(p(2, 2)).Add(p(3, 1)).Add(p(4, 0))), high.Add(p(5, 9).Add(p(6, 8)).Add(p(7, 7)).Add(p(8, 6)).Add(p(9, 5))))
	t5, low, high := k.step(low.Add(p(0, 5).Add(p(1, 4)).Add(p(2, 3)).Add(p(3, 2)).Add(p(4, 1)).Add(p(5, 0))), high.Add(p(6, 9).Add(p(7, 8)).Add(p(8, 7)).Add(p(9, 6))))
	t6, low, high := k.step(low.Add(p(0, 6).Add(p(1, 5)).Add(p(2, 4)).Add(p(3, 3)).Add(p(4, 2)).Add(p(5, 1)).Add(p(6, 0))), high.Add(p(7, 9).Add(p(8, 8)).Add(p(9, 7))))
	t7, low, high := k.step(low.Add(p(0, 7).Add(p(1, 6)).Add(p(2, 5)).Add(p(3, 4)).Add(p(4, 3)).Add(p(5, 2)).Add(p(6, 1)).Add(p(7, 0))), high.Add(p(8, 9).Add(p(9, 8))))
	t8, low, high := k.step(low.Add(p(0, 8).Add(p(1, 7)).Add(p(2, 6)).Add(p(3, 5)).Add(p(4, 4)).Add(p(5, 3)).Add(p(6, 2)).Add(p(7, 1)).Add(p(8, 0))), high.Add(p(9, 9)))
	t9, low, high := k.step(low.Add(middle.And(k.mask)), high)

	// What is left above 2^260 is less than 2^45, and wraps round once more.
	high = low.Add(halves(high, k.wrapLow)).Add(high.ShiftAllLeft(narrowBits + wrapShift))
	t0, low, high = k.step(t0, high)
	t1, low, _ = k.step(t1.Add(low), high)
	t2 = t2.Add(low)
	v[0], v[1], v[2], v[3], v[4] = t0, t1, t2.And(k.mask), t3.Add(t2.ShiftAllRight(narrowBits)), t4
	v[5], v[6], v[7], v[8], v[9] = t5, t6, t7, t8, t9
	archsimd.ClearAVXUpperBits()
	return v
}

// negate returns limb i of y, or in the lanes that are all ones that of -y.
//
//go:norace
func (k *narrowFactors) negate(i int, y, negative words) words {
	return y.Add(k.bias[i].Sub(y).Sub(y).And(negative))
}

// narrowDigits is [digit] for each lane.
//
//go:norace
func narrowDigits(windows *choices) (entry, negative words) {
	k, values := narrowConstants, archsimd.LoadUint64x4((*[narrowLanes]uint64)(windows[:]))
	negative = values.ShiftAllRight(window - 1).Sub(k.small[1])
	return values.Xor(negative).And(k.small[entries-1]), negative
}

//go:norace
func (fourLanes) pick(dst *point[narrow], table *multiples[narrow], windows *choices) {
	var p [narrowLanes]*point[narrow]
	for lane := range p {
		entry, _ := digit(windows[lane])
		p[lane] = &table[entry]
	}
	k := narrowConstants
	_, negative := narrowDigits(windows)
	m0, m1, m2, m3 := k.only[0], k.only[1], k.only[2], k.only[3]
	join := func(a, b, c, d words) words { return a.And(m0).Add(b.And(m1)).Add(c.And(m2).Add(d.And(m3))) }
	for i := range narrowLimbs {
		dst.x[i] = join(p[0].x[i], p[1].x[i], p[2].x[i], p[3].x[i])
		dst.y[i] = k.negate(i, join(p[0].y[i], p[1].y[i], p[2].y[i], p[3].y[i]), negative)
		dst.z[i] = join(p[0].z[i], p[1].z[i], p[2].z[i], p[3].z[i])
	}
	archsimd.ClearAVXUpperBits()
}

// narrowRow holds each limb of a row of [baseTable], eight entries to a vector.
type narrowRow struct{ x, y [narrowLimbs][2][8]uint32 }

var narrowTable = sync.OnceValue(func() *[baseRows]narrowRow {
	rows := new([baseRows]narrowRow)
	for row, table := range baseTable() {
		for j := range table {
			for i := range narrowLimbs {
				rows[row].x[i][j/8][j%8], rows[row].y[i][j/8][j%8] = uint32(narrowLimb(&table[j].x, i)), uint32(narrowLimb(&table[j].y, i))
			}
		}
	}
	return rows
})

// lookup reads the whole row, and chooses within registers.
//
//go:norace
func (fourLanes) lookup(dst *point[narrow], row int, windows *choices) {
	k, table := narrowConstants, &narrowTable()[row]
	entry, negative := narrowDigits(windows)
	inFirst := entry.ShiftAllRight(3).Sub(k.small[1]).And(k.mask)
	inSecond := k.mask.Sub(inFirst)
	from := func(half *[8]uint32) words {
		return archsimd.LoadUint32x8(half).Permute(entry.AsUint32x8()).AsUint64x4()
	}
	for i := range narrowLimbs {
		dst.x[i] = from(&table.x[i][0]).And(inFirst).Add(from(&table.x[i][1]).And(inSecond))
		dst.y[i] = k.negate(i, from(&table.y[i][0]).And(inFirst).Add(from(&table.y[i][1]).And(inSecond)), negative)
	}
	archsimd.ClearAVXUpperBits()
}
