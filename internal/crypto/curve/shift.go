package curve

import "filippo.io/edwards25519/field"

// VarTimeShift adds scalars[i]·B to points[i], which may be any point of the curve.
// Bytes that encode none become the identity. It proves nothing about the subgroup.
func VarTimeShift(points []Encoded, scalars []Scalar) {
	n := len(points)
	sameLength(n, len(scalars))
	// These Eighths hold the points themselves, so the multiples of B are taken eight times over.
	whole := make([]Eighth, n)
	backendFor(n).decompress(span{0, n}, whole, points)
	eight := ScalarOf(8)
	multiples := make([]Scalar, n)
	for i := range whole {
		if whole[i] == (Eighth{}) {
			whole[i] = identity
		} else {
			multiples[i].Multiply(&scalars[i], &eight)
		}
	}
	shifts := make([]Eighth, n)
	BaseMult(shifts, multiples)
	if err := Sum(whole, [][]Eighth{whole, shifts}); err != nil {
		panic("curve: a decompressed point is not on the curve")
	}
	for i := range whole {
		points[i] = Encoded(whole[i][32:])
		points[i][31] |= whole[i][0] << 7
	}
}

var rootOfMinusOne = func() [32]byte {
	one := new(field.Element).One()
	root, _ := new(field.Element).SqrtRatio(new(field.Element).Negate(one), one)
	return [32]byte(root.Bytes())
}()

// decompress finds each point's x as RFC 8032 does, in section 5.1.3. It gives zeros if there is none.
func (e *engine[E, P]) decompress(s span, out []Eighth, points []Encoded) {
	w := e.worker()
	defer e.workers.Put(w)
	w.temporary = resize(w.temporary, solveTemporaries)
	for items := range s.pieces(w.size.lanes) {
		a := algebra[E, P]{free: w.temporary, one: &w.one}
		turn := a.next()
		w.constant(turn, rootOfMinusOne)
		for lane, p := range points[items.lo:items.hi] {
			w.xs[lane] = p
			w.xs[lane][31] &= 0x7f
		}
		y := a.next()
		w.load(y, &w.xs)

		yy := a.sq(y)
		above := a.sub(yy, a.one)
		below := a.add(a.mul(a.mul(&w.d2, &w.half), yy), a.one)
		root := a.mul(above, a.rootPower(a.mul(above, below)))
		clear(out[items.lo:items.hi])
		for _, x := range [...]*E{root, a.mul(root, turn)} {
			w.store(&w.ys, a.sub(a.mul(a.sq(x), below), above))
			misses := w.ys
			w.store(&w.xs, x)
			w.store(&w.ys, y)
			for lane, p := range points[items.lo:items.hi] {
				if misses[lane] == [32]byte{} {
					out[items.lo+lane] = withSign(&w.xs[lane], &w.ys[lane], p[31]>>7)
				}
			}
		}
	}
}

// withSign returns the point (x, y) or (-x, y), whichever has the given last bit in its x.
func withSign(x, y *[32]byte, bit byte) (p Eighth) {
	var v narrow
	v.setBytes(x)
	v.negateIf(-uint64(x[0]&1 ^ bit))
	v.putBytes((*[32]byte)(p[:32]))
	copy(p[32:], y[:])
	return p
}

// rootPower raises x to (p-5)/8, which in binary is 250 ones and then 01.
func (a *algebra[E, P]) rootPower(x *E) *E {
	// join puts low's exponent after high's, in so many bits.
	join := func(high *E, bits int, low *E) *E {
		v := a.sq(high)
		for range bits - 1 {
			P(v).Square(v)
		}
		return P(v).Multiply(v, low)
	}
	const wanted = 250
	power := x
	for shift := 6; shift >= 0; shift-- {
		power = join(power, wanted>>(shift+1), power)
		if wanted>>shift&1 == 1 {
			power = join(power, 1, x)
		}
	}
	return join(power, 2, x)
}
