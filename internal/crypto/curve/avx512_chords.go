//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"simd/archsimd"
	"sync"
	"unsafe"
)

// A permutation of whole limbs chooses among 16 for 8 lanes, but one of 16-bit quarters among
// 64 for 32. So the table for large batches is kept in quarters, four sets of lanes are looked up
// at once, and their limbs are put together afterwards. All of a row is always read.

const (
	wideChordWindow = 8
	quarterLanes    = 32
	quarterSets     = quarterLanes / maxLanes
)

type quarters = archsimd.Uint16x32

// limbPlanes is each quarter of one limb of a row's entries.
type limbPlanes [4][1 << (wideChordWindow - 1) / quarterLanes]quarters

// newChordRows returns, for each row in turn, the limbs of both coordinates.
func newChordRows[E wide | dense](l lanes[E]) []limbPlanes {
	n := len(*new(E))
	planes := make([]limbPlanes, windowRows(wideChordWindow)*2*n)
	loadChordTable(l, func(row, coordinate, column int, v *E) {
		for i, limb := range unsafe.Slice((*[maxLanes][4]uint16)(unsafe.Pointer(v)), n) {
			out := (*[4][1 << (wideChordWindow - 1)]uint16)(unsafe.Pointer(&planes[(2*row+coordinate)*n+i]))
			for lane := range limb {
				for k, quarter := range limb[lane] {
					out[k][column*maxLanes+lane] = quarter
				}
			}
		}
	})
	return planes
}

var (
	wideChords  = sync.OnceValue(func() []limbPlanes { return newChordRows[wide](eightFloats{}) })
	denseChords = sync.OnceValue(func() []limbPlanes { return newChordRows[dense](eightIntegers{}) })
)

// scanChords sets the entries that the digits name, but negates none.
func scanChords[E wide | dense](dst *[baseSets]chord[E], table []limbPlanes, row int, choices []digits) {
	n := 2 * len(dst[0].x)
	limbsOf := func(set int) *[2 * limbs]words { return (*[2 * limbs]words)(unsafe.Pointer(&dst[set])) }
	for first := 0; first < len(choices); first += quarterSets {
		var dealt [maxLanes / 2][quarterSets][2]int8 // as the interleaving deals them out
		for set := range min(quarterSets, len(choices)-first) {
			for pair := range dealt {
				dealt[pair][set] = [2]int8(choices[first+set][2*pair:])
			}
		}
		scanQuarters(limbsOf(first), limbsOf(first+1), limbsOf(first+2), limbsOf(first+3), table[row*n:][:n], (*archsimd.Int8x32)(unsafe.Pointer(&dealt)))
		clear(dealt[:])
	}
}

//go:norace
func scanQuarters(s0, s1, s2, s3 *[2 * limbs]words, row []limbPlanes, dealt *archsimd.Int8x32) {
	digit := dealt.ExtendToInt16()
	entry := digit.Xor(digit.ShiftAllRight(15))
	index := entry.AsUint16x32()
	upper := entry.ShiftAllLeft(9).Less(archsimd.Int16x32{})
	for i := range row {
		p := &row[i]
		q0 := p[0][2].ConcatPermute(p[0][3], index).Merge(p[0][0].ConcatPermute(p[0][1], index), upper)
		q1 := p[1][2].ConcatPermute(p[1][3], index).Merge(p[1][0].ConcatPermute(p[1][1], index), upper)
		q2 := p[2][2].ConcatPermute(p[2][3], index).Merge(p[2][0].ConcatPermute(p[2][1], index), upper)
		q3 := p[3][2].ConcatPermute(p[3][3], index).Merge(p[3][0].ConcatPermute(p[3][1], index), upper)
		low := q0.InterleaveLoGrouped(q1).AsUint32x16()
		high := q2.InterleaveLoGrouped(q3).AsUint32x16()
		s0[i] = low.InterleaveLoGrouped(high).AsUint64x8()
		s1[i] = low.InterleaveHiGrouped(high).AsUint64x8()
		low = q0.InterleaveHiGrouped(q1).AsUint32x16()
		high = q2.InterleaveHiGrouped(q3).AsUint32x16()
		s2[i] = low.InterleaveLoGrouped(high).AsUint64x8()
		s3[i] = low.InterleaveHiGrouped(high).AsUint64x8()
	}
	archsimd.ClearAVXUpperBits()
}

//go:norace
func (eightFloats) lookupChords(dst *[baseSets]chord[wide], row int, choices []digits) {
	scanChords(dst, wideChords(), row, choices)
	for set := range choices {
		y := &dst[set].entry[1]
		negative := choices[set].widen().Less(integers{})
		for i := range y {
			y[i] = vector{}.Sub(y[i]).Merge(y[i], negative)
		}
	}
	archsimd.ClearAVXUpperBits()
}

//go:norace
func (eightIntegers) lookupChords(dst *[baseSets]chord[dense], row int, choices []digits) {
	scanChords(dst, denseChords(), row, choices)
	for set := range choices {
		y := &dst[set].entry[1]
		negative := choices[set].widen().Less(integers{})
		for i := range y {
			y[i] = integers{}.Sub(y[i]).Merge(y[i], negative)
		}
	}
	archsimd.ClearAVXUpperBits()
}
