package secp

import (
	"encoding/binary"
	"math/bits"
)

// The field's prime is 2^256 - gap.
const gap = 1<<32 + 977

// field is an element as four little-endian words. They may hold the prime too
// much. No operation's time depends on them, and a result may be stored over an operand.
type field [4]uint64

var one = field{1}

// fold sets v to its words plus top·2^256.
func (v *field) fold(w0, w1, w2, w3, top uint64) *field {
	high, low := bits.Mul64(top, gap)
	w0, carry := bits.Add64(w0, low, 0)
	w1, carry = bits.Add64(w1, high, carry)
	w2, carry = bits.Add64(w2, 0, carry)
	w3, carry = bits.Add64(w3, 0, carry)
	// What came round is below 2^98, so this goes no further than the second word.
	w0, carry = bits.Add64(w0, gap&-carry, 0)
	v[0], v[1], v[2], v[3] = w0, w1+carry, w2, w3
	return v
}

// Add sets v to a + b.
func (v *field) Add(a, b *field) *field {
	w0, carry := bits.Add64(a[0], b[0], 0)
	w1, carry := bits.Add64(a[1], b[1], carry)
	w2, carry := bits.Add64(a[2], b[2], carry)
	w3, carry := bits.Add64(a[3], b[3], carry)
	w0, carry = bits.Add64(w0, gap&-carry, 0)
	w1, carry = bits.Add64(w1, 0, carry)
	w2, carry = bits.Add64(w2, 0, carry)
	w3, carry = bits.Add64(w3, 0, carry)
	v[0], v[1], v[2], v[3] = w0+gap&-carry, w1, w2, w3
	return v
}

// Subtract sets v to a - b.
func (v *field) Subtract(a, b *field) *field {
	w0, borrow := bits.Sub64(a[0], b[0], 0)
	w1, borrow := bits.Sub64(a[1], b[1], borrow)
	w2, borrow := bits.Sub64(a[2], b[2], borrow)
	w3, borrow := bits.Sub64(a[3], b[3], borrow)
	w0, borrow = bits.Sub64(w0, gap&-borrow, 0)
	w1, borrow = bits.Sub64(w1, 0, borrow)
	w2, borrow = bits.Sub64(w2, 0, borrow)
	w3, borrow = bits.Sub64(w3, 0, borrow)
	v[0], v[1], v[2], v[3] = w0-gap&-borrow, w1, w2, w3
	return v
}

// mulAdd returns the two words of a·b + c + d.
func mulAdd(a, b, c, d uint64) (high, low uint64) {
	high, low = bits.Mul64(a, b)
	c, carry := bits.Add64(c, d, 0)
	high, _ = bits.Add64(high, 0, carry)
	low, carry = bits.Add64(low, c, 0)
	high, _ = bits.Add64(high, 0, carry)
	return high, low
}

// Times sets v to k·a.
func (v *field) Times(a *field, k uint8) *field {
	top, w0 := bits.Mul64(a[0], uint64(k))
	top, w1 := mulAdd(a[1], uint64(k), top, 0)
	top, w2 := mulAdd(a[2], uint64(k), top, 0)
	top, w3 := mulAdd(a[3], uint64(k), top, 0)
	return v.fold(w0, w1, w2, w3, top)
}

// Multiply sets v to a·b.
func (v *field) Multiply(a, b *field) *field {
	var low [4]uint64
	var w0, w1, w2, w3 uint64
	for i, x := range b {
		var carry uint64
		carry, low[i] = mulAdd(a[0], x, w0, 0)
		carry, w0 = mulAdd(a[1], x, w1, carry)
		carry, w1 = mulAdd(a[2], x, w2, carry)
		w3, w2 = mulAdd(a[3], x, w3, carry)
	}
	top, w0 := mulAdd(w0, gap, low[0], 0)
	top, w1 = mulAdd(w1, gap, low[1], top)
	top, w2 = mulAdd(w2, gap, low[2], top)
	top, w3 = mulAdd(w3, gap, low[3], top)
	return v.fold(w0, w1, w2, w3, top)
}

// reduced returns v's value below the prime.
func (v *field) reduced() field {
	w0, carry := bits.Add64(v[0], gap, 0)
	_, carry = bits.Add64(v[1], 0, carry)
	_, carry = bits.Add64(v[2], 0, carry)
	_, carry = bits.Add64(v[3], 0, carry)
	keep := carry - 1
	return field{v[0]&keep | w0&^keep, v[1] & keep, v[2] & keep, v[3] & keep}
}

func (v *field) equal(u *field) bool {
	var difference field
	d := difference.Subtract(v, u).reduced()
	return d[0]|d[1]|d[2]|d[3] == 0
}

// setBytes reads 32 big-endian bytes, and reports whether they are below the prime.
func (v *field) setBytes(b []byte) bool {
	*v = wordsOf(b)
	return v.reduced() == *v
}

func wordsOf(b []byte) (words [4]uint64) {
	for i := range words {
		words[i] = binary.BigEndian.Uint64(b[24-8*i:])
	}
	return words
}

func (v *field) putBytes(b []byte) {
	for i, word := range v.reduced() {
		binary.BigEndian.PutUint64(b[24-8*i:], word)
	}
}

// rightSide sets v to x³ + 7.
func (v *field) rightSide(x *field) *field {
	var square field
	return v.Add(v.Multiply(square.Multiply(x, x), x), &field{7})
}

// join returns the power whose exponent is v's, followed in so many bits by low's.
func (v field) join(bits int, low field) field {
	for range bits {
		v.Multiply(&v, &v)
	}
	return *v.Multiply(&v, &low)
}

// commonPower raises x to the first 246 bits of the prime: 223 ones, a zero and 22 ones.
// It also returns x³. In each name the number counts the exponent's ones.
func commonPower(x field) (power, x2 field) {
	x2 = x.join(1, x)
	x3 := x2.join(1, x)
	x11 := x3.join(3, x3).join(3, x3).join(2, x2)
	x22 := x11.join(11, x11)
	x44 := x22.join(22, x22)
	x88 := x44.join(44, x44)
	return x88.join(88, x88).join(44, x44).join(3, x3).join(23, x22), x2
}

// invert sets v to x^(p-2).
func (v *field) invert(x *field) {
	power, cube := commonPower(*x)
	*v = power.join(5, *x).join(3, cube).join(2, *x)
}

// root sets v to x^((p+1)/4), and reports whether its square is x. They must not be one variable.
func (v *field) root(x *field) bool {
	power, cube := commonPower(*x)
	*v = power.join(6, cube).join(2, one)
	return power.Multiply(v, v).equal(x)
}
