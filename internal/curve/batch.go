package curve

import (
	"bytes"
	"math/bits"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

type point = edwards25519.Point

// BaseMult sets out[i] to scalars[i]·B, in constant time.
func BaseMult(out []Eighth, scalars []Scalar) {
	sameLength(len(out), len(scalars))
	points := make([]point, len(out))
	var s Scalar
	for i := range points {
		points[i].ScalarBaseMult(s.Multiply(&scalars[i], oneEighth))
	}
	normalize(out, points)
}

// Validate returns a [*PointError] if any of points is invalid.
func Validate(points []Eighth) error {
	_, err := load(len(points), [][]Eighth{points})
	return err
}

// Encode sets out[i] to the encoding of the point that points[i] stands for.
// The identity is no error: see [Encoded.IsIdentity].
func Encode(out []Encoded, points []Eighth) error {
	rows, err := load(len(out), [][]Eighth{points})
	if err != nil {
		return err
	}
	encode(out, rows[0])
	return nil
}

// Sum sets out[i] to the sum of terms[k][i] over all k. There must be at least
// one row, and out may be one of them.
func Sum(out []Eighth, terms [][]Eighth) error { return Evaluate(out, terms, 1) }

// Evaluate sets out[i] to the sum of x^k·coefficients[k][i] over all k. There
// must be at least one row, and out may be one of them.
func Evaluate(out []Eighth, coefficients [][]Eighth, x uint8) error {
	rows, err := load(len(out), coefficients)
	if err != nil {
		return err
	}
	sums := rows[len(rows)-1]
	for k := len(rows) - 2; k >= 0; k-- {
		for i := range sums {
			multiple := edwards25519.NewIdentityPoint()
			if x > 0 {
				multiple.Set(&sums[i])
			}
			for bit := bits.Len8(x) - 2; bit >= 0; bit-- {
				multiple.Double(multiple)
				if x>>bit&1 == 1 {
					multiple.Add(multiple, &sums[i])
				}
			}
			sums[i].Add(multiple, &rows[k][i])
		}
	}
	normalize(out, sums)
	return nil
}

// VarTimeCombine sets out[i] and encoded[i] to points[0][i] plus the sum of
// scalars[k][i]·points[k+1][i] over all k.
func VarTimeCombine(out []Eighth, encoded []Encoded, points [][]Eighth, scalars [][]Scalar) error {
	sameLength(len(out), len(encoded))
	sameLength(len(points), len(scalars)+1)
	rows, err := load(len(out), points)
	if err != nil {
		return err
	}
	sums := rows[0]
	factors, terms := make([]*Scalar, len(scalars)), make([]*point, len(scalars))
	for i := range sums {
		for k := range scalars {
			factors[k], terms[k] = &scalars[k][i], &rows[k+1][i]
		}
		sums[i].Add(&sums[i], new(point).VarTimeMultiScalarMult(factors, terms))
	}
	normalize(out, sums)
	encode(encoded, sums)
	return nil
}

// VarTimeCheck reports whether base·B plus the sum of scalars[i]·points[i] is
// the identity. Short scalars cost less, so negate base and not the [Weights].
func VarTimeCheck(base *Scalar, scalars []Scalar, points []Eighth) (bool, error) {
	rows, err := load(len(scalars), [][]Eighth{points})
	if err != nil {
		return false, err
	}
	const chunk = 256 // keeps the look-up tables in cache
	sum := new(point).ScalarBaseMult(new(Scalar).Multiply(base, oneEighth))
	var factors []*Scalar
	var terms []*point
	for i := range scalars {
		factors, terms = append(factors, &scalars[i]), append(terms, &rows[0][i])
		if len(terms) == chunk || i == len(scalars)-1 {
			sum.Add(sum, new(point).VarTimeMultiScalarMult(factors, terms))
			factors, terms = factors[:0], terms[:0]
		}
	}
	return sum.MultByCofactor(sum).Equal(edwards25519.NewIdentityPoint()) == 1, nil
}

func load(n int, rows [][]Eighth) ([][]point, error) {
	out := make([][]point, len(rows))
	for k, row := range rows {
		sameLength(n, len(row))
		out[k] = make([]point, n)
		for i := range row {
			var x, y, z, t field.Element
			if !canonical(&x, row[i][:32]) || !canonical(&y, row[i][32:]) {
				return nil, &PointError{Row: k, Index: i}
			}
			if _, err := out[k][i].SetExtendedCoordinates(&x, &y, z.One(), t.Multiply(&x, &y)); err != nil {
				return nil, &PointError{Row: k, Index: i}
			}
		}
	}
	return out, nil
}

func canonical(v *field.Element, b []byte) bool {
	_, err := v.SetBytes(b)
	return err == nil && bytes.Equal(v.Bytes(), b)
}

// normalize writes affine coordinates, with one inversion for the whole batch.
func normalize(out []Eighth, points []point) {
	before := make([]field.Element, len(points))
	product := new(field.Element).One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		before[i].Set(product)
		product.Multiply(product, z)
	}
	product.Invert(product)
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ExtendedCoordinates()
		inverse := before[i].Multiply(&before[i], product)
		product.Multiply(product, z)
		copy(out[i][:32], x.Multiply(x, inverse).Bytes())
		copy(out[i][32:], y.Multiply(y, inverse).Bytes())
	}
}

// encode multiplies points by the cofactor, in place, and encodes them.
func encode(out []Encoded, points []point) {
	for i := range points {
		points[i].MultByCofactor(&points[i])
	}
	products := make([]Eighth, len(points))
	normalize(products, points)
	for i := range products {
		out[i] = Encoded(products[i][32:])
		out[i][31] |= products[i][0] << 7
	}
}
