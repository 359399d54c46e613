// Package secp does secp256k1 group arithmetic on batches of points. It is the
// twin of package curve, whose containers and conventions it shares.
//
// A [curve.Eighth] holds a point's own x and y, big-endian, since the cofactor is one.
// A [curve.Encoded] holds x alone, as in BIP 340. The identity has the bytes that it has
// on edwards25519, which are no point of this curve in either form.
//
// Of the operations on points only [BaseMult] may be given secrets. One engine
// (multiply.go) runs one set of complete formulas (formulas.go), on a portable field or,
// with GOEXPERIMENT=simd, on eight lanes of AVX-512. Both give the same bytes.
package secp

import (
	"math/bits"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"

	"keelway.example/oncesig/internal/crypto/curve"
)

// Scalar is an integer modulo the group's order.
type Scalar = secp256k1.ModNScalar

var identity = curve.Eighth{32: 1}

// Odd reports whether a point's y is odd.
func Odd(p *curve.Eighth) bool { return p[63]&1 == 1 }

// Negate replaces a valid point by its opposite.
func Negate(p *curve.Eighth) {
	if *p != identity {
		var y field
		y.setBytes(p[32:])
		y.Subtract(new(field), &y).putBytes(p[32:])
	}
}

// Lift returns the point with the given x and an even y, and false if there is none.
func Lift(x curve.Encoded) (curve.Eighth, bool) {
	var p curve.Eighth
	var v, square, y field
	if !v.setBytes(x[:]) || !y.root(square.rightSide(&v)) {
		return identity, false
	}
	copy(p[:32], x[:])
	if y.putBytes(p[32:]); Odd(&p) {
		Negate(&p)
	}
	return p, true
}

// read sets p to a point of a row, if that is valid.
func read(p *point[field], points []curve.Eighth, row, i int) error {
	in := &points[i]
	if *in == identity {
		*p = infinity
		return nil
	}
	var left, right field
	if !p.x.setBytes(in[:32]) || !p.y.setBytes(in[32:]) || !left.Multiply(&p.y, &p.y).equal(right.rightSide(&p.x)) {
		return &curve.PointError{Row: row, Index: i}
	}
	p.z = one
	return nil
}

// write divides the points through by z, with one inversion, and erases them.
// Even projective coordinates say something about the scalar that led to them.
func write(out []curve.Eighth, points []point[field]) {
	before := make([]field, len(points))
	product := one
	for i := range points {
		before[i] = product
		if z := &points[i].z; !z.equal(new(field)) {
			product.Multiply(&product, z)
		}
	}
	product.invert(&product)
	for i := len(points) - 1; i >= 0; i-- {
		p, inverse := &points[i], &before[i]
		if p.z.equal(new(field)) {
			out[i] = identity
			continue
		}
		inverse.Multiply(inverse, &product)
		product.Multiply(&product, &p.z)
		p.x.Multiply(&p.x, inverse).putBytes(out[i][:32])
		p.y.Multiply(&p.y, inverse).putBytes(out[i][32:])
	}
	clear(before)
	clear(points)
}

// BaseMult sets out[i] to scalars[i]·G, in constant time.
func BaseMult(out []curve.Eighth, scalars []Scalar) {
	products := make([]point[field], len(scalars))
	engineFor(len(scalars)).baseMult(products, scalars)
	write(out, products)
}

// Validate returns a [*curve.PointError] if any of points is invalid.
func Validate(points []curve.Eighth) error {
	var p point[field]
	for i := range points {
		if err := read(&p, points, 0, i); err != nil {
			return err
		}
	}
	return nil
}

// Encode sets out[i] to the x of points[i], which a point shares with its opposite.
func Encode(out []curve.Encoded, points []curve.Eighth) error {
	encode(out, points)
	return Validate(points)
}

func encode(out []curve.Encoded, points []curve.Eighth) {
	for i := range points {
		out[i] = curve.Encoded(points[i][:32])
		if points[i] == identity {
			out[i] = curve.Encoded{1}
		}
	}
}

// Evaluate sets out[i] to the sum of x^k·coefficients[k][i] over all k. There
// must be at least one row, and out may be one of them.
func Evaluate(out []curve.Eighth, coefficients [][]curve.Eighth, x uint8) error {
	w := portable.worker()
	defer portable.workers.Put(w)
	sums := make([]point[field], len(out))
	top := len(coefficients) - 1
	for i := range sums {
		p := &sums[i]
		if err := read(p, coefficients[top], top, i); err != nil {
			return err
		}
		for k := top - 1; k >= 0; k-- {
			w.step = *p
			if x == 0 {
				*p = infinity
			}
			for bit := bits.Len8(x) - 2; bit >= 0; bit-- {
				w.double(p, p)
				if x>>bit&1 == 1 {
					w.add(p, p, &w.step)
				}
			}
			if err := read(&w.entry, coefficients[k], k, i); err != nil {
				return err
			}
			w.add(p, p, &w.entry)
		}
	}
	write(out, sums)
	return nil
}

// VarTimeCombine sets out[i] and encoded[i] to points[0][i] plus the sum of
// scalars[k][i]·points[k+1][i] over all k.
func VarTimeCombine(out []curve.Eighth, encoded []curve.Encoded, points [][]curve.Eighth, scalars [][]Scalar) error {
	n := len(out)
	terms := make([]term, n*len(scalars))
	for k := range scalars {
		for i := range n {
			if err := terms[k*n+i].set(&scalars[k][i], points[k+1], k+1, i); err != nil {
				return err
			}
		}
	}
	sums := make([]point[field], n)
	engineFor(n).combine(sums, terms)
	w := portable.worker()
	defer portable.workers.Put(w)
	for i := range sums {
		if err := read(&w.entry, points[0], 0, i); err != nil {
			return err
		}
		w.add(&sums[i], &sums[i], &w.entry)
	}
	write(out, sums)
	encode(encoded, out)
	return nil
}

// checkTerms is how many terms of a check share a lane's doublings. Their tables stay in the cache.
const checkTerms = 16

// VarTimeCheck reports whether base·G plus the sum of scalars[i]·points[i] is the identity.
func VarTimeCheck(base *Scalar, scalars []Scalar, points []curve.Eighth) (bool, error) {
	terms := make([]term, len(points)+1)
	for i := range points {
		if err := terms[i].set(&scalars[i], points, 0, i); err != nil {
			return false, err
		}
	}
	terms[len(points)] = term{generator, split(base)}
	e := engineFor(len(terms))
	sums := make([]point[field], e.width()*((len(terms)-1)/(e.width()*checkTerms)+1))
	e.combine(sums, terms)
	w := portable.worker()
	defer portable.workers.Put(w)
	for i := range sums[1:] {
		w.add(&sums[0], &sums[0], &sums[1+i])
	}
	return sums[0].z.equal(new(field)), nil
}
