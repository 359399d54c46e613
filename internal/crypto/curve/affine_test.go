package curve

import (
	"slices"
	"testing"
)

// largestThreshold is a batch that every back end adds by chords.
const largestThreshold = 768

func TestAffineBaseMultAtItsEdges(t *testing.T) {
	eachBackend(t, func(t *testing.T, b backend, r *source) {
		for _, n := range []int{oneLane{}.shape().largeBatch, largestThreshold + 3, affineChunk + 1} {
			checkBaseMult(t, b, r.scalars(n))
		}
	})
}

func (e *engine[E, P]) shape() shape { return e.worker().size }

// The chord formula is safe only while every sum stays below the group's order.
func TestAffineRowsCannotWrap(t *testing.T) {
	for _, c := range choices {
		size := c.backend.(interface{ shape() shape }).shape()
		rows := windowRows(size.chordWindow) - 1
		if bits := size.chordWindow * rows; bits > scalarBits-1 {
			t.Errorf("%s: sums reach 2^%d", c.name, bits)
		}
		// TestFormulasStayInBounds tries one window, whose last chord is reduced.
		if c.lanes > 1 && (rows-1)%looseRows != 0 || size.largeBatch > largestThreshold {
			t.Errorf("%s: the tests do not cover the shape %+v", c.name, size)
		}
	}
}

func TestAffineBaseMultLeavesNoTrace(t *testing.T) {
	e := newEngine[narrow](oneLane{})
	w := e.worker()
	e.workers.New = func() any { return w }
	checkBaseMult(t, e, newSource(nil).scalars(w.size.largeBatch))
	left := slices.ContainsFunc(w.digits[:cap(w.digits)], func(d digits) bool { return d != digits{} })
	left = left || slices.ContainsFunc(w.chords[:cap(w.chords)], func(c chord[narrow]) bool { return c != chord[narrow]{} })
	if left || len(w.chords) == 0 || w.results[0] != (point[narrow]{}) || [...]narrow{w.a, w.b, w.value, w.term.sum, w.loaded.x} != [5]narrow{} {
		t.Error("the scratch space still holds something derived from the scalars")
	}
}
