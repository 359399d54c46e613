//go:build goexperiment.simd && amd64 && !go1.27

package curve

import "simd/archsimd"

// Arithmetic modulo 2^255 - 19 on eight lanes, for CPUs on which multiplying
// 64-bit words costs no more than multiplying floats.
//
// An element is five signed limbs of 51 bits. A column of a product has up to 112
// bits, and is summed twice: in words, which give its low 64 bits exactly, and in
// floats, which give an estimate that is a multiple of 2^61. The estimate is
// carried. What it leaves is below 2^63, so the low 64 bits say what it is.
//
// Limbs of products and of loaded values are within a little of [0, 2^51); sums
// are not reduced. Every operation is exact as long as the limbs of a product's
// operands are at most a and b times 2^51 in size, with a·b <= 6.
// TestDenseLimbBounds proves it. Every float is a whole number, so none is subnormal.

const (
	denseLimbs  = 5
	denseWidth  = 51
	estimateBit = 61
)

// dense is a field element in each of 8 lanes.
type dense [denseLimbs]integers

// eightIntegers is the AVX-512 back end on dense.
type eightIntegers struct{ eightLanes }

// denseFactors holds constants in every lane.
type denseFactors struct {
	start                     [denseLimbs]vector
	unstart, offset           [denseLimbs]integers
	wrap                      vector
	nineteen, wrappedUp, mask integers
	fence                     uint32 // loaded to order other loads
}

// denseConstants is on the heap, where it is aligned.
var denseConstants = newDenseFactors()

// An estimate starts from 1.5·2^113, whose last place is 2^61, so its low bits
// count those places. Carrying its bits as they are adds 2^61 to the next limb, or
// 19 times that. The next estimate takes that away again by starting one place
// higher, or three, and the little which those places carry in turn is subtracted
// along with it.
//
//go:noinline
func newDenseFactors() *denseFactors {
	const up = 1 << (estimateBit - denseWidth)
	k := new(denseFactors)
	places, carried := [denseLimbs]float64{19 % 8, 1, 1, 1, 1}, [denseLimbs]int64{19, 19 % 8, 1, 1, 1}
	for i := range k.start {
		put(&k.start[i], (3<<51+places[i])*(1<<estimateBit))
		put(&k.unstart[i], carried[i]*up<<(64-estimateBit))
		put(&k.offset[i], int64(i*denseWidth%64))
	}
	put(&k.wrap, 19.0)
	put(&k.nineteen, int64(19))
	put(&k.wrappedUp, int64(19*up))
	put(&k.mask, int64(1<<denseWidth-1))
	return k
}

//go:norace
func (eightIntegers) load(dst *dense, src *laneBytes) {
	in, k := src.pairs(), denseConstants
	w0, w1, w2, w3 := byWord(in[0], in[1], in[2], in[3])
	dst[0] = w0.AsInt64x8().And(k.mask)
	dst[1] = w0.ShiftRight(k.offset[1].AsUint64x8()).Or(w1.ShiftAllLeft(13)).AsInt64x8().And(k.mask)
	dst[2] = w1.ShiftRight(k.offset[2].AsUint64x8()).Or(w2.ShiftAllLeft(26)).AsInt64x8().And(k.mask)
	dst[3] = w2.ShiftRight(k.offset[3].AsUint64x8()).Or(w3.ShiftAllLeft(39)).AsInt64x8().And(k.mask)
	dst[4] = w3.ShiftRight(k.offset[4].AsUint64x8()).AsInt64x8().And(k.mask)
	archsimd.ClearAVXUpperBits()
}

//go:norace
func (eightIntegers) store(dst *laneBytes, src *dense) {
	k := denseConstants
	n0, n1, n2, n3, n4 := src[0], src[1], src[2], src[3], src[4]
	// The rounds are those of [eightFloats.store].
	for round := range 4 {
		switch round {
		case 1:
			n0 = n0.Add(k.nineteen)
		case 2:
			n0 = n0.Sub(k.nineteen)
		}
		n1 = n1.Add(n0.ShiftAllRight(denseWidth))
		n2 = n2.Add(n1.ShiftAllRight(denseWidth))
		n3 = n3.Add(n2.ShiftAllRight(denseWidth))
		n4 = n4.Add(n3.ShiftAllRight(denseWidth))
		n0 = n0.And(k.mask)
		if round < 3 {
			n0 = n0.Add(n4.ShiftAllRight(denseWidth).Mul(k.nineteen))
		}
		n1, n2, n3, n4 = n1.And(k.mask), n2.And(k.mask), n3.And(k.mask), n4.And(k.mask)
	}
	byLane(dst.pairs(), n0.Or(n1.ShiftAllLeft(51)).AsUint64x8(), n1.ShiftAllRight(13).Or(n2.ShiftAllLeft(38)).AsUint64x8(),
		n2.ShiftAllRight(26).Or(n3.ShiftAllLeft(25)).AsUint64x8(), n3.ShiftAllRight(39).Or(n4.ShiftAllLeft(12)).AsUint64x8())
	archsimd.ClearAVXUpperBits()
}
