package curve

import (
	"slices"
	"testing"

	"filippo.io/edwards25519/field"
)

// maxProduct bounds the product of the sizes of two factors, and the size of
// anything stored. TestLimbBounds shows that the vector field can take that, and
// the tests here that the formulas ask no more.
const maxProduct = 12

// observed is eight field elements that know the most their limbs could be in the
// vector field, in multiples of tight, and that log what is done to them.
type observed struct {
	lanes [maxLanes]field.Element
	size  int
}

type step struct {
	op      byte
	v, a, b *observed
}

// observer is a back end on observed, which also runs the engine's eight-lane
// paths on any CPU. Field methods have no other way to reach it than a global.
var observer observerLanes

type observerLanes struct {
	table   []baseEntry
	largest int
	steps   []step
}

func (v *observed) apply(op byte, a, b *observed, size int, f func(v, a, b *field.Element) *field.Element) *observed {
	observer.steps = append(observer.steps, step{op, v, a, b})
	for i := range v.lanes {
		f(&v.lanes[i], &a.lanes[i], &b.lanes[i])
	}
	v.size = size
	return v
}

func (v *observed) Add(a, b *observed) *observed {
	return v.apply('+', a, b, a.size+b.size, (*field.Element).Add)
}

func (v *observed) Subtract(a, b *observed) *observed {
	return v.apply('-', a, b, a.size+b.size, (*field.Element).Subtract)
}

func (v *observed) AddTwice(a, b *observed) *observed {
	return v.apply('2', a, b, a.size+2*b.size, func(v, a, b *field.Element) *field.Element {
		return v.Add(a, new(field.Element).Add(b, b))
	})
}

func (v *observed) Butterfly(difference, a, b *observed) *observed {
	if v == a || v == b || v == difference || difference == a || difference == b {
		panic("a butterfly is stored over an operand")
	}
	difference.Subtract(a, b)
	return v.Add(a, b)
}

func (v *observed) Multiply(a, b *observed) *observed {
	observer.largest = max(observer.largest, a.size*b.size, a.size, b.size)
	return v.apply('*', a, b, 1, (*field.Element).Multiply)
}

func (v *observed) Square(a *observed) *observed { return v.Multiply(a, a) }

func (*observerLanes) shape() shape {
	return shape{lanes: maxLanes, baseWindow: 7, window: 5, checkWindow: 4}
}

func (*observerLanes) load(dst *observed, src *laneBytes) {
	dst.size = 1
	for i := range src {
		setBytes(&dst.lanes[i], &src[i])
	}
}

func (o *observerLanes) store(dst *laneBytes, src *observed) {
	o.largest = max(o.largest, src.size)
	for i := range dst {
		dst[i] = [32]byte(src.lanes[i].Bytes())
	}
}

func (*observerLanes) shelve(*addend[observed]) {}

func coordinates[E any](q *addend[E]) [4]*E { return [4]*E{&q.sum, &q.difference, &q.t2d, &q.z2} }

func negateLane(q *addend[observed], lane int) {
	q.sum.lanes[lane].Swap(&q.difference.lanes[lane], 1)
	q.t2d.lanes[lane].Negate(&q.t2d.lanes[lane])
}

func (*observerLanes) pick(room *addend[observed], table []addend[observed], d *digits) *addend[observed] {
	*room = addend[observed]{}
	for k, v := range coordinates(room) {
		for i := range table { // whatever the digits might have been
			v.size = max(v.size, coordinates(&table[i])[k].size)
		}
		for lane, digit := range d {
			v.lanes[lane] = coordinates(&table[max(digit, -digit)])[k].lanes[lane]
		}
	}
	room.sum.size = max(room.sum.size, room.difference.size)
	room.difference.size = room.sum.size
	for lane, digit := range d {
		if digit < 0 {
			negateLane(room, lane)
		}
	}
	return room
}

func (o *observerLanes) lookup(dst *addend[observed], row int, choices *digits) {
	for lane, digit := range choices {
		for k, b := range o.table[row<<6+int(max(digit, ^digit))] {
			v := coordinates(dst)[k]
			v.size = 1
			setBytes(&v.lanes[lane], &b)
		}
		if digit < 0 {
			negateLane(dst, lane)
		}
	}
}

func newObserver() *engine[observed, *observed] {
	observer = observerLanes{table: baseTable(7)}
	e := newEngine[observed](&observer)
	w := e.worker()
	w.zero.size = 0
	e.workers.New = func() any { return w } // so that every call uses the same addresses
	return e
}

// Sizes depend on the order of operations and on nothing else, so a run that
// takes every path gives the worst case.
func TestFormulasStayInBounds(t *testing.T) {
	e, r := newObserver(), newSource(nil)
	for _, n := range []int{1, 2, 3, 6, 17} {
		checkAll(t, e, r, n)
	}
	checkEvaluate(t, e, [][]Eighth{r.points(1), r.points(1)}, 0)
	checkCombine(t, e, [][]Eighth{r.points(1), r.points(1)}, [][]Scalar{{{}}})
	if observer.largest != maxProduct {
		t.Errorf("the largest product is %d times tight, want %d", observer.largest, maxProduct)
	}
}

func TestBaseMultTakesOnePathAndLeavesNoTrace(t *testing.T) {
	const n = 11
	e, r := newObserver(), newSource(nil)
	run := func(scalars []Scalar) []step {
		observer.steps = nil
		checkBaseMult(t, e, scalars)
		return observer.steps
	}
	run(make([]Scalar, n)) // grows the scratch space
	if zeros := run(make([]Scalar, n)); !slices.Equal(zeros, run(r.scalars(n))) {
		t.Error("the operations or their addresses depend on the scalars")
	}
	w := e.worker()
	left := slices.ContainsFunc(w.digits[:cap(w.digits)], func(d digits) bool { return d != digits{} })
	for _, v := range []*observed{&w.a, &w.b, &w.c, &w.d, &w.f, &w.g, &w.value, &w.term.sum, &w.results[0].z, &w.results[1].e} {
		left = left || v.lanes != [maxLanes]field.Element{}
	}
	if left {
		t.Error("the scratch space still holds something derived from the scalars")
	}
}
