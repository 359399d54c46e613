package curve

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// Fixed-base multiplication takes one table entry for each window of w bits and
// needs no doubling. With G = B/8 and m = (2^w - 1)/2, a window of value v in
// row j stands for (v - m)·2^(wj)·G. That is an odd multiple of 2^(wj)·G/2 and
// never zero, and v and its complement give opposite points, so a row has
// 2^(w-1) entries. The last row takes the scalar's few remaining bits as they
// are, and its entries put back every m that was subtracted.

const scalarBits = 253

// baseRows is the number of rows for a window size. The last row has room for
// window-1 bits.
func baseRows(window int) int { return scalarBits/window + 1 }

// baseEntry is y+x, y-x and 2d·xy of an affine point.
type baseEntry [3][32]byte

// baseChoice names a row's entry for each lane.
type baseChoice struct {
	index  [maxLanes]uint64
	negate [maxLanes]uint64 // all ones or zero
}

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
	for range baseRows(window) - 1 {
		row(half, new(edwards25519.Point).Double(half))
		subtracted.Add(subtracted, &points[len(points)-1])
		for range window {
			half.Double(half)
		}
	}
	row(subtracted, half.Double(half))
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

// scalarWords is a scalar with a spare word, so that any window can be read.
type scalarWords [5]uint64

func (k *scalarWords) set(s *Scalar) {
	b := s.Bytes()
	for i := range 4 {
		k[i] = binary.LittleEndian.Uint64(b[8*i:])
	}
	clear(b)
}

// from returns the 64 bits that start at a position below 256.
func (k *scalarWords) from(position int) uint64 {
	word, shift := position>>6&3, position&63
	return k[word]>>shift | k[word+1]<<1<<(63-shift)
}

func (e *engine[E, P]) baseMult(s span, out []Eighth, scalars []Scalar) {
	_ = e.produce(s, out, nil, func(w *worker[E, P], p *point[E], items span) error {
		w.multiplyBase(p, scalars[items.lo:items.hi])
		return nil
	})
}

// multiplyBase has no branch or address that depends on the scalars.
func (w *worker[E, P]) multiplyBase(p *point[E], scalars []Scalar) {
	var words [maxLanes]scalarWords
	for lane := range scalars {
		words[lane].set(&scalars[lane])
	}
	window := w.size.baseWindow
	last := baseRows(window) - 1
	for lane := range w.size.lanes {
		w.choice.index[lane], w.choice.negate[lane] = words[lane].from(last*window), 0
	}
	w.lookup(&w.term, last, &w.choice)
	w.fromAffineAddend(p, &w.term)
	for row := range last {
		for lane := range w.size.lanes {
			v := words[lane].from(row * window)
			negate := v>>(window-1)&1 - 1
			w.choice.index[lane], w.choice.negate[lane] = (v^negate)&(1<<(window-1)-1), negate
		}
		w.lookup(&w.term, row, &w.choice)
		w.addAffine(p, &w.term)
	}
	// The last entry, and the temporaries made from it, would reveal a window.
	clear(words[:])
	w.choice = baseChoice{}
	w.wipe(p, &w.term)
}
