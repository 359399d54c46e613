package curve

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// Variable-base multiplication is Straus's method: each term gets a table of
// its small multiples and a column of signed digits, and all terms share the
// doublings. Lanes must add at the same moments, so they use fixed windows. A
// lone lane slides its window and needs only the odd multiples.

// checkTerms is how many tables a batch check keeps in cache at once.
const checkTerms = 64

// straus is a sum of terms in the making.
type straus struct {
	terms, window int
	entries       int // in each table, the identity included
	spacing       int // bits between rows of digits
	halves        scalarWords
}

func (w *worker[E, P]) newStraus(terms, window int) straus {
	s := straus{terms: terms, window: window, entries: 1<<(window-2) + 1, spacing: 1}
	if w.size.lanes > 1 {
		s.entries, s.spacing, s.halves = 1<<(window-1)+1, window, halves(window)
	}
	w.tables = resize(w.tables, terms*s.entries)
	w.digits = resize(w.digits, terms*windowRows(s.spacing))
	clear(w.digits)
	return s
}

// setTerm makes a term of the scalars and of the points in s, one for each lane.
func (w *worker[E, P]) setTerm(s *straus, term int, scalars []Scalar, points []Eighth, row int, items span) error {
	p, step := &w.loaded, &w.term
	if err := w.read(p, points, row, items); err != nil {
		return err
	}
	table := w.tables[term*s.entries:][:s.entries]
	w.identityAddend(&table[0])
	w.copyAddend(&table[1], step)
	if w.size.lanes == 1 {
		w.double(&w.total, p)
		w.toAddend(step, &w.total)
	}
	for k := 2; k < len(table); k++ {
		if w.size.lanes == 1 {
			w.add(p, step)
		} else {
			w.addAffine(p, step)
		}
		w.toAddend(&table[k], p)
	}
	for k := range table {
		w.shelve(&table[k])
	}
	w.recode(s, term, scalars[items.lo:items.hi])
	return nil
}

// recode sets a term's digits. Those of spare lanes are zero.
func (w *worker[E, P]) recode(s *straus, term int, scalars []Scalar) {
	var k scalarWords
	if w.size.lanes == 1 {
		k.set(&scalars[0])
		k.slide(w.digits[term:], s.terms, s.window)
		return
	}
	var c columns
	for lane := range maxLanes {
		k = scalarWords{}
		if lane < len(scalars) {
			k.set(&scalars[lane])
		}
		k.add(&s.halves)
		c.set(lane, &k)
	}
	c.windows(w.digits[term:], s.terms, s.window)
}

// sum sets p to the sum of the terms.
func (w *worker[E, P]) sum(p *point[E], s *straus) {
	w.setIdentity(p)
	doublings := 0
	for row := windowRows(s.spacing) - 1; row >= 0; row-- {
		for range doublings {
			w.double(p, p)
		}
		for term := range s.terms {
			if d := &w.digits[row*s.terms+term]; *d != (digits{}) {
				w.add(p, w.pick(&w.term, w.tables[term*s.entries:][:s.entries], d))
				doublings = s.spacing
			}
		}
	}
}

func (e *engine[E, P]) combine(s span, out []Eighth, encoded []Encoded, points [][]Eighth, scalars [][]Scalar) error {
	return e.produce(s, out, encoded, func(w *worker[E, P], p *point[E], items span) error {
		terms := w.newStraus(len(scalars), w.size.window)
		for k := range scalars {
			if err := w.setTerm(&terms, k, scalars[k], points[k+1], k+1, items); err != nil {
				return err
			}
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
	// Each lane sums its own share of the terms. The base point is one more, and
	// goes among the first, where callers put their full-size scalars.
	total, lanes := edwards25519.NewIdentityPoint(), w.size.lanes
	for chunk := range (span{0, len(points) + 1}).pieces(checkTerms * lanes) {
		terms := w.newStraus(chunk.count(lanes), w.size.checkWindow)
		for items := range chunk.pieces(lanes) {
			var err error
			if items.lo == 0 {
				n := items.hi - 1
				first := append(append(w.points[:0], points[:n]...), generator)
				factors := append(append(w.scalars[:0], scalars[:n]...), *base)
				err = w.setTerm(&terms, 0, factors, first, 0, items)
			} else {
				err = w.setTerm(&terms, (items.lo-chunk.lo)/lanes, scalars, points, 0, span{items.lo - 1, items.hi - 1})
			}
			if err != nil {
				return false, err
			}
		}
		w.sum(&w.total, &terms)
		w.addLanes(total, &w.total)
	}
	return total.MultByCofactor(total).Equal(edwards25519.NewIdentityPoint()) == 1, nil
}

// addLanes adds the point in each lane of p to total.
func (w *worker[E, P]) addLanes(total *edwards25519.Point, p *point[E]) {
	var x, y, z, t [maxLanes]field.Element
	w.export(&x, &p.x)
	w.export(&y, &p.y)
	w.export(&z, &p.z)
	w.export(&t, P(&w.value).Multiply(&p.e, &p.h))
	for lane := range w.size.lanes {
		var term edwards25519.Point
		if _, err := term.SetExtendedCoordinates(&x[lane], &y[lane], &z[lane], &t[lane]); err != nil {
			panic("curve: a sum has left the curve")
		}
		total.Add(total, &term)
	}
}
