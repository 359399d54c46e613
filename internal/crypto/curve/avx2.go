//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"simd/archsimd"
	"unsafe"
)

// Nothing here may need AVX-512, as many of archsimd's 256-bit operations do.
// TestAVX2NeedsNoAVX512 reads the machine code.

type fourLanes struct{}

const (
	quadLanes      = 4
	quadBaseWindow = 7
)

func (fourLanes) shape() shape {
	return shape{lanes: quadLanes, baseWindow: quadBaseWindow, chordWindow: quadBaseWindow, largeBatch: 768, window: 5, checkWindow: 4}
}

type quadWords = archsimd.Uint64x4

func getWords4(x *[maxLanes]int64) quadWords { return *(*quadWords)(unsafe.Pointer(x)) }

// transpose4 returns the columns of the matrix with the given rows.
func transpose4(r0, r1, r2, r3 quadWords) (c0, c1, c2, c3 quadWords) {
	a, b := r0.InterleaveLoGrouped(r1), r0.InterleaveHiGrouped(r1)
	c, d := r2.InterleaveLoGrouped(r3), r2.InterleaveHiGrouped(r3)
	return lowHalvesOf(a, c), lowHalvesOf(b, d), highHalvesOf(a, c), highHalvesOf(b, d)
}

func (b *laneBytes) quads() *[quadLanes]quadWords { return (*[quadLanes]quadWords)(unsafe.Pointer(b)) }

// times19 needs no multiplication, which AVX2 lacks for words.
func times19(x quadWords) quadWords { return x.ShiftAllLeft(4).Add(x).Add(x.Add(x)) }

// AVX2 cannot convert between words and floats either. But in a float near
// k.whole[i] the last place is limb i's unit, so its low bits are the limb.

//go:norace
func (fourLanes) load(dst *quad, src *laneBytes) {
	in, k := src.quads(), constants
	w0, w1, w2, w3 := transpose4(in[0], in[1], in[2], in[3])
	// Each limb is moved to the top of a word, where its last bit is a sign. A
	// negative limb has borrowed one from the next.
	top, by21 := w3.Add(w3), getWords4(&k.spare[0])
	borrowed := times19(top.ShiftRight(getWords4(&k.toSign)))
	borrowed = dst.setLimb(0, w0.ShiftAllLeft(21), borrowed)
	borrowed = dst.setLimb(1, w0.ShiftRight(by21).Or(w1.ShiftAllLeft(43)), borrowed)
	borrowed = dst.setLimb(2, w1, borrowed)
	borrowed = dst.setLimb(3, w2.ShiftAllLeft(22), borrowed)
	borrowed = dst.setLimb(4, w2.ShiftRight(by21).Or(w3.ShiftAllLeft(43)), borrowed)
	dst.setLimb(5, top, borrowed)
	archsimd.ClearAVXUpperBits()
}

//go:norace
func (v *quad) setLimb(i int, top, borrowed quadWords) (borrows quadWords) {
	k := constants
	limb := top.Xor(getWords4(&k.signBit)).ShiftRight(getWords4(&k.spare[i])).Add(borrowed)
	v[i] = limb.Add(getWords4(&k.loadBias[i])).AsFloat64x4().Sub(get4(&k.whole[i]))
	return top.ShiftRight(getWords4(&k.toSign))
}

// carry4 adds in to the lowest limb, reduces each limb to its width, and returns
// 19 times what is left over at bit 255. No sum may be negative.
//
//go:norace
func (k *factors) carry4(n *[limbs]quadWords, in quadWords) quadWords {
	for i := range n {
		in = in.Add(n[i])
		n[i] = in.And(getWords4(&k.mask[i]))
		in = in.ShiftRight(getWords4(&k.width[i]))
	}
	return times19(in)
}

//go:norace
func (fourLanes) store(dst *laneBytes, src *quad) {
	k := constants
	var n [limbs]quadWords
	for i := range n { // the bias adds 8p, which makes every limb positive
		n[i] = src[i].Add(get4(&k.whole[i])).AsUint64x4().Add(getWords4(&k.storeBias[i]))
	}
	// After one round the value is below 2^255 plus a few hundred. Adding 19 makes
	// it carry if it is p or more. Adding p, and dropping the last carry, takes
	// the 19 away again.
	var zero quadWords
	over := k.carry4(&n, zero)
	over = k.carry4(&n, over.Add(getWords4(&k.nineteen)))
	for i := range n {
		n[i] = n[i].Add(getWords4(&k.prime[i]))
	}
	k.carry4(&n, over)

	out := dst.quads()
	out[0], out[1], out[2], out[3] = transpose4(
		n[0].Or(n[1].ShiftAllLeft(43)), n[1].ShiftRight(getWords4(&k.spare[0])).Or(n[2].ShiftAllLeft(21)),
		n[3].Or(n[4].ShiftAllLeft(42)), n[4].ShiftRight(getWords4(&k.spare[1])).Or(n[5].ShiftAllLeft(21)))
	archsimd.ClearAVXUpperBits()
}

// shelvedQuad is an addend by lane, coordinate and pair of limbs.
type shelvedQuad [quadLanes][4][limbs / 2]archsimd.Uint64x2

func shelved(q *addend[quad]) *shelvedQuad { return (*shelvedQuad)(unsafe.Pointer(q)) }

// quadPairs views an addend by coordinate and pair of limbs.
func quadPairs(q *addend[quad]) *[4][limbs / 2][2]quadWords {
	return (*[4][limbs / 2][2]quadWords)(unsafe.Pointer(q))
}

// shelve puts each lane's limbs together, so that pick reads three cache lines
// of an entry and not twelve.
//
//go:norace
func (fourLanes) shelve(entry *addend[quad]) {
	in := *(*[limbs][quadLanes]quadWords)(unsafe.Pointer(entry))
	out := (*[quadLanes][limbs]quadWords)(unsafe.Pointer(entry))
	for i := range in {
		b := &in[i]
		out[0][i], out[1][i], out[2][i], out[3][i] = transpose4(b[0], b[1], b[2], b[3])
	}
	archsimd.ClearAVXUpperBits()
}

// gather joins four lanes' limbs into a coordinate, and flips the given bits.
//
//go:norace
func gather(dst *[limbs / 2][2]quadWords, l0, l1, l2, l3 *[limbs / 2]archsimd.Uint64x2, flip quadWords) {
	for i := range dst {
		even, odd := flip.SetLo(l0[i]).SetHi(l2[i]), flip.SetLo(l1[i]).SetHi(l3[i])
		dst[i][0], dst[i][1] = even.InterleaveLoGrouped(odd).Xor(flip), even.InterleaveHiGrouped(odd).Xor(flip)
	}
}

//go:norace
func (fourLanes) pick(room *addend[quad], table []addend[quad], d *digits) *addend[quad] {
	entry := func(lane int) (from *[4][limbs / 2]archsimd.Uint64x2, negative int8) {
		sign := d[lane] >> 7
		return &shelved(&table[(d[lane]^sign)-sign])[lane], sign & 1
	}
	e0, n0 := entry(0)
	e1, n1 := entry(1)
	e2, n2 := entry(2)
	e3, n3 := entry(3)
	var none quadWords
	out := quadPairs(room)
	gather(&out[0], &e0[n0], &e1[n1], &e2[n2], &e3[n3], none)
	gather(&out[1], &e0[n0^1], &e1[n1^1], &e2[n2^1], &e3[n3^1], none)
	gather(&out[2], &e0[2], &e1[2], &e2[2], &e3[2], d.widen4().AsUint64x4().And(getWords4(&constants.signBit)))
	gather(&out[3], &e0[3], &e1[3], &e2[3], &e3[3], none)
	archsimd.ClearAVXUpperBits()
	return room
}

func (d *digits) widen4() archsimd.Int64x4 {
	var both archsimd.Int64x2
	return both.SetElem(0, *(*int64)(unsafe.Pointer(d))).AsInt8x16().ExtendLo4ToInt64()
}
