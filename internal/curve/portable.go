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

func (oneLane) invert(v *field.Element) { v.Invert(v) }

func (oneLane) pick(room *addend[field.Element], table []addend[field.Element], digits *[maxLanes]int8) *addend[field.Element] {
	if digits[0] >= 0 {
		return &table[digits[0]]
	}
	q := &table[-digits[0]]
	room.sum, room.difference, room.z2 = q.difference, q.sum, q.z2
	room.t2d.Negate(&q.t2d)
	return room
}

// packedRow holds each coordinate of a row's entries as four words.
type packedRow [3][1 << (portableBaseWindow - 1)][4]uint64

var packedTable = sync.OnceValue(func() []packedRow {
	rows := make([]packedRow, baseRows(portableBaseWindow))
	for i, entry := range baseTable(portableBaseWindow) {
		row := &rows[i/len(rows[0][0])]
		for k := range entry {
			words := &row[k][i%len(row[k])]
			for j := range words {
				words[j] = binary.LittleEndian.Uint64(entry[k][8*j:])
			}
		}
	}
	return rows
})

func (oneLane) lookup(dst *addend[field.Element], row int, choice *baseChoice) {
	entries := &packedTable()[row]
	var masks [len(entries[0])]uint64
	for i := range masks {
		masks[i] = -(((uint64(i) ^ choice.index[0]) - 1) >> 63)
	}
	for k, v := range [...]*field.Element{&dst.sum, &dst.difference, &dst.t2d} {
		var w0, w1, w2, w3 uint64
		for i := range masks {
			words, mask := &entries[k][i], masks[i]
			w0, w1, w2, w3 = w0|words[0]&mask, w1|words[1]&mask, w2|words[2]&mask, w3|words[3]&mask
		}
		var b [32]byte
		binary.LittleEndian.PutUint64(b[0:], w0)
		binary.LittleEndian.PutUint64(b[8:], w1)
		binary.LittleEndian.PutUint64(b[16:], w2)
		binary.LittleEndian.PutUint64(b[24:], w3)
		setBytes(v, &b)
	}
	negate := int(choice.negate[0] & 1)
	dst.sum.Swap(&dst.difference, negate)
	dst.t2d.Select(new(field.Element).Negate(&dst.t2d), &dst.t2d, negate)
}

func setBytes(v *field.Element, b *[32]byte) {
	_, _ = v.SetBytes(b[:]) // fails only on a wrong length
}

// invertAll inverts non-zero values with one inversion, using as much scratch.
func invertAll(values, scratch []field.Element) {
	product := new(field.Element).One()
	for i := range values {
		scratch[i] = *product
		product.Multiply(product, &values[i])
	}
	product.Invert(product)
	for i := len(values) - 1; i >= 0; i-- {
		scratch[i].Multiply(&scratch[i], product)
		product.Multiply(product, &values[i])
		values[i] = scratch[i]
	}
}
