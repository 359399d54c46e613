//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"simd/archsimd"
	"slices"
	"sync"
	"unsafe"
)

// A permutation of words chooses among 4 for 4 lanes, but a shuffle of bytes among 16
// for 32. So the base table is kept in bytes, eight sets of lanes are looked up at
// once, and their limbs are put together afterwards. All of a row is always read.

type byteLanes = archsimd.Uint8x32

const shuffled = 16 // entries

// bytePlane is one byte of a limb of a row's entries. A vector has the same 16 in both halves.
type bytePlane [1 << (quadBaseWindow - 1) / shuffled]byteLanes

// quadLimb is each byte of one limb of a row's entries.
type quadLimb [8]bytePlane

// newQuadRows returns a table by row, and then by coordinate and limb.
func newQuadRows(coordinates int, load func(lanes[quad], func(row, coordinate, column int, v *quad))) [][]quadLimb {
	all := make([]quadLimb, windowRows(quadBaseWindow)*coordinates*limbs)
	rows := slices.Collect(slices.Chunk(all, coordinates*limbs))
	load(fourLanes{}, func(row, coordinate, column int, v *quad) {
		for i, limb := range (*[limbs][quadLanes][8]byte)(unsafe.Pointer(v)) {
			for lane := range limb {
				for k, b := range limb[lane] {
					entry := column*quadLanes + lane
					out := (*[2][shuffled]byte)(unsafe.Pointer(&rows[row][coordinate*limbs+i][k][entry/shuffled]))
					out[0][entry%shuffled], out[1][entry%shuffled] = b, b
				}
			}
		}
	})
	return rows
}

var (
	quadTable  = sync.OnceValue(func() [][]quadLimb { return newQuadRows(3, loadBaseTable) })
	quadChords = sync.OnceValue(func() [][]quadLimb { return newQuadRows(2, loadChordTable) })
)

// quadSets is the limbs of some addends or chords, each of which has four elements.
type quadSets [baseSets][4 * limbs]archsimd.Uint32x8

// scan sets the first limbs of each set to the entries that the digits name, but negates none.
func (dst *quadSets) scan(row []quadLimb, choices []digits) {
	var entries [quadLanes / 2][baseSets / 2][2][2]byte // as the interleaving deals them out
	for set := range choices {
		for lane, digit := range choices[set][:quadLanes] {
			entries[lane/2][set%4][lane%2][set/4] = byte(digit ^ digit>>7)
		}
	}
	scanBytes(dst, row, (*[32]byte)(unsafe.Pointer(&entries)))
	clear(entries[:])
}

func (fourLanes) lookup(dst *[baseSets]addend[quad], row int, choices []digits) {
	(*quadSets)(unsafe.Pointer(dst)).scan(quadTable()[row], choices)
	for set := range choices {
		negateQuad(&dst[set], &choices[set])
	}
}

//go:norace
func (fourLanes) lookupChords(dst *[baseSets]chord[quad], row int, choices []digits) {
	(*quadSets)(unsafe.Pointer(dst)).scan(quadChords()[row], choices)
	for set := range choices {
		y := &dst[set].entry[1]
		flip := choices[set].widen4().AsUint64x4().And(getWords4(&constants.signBit))
		for i := range y {
			y[i] = y[i].AsUint64x4().Xor(flip).AsFloat64x4()
		}
	}
	archsimd.ClearAVXUpperBits()
}

const eachByte = 0x0101010101010101

var (
	nextVector = spread[int64](shuffled * eachByte)
	// outOfRange sets the top bit of an index past the vector, for which a shuffle gives zero.
	outOfRange = spread[int64]((0x80 - shuffled) * eachByte)
	byOneByte  = spread[int64](8)
	evenBytes  = spread[int64](0x00ff00ff00ff00ff)
)

func getBytes(x *[maxLanes]int64) byteLanes { return *(*byteLanes)(unsafe.Pointer(x)) }

//go:norace
func scanBytes(dst *quadSets, row []quadLimb, entries *[32]byte) {
	step, past, even := getBytes(&nextVector), getBytes(&outOfRange), getBytes(&evenBytes).AsUint16x16()
	n0 := *(*byteLanes)(unsafe.Pointer(entries))
	n1 := n0.Sub(step)
	n2 := n1.Sub(step)
	i0, i1 := n0.AddSaturated(past).AsInt8x32(), n1.AddSaturated(past).AsInt8x32()
	i2, i3 := n2.AddSaturated(past).AsInt8x32(), n2.Sub(step).AddSaturated(past).AsInt8x32()
	for i := range row {
		// Each pair of planes gives a quarter of the limb, for the first four sets and for the last.
		for q := range 4 {
			p, r := &row[i][2*q], &row[i][2*q+1]
			a := p[0].PermuteOrZeroGrouped(i0).Or(p[1].PermuteOrZeroGrouped(i1)).Or(p[2].PermuteOrZeroGrouped(i2).Or(p[3].PermuteOrZeroGrouped(i3))).AsUint16x16()
			b := r[0].PermuteOrZeroGrouped(i0).Or(r[1].PermuteOrZeroGrouped(i1)).Or(r[2].PermuteOrZeroGrouped(i2).Or(r[3].PermuteOrZeroGrouped(i3))).AsUint16x16()
			dst[q][i] = a.And(even).Or(b.ShiftAllLeft(8)).AsUint32x8()
			dst[4+q][i] = a.AsUint64x4().ShiftRight(getWords4(&byOneByte)).AsUint16x16().Xor(b).And(even).Xor(b).AsUint32x8()
		}
	}
	for half := range 2 {
		s0, s1, s2, s3 := &dst[4*half], &dst[4*half+1], &dst[4*half+2], &dst[4*half+3]
		for i := range row {
			q0, q1, q2, q3 := s0[i].AsUint16x16(), s1[i].AsUint16x16(), s2[i].AsUint16x16(), s3[i].AsUint16x16()
			low, high := q0.InterleaveLoGrouped(q1).AsUint32x8(), q2.InterleaveLoGrouped(q3).AsUint32x8()
			s0[i], s1[i] = low.InterleaveLoGrouped(high), low.InterleaveHiGrouped(high)
			low, high = q0.InterleaveHiGrouped(q1).AsUint32x8(), q2.InterleaveHiGrouped(q3).AsUint32x8()
			s2[i], s3[i] = low.InterleaveLoGrouped(high), low.InterleaveHiGrouped(high)
		}
	}
	archsimd.ClearAVXUpperBits()
}

// negateQuad negates an addend in the lanes whose digit is negative.
//
//go:norace
func negateQuad(q *addend[quad], d *digits) {
	var zero archsimd.Int64x4
	digit := d.widen4()
	negative, flip := zero.Greater(digit), digit.AsUint64x4().And(getWords4(&constants.signBit))
	for i := range limbs {
		sum, difference := q.sum[i], q.difference[i]
		q.sum[i], q.difference[i] = difference.Merge(sum, negative), sum.Merge(difference, negative)
		q.t2d[i] = q.t2d[i].AsUint64x4().Xor(flip).AsFloat64x4()
	}
	archsimd.ClearAVXUpperBits()
}
