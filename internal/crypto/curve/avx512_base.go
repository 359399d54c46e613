//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"math"
	"simd/archsimd"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A permutation chooses among 16 words for 8 lanes, but among 64 quarters of words
// for 32. So the base table is kept in quarters, four sets of lanes are looked up at
// once, and their limbs are put together afterwards. All of a row is always read.

type quarters = archsimd.Uint16x32

// quarteredLimb is one limb of a row's entries: each quarter, 32 entries to a vector.
type quarteredLimb [4][1 << (wideBaseWindow - 1) / 32]quarters

// newQuarteredRows returns each row's limbs, in the order that an addend has them.
func newQuarteredRows[E wide | dense](l lanes[E]) [][]quarteredLimb {
	each, rows := len(*new(E)), make([][]quarteredLimb, windowRows(wideBaseWindow))
	loadBaseTable(l, func(row, coordinate, column int, v *E) {
		if rows[row] == nil {
			rows[row] = make([]quarteredLimb, 3*each)
		}
		for i, limb := range unsafe.Slice((*[maxLanes][4]uint16)(unsafe.Pointer(v)), each) {
			out := (*[4][1 << (wideBaseWindow - 1)]uint16)(unsafe.Pointer(&rows[row][coordinate*each+i]))
			for lane := range limb {
				for q, quarter := range limb[lane] {
					out[q][column*maxLanes+lane] = quarter
				}
			}
		}
	})
	return rows
}

var (
	wideTable  = sync.OnceValue(func() [][]quarteredLimb { return newQuarteredRows[wide](eightFloats{}) })
	denseTable = sync.OnceValue(func() [][]quarteredLimb { return newQuarteredRows[dense](eightIntegers{}) })

	// To negate a limb, flip the first's bits and subtract the second.
	floatNegation   = [2][maxLanes]int64{spread[int64](math.MinInt64), {}}
	integerNegation = [2][maxLanes]int64{spread[int64](-1), spread[int64](-1)}
)

func (eightFloats) lookup(dst *[baseSets]addend[wide], row int, choices []digits) {
	lookupQuarters(unsafe.Slice((*integers)(unsafe.Pointer(dst)), baseSets*4*limbs), wideTable()[row], choices, &floatNegation)
}

func (eightIntegers) lookup(dst *[baseSets]addend[dense], row int, choices []digits) {
	lookupQuarters(unsafe.Slice((*integers)(unsafe.Pointer(dst)), baseSets*4*denseLimbs), denseTable()[row], choices, &integerNegation)
}

// lookupQuarters takes the addends as their limbs, end to end.
func lookupQuarters(dst []integers, row []quarteredLimb, choices []digits, negation *[2][maxLanes]int64) {
	var all [baseSets]digits
	copy(all[:], choices)
	scanQuarters(dst, row, &all)
	clear(all[:])
	size := len(dst) / baseSets
	for set := range choices {
		negateWhere(dst[set*size:][:size], &choices[set], negation)
	}
}

var (
	// lastOfLower is the last entry that a row's first two vectors hold, in every lane.
	lastOfLower = spread[int64](63 * 0x0001_0001_0001_0001)
	// dealing orders four sets' digits as the interleaving will deal them out again.
	dealing = [32]uint16{0, 1, 8, 9, 16, 17, 24, 25, 2, 3, 10, 11, 18, 19, 26, 27, 4, 5, 12, 13, 20, 21, 28, 29, 6, 7, 14, 15, 22, 23, 30, 31}
)

func entriesFor(four *digits) quarters {
	d := (*archsimd.Int8x32)(unsafe.Pointer(four)).ExtendToInt16()
	entry := d.Xor(d.ShiftAllRight(15)).AsUint16x32()
	return entry.ConcatPermute(entry, *(*quarters)(unsafe.Pointer(&dealing)))
}

//go:norace
func scanQuarters(dst []integers, row []quarteredLimb, choices *[baseSets]digits) {
	x, y, last := entriesFor(&choices[0]), entriesFor(&choices[4]), *(*quarters)(unsafe.Pointer(&lastOfLower))
	xUpper, yUpper, size := x.Greater(last), y.Greater(last), uintptr(len(dst)/baseSets)*unsafe.Sizeof(dst[0])
	for i := range row {
		e, first := &row[i], unsafe.Pointer(&dst[i])
		x0, y0 := e[0][2].ConcatPermute(e[0][3], x).Merge(e[0][0].ConcatPermute(e[0][1], x), xUpper), e[0][2].ConcatPermute(e[0][3], y).Merge(e[0][0].ConcatPermute(e[0][1], y), yUpper)
		x1, y1 := e[1][2].ConcatPermute(e[1][3], x).Merge(e[1][0].ConcatPermute(e[1][1], x), xUpper), e[1][2].ConcatPermute(e[1][3], y).Merge(e[1][0].ConcatPermute(e[1][1], y), yUpper)
		atomic.LoadUint32(&constants.fence)
		x2, y2 := e[2][2].ConcatPermute(e[2][3], x).Merge(e[2][0].ConcatPermute(e[2][1], x), xUpper), e[2][2].ConcatPermute(e[2][3], y).Merge(e[2][0].ConcatPermute(e[2][1], y), yUpper)
		x3, y3 := e[3][2].ConcatPermute(e[3][3], x).Merge(e[3][0].ConcatPermute(e[3][1], x), xUpper), e[3][2].ConcatPermute(e[3][3], y).Merge(e[3][0].ConcatPermute(e[3][1], y), yUpper)
		limb := func(set uintptr) *archsimd.Uint32x16 { return (*archsimd.Uint32x16)(unsafe.Add(first, set*size)) }
		*limb(0), *limb(1) = joinHalves(x0.InterleaveLoGrouped(x1), x2.InterleaveLoGrouped(x3))
		*limb(2), *limb(3) = joinHalves(x0.InterleaveHiGrouped(x1), x2.InterleaveHiGrouped(x3))
		*limb(4), *limb(5) = joinHalves(y0.InterleaveLoGrouped(y1), y2.InterleaveLoGrouped(y3))
		*limb(6), *limb(7) = joinHalves(y0.InterleaveHiGrouped(y1), y2.InterleaveHiGrouped(y3))
	}
	archsimd.ClearAVXUpperBits()
}

func joinHalves(low, high quarters) (a, b archsimd.Uint32x16) {
	return low.AsUint32x16().InterleaveLoGrouped(high.AsUint32x16()), low.AsUint32x16().InterleaveHiGrouped(high.AsUint32x16())
}

// negateWhere negates an addend, given as its limbs, in the lanes whose digit is negative.
//
//go:norace
func negateWhere(q []integers, d *digits, negation *[2][maxLanes]int64) {
	n, negative, flip, less := len(q)/4, d.widen().Less(integers{}), getInt(&negation[0]), getInt(&negation[1])
	sum, difference, t2d := q[:n], q[n:][:n], q[2*n:][:n]
	for i := range sum {
		a, b, t := sum[i], difference[i], t2d[i]
		sum[i], difference[i], t2d[i] = b.Merge(a, negative), a.Merge(b, negative), t.Xor(flip).Sub(less).Merge(t, negative)
	}
	archsimd.ClearAVXUpperBits()
}
