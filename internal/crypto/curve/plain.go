package curve

import (
	"encoding/binary"
	"math/bits"
)

// Plain is a scalar as its little-endian bytes, below the order. A [Scalar] is in
// Montgomery form, and each signature would spend more on going to and from that
// than on its few products. Every operation takes constant time.
type Plain [32]byte

// PlainOf converts s.
func PlainOf(s *Scalar) Plain {
	b := s.Bytes()
	p := Plain(b)
	clear(b)
	return p
}

// Scalar converts p.
func (p *Plain) Scalar() (s Scalar) {
	if _, err := s.SetCanonicalBytes(p[:]); err != nil {
		panic(err)
	}
	return s
}

// plains converts public scalars, unless they are plain already.
func plains[S Scalar | Plain](scalars []S) []Plain {
	out, _ := any(scalars).([]Plain)
	if montgomery, ok := any(scalars).([]Scalar); ok {
		out = make([]Plain, len(scalars))
		for i := range out {
			out[i] = PlainOf(&montgomery[i])
		}
	}
	return out
}

func plainRows[S Scalar | Plain](rows [][]S) [][]Plain {
	out := make([][]Plain, len(rows))
	for k := range rows {
		out[k] = plains(rows[k])
	}
	return out
}

// Short is the low 252 bits of b, as in [ShortScalar].
func Short(b *[32]byte) Plain {
	p := Plain(*b)
	p[31] &= shortMask
	return p
}

// Canonical reports whether bytes from elsewhere are below the order, and so are a Plain.
func (p *Plain) Canonical() bool {
	a := p.number()
	return a.w3>>63 == 0 && a.minus(orderNumber()).w3>>63 == 1
}

// Plus returns p + q.
func (p *Plain) Plus(q *Plain) Plain {
	return p.number().plus(q.number()).minus(orderNumber()).raised().plain()
}

// Negated returns -p.
func (p *Plain) Negated() Plain { return number{}.minus(p.number()).raised().plain() }

// Times returns p·q.
func (p *Plain) Times(q *Plain) Plain {
	var x wideNumber
	x.addProduct(p, q)
	return x.reduce()
}

// PlusProducts returns p + a·b + c·d.
func (p *Plain) PlusProducts(a, b, c, d *Plain) Plain {
	var x wideNumber
	x[0], x[1], x[2], x[3] = wordsOf((*[32]byte)(p))
	x.addProduct(a, b)
	x.addProduct(c, d)
	return x.reduce()
}

// wideNumber has room for dozens of products.
type wideNumber [8]uint64

func (x *wideNumber) addProduct(p, q *Plain) {
	b := q.number()
	var over uint64 // from the row before
	for i := range 4 {
		a, row := binary.LittleEndian.Uint64(p[8*i:]), (*[5]uint64)(x[i:])
		var carry uint64
		carry, row[0] = multiplyAdd(a, b.w0, row[0], 0)
		carry, row[1] = multiplyAdd(a, b.w1, row[1], carry)
		carry, row[2] = multiplyAdd(a, b.w2, row[2], carry)
		carry, row[3] = multiplyAdd(a, b.w3, row[3], carry)
		row[4], over = bits.Add64(row[4], carry, over)
	}
}

// multiplyAdd returns a·b + c + d, which always fits two words.
func multiplyAdd(a, b, c, d uint64) (high, low uint64) {
	high, low = bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	high, _ = bits.Add64(high, 0, carry)
	low, carry = bits.Add64(low, d, 0)
	high, _ = bits.Add64(high, 0, carry)
	return high, low
}

// reduce also erases x.
func (x *wideNumber) reduce() Plain {
	p := reduce(x[0], x[1], x[2], x[3], x[4], x[5], x[6], x[7])
	clear(x[:])
	return p
}

func (p *Plain) number() (a number) {
	a.w0, a.w1, a.w2, a.w3 = wordsOf((*[32]byte)(p))
	return a
}

func (a number) plain() (p Plain) {
	binary.LittleEndian.PutUint64(p[0:], a.w0)
	binary.LittleEndian.PutUint64(p[8:], a.w1)
	binary.LittleEndian.PutUint64(p[16:], a.w2)
	binary.LittleEndian.PutUint64(p[24:], a.w3)
	return p
}
