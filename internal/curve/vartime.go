package curve

import (
	"math/bits"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// Variable-base multiplication is Straus's method: each term gets a table of
// its small multiples and a signed digit at some bit positions, and all terms
// share the doublings. Lanes must add at the same positions, so they use fixed
// windows. A lone lane slides its window and needs only the odd multiples.

const (
	positions = 256
	// checkTerms is how many tables a batch check keeps in cache at once.
	checkTerms = 64
)

// straus is a sum of terms in the making.
type straus struct {
	terms, window int
	entries       int // in each table, the identity included
	top           int // highest position with a digit
}

func (w *worker[E, P]) newStraus(terms, window int) straus {
	s := straus{terms: terms, window: window, entries: 1<<(window-1) + 1, top: -1}
	if w.size.lanes == 1 {
		s.entries = 1<<(window-2) + 1
	}
	w.tables = resize(w.tables, terms*s.entries)
	w.digits = resize(w.digits, terms*positions)
	clear(w.digits)
	return s
}

// setTerm makes a term of the scalars and of the points just read into w.loaded.
func (w *worker[E, P]) setTerm(s *straus, term int, scalars []Scalar) {
	for lane := range scalars {
		s.top = max(s.top, s.recode(w.digits[term:], lane, &scalars[lane], w.size.lanes == 1))
	}
	table := w.tables[term*s.entries:][:s.entries]
	w.identityAddend(&table[0])
	w.copyAddend(&table[1], &w.term)
	if w.size.lanes > 1 {
		for k := 2; k < len(table); k++ {
			w.addAffine(&w.loaded, &table[1])
			w.toAddend(&table[k], &w.loaded)
		}
		return
	}
	w.double(&w.total, &w.loaded)
	w.toAddend(&w.step, &w.total)
	for k := 2; k < len(table); k++ {
		w.add(&w.loaded, &w.step)
		w.toAddend(&table[k], &w.loaded)
	}
}

// recode writes a scalar's digits, as signed table indexes, to one lane of
// every s.terms-th element of digits. It returns the position of the last.
func (s *straus) recode(digits [][maxLanes]int8, lane int, scalar *Scalar, slide bool) int {
	var words scalarWords
	words.set(scalar)
	length := positions
	for i := 3; i >= 0 && length == 64*(i+1); i-- {
		length -= bits.LeadingZeros64(words[i])
	}
	top, carry := -1, 0
	for position := 0; position < length || carry != 0; position += s.window {
		if slide {
			position += bits.TrailingZeros64(words.from(position) ^ uint64(-carry) | 1<<32)
			if position >= length && carry == 0 {
				break
			}
		}
		digit := int(words.from(position)&(1<<s.window-1)) + carry
		if slide && digit&1 == 0 { // the run is longer than the 32 bits skipped
			position -= s.window
			continue
		}
		carry = (digit + 1<<(s.window-1) - 1) >> s.window
		digit -= carry << s.window
		if slide {
			digit = digit>>1 + 1 - carry
		}
		digits[position*s.terms][lane], top = int8(digit), position
	}
	return top
}

// sum sets p to the sum of the terms.
func (w *worker[E, P]) sum(p *point[E], s *straus) {
	w.setIdentity(p)
	for position := s.top; position >= 0; position-- {
		digits := w.digits[position*s.terms:][:s.terms]
		for term := range digits {
			if digits[term] != [maxLanes]int8{} {
				w.add(p, w.pick(&w.term, w.tables[term*s.entries:][:s.entries], &digits[term]))
			}
		}
		if position > 0 {
			w.double(p, p)
		}
	}
}

func (e *engine[E, P]) combine(s span, out []Eighth, encoded []Encoded, points [][]Eighth, scalars [][]Scalar) error {
	return e.produce(s, out, encoded, func(w *worker[E, P], p *point[E], items span) error {
		terms := w.newStraus(len(scalars), w.size.window)
		for k := range scalars {
			if err := w.read(&w.loaded, points[k+1], k+1, items); err != nil {
				return err
			}
			w.setTerm(&terms, k, scalars[k][items.lo:items.hi])
		}
		w.sum(p, &terms)
		if err := w.read(&w.loaded, points[0], 0, items); err != nil {
			return err
		}
		w.addAffine(p, &w.term)
		return nil
	})
}

func (e *engine[E, P]) check(base *Scalar, scalars []Scalar, points []Eighth) (bool, error) {
	w := e.worker()
	defer e.workers.Put(w)
	// Each lane sums its own share of the terms. The base point is one more.
	total, lanes := edwards25519.NewIdentityPoint(), w.size.lanes
	for chunk := range (span{0, len(points) + 1}).pieces(checkTerms * lanes) {
		terms := w.newStraus((chunk.hi-chunk.lo-1)/lanes+1, w.size.checkWindow)
		for items := range chunk.pieces(lanes) {
			if err := w.setCheckTerm(&terms, (items.lo-chunk.lo)/lanes, base, scalars, points, items); err != nil {
				return false, err
			}
		}
		w.sum(&w.total, &terms)
		w.addLanes(total, &w.total)
	}
	return total.MultByCofactor(total).Equal(edwards25519.NewIdentityPoint()) == 1, nil
}

// setCheckTerm makes a term of some items, where item 0 is the base point and
// item i+1 is points[i].
func (w *worker[E, P]) setCheckTerm(s *straus, term int, base *Scalar, scalars []Scalar, points []Eighth, items span) error {
	if items.lo > 0 {
		if err := w.read(&w.loaded, points, 0, span{items.lo - 1, items.hi - 1}); err != nil {
			return err
		}
		w.setTerm(s, term, scalars[items.lo-1:items.hi-1])
		return nil
	}
	var first [maxLanes]Eighth
	var factors [maxLanes]Scalar
	n := copy(first[:items.hi-1], points)
	copy(factors[:n], scalars)
	first[n], factors[n] = generator, *base
	if err := w.read(&w.loaded, first[:], 0, span{0, n + 1}); err != nil {
		return err
	}
	w.setTerm(s, term, factors[:n+1])
	return nil
}

// addLanes adds the point in each lane of p to total.
func (w *worker[E, P]) addLanes(total *edwards25519.Point, p *point[E]) {
	var coordinates [4][maxLanes]field.Element
	P(&w.value).Multiply(&p.e, &p.h)
	for k, v := range [...]*E{&p.x, &p.y, &p.z, &w.value} {
		w.store(&w.xs, v)
		for lane := range w.size.lanes {
			setBytes(&coordinates[k][lane], &w.xs[lane])
		}
	}
	for lane := range w.size.lanes {
		var term edwards25519.Point
		c := &coordinates
		if _, err := term.SetExtendedCoordinates(&c[0][lane], &c[1][lane], &c[2][lane], &c[3][lane]); err != nil {
			panic("curve: a sum has left the curve")
		}
		total.Add(total, &term)
	}
}
