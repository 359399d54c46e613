package curve

import (
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519/field"
)

// portable runs on every CPU, one item at a time, on filippo.io's field.
var portable backend = newEngine[field.Element](oneLane{})

type oneLane struct{}

const portableBaseWindow = 5

func (oneLane) shape() shape {
	return shape{lanes: 1, baseWindow: portableBaseWindow, window: 5, checkWindow: 5}
}

func (oneLane) load(dst *field.Element, src *laneBytes) { setBytes(dst, &src[0]) }

func (oneLane) store(dst *laneBytes, src *field.Element) { dst[0] = [32]byte(src.Bytes()) }

func (oneLane) shelve(*addend[field.Element]) {}

func (oneLane) pick(room *addend[field.Element], table []addend[field.Element], digits *digits) *addend[field.Element] {
	if digits[0] >= 0 {
		return &table[digits[0]]
	}
	q := &table[-digits[0]]
	room.sum, room.difference, room.z2 = q.difference, q.sum, q.z2
	room.t2d.Negate(&q.t2d)
	return room
}

const packedEntries = 1 << (portableBaseWindow - 1)

// packedRow holds each coordinate of a row's entries as four words.
type packedRow [3][packedEntries][4]uint64

var packedTable = sync.OnceValue(func() []packedRow {
	rows := make([]packedRow, windowRows(portableBaseWindow))
	for i, entry := range baseTable(portableBaseWindow) {
		for k := range entry {
			w := &rows[i/packedEntries][k][i%packedEntries]
			w[0], w[1], w[2], w[3] = wordsOf(&entry[k])
		}
	}
	return rows
})

func (oneLane) lookup(dst *addend[field.Element], row int, choices *digits) {
	entries := &packedTable()[row]
	negate := uint64(int64(choices[0]) >> 63)
	index := uint64(int64(choices[0])) ^ negate
	var masks [packedEntries]uint64
	for i := range masks {
		masks[i] = uint64(int64((uint64(i)^index)-1) >> 63)
	}
	var found baseEntry
	for k := range found {
		scan(&found[k], &entries[k], &masks)
	}
	setBytes(&dst.sum, &found[0])
	setBytes(&dst.difference, &found[1])
	setBytes(&dst.t2d, &found[2])
	dst.sum.Swap(&dst.difference, int(negate&1))
	dst.t2d.Select(new(field.Element).Negate(&dst.t2d), &dst.t2d, int(negate&1))
}

// scan reads every entry and keeps the one whose mask is set.
func scan(dst *[32]byte, entries *[packedEntries][4]uint64, masks *[packedEntries]uint64) {
	var w0, w1, w2, w3 uint64
	for i := 0; i < packedEntries-1; i += 2 {
		e, m := &entries[i], masks[i]
		w0, w1, w2, w3 = w0|e[0]&m, w1|e[1]&m, w2|e[2]&m, w3|e[3]&m
		e, m = &entries[i+1], masks[i+1]
		w0, w1, w2, w3 = w0|e[0]&m, w1|e[1]&m, w2|e[2]&m, w3|e[3]&m
	}
	binary.LittleEndian.PutUint64(dst[0:], w0)
	binary.LittleEndian.PutUint64(dst[8:], w1)
	binary.LittleEndian.PutUint64(dst[16:], w2)
	binary.LittleEndian.PutUint64(dst[24:], w3)
}

func wordsOf(b *[32]byte) (w0, w1, w2, w3 uint64) {
	le := binary.LittleEndian
	return le.Uint64(b[0:]), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])
}

func setBytes(v *field.Element, b *[32]byte) {
	_, _ = v.SetBytes(b[:]) // fails only on a wrong length
}
