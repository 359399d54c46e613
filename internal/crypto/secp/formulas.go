package secp

// The point formulas, for every field. They are those of Renes, Costello and Batina,
// "Complete addition formulas for prime order elliptic curves" (2016), algorithms 7 to 9.
// They hold for every pair of points, so no scalar or hostile point meets a special case.

// element is the arithmetic on E, which holds one field element in each lane.
// A result may be stored over an operand. A field may leave sums unreduced:
// formulas_test.go runs the formulas to see how far that goes.
type element[E any] interface {
	*E
	Add(a, b *E) *E
	Subtract(a, b *E) *E
	Times(a *E, k uint8) *E // k is at most thriceB
	Multiply(a, b *E) *E
}

// thriceB is three times the constant of y² = x³ + 7.
const thriceB = 21

// point is (x/z, y/z). Only the identity has a z of zero.
type point[E any] struct{ x, y, z E }

var infinity = point[field]{y: one}

// formulas holds their temporaries. Operands of a generic method escape, so they could not live on the stack.
type formulas[E any, P element[E]] struct{ xx, yy, zz, xy, yz, xz, s, t E }

// double sets r to 2p.
func (f *formulas[E, P]) double(r, p *point[E]) {
	P(&f.zz).Multiply(&p.z, &p.z)
	P(&f.yy).Multiply(&p.y, &p.y)
	P(&f.xy).Multiply(&p.x, &p.y)
	P(&f.yz).Multiply(&p.y, &p.z)
	P(&f.zz).Times(&f.zz, thriceB)
	P(&f.t).Times(&f.yy, 8)
	P(&f.s).Subtract(&f.yy, P(&f.s).Times(&f.zz, 3))
	P(&f.yy).Add(&f.yy, &f.zz)
	P(&f.xy).Add(&f.xy, &f.xy)
	P(&r.z).Multiply(&f.t, &f.yz)
	P(&f.t).Multiply(&f.t, &f.zz)
	P(&f.yy).Multiply(&f.s, &f.yy)
	P(&r.x).Multiply(&f.s, &f.xy)
	P(&r.y).Add(&f.yy, &f.t)
}

// add sets r to p+q.
func (f *formulas[E, P]) add(r, p, q *point[E]) {
	P(&f.xx).Multiply(&p.x, &q.x)
	P(&f.yy).Multiply(&p.y, &q.y)
	P(&f.zz).Multiply(&p.z, &q.z)
	f.cross(&f.xy, &p.x, &p.y, &q.x, &q.y, &f.xx, &f.yy)
	f.cross(&f.yz, &p.y, &p.z, &q.y, &q.z, &f.yy, &f.zz)
	f.cross(&f.xz, &p.x, &p.z, &q.x, &q.z, &f.xx, &f.zz)
	f.finishAdd(r, &f.zz)
}

// addAffine sets p to p+q, where q has a z of one, which it does not read.
func (f *formulas[E, P]) addAffine(p, q *point[E]) {
	P(&f.xx).Multiply(&p.x, &q.x)
	P(&f.yy).Multiply(&p.y, &q.y)
	P(&f.yz).Multiply(&p.z, &q.y)
	P(&f.xz).Multiply(&p.z, &q.x)
	f.cross(&f.xy, &p.x, &p.y, &q.x, &q.y, &f.xx, &f.yy)
	P(&f.yz).Add(&f.yz, &p.y)
	P(&f.xz).Add(&f.xz, &p.x)
	f.finishAdd(p, &p.z)
}

// cross sets v to a·d + b·c, given a·c and b·d.
func (f *formulas[E, P]) cross(v, a, b, c, d, ac, bd *E) {
	P(v).Multiply(P(&f.s).Add(a, b), P(&f.t).Add(c, d))
	P(v).Subtract(v, P(&f.s).Add(ac, bd))
}

func (f *formulas[E, P]) finishAdd(r *point[E], zz *E) {
	P(&f.zz).Times(zz, thriceB)
	P(&f.xx).Times(&f.xx, 3)
	P(&f.xz).Times(&f.xz, thriceB)
	sum := P(&f.s).Add(&f.yy, &f.zz)
	difference := P(&f.t).Subtract(&f.yy, &f.zz)
	P(&r.x).Multiply(&f.xy, difference)
	P(&r.y).Multiply(sum, difference)
	P(&r.z).Multiply(sum, &f.yz)
	P(&f.yz).Multiply(&f.yz, &f.xz)
	P(&f.xz).Multiply(&f.xz, &f.xx)
	P(&f.xy).Multiply(&f.xy, &f.xx)
	P(&r.x).Subtract(&r.x, &f.yz)
	P(&r.y).Add(&r.y, &f.xz)
	P(&r.z).Add(&r.z, &f.xy)
}
