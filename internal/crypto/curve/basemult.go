package curve

import (
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// Fixed-base multiplication takes one table entry for each window of w bits and
// needs no doubling. With G = B/8 and m = (2^w - 1)/2, a window of value v in
// row j stands for (v - m)·2^(wj)·G. That is an odd multiple of 2^(wj)·G/2 and
// never zero, and v and its complement give opposite points, so a row has
// 2^(w-1) entries. For the digit d = v - 2^(w-1) the point is entry d, or if d
// is negative, minus entry ^d. The last row's window is short, so its digit is
// always negative, and its entries also put back every m that was subtracted.

// baseSets is how many sets of lanes are looked up in a row together.
const baseSets = 8

// baseEntry is y+x, y-x and 2d·xy of an affine point.
type baseEntry [3][32]byte

// baseTable returns the rows one after another. Back ends store them as suits
// their look-up.
func baseTable(window int) []baseEntry {
	var points []edwards25519.Point
	row := func(first, step *edwards25519.Point) {
		for p, i := *first, 0; i < 1<<(window-1); i++ {
			points = append(points, p)
			p.Add(&p, step)
		}
	}
	half := new(edwards25519.Point).ScalarBaseMult(new(Scalar).Invert(new(ScalarOf(16))))
	subtracted := edwards25519.NewIdentityPoint()
	for range windowRows(window) - 1 {
		row(half, new(edwards25519.Point).Double(half))
		subtracted.Add(subtracted, &points[len(points)-1])
		for range window {
			half.Double(half)
		}
	}
	row(subtracted.Negate(subtracted), half.Negate(half.Double(half)))
	slices.Reverse(points[len(points)-1<<(window-1):])
	return baseEntries(points)
}

func baseEntries(points []edwards25519.Point) []baseEntry {
	inverses := make([]field.Element, len(points))
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		inverses[i] = *z
	}
	invertAll(inverses, make([]field.Element, len(points)))
	entries := make([]baseEntry, len(points))
	for i := range points {
		x, y, _, t := points[i].ExtendedCoordinates()
		for k, v := range []*field.Element{new(field.Element).Add(y, x), new(field.Element).Subtract(y, x), t.Multiply(t, twiceD)} {
			entries[i][k] = [32]byte(v.Multiply(v, &inverses[i]).Bytes())
		}
	}
	return entries
}

// loadBaseTable gives put each coordinate of a back end's [baseTable], as many
// entries at a time as there are lanes.
func loadBaseTable[E any](l lanes[E], put func(row, coordinate, column int, v *E)) {
	window := l.shape().baseWindow
	loadTable(l, baseTable(window), window, 3, put)
}

// loadChordTable does the same for its [chordTable].
func loadChordTable[E any](l lanes[E], put func(row, coordinate, column int, v *E)) {
	window := l.shape().chordWindow
	loadTable(l, chordTable(window), window, 2, put)
}

func loadTable[E any](l lanes[E], entries []baseEntry, window, coordinates int, put func(row, coordinate, column int, v *E)) {
	size := l.shape()
	columns := 1 << (window - 1) / size.lanes
	var b laneBytes
	var v E
	for i := range len(entries) / size.lanes {
		for k := range coordinates {
			for lane := range size.lanes {
				b[lane] = entries[i*size.lanes+lane][k]
			}
			l.load(&v, &b)
			put(i/columns, k, i%columns, &v)
		}
	}
}

func (e *engine[E, P]) baseMult(s span, out []Eighth, scalars [][32]byte) {
	w := e.worker()
	defer e.workers.Put(w)
	if s.hi-s.lo >= w.size.largeBatch {
		// Chunks of equal size leave no small one at the end.
		for chunk := range s.pieces(s.count(s.count(affineChunk))) {
			w.multiplyByChords(chunk, out, scalars)
		}
		return
	}
	for chunk := range s.pieces(chunkItems) {
		w.results = resize(w.results, chunk.count(w.size.lanes))
		for items := range chunk.pieces(baseSets * w.size.lanes) {
			points := w.results[(items.lo-chunk.lo)/w.size.lanes:][:items.count(w.size.lanes)]
			w.multiplyBase(points, scalars[items.lo:items.hi])
		}
		w.writeSecrets(chunk, out)
	}
}

// writeSecrets writes the results, and erases what led to them. Even projective
// coordinates say something about that.
func (w *worker[E, P]) writeSecrets(chunk span, out []Eighth) {
	w.normalize(w.results)
	w.write(chunk, out, nil)
	clear(w.results)
	clear(w.products)
	clear(w.entries[:])
	w.wipe(&w.term)
	w.set(&w.value, &w.zero)
}

// recodeSecrets sets w.digits to a row for each window, in constant time.
func (w *worker[E, P]) recodeSecrets(scalars [][32]byte, window int) {
	sets := span{0, len(scalars)}.count(w.size.lanes)
	w.digits = resize(w.digits, windowRows(window)*sets)
	var k scalarWords
	var c columns
	for set := range sets {
		for lane, i := 0, set*w.size.lanes; lane < w.size.lanes && i < len(scalars); lane, i = lane+1, i+1 {
			k[0], k[1], k[2], k[3] = wordsOf(&scalars[i])
			c.set(lane, &k)
		}
		c.windows(w.digits[set:], sets, window)
	}
	clear(k[:])
	clear(c[:])
}

// multiplyBase has no branch or address that depends on the scalars.
func (w *worker[E, P]) multiplyBase(points []point[E], scalars [][32]byte) {
	w.recodeSecrets(scalars, w.size.baseWindow)
	for row := range windowRows(w.size.baseWindow) {
		w.lookup(&w.entries, row, w.digits[row*len(points):][:len(points)])
		for i := range points {
			if row == 0 {
				w.fromAffineAddend(&points[i], &w.entries[i])
			} else {
				w.addAffine(&points[i], &w.entries[i])
			}
		}
	}
	clear(w.digits)
}

// invertAll inverts non-zero values with one inversion, using as much scratch.
func invertAll(values, scratch []field.Element) {
	product := new(field.Element).One()
	for i := range values {
		scratch[i] = *product
		product.Multiply(product, &values[i])
	}
	product.Invert(product)
	for i := len(values) - 1; i >= 0; i-- {
		scratch[i].Multiply(&scratch[i], product)
		product.Multiply(product, &values[i])
		values[i] = scratch[i]
	}
}
