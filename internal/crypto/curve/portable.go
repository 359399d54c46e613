package curve

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

// portable runs on every CPU, one item at a time.
var portable backend = newEngine[narrow](oneLane{})

// narrow is one field element: any 256-bit number, lowest word first. Its
// arithmetic is in portable_field.go. Every operation takes constant time.
type narrow [4]uint64

// exchange swaps a and b if mask is all ones, and leaves them if it is zero.
func exchange(a, b *narrow, mask uint64) {
	d0, d1, d2, d3 := (a[0]^b[0])&mask, (a[1]^b[1])&mask, (a[2]^b[2])&mask, (a[3]^b[3])&mask
	a[0], a[1], a[2], a[3] = a[0]^d0, a[1]^d1, a[2]^d2, a[3]^d3
	b[0], b[1], b[2], b[3] = b[0]^d0, b[1]^d1, b[2]^d2, b[3]^d3
}

const topBit = 1 << 63

// setBytes ignores the last bit.
func (v *narrow) setBytes(b *[32]byte) {
	v[0], v[1], v[2], v[3] = wordsOf(b)
	v[3] &^= topBit
}

// putBytes writes the least residue.
func (v *narrow) putBytes(b *[32]byte) {
	// Without its top bit the value is below 2^255 + 19. Adding 19 more sets that
	// bit if it is p or over; otherwise the 19 is taken away again.
	w0, c := bits.Add64(v[0], 19+v[3]>>63*19, 0)
	w1, c := bits.Add64(v[1], 0, c)
	w2, c := bits.Add64(v[2], 0, c)
	w3, _ := bits.Add64(v[3]&^topBit, 0, c)
	w0, c = bits.Sub64(w0, (w3>>63-1)&19, 0)
	w1, c = bits.Sub64(w1, 0, c)
	w2, c = bits.Sub64(w2, 0, c)
	w3, _ = bits.Sub64(w3&^topBit, 0, c)
	binary.LittleEndian.PutUint64(b[0:], w0)
	binary.LittleEndian.PutUint64(b[8:], w1)
	binary.LittleEndian.PutUint64(b[16:], w2)
	binary.LittleEndian.PutUint64(b[24:], w3)
}

type oneLane struct{}

const portableBaseWindow = 5

func (oneLane) shape() shape {
	return shape{lanes: 1, baseWindow: portableBaseWindow, chordWindow: portableBaseWindow, largeBatch: 96, window: 5, checkWindow: 5}
}

func (oneLane) load(dst *narrow, src *laneBytes) { dst.setBytes(&src[0]) }

func (oneLane) store(dst *laneBytes, src *narrow) { src.putBytes(&dst[0]) }

func (oneLane) shelve(*addend[narrow]) {}

func (oneLane) pick(room *addend[narrow], table []addend[narrow], digits *digits) *addend[narrow] {
	if digits[0] >= 0 {
		return &table[digits[0]]
	}
	q := &table[-digits[0]]
	room.sum, room.difference, room.z2 = q.difference, q.sum, q.z2
	room.t2d.Subtract(&narrow{}, &q.t2d)
	return room
}

const packedEntries = 1 << (portableBaseWindow - 1)

// packedRow holds each coordinate of a row's entries.
type packedRow [3][packedEntries]narrow

var packedTable = sync.OnceValue(func() []packedRow {
	rows := make([]packedRow, windowRows(portableBaseWindow))
	loadBaseTable(oneLane{}, func(row, coordinate, column int, v *narrow) { rows[row][coordinate][column] = *v })
	return rows
})

func (oneLane) lookup(dst *[baseSets]addend[narrow], row int, choices []digits) {
	for i := range choices {
		packedTable()[row].lookup(&dst[i], choices[i][0])
	}
}

func (entries *packedRow) lookup(dst *addend[narrow], digit int8) {
	index, negate := entryFor(digit)
	scan(&dst.sum, &entries[0], index)
	scan(&dst.difference, &entries[1], index)
	scan(&dst.t2d, &entries[2], index)
	exchange(&dst.sum, &dst.difference, negate)
	dst.t2d.negateIf(negate)
}

var packedChords = sync.OnceValue(func() [][2][packedEntries]narrow {
	rows := make([][2][packedEntries]narrow, windowRows(portableBaseWindow))
	loadChordTable(oneLane{}, func(row, coordinate, column int, v *narrow) { rows[row][coordinate][column] = *v })
	return rows
})

func (oneLane) lookupChords(dst *[baseSets]chord[narrow], row int, choices []digits) {
	entries := &packedChords()[row]
	for i := range choices {
		index, negate := entryFor(choices[i][0])
		scan(&dst[i].entry[0], &entries[0], index)
		scan(&dst[i].entry[1], &entries[1], index)
		dst[i].entry[1].negateIf(negate)
	}
}

// entryFor returns a digit's place in its row, and all ones if the entry is to be negated.
func entryFor(digit int8) (index int32, negate uint64) {
	return int32(digit ^ digit>>7), uint64(int64(digit) >> 63)
}

// negateIf negates v, which is below p, if mask is all ones. The complement of v
// is 2^256 - 1 - v, which is 37 too much.
func (v *narrow) negateIf(mask uint64) {
	w0, c := bits.Sub64(v[0]^mask, 37&mask, 0)
	w1, c := bits.Sub64(v[1]^mask, 0, c)
	w2, c := bits.Sub64(v[2]^mask, 0, c)
	w3, _ := bits.Sub64(v[3]^mask, 0, c)
	v[0], v[1], v[2], v[3] = w0, w1, w2, w3
}

func wordsOf(b *[32]byte) (w0, w1, w2, w3 uint64) {
	le := binary.LittleEndian
	return le.Uint64(b[0:]), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])
}
