package curve

import "math/bits"

// The group's order is 2^252 plus this 125-bit excess.
const (
	excess0 = 0x5812631a5cf5d3ed
	excess1 = 0x14def9dea2f79cd6

	below252 = 1<<60 - 1 // of a number's fourth word
)

// WideScalar reduces a 512-bit little-endian integer, in constant time. It takes
// a third of the time of [Scalar.SetUniformBytes], which is blind to the order's form.
func WideScalar(b *[64]byte) Scalar {
	p := widePlain(b)
	defer clear(p[:])
	return p.Scalar()
}

func widePlain(b *[64]byte) Plain {
	x0, x1, x2, x3 := wordsOf((*[32]byte)(b[:32]))
	x4, x5, x6, x7 := wordsOf((*[32]byte)(b[32:]))
	return reduce(x0, x1, x2, x3, x4, x5, x6, x7)
}

func reduce(x0, x1, x2, x3, x4, x5, x6, x7 uint64) Plain {
	// What lies above bit 252, times the excess, is to be subtracted from what lies
	// below. That makes y of 385 bits from x, z of 258 from y, and u of 131 from z.
	y0, c0, c1 := timesExcess(x3>>60|x4<<4, 0, 0)
	y1, c0, c1 := timesExcess(x4>>60|x5<<4, c0, c1)
	y2, c0, c1 := timesExcess(x5>>60|x6<<4, c0, c1)
	y3, c0, c1 := timesExcess(x6>>60|x7<<4, c0, c1)
	y4, y5, y6 := timesExcess(x7>>60, c0, c1)
	z0, c0, c1 := timesExcess(y3>>60|y4<<4, 0, 0)
	z1, c0, c1 := timesExcess(y4>>60|y5<<4, c0, c1)
	z2, z3, z4 := timesExcess(y5>>60|y6<<4, c0, c1)
	u0, u1, u2 := timesExcess(z3>>60|z4<<4, 0, 0)

	// So x is (x + z) - (y + u) in their low 252 bits. With the order taken from it,
	// that lies between minus three orders and one.
	r := number{x0, x1, x2, x3 & below252}.plus(number{z0, z1, z2, z3 & below252})
	r = r.minus(number{y0, y1, y2, y3 & below252}).minus(number{u0, u1, u2, 0}).minus(orderNumber())
	for range 3 {
		r = r.raised()
	}
	return r.plain()
}

// raised adds the order to a number if it is negative.
func (a number) raised() number {
	negative := uint64(int64(a.w3) >> 63)
	return a.plus(number{excess0 & negative, excess1 & negative, 0, 1 << 60 & negative})
}

func orderNumber() number { return number{excess0, excess1, 0, 1 << 60} }

// timesExcess returns the words of x·excess + c.
func timesExcess(x, c0, c1 uint64) (w0, w1, w2 uint64) {
	h0, l0 := bits.Mul64(x, excess0)
	h1, l1 := bits.Mul64(x, excess1)
	w0, c := bits.Add64(l0, c0, 0)
	w1, c = bits.Add64(h0, c1, c)
	w2, _ = bits.Add64(h1, 0, c)
	w1, c = bits.Add64(w1, l1, 0)
	w2, _ = bits.Add64(w2, 0, c)
	return w0, w1, w2
}

// number is a signed 256-bit integer.
type number struct{ w0, w1, w2, w3 uint64 }

func (a number) plus(b number) (r number) {
	var c uint64
	r.w0, c = bits.Add64(a.w0, b.w0, 0)
	r.w1, c = bits.Add64(a.w1, b.w1, c)
	r.w2, c = bits.Add64(a.w2, b.w2, c)
	r.w3, _ = bits.Add64(a.w3, b.w3, c)
	return r
}

func (a number) minus(b number) (r number) {
	var c uint64
	r.w0, c = bits.Sub64(a.w0, b.w0, 0)
	r.w1, c = bits.Sub64(a.w1, b.w1, c)
	r.w2, c = bits.Sub64(a.w2, b.w2, c)
	r.w3, _ = bits.Sub64(a.w3, b.w3, c)
	return r
}
