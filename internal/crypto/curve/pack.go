package curve

import "slices"

// A point's y gives x² by a division, and the usual compression then pays for a
// square root, 265 multiplications. Given the sum of four points' x, each x is a
// rational function of the squares, so four points fit in five coordinates and
// unpack in 20 multiplications each. See Fan, Otemissov, Sica and Sidorenko,
// "Multiple point compression on elliptic curves" (2017).
//
// Nothing rests on these formulas but liveness: what Unpack returns is checked
// like any other Eighth.

const (
	groupPoints = 4
	groupBytes  = 32 * (groupPoints + 1)
)

// PackedSize is the bytes that Pack makes of n points.
func PackedSize(n int) int { return n/groupPoints*groupBytes + n%groupPoints*len(Eighth{}) }

// Pack appends n points to dst.
func Pack(dst []byte, n int, point func(i int) *Eighth) []byte {
	dst = slices.Grow(dst, PackedSize(n))
	whole := n - n%groupPoints
	for first := 0; first < whole; first += groupPoints {
		var sum, x narrow
		for i := first; i < first+groupPoints; i++ {
			p := point(i)
			x.setBytes((*[32]byte)(p[:32]))
			sum.Add(&sum, &x)
			dst = append(dst, p[32:]...)
		}
		var b [32]byte
		sum.putBytes(&b)
		dst = append(dst, b[:]...)
	}
	for i := whole; i < n; i++ {
		dst = append(dst, point(i)[:]...)
	}
	return dst
}

// Unpack fills n points from PackedSize(n) bytes. It checks nothing. A point that
// was invalid spoils the others of its group. A group in which some x's cancel
// spoils all that are unpacked with it, and takes points chosen to that end.
func Unpack(src []byte, n int, point func(i int) *Eighth) {
	sameLength(PackedSize(n), len(src))
	groups := n / groupPoints
	backendFor(groups).unpack(span{0, groups}, src, point)
	for i := groups * groupPoints; i < n; i++ {
		*point(i) = Eighth(src[PackedSize(i):])
	}
}

// unpacked is the x's of a group in each lane, times scale.
type unpacked[E any] struct {
	x     [groupPoints]E
	scale E
}

func (e *engine[E, P]) unpack(s span, src []byte, point func(int) *Eighth) {
	w := e.worker()
	defer e.workers.Put(w)
	for chunk := range s.pieces(chunkItems / groupPoints) {
		w.groups = resize(w.groups, chunk.count(w.size.lanes))
		w.results = resize(w.results, len(w.groups))
		n := 0
		for items := range chunk.pieces(w.size.lanes) {
			w.solve(&w.groups[n], src[items.lo*groupBytes:items.hi*groupBytes])
			p := &w.results[n] // normalize makes its x the inverse of the scale
			w.setIdentity(p)
			w.set(&p.x, &w.one)
			w.set(&p.z, &w.groups[n].scale)
			n++
		}
		w.normalize(w.results)
		n = 0
		for items := range chunk.pieces(w.size.lanes) {
			for k := range groupPoints {
				w.store(&w.xs, P(&w.value).Multiply(&w.groups[n].x[k], &w.results[n].x))
				for g := items.lo; g < items.hi; g++ {
					p := point(g*groupPoints + k)
					*(*[32]byte)(p[:32]), *(*[32]byte)(p[32:]) = w.xs[g-items.lo], [32]byte(src[g*groupBytes+32*k:])
				}
			}
			n++
		}
	}
}

// algebra evaluates expressions, with a new temporary for each result.
type algebra[E any, P element[E]] struct {
	free []E
	one  *E
}

// solveTemporaries is as many as solve uses.
const solveTemporaries = 128

func (a *algebra[E, P]) next() *E {
	v := &a.free[0]
	a.free = a.free[1:]
	return v
}

func (a *algebra[E, P]) add(x, y *E) *E  { return P(a.next()).Add(x, y) }
func (a *algebra[E, P]) sub(x, y *E) *E  { return P(a.next()).Subtract(x, y) }
func (a *algebra[E, P]) add2(x, y *E) *E { return P(a.next()).AddTwice(x, y) }
func (a *algebra[E, P]) mul(x, y *E) *E  { return P(a.next()).Multiply(x, y) }
func (a *algebra[E, P]) sq(x *E) *E      { return P(a.next()).Square(x) }
func (a *algebra[E, P]) tight(x *E) *E   { return a.mul(x, a.one) }

// solve finds the x's of one group for each lane. Spare lanes repeat the first.
// The formulas are homogeneous, so instead of dividing it scales everything else.
func (w *worker[E, P]) solve(out *unpacked[E], src []byte) {
	w.temporary = resize(w.temporary, solveTemporaries)
	a := algebra[E, P]{free: w.temporary, one: &w.one}
	coordinate := func(k int) *E {
		for lane := range w.size.lanes {
			at := lane * groupBytes
			if at >= len(src) {
				at = 0
			}
			w.xs[lane] = [32]byte(src[at+32*k:])
			w.xs[lane][31] &= 0x7f
		}
		v := a.next()
		w.load(v, &w.xs)
		return v
	}
	two := a.add(a.one, a.one)
	four, d := a.sq(two), a.mul(&w.d2, &w.half)

	// x² = (y² - 1)/(dy² + 1).
	var above, below, u, x [groupPoints]*E
	for k := range groupPoints {
		yy := a.sq(coordinate(k))
		above[k], below[k] = a.sub(yy, a.one), a.add(a.mul(d, yy), a.one)
	}
	halves := [2]*E{a.mul(below[0], below[1]), a.mul(below[2], below[3])}
	scale := a.mul(halves[0], halves[1])
	others := [2]*E{a.mul(halves[1], scale), a.mul(halves[0], scale)}
	for k := range groupPoints {
		u[k] = a.mul(a.mul(above[k], below[k^1]), others[k/2])
	}
	s := a.mul(coordinate(groupPoints), scale)

	// found takes x[k] = above/below out of the sum s.
	found := func(k int, above, below *E) {
		for i := range k {
			x[i] = a.mul(x[i], below)
		}
		x[k], scale, s = above, a.mul(scale, below), a.sub(a.mul(s, below), above)
		if k+2 < groupPoints {
			s = a.tight(s)
			square := a.sq(below)
			for i := k + 1; i < groupPoints; i++ {
				u[i] = a.mul(u[i], square)
			}
		}
	}

	// Squaring s - x0 - x1 = x2 + x3 twice gives α - βx0 = x1(γ - δx0), and
	// squaring that leaves only x0.
	ss, u23, s4 := a.sq(s), a.mul(u[2], u[3]), a.mul(four, s)
	u01 := a.add(u[0], u[1])
	k := a.tight(a.sub(a.add(ss, u01), a.add(u[2], u[3])))
	alpha := a.add(a.sq(k), a.mul(four, a.sub(a.add(a.mul(u[0], u[1]), a.mul(ss, u01)), u23)))
	beta, gamma, delta := a.mul(s4, a.add2(k, u[1])), a.mul(s4, a.add2(k, u[0])), a.mul(four, a.add2(k, ss))
	left, right := a.add(a.sq(alpha), a.mul(a.sq(beta), u[0])), a.mul(u[1], a.add(a.sq(gamma), a.mul(a.sq(delta), u[0])))
	found(0, a.sub(left, right), a.mul(two, a.sub(a.mul(alpha, beta), a.mul(u[1], a.mul(gamma, delta)))))

	// The same for s - x1 = x2 + x3, and then for s - x2 = x3.
	ss = a.sq(s)
	k = a.tight(a.sub(a.add(ss, u[1]), a.add(u[2], u[3])))
	found(1, a.add(a.sq(k), a.mul(four, a.sub(a.mul(ss, u[1]), a.mul(u[2], u[3])))), a.mul(four, a.mul(k, s)))
	found(2, a.sub(a.add(a.sq(s), u[2]), u[3]), a.add(s, s))
	x[3] = s

	for k := range x {
		w.set(&out.x[k], x[k])
	}
	w.set(&out.scale, scale)
}
