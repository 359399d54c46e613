//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"simd/archsimd"
	"sync"
	"unsafe"
)

// What the two AVX-512 back ends share. Their look-ups are generated.

type (
	vector   = archsimd.Float64x8
	words    = archsimd.Uint64x8
	integers = archsimd.Int64x8
)

type eightLanes struct{}

const wideBaseWindow = 7

func (eightLanes) shape() shape {
	return shape{lanes: maxLanes, baseWindow: wideBaseWindow, chordWindow: wideChordWindow, largeBatch: 768, window: 5, checkWindow: 4}
}

func getInt(x *[maxLanes]int64) integers       { return *(*integers)(unsafe.Pointer(x)) }
func getWords(x *[maxLanes]uint64) words       { return *(*words)(unsafe.Pointer(x)) }
func getCounts(x *[maxLanes]int64) shiftCounts { return *(*shiftCounts)(unsafe.Pointer(x)) }

// put fills a vector without running a vector instruction, which the CPU may lack.
func put[V vector | integers, T int64 | float64](v *V, x T) {
	*(*[maxLanes]T)(unsafe.Pointer(v)) = spread(x)
}

// Indexes into two vectors laid end to end.
var (
	evens       = [8]uint64{0, 2, 4, 6, 8, 10, 12, 14}
	odds        = [8]uint64{1, 3, 5, 7, 9, 11, 13, 15}
	lowHalves   = [8]uint64{0, 8, 1, 9, 2, 10, 3, 11}
	highHalves  = [8]uint64{4, 12, 5, 13, 6, 14, 7, 15}
	outerHalves = [8]uint64{0, 1, 2, 3, 12, 13, 14, 15}
)

func shuffle(a, b words, first, second *[8]uint64) (x, y words) {
	return a.ConcatPermute(b, getWords(first)), a.ConcatPermute(b, getWords(second))
}

// pairs views lanes two at a time, which is the size of a vector.
func (b *laneBytes) pairs() *[4]words { return (*[4]words)(unsafe.Pointer(b)) }

// byWord takes four words for each lane in turn, and returns a vector for each word.
//
//go:norace
func byWord(p0, p1, p2, p3 words) (w0, w1, w2, w3 words) {
	even, odd := getWords(&evens), getWords(&odds)
	a, b, c, d := p0.ConcatPermute(p1, even), p0.ConcatPermute(p1, odd), p2.ConcatPermute(p3, even), p2.ConcatPermute(p3, odd)
	return a.ConcatPermute(c, even), b.ConcatPermute(d, even), a.ConcatPermute(c, odd), b.ConcatPermute(d, odd)
}

// byLane is the reverse of byWord.
//
//go:norace
func byLane(out *[4]words, w0, w1, w2, w3 words) {
	a, c := shuffle(w0, w2, &lowHalves, &highHalves)
	b, d := shuffle(w1, w3, &lowHalves, &highHalves)
	out[0], out[1] = shuffle(a, b, &lowHalves, &highHalves)
	out[2], out[3] = shuffle(c, d, &lowHalves, &highHalves)
}

func (d *digits) widen() integers {
	var both archsimd.Int64x2
	return both.SetElem(0, *(*int64)(unsafe.Pointer(d))).AsInt8x16().ExtendLo8ToInt64()
}

// baseRow holds each coordinate of a row's entries, eight entries to an element.
type baseRow[E wide | dense] [3][1 << (wideBaseWindow - 1) / maxLanes]E

func newBaseRows[E wide | dense](l lanes[E]) []baseRow[E] {
	rows := make([]baseRow[E], windowRows(wideBaseWindow))
	loadBaseTable(l, func(row, coordinate, column int, v *E) { rows[row][coordinate][column] = *v })
	archsimd.ClearAVXUpperBits()
	return rows
}

var (
	wideTable  = sync.OnceValue(func() []baseRow[wide] { return newBaseRows[wide](eightFloats{}) })
	denseTable = sync.OnceValue(func() []baseRow[dense] { return newBaseRows[dense](eightIntegers{}) })
)
