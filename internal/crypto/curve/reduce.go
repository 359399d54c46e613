package curve

import (
	"encoding/binary"
	"math/bits"
)

// The group's order is 2^252 + c, where c has these two words.
const orderLow, orderHigh = 0x5812631a5cf5d3ed, 0x14def9dea2f79cd6

// uint256 is a little-endian integer of 256 bits, which wraps round.
type uint256 struct{ w0, w1, w2, w3 uint64 }

func (a uint256) plus(b uint256) (s uint256) {
	var carry uint64
	s.w0, carry = bits.Add64(a.w0, b.w0, 0)
	s.w1, carry = bits.Add64(a.w1, b.w1, carry)
	s.w2, carry = bits.Add64(a.w2, b.w2, carry)
	s.w3, _ = bits.Add64(a.w3, b.w3, carry)
	return s
}

func (a uint256) minus(b uint256) (d uint256) {
	var borrow uint64
	d.w0, borrow = bits.Sub64(a.w0, b.w0, 0)
	d.w1, borrow = bits.Sub64(a.w1, b.w1, borrow)
	d.w2, borrow = bits.Sub64(a.w2, b.w2, borrow)
	d.w3, _ = bits.Sub64(a.w3, b.w3, borrow)
	return d
}

// low is the part below 2^252.
func (a uint256) low() uint256 { return uint256{a.w0, a.w1, a.w2, a.w3 << 4 >> 4} }

// rowTimesC is one row of a product with c: it returns the three words of x·c + (in0, in1).
func rowTimesC(x, in0, in1 uint64) (out0, out1, out2 uint64) {
	var carry uint64
	high0, low0 := bits.Mul64(x, orderLow)
	high1, low1 := bits.Mul64(x, orderHigh)
	out0, carry = bits.Add64(low0, in0, 0)
	out1, carry = bits.Add64(low1, in1, carry)
	out2 = high1 + carry
	out1, carry = bits.Add64(out1, high0, 0)
	return out0, out1, out2 + carry
}

// timesC is x·c.
func timesC(x uint64) (p uint256) {
	p.w0, p.w1, p.w2 = rowTimesC(x, 0, 0)
	return p
}

// varTimeWide is [WideScalar] for public input, in a third of the time. Since 2^252 is -c
// modulo the order, whatever lies above bit 252 is multiplied by c and subtracted, until nothing does.
func varTimeWide(b *[64]byte) (s Scalar) {
	var x, first, second uint256
	x.w0, x.w1, x.w2, x.w3 = wordsOf((*[32]byte)(b[:32]))
	x4, x5, x6, x7 := wordsOf((*[32]byte)(b[32:]))

	var u, v, f4, f5, f6, s4 uint64
	first.w0, u, v = rowTimesC(x.w3>>60|x4<<4, 0, 0) // 260 bits times c make 385
	first.w1, u, v = rowTimesC(x4>>60|x5<<4, u, v)
	first.w2, u, v = rowTimesC(x5>>60|x6<<4, u, v)
	first.w3, u, v = rowTimesC(x6>>60|x7<<4, u, v)
	f4, f5, f6 = rowTimesC(x7>>60, u, v)
	second.w0, u, v = rowTimesC(first.w3>>60|f4<<4, 0, 0) // 133 bits make 258
	second.w1, u, v = rowTimesC(f4>>60|f5<<4, u, v)
	second.w2, second.w3, s4 = rowTimesC(f5>>60|f6<<4, u, v)

	// Twice the order keeps the sum positive, and it stays below 5·2^252.
	order := uint256{orderLow, orderHigh, 0, 1 << 60}
	x = x.low().plus(second.low()).plus(order).plus(order).minus(first.low()).minus(timesC(second.w3>>60 | s4<<4))
	if x = x.low().minus(timesC(x.w3 >> 60)); int64(x.w3) < 0 {
		x = x.plus(order)
	}

	var reduced [32]byte
	for i, w := range [...]uint64{x.w0, x.w1, x.w2, x.w3} {
		binary.LittleEndian.PutUint64(reduced[8*i:], w)
	}
	if _, err := s.SetCanonicalBytes(reduced[:]); err != nil {
		panic(err)
	}
	return s
}
