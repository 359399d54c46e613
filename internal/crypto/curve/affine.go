package curve

import (
	"sync"

	"filippo.io/edwards25519/field"
)

// For a large batch the portable back end adds the rows of [baseTable] on the
// equivalent Weierstrass curve, in affine coordinates, with one inversion for
// the whole batch in each row. An addition then takes six multiplications in
// place of seven, and an entry has two coordinates to scan in place of three.
//
// The chord formula fails for equal or opposite points, which no scalar can
// bring about. In units of G/2, the sum of the rows before row j is odd and less
// than 2^(wj) in size, and an entry of row j is 2^(wj) times an odd number below
// 2^w. So their sum and difference are odd, and below 2^(w(j+1)). That is less
// than the group's order in every row but the last, which is therefore added on
// the Edwards curve.

const (
	affineLeast = 96   // items for which the inversions pay
	affineChunk = 2048 // items that share them
)

type portableEngine struct {
	*engine[narrow, *narrow]
	chords *sync.Pool
}

// chord is a sum in the making, and the entry that is about to be added to it.
type chord struct {
	x, y      narrow
	entryX    narrow
	rise, run narrow // entry less sum; the rise is multiplied by all the earlier runs
}

// chordTable has the rows on the curve y² = x³ + ax + b. With A = 486662, the
// maps of RFC 7748, section 4.1, lead there by way of (u, v) = (x - A/3, y).
type chordTable struct {
	rows         [][2][packedEntries]narrow
	third, scale narrow // A/3, and a square root of -(A+2)
}

var affineTable = sync.OnceValue(func() *chordTable {
	one, third := new(field.Element).One(), fraction(486662, 3)
	scale, _ := new(field.Element).SqrtRatio(new(field.Element).Negate(fraction(486664, 1)), one)
	t := &chordTable{rows: make([][2][packedEntries]narrow, windowRows(portableBaseWindow)-1)}
	t.third.setElement(third)
	t.scale.setElement(scale)

	entries := baseTable(portableBaseWindow)[:len(t.rows)*packedEntries]
	xs, ys, inverses := make([]field.Element, len(entries)), make([]field.Element, len(entries)), make([]field.Element, len(entries))
	for i := range entries {
		var sum, difference, below field.Element
		setBytes(&sum, &entries[i][0])
		setBytes(&difference, &entries[i][1])
		xs[i].Multiply(xs[i].Subtract(&sum, &difference), oneHalf)
		ys[i].Subtract(&sum, &xs[i])
		inverses[i].Multiply(below.Subtract(one, &ys[i]), &xs[i])
	}
	invertAll(inverses, make([]field.Element, len(entries)))
	for i := range entries {
		var ratio, x, y field.Element
		ratio.Multiply(ratio.Add(one, &ys[i]), &inverses[i]) // u over the Edwards x
		row := &t.rows[i/packedEntries]
		row[0][i%packedEntries].setElement(x.Add(x.Multiply(&ratio, &xs[i]), third))
		row[1][i%packedEntries].setElement(y.Multiply(&ratio, scale))
	}
	return t
})

func (v *narrow) setElement(e *field.Element) { v.setBytes((*[32]byte)(e.Bytes())) }

func (e portableEngine) baseMult(s span, out []Eighth, scalars [][32]byte) {
	if s.hi-s.lo < affineLeast {
		e.engine.baseMult(s, out, scalars)
		return
	}
	w := e.worker()
	defer e.workers.Put(w)
	room, _ := e.chords.Get().(*[affineChunk]chord)
	defer e.chords.Put(room)
	// Chunks of equal size leave no small one at the end.
	for chunk := range s.pieces(s.count(s.count(affineChunk))) {
		sums := room[:chunk.hi-chunk.lo]
		w.recodeSecrets(scalars[chunk.lo:chunk.hi])
		table := affineTable()
		table.sumRows(w, sums)
		last := w.digits[len(table.rows)*len(sums):]
		w.results = resize(w.results, len(sums))
		for i := range sums {
			table.toEdwards(&w.results[i], &sums[i])
			packedTable()[len(table.rows)].lookup(&w.term, last[i][0])
			w.addAffine(&w.results[i], &w.term)
		}
		clear(sums)
		clear(w.digits)
		w.writeSecrets(chunk, out)
	}
}

// lookup sets x and y to a digit's entry, in constant time.
func (t *chordTable) lookup(x, y *narrow, row int, digit int8) {
	index, negate := entryFor(digit)
	scan(x, &t.rows[row][0], index)
	scan(y, &t.rows[row][1], index)
	y.negateIf(negate)
}

// sumRows adds up the entries that w.digits choose from all rows but the last.
func (t *chordTable) sumRows(w *worker[narrow, *narrow], sums []chord) {
	for i := range sums {
		t.lookup(&sums[i].x, &sums[i].y, 0, w.digits[i][0])
	}
	runs, slope, x := &w.value, &w.a, &w.b
	for row := 1; row < len(t.rows); row++ {
		*runs = narrow{1}
		for i, d := range w.digits[row*len(sums):][:len(sums)] {
			c := &sums[i]
			t.lookup(&c.entryX, &c.rise, row, d[0])
			c.run.Subtract(&c.entryX, &c.x)
			c.rise.Subtract(&c.rise, &c.y)
			c.rise.Multiply(&c.rise, runs)
			runs.Multiply(runs, &c.run)
		}
		w.invert(runs)
		for i := len(sums) - 1; i >= 0; i-- {
			c := &sums[i]
			slope.Multiply(&c.rise, runs)
			runs.Multiply(runs, &c.run)
			c.entryX.Add(&c.entryX, &c.x)
			x.Subtract(x.Square(slope), &c.entryX)
			c.x.Subtract(&c.x, x)
			c.y.Subtract(slope.Multiply(slope, &c.x), &c.y)
			c.x = *x
		}
	}
}

// toEdwards sets p to (scale·u/v, (u-1)/(u+1)), and overwrites c. Only points of
// small order make a denominator zero.
func (t *chordTable) toEdwards(p *point[narrow], c *chord) {
	u, above := c.x.Subtract(&c.x, &t.third), &c.run
	above.Add(u, &narrow{1})
	p.e.Multiply(u, &t.scale)
	p.h.Subtract(u, &narrow{1})
	p.x.Multiply(&p.e, above)
	p.y.Multiply(&p.h, &c.y)
	p.z.Multiply(above, &c.y)
}
