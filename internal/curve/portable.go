package curve

import "sync"

// portable runs on every CPU, one item at a time.
var portable backend = newEngine[narrow](oneLane{})

type oneLane struct{}

const portableBaseWindow = 5

func (oneLane) shape() shape {
	return shape{lanes: 1, baseWindow: portableBaseWindow, window: 5, checkWindow: 5}
}

func (oneLane) load(dst *narrow, src *laneBytes) { dst.setWords(wordsOf(&src[0])) }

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

// packedRow holds each coordinate of a row's entries as four words, which is
// less to scan than five limbs.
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

func (oneLane) lookup(dst *addend[narrow], row int, choices *digits) {
	entries := &packedTable()[row]
	negate := uint64(int64(choices[0]) >> 63)
	index := uint64(int64(choices[0])) ^ negate
	var masks [packedEntries]uint64
	for i := range masks {
		masks[i] = uint64(int64((uint64(i)^index)-1) >> 63)
	}
	scan(&dst.sum, &entries[0], &masks)
	scan(&dst.difference, &entries[1], &masks)
	scan(&dst.t2d, &entries[2], &masks)
	dst.sum.swap(&dst.difference, negate)
	dst.t2d.swap(new(narrow).Subtract(&narrow{}, &dst.t2d), negate)
}

// scan reads every entry and keeps the one whose mask is set.
func scan(dst *narrow, entries *[packedEntries][4]uint64, masks *[packedEntries]uint64) {
	var w0, w1, w2, w3 uint64
	for i := 0; i < packedEntries-1; i += 2 {
		e, m := &entries[i], masks[i]
		w0, w1, w2, w3 = w0|e[0]&m, w1|e[1]&m, w2|e[2]&m, w3|e[3]&m
		e, m = &entries[i+1], masks[i+1]
		w0, w1, w2, w3 = w0|e[0]&m, w1|e[1]&m, w2|e[2]&m, w3|e[3]&m
	}
	dst.setWords(w0, w1, w2, w3)
}
