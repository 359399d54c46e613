package curve

import "filippo.io/edwards25519/field"

// A large batch adds the rows of [baseTable] on the equivalent Weierstrass curve,
// in affine coordinates, with one inversion for the whole batch in each row. An
// addition then takes six multiplications in place of seven, and an entry has two
// coordinates to scan in place of three.
//
// The chord formula fails for equal or opposite points, which no scalar can
// bring about. In units of G/2, the sum of the rows before row j is odd and less
// than 2^(wj) in size, and an entry of row j is 2^(wj) times an odd number below
// 2^w. So their sum and difference are odd, and below 2^(w(j+1)). That is less
// than the group's order in every row but the last, which is therefore added on
// the Edwards curve.

const (
	affineChunk = 2048 // items that share the inversions
	// looseRows is how often x is reduced. Each x is a sum that holds the one before.
	looseRows = 5
)

// chord is a table's entry, and the sum in the making to which it is about to be added.
type chord[E any] struct {
	entry [2]E
	x, y  E
}

// With A = 486662, the maps of RFC 7748, section 4.1, lead to the curve y² = x³ + ax + b
// by way of (u, v) = (x - A/3, y). Their scale is a square root of -(A+2).
var (
	chordThird    = fraction(486662, 3)
	chordScale, _ = new(field.Element).SqrtRatio(new(field.Element).Negate(fraction(486664, 1)), fraction(1, 1))
)

// chordTable is [baseTable] in two coordinates, of which negating a point negates the
// second. They are x and y on the Weierstrass curve, but in the last row the Edwards y and x.
func chordTable(window int) []baseEntry {
	entries := baseTable(window)
	one := new(field.Element).One()
	xs := make([]field.Element, len(entries))
	ys := make([]field.Element, len(entries))
	inverses := make([]field.Element, len(entries)-1<<(window-1))
	for i := range entries {
		var sum, difference, below field.Element
		setBytes(&sum, &entries[i][0])
		setBytes(&difference, &entries[i][1])
		xs[i].Multiply(xs[i].Subtract(&sum, &difference), oneHalf)
		ys[i].Subtract(&sum, &xs[i])
		if i < len(inverses) {
			inverses[i].Multiply(below.Subtract(one, &ys[i]), &xs[i])
		} else {
			entries[i] = baseEntry{[32]byte(ys[i].Bytes()), [32]byte(xs[i].Bytes())}
		}
	}
	invertAll(inverses, make([]field.Element, len(inverses)))
	for i := range inverses {
		var ratio, x, y field.Element
		ratio.Multiply(ratio.Add(one, &ys[i]), &inverses[i]) // u over the Edwards x
		x.Add(x.Multiply(&ratio, &xs[i]), chordThird)
		y.Multiply(&ratio, chordScale)
		entries[i] = baseEntry{[32]byte(x.Bytes()), [32]byte(y.Bytes())}
	}
	return entries
}

// multiplyByChords has no branch or address that depends on the scalars.
func (w *worker[E, P]) multiplyByChords(chunk span, out []Eighth, scalars [][32]byte) {
	sets := span{0, chunk.count(w.size.lanes)}
	w.chords = resize(w.chords, sets.hi+baseSets)
	w.recodeSecrets(scalars[chunk.lo:chunk.hi], w.size.chordWindow)
	last := windowRows(w.size.chordWindow) - 1
	w.eachEntry(0, sets, sets, func(_ int, c *chord[E]) {
		w.set(&c.x, &c.entry[0])
		w.set(&c.y, &c.entry[1])
	})
	for row := 1; row < last; row++ {
		w.addRow(row, sets)
	}
	third := &w.step.sum
	scale := &w.step.difference
	w.constant(third, [32]byte(chordThird.Bytes()))
	w.constant(scale, [32]byte(chordScale.Bytes()))
	for items := range chunk.pieces(chunkItems) {
		w.results = resize(w.results, items.count(w.size.lanes))
		first := (items.lo - chunk.lo) / w.size.lanes
		w.eachEntry(last, sets, span{first, first + len(w.results)}, func(set int, c *chord[E]) {
			w.set(&w.loaded.y, &c.entry[0])
			w.set(&w.loaded.x, &c.entry[1])
			w.completeAffine(&w.loaded)
			w.toAddend(&w.term, &w.loaded)
			w.toEdwards(&w.results[set-first], c, third, scale)
			w.addAffine(&w.results[set-first], &w.term)
		})
		w.writeSecrets(items, out)
	}
	w.setIdentity(&w.loaded)
	clear(w.chords)
	clear(w.digits)
}

// eachEntry looks up a row's entries for some of all the sets, and visits each while it is in the cache.
func (w *worker[E, P]) eachEntry(row int, all, some span, visit func(set int, c *chord[E])) {
	choices := w.digits[row*all.hi:]
	for group := range some.pieces(baseSets) {
		w.lookupChords((*[baseSets]chord[E])(w.chords[group.lo:]), row, choices[group.lo:group.hi])
		for set := group.lo; set < group.hi; set++ {
			visit(set, &w.chords[set])
		}
	}
}

// addRow adds to each sum the entry that its digit chooses from a row.
func (w *worker[E, P]) addRow(row int, sets span) {
	// Each y becomes its chord's rise, times the runs of all the chords before it.
	runs := &w.value
	w.set(runs, &w.one)
	w.eachEntry(row, sets, sets, func(_ int, c *chord[E]) {
		P(&w.a).Subtract(&c.entry[0], &c.x)
		P(&w.b).Subtract(&c.entry[1], &c.y)
		P(&c.y).Multiply(&w.b, runs)
		P(runs).Multiply(runs, &w.a)
	})
	w.invert(runs)
	for hi := sets.hi; hi > 0; hi -= baseSets {
		// Each step goes through a whole group, so that no product waits for the one before.
		group := w.chords[max(hi-baseSets, 0):hi]
		for i := len(group) - 1; i >= 0; i-- {
			c := &group[i]
			P(&w.a).Subtract(&c.entry[0], &c.x)
			P(&c.y).Multiply(&c.y, runs) // the slope
			P(runs).Multiply(runs, &w.a)
			P(&c.x).Add(&c.x, &c.entry[0])
			P(&w.b).Square(&c.y)
			P(&c.x).Subtract(&w.b, &c.x)
		}
		for i := 0; row%looseRows == 0 && i < len(group); i++ {
			P(&group[i].x).Multiply(&group[i].x, &w.one)
		}
		for i := range group {
			c := &group[i]
			P(&w.a).Subtract(&c.entry[0], &c.x)
			P(&c.y).Multiply(&c.y, &w.a)
			P(&c.y).Subtract(&c.y, &c.entry[1])
		}
	}
}

// toEdwards sets p to (scale·u/v, (u-1)/(u+1)), and overwrites c. Only points of
// small order make a denominator zero.
func (w *worker[E, P]) toEdwards(p *point[E], c *chord[E], third, scale *E) {
	u := P(&c.x).Subtract(&c.x, third)
	above := P(&c.entry[0]).Add(u, &w.one)
	P(&p.e).Multiply(u, scale)
	P(&p.h).Subtract(u, &w.one)
	P(&p.y).Multiply(&p.h, &c.y)
	P(&p.z).Multiply(above, &c.y)
	P(&p.x).Multiply(&p.e, above)
}
