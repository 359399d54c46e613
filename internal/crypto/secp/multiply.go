package secp

import (
	"slices"
	"sync"

	"keelway.example/oncesig/internal/crypto/curve"
)

// maxLanes is the most field elements that a back end handles at once.
const maxLanes = 8

// choices holds a window's value for each lane.
type choices [maxLanes]uint64

// multiples are 1, 3, ... 31 times a point.
type multiples[E any] [entries]point[E]

// lanes is what a back end supplies besides its arithmetic.
type lanes[E any] interface {
	width() int
	load(dst *E, lane int, src *field)
	store(dst *field, src *E, lane int)
	// pick sets each lane of dst to the multiple that its window stands for. Its time may depend on them.
	pick(dst *point[E], table *multiples[E], windows *choices)
	// lookup is pick from a row of [baseTable], in constant time. It leaves z alone.
	lookup(dst *point[E], row int, windows *choices)
}

// multiplier is an engine with its field type erased.
type multiplier interface {
	width() int
	baseMult(out []point[field], scalars []Scalar)
	// combine sets out[i] to the sum of every len(out)th term, from the ith on.
	combine(out []point[field], terms []term)
}

var (
	portable = newEngine[field](oneLane{})
	engines  = append([]multiplier{portable}, vectorEngines()...)
	widest   = engines[len(engines)-1]
)

// engineFor returns the quickest for so many items. A pass costs the same however few of its lanes are filled.
func engineFor(items int) multiplier {
	if items < 2 {
		return portable
	}
	return widest
}

type engine[E any, P element[E]] struct {
	lanes[E]
	workers sync.Pool
}

// worker is the scratch space of one call.
type worker[E any, P element[E]] struct {
	*registers[E, P]
	lanes[E]
	tables []multiples[E]
}

// registers holds no pointer, so the allocator aligns it for vectors.
type registers[E any, P element[E]] struct {
	formulas[E, P]
	total, entry, step point[E]
	beta               E
	choices            choices
}

func newEngine[E any, P element[E]](l lanes[E]) *engine[E, P] {
	e := &engine[E, P]{lanes: l}
	e.workers.New = func() any { return &worker[E, P]{registers: new(registers[E, P]), lanes: l} }
	return e
}

func (e *engine[E, P]) worker() *worker[E, P] {
	w, _ := e.workers.Get().(*worker[E, P])
	return w
}

func (w *worker[E, P]) loadPoint(dst *point[E], lane int, p *point[field]) {
	w.load(&dst.x, lane, &p.x)
	w.load(&dst.y, lane, &p.y)
	w.load(&dst.z, lane, &p.z)
}

func (w *worker[E, P]) storeTotal(out []point[field]) {
	for lane := range out {
		w.store(&out[lane].x, &w.total.x, lane)
		w.store(&out[lane].y, &w.total.y, lane)
		w.store(&out[lane].z, &w.total.z, lane)
	}
}

var generator = point[field]{
	x: wordsOf(fromHex("79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798")[:]),
	y: wordsOf(fromHex("483ada7726a3c4655da4fbfc0e1108a8fd17b448a68554199c47d08ffb10d4b8")[:]),
	z: one,
}

// baseTable holds, in row j, the multiples of 32^j·G/2, each with a z of one.
var baseTable = sync.OnceValue(func() *[baseRows]multiples[field] {
	w := portable.worker()
	defer portable.workers.Put(w)
	var first [1]point[field]
	portable.combine(first[:], []term{{generator, split(half)}})
	table := new([baseRows]multiples[field])
	affine := make([]curve.Eighth, entries)
	for row := range table {
		table[row][0] = first[0]
		w.fill(&table[row])
		w.add(&first[0], &first[0], &table[row][entries-1])
		write(affine, table[row][:])
		for i := range affine {
			if err := read(&table[row][i], affine, row, i); err != nil {
				panic(err)
			}
		}
	}
	return table
})

// fill computes the rest of a table from its first entry.
func (w *worker[E, P]) fill(table *multiples[E]) {
	w.double(&w.step, &table[0])
	for i := 1; i < entries; i++ {
		w.add(&table[i], &table[i-1], &w.step)
	}
}

// baseMult takes one entry from each row, and needs no doubling. It has no branch
// or address that depends on the scalars, and erases all that it made from them but out.
func (e *engine[E, P]) baseMult(out []point[field], scalars []Scalar) {
	w := e.worker()
	defer e.workers.Put(w)
	var secrets [maxLanes]windows
	var shifted Scalar
	for first := 0; first < len(out); first += w.width() {
		n := min(w.width(), len(out)-first)
		for lane := range n {
			secrets[lane].set(shifted.Add2(&scalars[first+lane], baseOffset))
			w.load(&w.total.z, lane, &one)
		}
		for row := range baseRows {
			for lane := range n {
				w.choices[lane] = secrets[lane].at(row)
			}
			if row == 0 {
				w.lookup(&w.total, row, &w.choices)
				continue
			}
			w.lookup(&w.entry, row, &w.choices)
			w.addAffine(&w.total, &w.entry)
		}
		w.storeTotal(out[first:][:n])
	}
	clear(secrets[:])
	shifted.Zero()
	*w.registers = registers[E, P]{}
}

// term is a public scalar times a point.
type term struct {
	point  point[field]
	halves [2]windows
}

// noTerm fills a spare lane.
var noTerm = term{point: infinity}

func (t *term) set(scalar *Scalar, points []curve.Eighth, row, i int) error {
	t.halves = split(scalar)
	return read(&t.point, points, row, i)
}

// combine is Straus's method: all the terms of a sum, and both halves of each, share its doublings.
func (e *engine[E, P]) combine(out []point[field], terms []term) {
	w := e.worker()
	defer e.workers.Put(w)
	width := w.width()
	for first := 0; first < len(out); first += width {
		n := min(width, len(out)-first)
		termOf := func(table, lane int) *term {
			if i := table*len(out) + first + lane; lane < n && i < len(terms) {
				return &terms[i]
			}
			return &noTerm
		}
		count := (len(terms) - first + len(out) - 1) / len(out)
		w.tables = slices.Grow(w.tables[:0], count)[:count]
		for lane := range width {
			w.load(&w.beta, lane, &beta)
			w.loadPoint(&w.total, lane, &infinity)
			for k := range w.tables {
				w.loadPoint(&w.tables[k][0], lane, &termOf(k, lane).point)
			}
		}
		for k := range w.tables {
			w.fill(&w.tables[k])
		}
		for row := halfRows - 1; row >= 0; row-- {
			for k := range 2 * count {
				for lane := range width {
					w.choices[lane] = termOf(k/2, lane).halves[k%2].at(row)
				}
				w.pick(&w.entry, &w.tables[k/2], &w.choices)
				if k%2 == 1 {
					P(&w.entry.x).Multiply(&w.entry.x, &w.beta)
				}
				w.add(&w.total, &w.total, &w.entry)
			}
			for i := 0; row > 0 && i < window; i++ {
				w.double(&w.total, &w.total)
			}
		}
		w.storeTotal(out[first:][:n])
	}
}
