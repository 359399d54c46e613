package curve

import (
	"math/bits"
	"slices"
	"sync"

	"filippo.io/edwards25519/field"
)

// laneBytes holds a 255-bit little-endian integer for each lane.
type laneBytes [maxLanes][32]byte

// lanes is what a back end supplies besides its arithmetic.
type lanes[E any] interface {
	shape() shape
	load(dst *E, src *laneBytes)
	store(dst *laneBytes, src *E) // fully reduced
	// shelve rearranges a table's entry for pick, after which it is no addend.
	shelve(entry *addend[E])
	// pick returns table[|digit|], negated if the digit is negative, for each
	// lane. It may use room for the result, and its time may depend on the digits.
	pick(room *addend[E], table []addend[E], digits *digits) *addend[E]
	// lookup sets each lane of dst[i] to the entry that choices[i] names in a row of
	// the back end's [baseTable], in constant time. It may overwrite the rest of dst.
	lookup(dst *[baseSets]addend[E], row int, choices []digits)
	// lookupChords does the same for the entries of dst, from its [chordTable]. It leaves their sums alone.
	lookupChords(dst *[baseSets]chord[E], row int, choices []digits)
}

// shape holds the sizes that suit a back end.
type shape struct {
	lanes       int
	baseWindow  int // bits of a secret scalar for each addition
	chordWindow int // the same, in a large batch
	largeBatch  int // items from which the inversions of affine.go pay
	window      int // bits of a public scalar for each addition
	checkWindow int // the same, where many tables compete for the cache
}

// chunkItems is how many results share an inversion. It bounds scratch memory.
const chunkItems = 512

// engine is a [backend] over one field type.
type engine[E any, P element[E]] struct{ workers sync.Pool }

// worker is the scratch space of one call.
type worker[E any, P element[E]] struct {
	*registers[E, P]
	lanes[E]
	formulas[E]
	size     shape
	results  []point[E]
	products []E
	tables   []addend[E]
	digits   []digits
	chords   []chord[E]

	groups    []unpacked[E]
	temporary []E
}

// registers holds no pointer, so the allocator aligns it for vectors.
type registers[E any, P element[E]] struct {
	group[E, P]
	loaded, total point[E]
	term, step    addend[E]
	entries       [baseSets]addend[E]
	ladder        ladder[E, P]
	value         E
	xs, ys        laneBytes
	points        [maxLanes]Eighth
	scalars       [maxLanes]Scalar
}

func newEngine[E any, P element[E]](l lanes[E]) *engine[E, P] {
	e := new(engine[E, P])
	e.workers.New = func() any {
		w := &worker[E, P]{registers: new(registers[E, P]), lanes: l, size: l.shape()}
		w.formulas = &w.group
		if c, ok := l.(compiled[E]); ok {
			w.formulas = c.formulas(&w.temporaries)
		}
		w.constant(&w.zero, [32]byte{})
		w.constant(&w.half, [32]byte(oneHalf.Bytes()))
		w.constant(&w.one, [32]byte{1})
		w.constant(&w.d2, [32]byte(twiceD.Bytes()))
		return w
	}
	return e
}

func (e *engine[E, P]) worker() *worker[E, P] {
	w, _ := e.workers.Get().(*worker[E, P])
	return w
}

func (w *worker[E, P]) constant(dst *E, value [32]byte) {
	for lane := range w.xs {
		w.xs[lane] = value
	}
	w.load(dst, &w.xs)
}

// resize returns n elements of scratch, with whatever they held before.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// count is the number of pieces.
func (s span) count(n int) int { return (s.hi - s.lo + n - 1) / n }

// pieces yields s in spans of at most n items.
func (s span) pieces(n int) func(yield func(span) bool) {
	return func(yield func(span) bool) {
		for lo := s.lo; lo < s.hi; lo += n {
			if !yield(span{lo, min(lo+n, s.hi)}) {
				return
			}
		}
	}
}

// reduced reports whether a coordinate is below 2^255 - 19.
func reduced(b []byte) bool {
	w0, w1, w2, w3 := wordsOf((*[32]byte)(b))
	_, carry := bits.Add64(w0, 19, 0)
	_, carry = bits.Add64(w1, 0, carry)
	_, carry = bits.Add64(w2, 0, carry)
	return w3 < 1<<63-carry
}

// read checks the points of a row in s, one for each lane, and puts them in p
// and w.term. Spare lanes get the identity.
func (w *worker[E, P]) read(p *point[E], points []Eighth, row int, s span) error {
	in := points[s.lo:s.hi]
	for lane := range w.size.lanes {
		source := &identity
		if lane < len(in) {
			source = &in[lane]
		}
		w.xs[lane], w.ys[lane] = [32]byte(source[:32]), [32]byte(source[32:])
	}
	w.load(&p.x, &w.xs)
	w.load(&p.y, &w.ys)
	w.completeAffine(p)
	w.toAddend(&w.term, p)
	w.curveEquation(&w.value, p, &w.term)
	w.store(&w.xs, &w.value)
	for lane := range in {
		if w.xs[lane] != [32]byte{2} || !reduced(in[lane][:32]) || !reduced(in[lane][32:]) {
			return &PointError{Row: row, Index: s.lo + lane}
		}
	}
	return nil
}

// produce calls compute for each set of lanes in s, and writes the points it
// makes to out, to encoded or to both.
func (e *engine[E, P]) produce(s span, out []Eighth, encoded []Encoded, compute func(*worker[E, P], *point[E], span) error) error {
	w := e.worker()
	defer e.workers.Put(w)
	for chunk := range s.pieces(chunkItems) {
		w.results = resize(w.results, 2*chunk.count(w.size.lanes))
		n := 0
		for items := range chunk.pieces(w.size.lanes) {
			p := &w.results[n]
			if err := compute(w, p, items); err != nil {
				return err
			}
			if out != nil {
				n++
			}
			if encoded != nil {
				w.clearCofactor(&w.results[n], p)
				n++
			}
		}
		w.normalize(w.results[:n])
		w.write(chunk, out, encoded)
	}
	return nil
}

// clearCofactor sets r to 8p.
func (w *worker[E, P]) clearCofactor(r, p *point[E]) {
	w.double(r, p)
	w.double(r, r)
	w.double(r, r)
}

// normalize divides x and y by z, with one inversion for all the points. No z
// is zero, since the formulas are complete and every input was on the curve.
func (w *worker[E, P]) normalize(points []point[E]) {
	w.products = resize(w.products, len(points))
	before := &w.one
	for i := range points {
		before = P(&w.products[i]).Multiply(before, &points[i].z)
	}
	w.invert(before)
	for i := len(points) - 1; i >= 0; i-- {
		p, inverse := &points[i], &w.products[i]
		if i > 0 {
			P(&w.value).Multiply(inverse, &w.products[i-1])
			P(&w.products[i-1]).Multiply(inverse, &p.z)
			inverse = &w.value
		}
		P(&p.x).Multiply(&p.x, inverse)
		P(&p.y).Multiply(&p.y, inverse)
	}
}

// export converts each lane of v.
func (w *worker[E, P]) export(dst *[maxLanes]field.Element, v *E) {
	w.store(&w.xs, v)
	for lane := range w.size.lanes {
		setBytes(&dst[lane], &w.xs[lane])
	}
}

// invert leaves the back end, since one scalar inversion serves all the lanes
// and takes half as long as a vector one.
func (w *worker[E, P]) invert(v *E) {
	var values, scratch [maxLanes]field.Element
	w.export(&values, v)
	invertAll(values[:w.size.lanes], scratch[:])
	for lane := range w.size.lanes {
		w.xs[lane] = [32]byte(values[lane].Bytes())
	}
	w.load(v, &w.xs)
}

// write stores normalized results in the order that produce made them.
func (w *worker[E, P]) write(chunk span, out []Eighth, encoded []Encoded) {
	next := w.results
	storeNext := func() {
		w.store(&w.xs, &next[0].x)
		w.store(&w.ys, &next[0].y)
		next = next[1:]
	}
	for items := range chunk.pieces(w.size.lanes) {
		if out != nil {
			storeNext()
			for lane := range items.hi - items.lo {
				p := &out[items.lo+lane]
				*(*[32]byte)(p[:32]), *(*[32]byte)(p[32:]) = w.xs[lane], w.ys[lane]
			}
		}
		if encoded != nil {
			storeNext()
			for lane := range items.hi - items.lo {
				encoded[items.lo+lane] = w.ys[lane]
				encoded[items.lo+lane][31] |= w.xs[lane][0] << 7
			}
		}
	}
}

func (e *engine[E, P]) validate(s span, points []Eighth) error {
	w := e.worker()
	defer e.workers.Put(w)
	for items := range s.pieces(w.size.lanes) {
		if err := w.read(&w.loaded, points, 0, items); err != nil {
			return err
		}
	}
	return nil
}

func (e *engine[E, P]) encode(s span, out []Encoded, points []Eighth) error {
	return e.produce(s, nil, out, func(w *worker[E, P], p *point[E], items span) error {
		return w.read(p, points, 0, items)
	})
}

func (e *engine[E, P]) evaluate(s span, out []Eighth, coefficients [][]Eighth, x uint8) error {
	top := len(coefficients) - 1
	return e.produce(s, out, nil, func(w *worker[E, P], p *point[E], items span) error {
		if err := w.read(p, coefficients[top], top, items); err != nil {
			return err
		}
		for k := top - 1; k >= 0; k-- {
			w.multiplySmall(p, x)
			if err := w.read(&w.loaded, coefficients[k], k, items); err != nil {
				return err
			}
			w.addAffine(p, &w.term)
		}
		return nil
	})
}

func (w *worker[E, P]) multiplySmall(p *point[E], x uint8) {
	if x == 0 {
		w.setIdentity(p)
	}
	if bits.OnesCount8(x) > 1 {
		w.toAddend(&w.step, p)
	}
	for bit := bits.Len8(x) - 2; bit >= 0; bit-- {
		w.double(p, p)
		if x>>bit&1 == 1 {
			w.add(p, &w.step)
		}
	}
}
