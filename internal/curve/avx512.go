//go:build goexperiment.simd && amd64

package curve

import (
	"simd/archsimd"
	"sync"
	"unsafe"
)

type eightLanes struct{}

const wideBaseWindow = 7

func (eightLanes) shape() shape {
	return shape{lanes: maxLanes, baseWindow: wideBaseWindow, window: 5, checkWindow: 4}
}

type (
	vector   = archsimd.Float64x8
	words    = archsimd.Uint64x8
	integers = archsimd.Int64x8
)

func getInt(x *[maxLanes]int64) integers { return archsimd.LoadInt64x8(x) }

// Indexes into two vectors laid end to end.
var (
	evens      = [8]uint64{0, 2, 4, 6, 8, 10, 12, 14}
	odds       = [8]uint64{1, 3, 5, 7, 9, 11, 13, 15}
	lowHalves  = [8]uint64{0, 8, 1, 9, 2, 10, 3, 11}
	highHalves = [8]uint64{4, 12, 5, 13, 6, 14, 7, 15}
)

func shuffle(a, b words, first, second *[8]uint64) (x, y words) {
	return a.ConcatPermute(b, archsimd.LoadUint64x8(first)), a.ConcatPermute(b, archsimd.LoadUint64x8(second))
}

// pairs views lanes two at a time, which is the size of a vector.
func (b *laneBytes) pairs() *[4][8]uint64 { return (*[4][8]uint64)(unsafe.Pointer(b)) }

//go:norace
func (eightLanes) load(dst *wide, src *laneBytes) {
	in := src.pairs()
	a, b := shuffle(archsimd.LoadUint64x8(&in[0]), archsimd.LoadUint64x8(&in[1]), &evens, &odds)
	c, d := shuffle(archsimd.LoadUint64x8(&in[2]), archsimd.LoadUint64x8(&in[3]), &evens, &odds)
	w0, w2 := shuffle(a, c, &evens, &odds)
	w1, w3 := shuffle(b, d, &evens, &odds)
	// Each limb is moved to the top of a word, where its last bit is a sign. A
	// negative limb has borrowed one from the next.
	k := constants
	top := w3.ShiftAllLeft(1)
	borrowed := top.AsInt64x8().ShiftAllRight(63).Mul(getInt(&k.nineteen))
	by21 := getInt(&k.spare[0]).AsUint64x8()
	borrowed = k.setLimb(dst, 0, w0.ShiftAllLeft(21), borrowed)
	borrowed = k.setLimb(dst, 1, w0.ShiftRight(by21).Or(w1.ShiftAllLeft(43)), borrowed)
	borrowed = k.setLimb(dst, 2, w1, borrowed)
	borrowed = k.setLimb(dst, 3, w2.ShiftAllLeft(22), borrowed)
	borrowed = k.setLimb(dst, 4, w2.ShiftRight(by21).Or(w3.ShiftAllLeft(43)), borrowed)
	k.setLimb(dst, 5, top, borrowed)
	archsimd.ClearAVXUpperBits()
}

func (k *factors) setLimb(dst *wide, i int, top words, borrowed integers) (borrows integers) {
	limb := top.AsInt64x8().ShiftRight(getInt(&k.spare[i])).Sub(borrowed)
	dst[i] = limb.ConvertToFloat64().Mul(get8(&k.unit[i]))
	return top.AsInt64x8().ShiftAllRight(63)
}

// carry adds in to the lowest limb, reduces each limb to its width, and returns
// 19 times what is left over at bit 255.
//
//go:norace
func (k *factors) carry(n *[limbs]integers, in integers) integers {
	for i := range n {
		in = in.Add(n[i])
		n[i] = in.And(getInt(&k.mask[i]))
		in = in.ShiftRight(getInt(&k.width[i]))
	}
	return in.ShiftAllLeft(4).Add(in).Add(in.Add(in))
}

//go:norace
func (eightLanes) store(dst *laneBytes, src *wide) {
	k := constants
	var n [limbs]integers
	for i := range n {
		n[i] = src[i].Mul(get8(&k.perUnit[i])).ConvertToInt64()
	}
	// After one round the value is within a few hundred of [0, 2^255). Adding 19
	// makes it carry if it is p or more; taking 19 away again leaves it below p.
	// If it is then negative, the last round adds p.
	var zero integers
	over := k.carry(&n, zero)
	over = k.carry(&n, over.Add(getInt(&k.nineteen)))
	over = k.carry(&n, over.Sub(getInt(&k.nineteen)))
	k.carry(&n, over)

	w0 := n[0].Or(n[1].ShiftAllLeft(43)).AsUint64x8()
	w1 := n[1].ShiftAllRight(21).Or(n[2].ShiftAllLeft(21)).AsUint64x8()
	w2 := n[3].Or(n[4].ShiftAllLeft(42)).AsUint64x8()
	w3 := n[4].ShiftAllRight(22).Or(n[5].ShiftAllLeft(21)).AsUint64x8()
	a, c := shuffle(w0, w2, &lowHalves, &highHalves)
	b, d := shuffle(w1, w3, &lowHalves, &highHalves)
	out := dst.pairs()
	w0, w1 = shuffle(a, b, &lowHalves, &highHalves)
	w2, w3 = shuffle(c, d, &lowHalves, &highHalves)
	w0.Store(&out[0])
	w1.Store(&out[1])
	w2.Store(&out[2])
	w3.Store(&out[3])
	archsimd.ClearAVXUpperBits()
}

// flat views an addend's limbs as one array.
func flat(q *addend[wide]) *[4 * limbs]vector { return (*[4 * limbs]vector)(unsafe.Pointer(q)) }

// negateWhere negates the point in the chosen lanes.
//
//go:norace
func negateWhere(q *addend[wide], chosen archsimd.Mask64x8) {
	var zero vector
	for i := range limbs {
		sum, difference, t2d := q.sum[i], q.difference[i], q.t2d[i]
		q.sum[i], q.difference[i] = difference.Merge(sum, chosen), sum.Merge(difference, chosen)
		q.t2d[i] = zero.Sub(t2d).Merge(t2d, chosen)
	}
	archsimd.ClearAVXUpperBits()
}

// transpose writes the transpose of the 8 by 8 matrix with the given rows.
//
//go:norace
func transpose(dst *[maxLanes]vector, r0, r1, r2, r3, r4, r5, r6, r7 *vector) {
	even, odd := archsimd.LoadUint64x8(&evens), archsimd.LoadUint64x8(&odds)
	deal := func(a, b vector) (x, y vector) { return a.ConcatPermute(b, even), a.ConcatPermute(b, odd) }
	a0, a4 := deal(*r0, *r1)
	a1, a5 := deal(*r2, *r3)
	a2, a6 := deal(*r4, *r5)
	a3, a7 := deal(*r6, *r7)
	b0, b4 := deal(a0, a1)
	b1, b5 := deal(a2, a3)
	b2, b6 := deal(a4, a5)
	b3, b7 := deal(a6, a7)
	dst[0], dst[4] = deal(b0, b1)
	dst[1], dst[5] = deal(b2, b3)
	dst[2], dst[6] = deal(b4, b5)
	dst[3], dst[7] = deal(b6, b7)
}

// blocks views an addend's 24 limbs as three square matrices.
func blocks(q *addend[wide]) *[3][maxLanes]vector { return (*[3][maxLanes]vector)(unsafe.Pointer(q)) }

// shelve puts each lane's limbs together, so that pick reads three cache lines
// of an entry and not 24.
//
//go:norace
func (eightLanes) shelve(entry *addend[wide]) {
	for i := range 3 {
		b := &blocks(entry)[i]
		transpose(b, &b[0], &b[1], &b[2], &b[3], &b[4], &b[5], &b[6], &b[7])
	}
	archsimd.ClearAVXUpperBits()
}

//go:norace
func (eightLanes) pick(room *addend[wide], table []addend[wide], d *digits) *addend[wide] {
	var from [maxLanes]*[3][maxLanes]vector
	for lane, digit := range d {
		sign := digit >> 7
		from[lane] = blocks(&table[(digit^sign)-sign])
	}
	for i := range 3 {
		transpose(&blocks(room)[i], &from[0][i][0], &from[1][i][1], &from[2][i][2], &from[3][i][3],
			&from[4][i][4], &from[5][i][5], &from[6][i][6], &from[7][i][7])
	}
	negateWhere(room, d.widen().Less(integers{}))
	return room
}

func (d *digits) widen() integers {
	var both archsimd.Int64x2
	return both.SetElem(0, *(*int64)(unsafe.Pointer(d))).AsInt8x16().ExtendLo8ToInt64()
}

// wideRow holds each limb of each coordinate of a row's entries, eight entries
// to a vector.
type wideRow [3 * limbs][1 << (wideBaseWindow - 1) / maxLanes]vector

var wideTable = sync.OnceValue(func() []wideRow {
	rows := make([]wideRow, windowRows(wideBaseWindow))
	loadBaseTable(eightLanes{}, func(row, coordinate, column int, v *wide) {
		for j := range v {
			rows[row][coordinate*limbs+j][column] = v[j]
		}
	})
	archsimd.ClearAVXUpperBits()
	return rows
})

// lookup reads the whole row and chooses within registers.
//
//go:norace
func (eightLanes) lookup(dst *addend[wide], row int, choices *digits) {
	entries, out := &wideTable()[row], flat(dst)
	digit := choices.widen()
	index := digit.Xor(digit.ShiftAllRight(63)).AsUint64x8()
	var zero words
	bit4 := index.And(archsimd.BroadcastUint64x8(16)).NotEqual(zero)
	bit5 := index.And(archsimd.BroadcastUint64x8(32)).NotEqual(zero)
	for i := range entries {
		e := &entries[i]
		lower := e[2].ConcatPermute(e[3], index).Merge(e[0].ConcatPermute(e[1], index), bit4)
		upper := e[6].ConcatPermute(e[7], index).Merge(e[4].ConcatPermute(e[5], index), bit4)
		out[i] = upper.Merge(lower, bit5)
	}
	negateWhere(dst, digit.Less(integers{}))
}
