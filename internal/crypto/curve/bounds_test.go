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

// maxDenseProduct is the same for the integer field and TestDenseLimbBounds. Its
// limbs start out positive, so that a difference is no larger than its terms.
const maxDenseProduct = 6

// extent is how far limbs may reach, in multiples of tight.
type extent struct {
	size         int // either way, in floating point
	below, above int // in integers
}

var tightExtent = extent{size: 1, above: 1}

func (e extent) plus(o extent) extent {
	return extent{e.size + o.size, e.below + o.below, e.above + o.above}
}
func (e extent) negated() extent { return extent{e.size, e.above, e.below} }
func (e extent) reach() int      { return max(e.below, e.above) }

func (e extent) or(o extent) extent {
	return extent{max(e.size, o.size), max(e.below, o.below), max(e.above, o.above)}
}

// observed is eight field elements that know the most their limbs could be in the
// vector fields, and that log what is done to them.
type observed struct {
	lanes [maxLanes]field.Element
	extent
}

type step struct {
	op      byte
	v, a, b *observed
}

// observer is a back end on observed, which also runs the engine's eight-lane
// paths on any CPU. Field methods have no other way to reach it than a global.
var observer observerLanes

type observerLanes struct {
	table, chords         []baseEntry
	largest, largestDense int
	steps                 []step
}

func (v *observed) apply(op byte, a, b *observed, size extent, f func(v, a, b *field.Element) *field.Element) *observed {
	observer.steps = append(observer.steps, step{op, v, a, b})
	for i := range v.lanes {
		f(&v.lanes[i], &a.lanes[i], &b.lanes[i])
	}
	v.extent = size
	return v
}

func (v *observed) Add(a, b *observed) *observed {
	return v.apply('+', a, b, a.plus(b.extent), (*field.Element).Add)
}

func (v *observed) Subtract(a, b *observed) *observed {
	return v.apply('-', a, b, a.plus(b.negated()), (*field.Element).Subtract)
}

func (v *observed) AddTwice(a, b *observed) *observed {
	return v.apply('2', a, b, a.plus(b.extent).plus(b.extent), func(v, a, b *field.Element) *field.Element {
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
	observer.largestDense = max(observer.largestDense, a.reach()*b.reach(), a.reach(), b.reach())
	return v.apply('*', a, b, tightExtent, (*field.Element).Multiply)
}

func (v *observed) Square(a *observed) *observed { return v.Multiply(a, a) }

func (*observerLanes) shape() shape {
	return shape{lanes: maxLanes, baseWindow: 7, chordWindow: 8, largeBatch: 17, window: 5, checkWindow: 4}
}

func (*observerLanes) load(dst *observed, src *laneBytes) {
	dst.extent = tightExtent
	for i := range src {
		setBytes(&dst.lanes[i], &src[i])
	}
}

func (o *observerLanes) store(dst *laneBytes, src *observed) {
	o.largest, o.largestDense = max(o.largest, src.size), max(o.largestDense, src.reach())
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

func allowNegation(q *addend[observed]) {
	q.sum.extent = q.sum.or(q.difference.extent)
	q.difference.extent = q.sum.extent
	q.t2d.extent = q.t2d.or(q.t2d.negated())
}

func (*observerLanes) pick(room *addend[observed], table []addend[observed], d *digits) *addend[observed] {
	*room = addend[observed]{}
	for k, v := range coordinates(room) {
		for i := range table { // whatever the digits might have been
			v.extent = v.or(coordinates(&table[i])[k].extent)
		}
		for lane, digit := range d {
			v.lanes[lane] = coordinates(&table[max(digit, -digit)])[k].lanes[lane]
		}
	}
	allowNegation(room)
	for lane, digit := range d {
		if digit < 0 {
			negateLane(room, lane)
		}
	}
	return room
}

func (o *observerLanes) lookup(dst *[baseSets]addend[observed], row int, choices []digits) {
	for i := range choices {
		o.lookupOne(&dst[i], row, &choices[i])
	}
}

func (o *observerLanes) lookupOne(dst *addend[observed], row int, choices *digits) {
	for lane, digit := range choices {
		for k, b := range o.table[row<<6+int(max(digit, ^digit))] {
			v := coordinates(dst)[k]
			v.extent = tightExtent
			setBytes(&v.lanes[lane], &b)
		}
		if digit < 0 {
			negateLane(dst, lane)
		}
	}
	allowNegation(dst)
}

func (o *observerLanes) lookupChords(dst *[baseSets]chord[observed], row int, choices []digits) {
	for i := range choices {
		for k := range dst[i].entry {
			v := &dst[i].entry[k]
			v.extent = tightExtent
			for lane, digit := range choices[i] {
				setBytes(&v.lanes[lane], &o.chords[row<<7+int(max(digit, ^digit))][k])
				if k == 1 && digit < 0 {
					v.lanes[lane].Negate(&v.lanes[lane])
				}
			}
		}
		dst[i].entry[1].extent = tightExtent.or(tightExtent.negated())
	}
}

func newObserver() *engine[observed, *observed] {
	observer = observerLanes{table: baseTable(7), chords: chordTable(8)}
	e := newEngine[observed](&observer)
	w := e.worker()
	w.zero.extent = extent{}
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
	if observer.largestDense != maxDenseProduct {
		t.Errorf("the largest product of integers is %d times tight, want %d", observer.largestDense, maxDenseProduct)
	}
}

func TestBaseMultTakesOnePathAndLeavesNoTrace(t *testing.T) {
	checkOnePathAndNoTrace(t, 11)
	checkOnePathAndNoTrace(t, observer.shape().largeBatch)
}

func checkOnePathAndNoTrace(t *testing.T, n int) {
	t.Helper()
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
	for _, v := range []*observed{&w.a, &w.b, &w.c, &w.d, &w.f, &w.g, &w.value, &w.term.sum, &w.entries[0].sum, &w.entries[1].t2d, &w.results[0].z, &w.results[1].e} {
		left = left || v.lanes != [maxLanes]field.Element{}
	}
	if left {
		t.Error("the scratch space still holds something derived from the scalars")
	}
}
