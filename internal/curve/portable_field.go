package curve

import (
	"encoding/binary"
	"math/bits"
)

// narrow is one field element, as five limbs of 51 bits. It differs from
// filippo.io's in leaving sums unreduced, which saves a sixth of a doubling, and
// in letting a table look-up write limbs directly.
//
// The limbs of a product or a loaded value are tight: at most 2^51 + 2^18. What
// is subtracted must be tight, and a difference grows by twice tight. A
// product's operands may be a and b times tight if a·b <= 64.
type narrow struct{ l0, l1, l2, l3, l4 uint64 }

const (
	narrowBits = 51
	narrowMask = 1<<narrowBits - 1
)

func (v *narrow) Add(a, b *narrow) *narrow {
	v.l0, v.l1, v.l2, v.l3, v.l4 = a.l0+b.l0, a.l1+b.l1, a.l2+b.l2, a.l3+b.l3, a.l4+b.l4
	return v
}

// Subtract adds 2p, so that no limb goes below zero.
func (v *narrow) Subtract(a, b *narrow) *narrow {
	const bias = 2 * narrowMask
	v.l0, v.l1, v.l2 = a.l0+(bias-2*18)-b.l0, a.l1+bias-b.l1, a.l2+bias-b.l2
	v.l3, v.l4 = a.l3+bias-b.l3, a.l4+bias-b.l4
	return v
}

// column is a 128-bit sum of products.
type column struct{ high, low uint64 }

func product(a, b uint64) column {
	high, low := bits.Mul64(a, b)
	return column{high, low}
}

func (c column) plus(a, b uint64) column {
	high, low := bits.Mul64(a, b)
	low, carry := bits.Add64(low, c.low, 0)
	high, _ = bits.Add64(high, c.high, carry)
	return column{high, low}
}

func (c column) split() (limb, carry uint64) {
	return c.low & narrowMask, c.high<<(64-narrowBits) | c.low>>narrowBits
}

// Multiply keeps its columns in arrays. Each store holds back the loads after
// it; otherwise the compiler does all 25 multiplications first and spills them.
func (v *narrow) Multiply(a, b *narrow) *narrow {
	var r, c [5]uint64
	b1, b2, b3, b4 := 19*b.l1, 19*b.l2, 19*b.l3, 19*b.l4
	r[0], c[0] = product(a.l0, b.l0).plus(a.l1, b4).plus(a.l2, b3).plus(a.l3, b2).plus(a.l4, b1).split()
	r[1], c[1] = product(a.l0, b.l1).plus(a.l1, b.l0).plus(a.l2, b4).plus(a.l3, b3).plus(a.l4, b2).split()
	r[2], c[2] = product(a.l0, b.l2).plus(a.l1, b.l1).plus(a.l2, b.l0).plus(a.l3, b4).plus(a.l4, b3).split()
	r[3], c[3] = product(a.l0, b.l3).plus(a.l1, b.l2).plus(a.l2, b.l1).plus(a.l3, b.l0).plus(a.l4, b4).split()
	r[4], c[4] = product(a.l0, b.l4).plus(a.l1, b.l3).plus(a.l2, b.l2).plus(a.l3, b.l1).plus(a.l4, b.l0).split()
	return v.tighten(r[0]+19*c[4], r[1]+c[0], r[2]+c[1], r[3]+c[2], r[4]+c[3])
}

func (v *narrow) Square(a *narrow) *narrow {
	var r, c [5]uint64
	a3, a4 := 19*a.l3, 19*a.l4
	r[0], c[0] = product(a.l0, a.l0).plus(2*a.l1, a4).plus(2*a.l2, a3).split()
	r[1], c[1] = product(2*a.l0, a.l1).plus(2*a.l2, a4).plus(a.l3, a3).split()
	r[2], c[2] = product(2*a.l0, a.l2).plus(a.l1, a.l1).plus(2*a.l3, a4).split()
	r[3], c[3] = product(2*a.l0, a.l3).plus(2*a.l1, a.l2).plus(a.l4, a4).split()
	r[4], c[4] = product(2*a.l0, a.l4).plus(2*a.l1, a.l3).plus(a.l2, a.l2).split()
	return v.tighten(r[0]+19*c[4], r[1]+c[0], r[2]+c[1], r[3]+c[2], r[4]+c[3])
}

// tighten sets v to the given limbs, each less its carry and plus its neighbour's.
func (v *narrow) tighten(l0, l1, l2, l3, l4 uint64) *narrow {
	v.l0 = l0&narrowMask + 19*(l4>>narrowBits)
	v.l1 = l1&narrowMask + l0>>narrowBits
	v.l2 = l2&narrowMask + l1>>narrowBits
	v.l3 = l3&narrowMask + l2>>narrowBits
	v.l4 = l4&narrowMask + l3>>narrowBits
	return v
}

// setWords ignores the top bit.
func (v *narrow) setWords(w0, w1, w2, w3 uint64) {
	v.l0 = w0 & narrowMask
	v.l1 = (w0>>51 | w1<<13) & narrowMask
	v.l2 = (w1>>38 | w2<<26) & narrowMask
	v.l3 = (w2>>25 | w3<<39) & narrowMask
	v.l4 = w3 >> 12 & narrowMask
}

func wordsOf(b *[32]byte) (w0, w1, w2, w3 uint64) {
	le := binary.LittleEndian
	return le.Uint64(b[0:]), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])
}

// putBytes writes the one representative below p.
func (v *narrow) putBytes(b *[32]byte) {
	var t narrow
	t.tighten(v.l0, v.l1, v.l2, v.l3, v.l4)
	// Now t < 2p, and t + 19 reaches 2^255 if and only if p must be taken off.
	over := uint64(19)
	for _, limb := range [...]uint64{t.l0, t.l1, t.l2, t.l3, t.l4} {
		over = (over + limb) >> narrowBits
	}
	t.l0 += 19 * over
	t.l1 += t.l0 >> narrowBits
	t.l2 += t.l1 >> narrowBits
	t.l3 += t.l2 >> narrowBits
	t.l4 += t.l3 >> narrowBits
	binary.LittleEndian.PutUint64(b[0:], t.l0&narrowMask|t.l1<<51)
	binary.LittleEndian.PutUint64(b[8:], t.l1&narrowMask>>13|t.l2<<38)
	binary.LittleEndian.PutUint64(b[16:], t.l2&narrowMask>>26|t.l3<<25)
	binary.LittleEndian.PutUint64(b[24:], t.l3&narrowMask>>39|t.l4&narrowMask<<12)
}

// swap exchanges v and u if mask is all ones, in constant time.
func (v *narrow) swap(u *narrow, mask uint64) {
	t := narrow{(v.l0 ^ u.l0) & mask, (v.l1 ^ u.l1) & mask, (v.l2 ^ u.l2) & mask, (v.l3 ^ u.l3) & mask, (v.l4 ^ u.l4) & mask}
	v.l0, v.l1, v.l2, v.l3, v.l4 = v.l0^t.l0, v.l1^t.l1, v.l2^t.l2, v.l3^t.l3, v.l4^t.l4
	u.l0, u.l1, u.l2, u.l3, u.l4 = u.l0^t.l0, u.l1^t.l1, u.l2^t.l2, u.l3^t.l3, u.l4^t.l4
}
