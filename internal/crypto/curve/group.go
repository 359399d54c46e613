package curve

// The point formulas, for every back end. They are those of Hisil, Wong, Carter
// and Dawson, "Twisted Edwards Curves Revisited" (2008), for a = -1, and hold
// for every pair of points on the curve.

// maxLanes is the most field elements that a back end handles at once.
const maxLanes = 8

// element is the arithmetic on E, which holds one field element in each lane.
// A result may be stored over an operand. A back end may leave sums unreduced:
// bounds_test.go runs the formulas to see how far that goes.
type element[E any] interface {
	*E
	Add(a, b *E) *E
	Subtract(a, b *E) *E
	AddTwice(a, b *E) *E              // a + 2b
	Butterfly(difference, a, b *E) *E // a + b, with a - b besides; neither over an operand
	Multiply(a, b *E) *E
	Square(a *E) *E
}

// point is (x/z, y/z). The extended coordinate t = xy/z is kept as e·h, because
// only an addition needs it.
type point[E any] struct{ x, y, z, e, h E }

// addend is a point in the form that addition consumes: y+x, y-x, 2d·t and 2z.
type addend[E any] struct{ sum, difference, t2d, z2 E }

// group holds the formulas' constants and temporaries. Operands of a generic
// method escape, so they could not live on the stack, which is in any case not
// aligned for vectors.
type group[E any, P element[E]] struct {
	temporaries[E]
	zero, half, one, d2 E
}

type temporaries[E any] struct{ a, b, c, d, f, g E }

// formulas are those of [group] that take nearly all the time. For each real back
// end, gen reads them here and writes them out without their indirect calls.
type formulas[E any] interface {
	double(r, p *point[E])
	add(p *point[E], q *addend[E])
	addAffine(p *point[E], q *addend[E])
}

// compiled is a back end with such formulas.
type compiled[E any] interface {
	formulas(*temporaries[E]) formulas[E]
}

func (g *group[E, P]) setIdentity(p *point[E]) {
	g.set(&p.x, &g.zero)
	g.set(&p.y, &g.one)
	g.completeAffine(p)
}

// set copies with the back end's own stores, which its loads can follow at once.
func (g *group[E, P]) set(dst, src *E) { P(dst).Add(src, &g.zero) }

// completeAffine fills in a point of which x and y are set.
func (g *group[E, P]) completeAffine(p *point[E]) {
	g.set(&p.z, &g.one)
	g.set(&p.e, &p.x)
	g.set(&p.h, &p.y)
}

func (g *group[E, P]) toAddend(q *addend[E], p *point[E]) {
	P(&q.t2d).Multiply(&p.e, &p.h)
	P(&q.sum).Butterfly(&q.difference, &p.y, &p.x)
	P(&q.z2).Add(&p.z, &p.z)
	P(&q.t2d).Multiply(&q.t2d, &g.d2)
}

// curveEquation sets two to 2(y² - x² - d·x²y²), which is 2 if the affine point
// p is on the curve. The addend is p's.
func (g *group[E, P]) curveEquation(two *E, p *point[E], q *addend[E]) {
	P(&g.a).Multiply(&p.x, &p.y)
	P(&g.b).Multiply(&q.sum, &q.difference)
	P(&g.a).Multiply(&g.a, &q.t2d)
	P(two).Add(&g.b, &g.b)
	P(two).Subtract(two, &g.a)
}

// double sets r to 2p.
func (g *group[E, P]) double(r, p *point[E]) {
	P(&g.b).Square(&p.y)
	P(&g.d).Add(&p.x, &p.y)
	P(&g.a).Square(&p.x)
	P(&g.c).Square(&p.z)
	P(&r.h).Butterfly(&g.g, &g.a, &g.b)
	P(&g.d).Square(&g.d)
	P(&g.f).AddTwice(&g.g, &g.c)
	P(&r.y).Multiply(&g.g, &r.h)
	P(&r.e).Subtract(&r.h, &g.d)
	P(&r.x).Multiply(&r.e, &g.f)
	P(&r.z).Multiply(&g.f, &g.g)
}

// add sets p to p+q.
func (g *group[E, P]) add(p *point[E], q *addend[E]) {
	P(&g.c).Multiply(&p.e, &p.h)
	P(&g.d).Multiply(&p.z, &q.z2)
	g.finishAdd(p, q)
}

// addAffine sets p to p+q, where q has z = 1. It does not read q.z2.
func (g *group[E, P]) addAffine(p *point[E], q *addend[E]) {
	P(&g.c).Multiply(&p.e, &p.h)
	P(&g.d).Add(&p.z, &p.z)
	g.finishAdd(p, q)
}

func (g *group[E, P]) finishAdd(p *point[E], q *addend[E]) {
	P(&g.b).Butterfly(&g.a, &p.y, &p.x)
	P(&g.c).Multiply(&g.c, &q.t2d)
	P(&g.a).Multiply(&g.a, &q.difference)
	P(&g.g).Butterfly(&g.f, &g.d, &g.c)
	P(&g.b).Multiply(&g.b, &q.sum)
	P(&p.z).Multiply(&g.f, &g.g)
	P(&p.h).Butterfly(&p.e, &g.b, &g.a)
	P(&p.x).Multiply(&p.e, &g.f)
	P(&p.y).Multiply(&g.g, &p.h)
}

// fromAffineAddend sets p to q, where q has z = 1.
func (g *group[E, P]) fromAffineAddend(p *point[E], q *addend[E]) {
	P(&p.y).Butterfly(&p.x, &q.sum, &q.difference)
	P(&p.x).Multiply(&p.x, &g.half)
	P(&p.y).Multiply(&p.y, &g.half)
	g.completeAffine(p)
}

// wipe erases q and the temporaries.
func (g *group[E, P]) wipe(q *addend[E]) {
	for _, v := range [...]*E{&g.a, &g.b, &g.c, &g.d, &g.f, &g.g, &q.sum, &q.difference, &q.t2d} {
		g.set(v, &g.zero)
	}
}

func (g *group[E, P]) identityAddend(q *addend[E]) {
	g.set(&q.sum, &g.one)
	g.set(&q.difference, &g.one)
	g.set(&q.t2d, &g.zero)
	P(&q.z2).Add(&g.one, &g.one)
}

func (g *group[E, P]) copyAddend(dst, src *addend[E]) {
	g.set(&dst.sum, &src.sum)
	g.set(&dst.difference, &src.difference)
	g.set(&dst.t2d, &src.t2d)
	g.set(&dst.z2, &src.z2)
}
