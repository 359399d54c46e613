package curve

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// counted counts the batches that a backend computes.
type counted struct {
	backend
	batches int
}

func (c *counted) baseMult(s span, out []Eighth, scalars [][32]byte) {
	c.batches++
	c.backend.baseMult(s, out, scalars)
}

func (c *counted) combine(s span, out []Eighth, encoded []Encoded, points [][]Eighth, scalars [][]Scalar) error {
	c.batches++
	return c.backend.combine(s, out, encoded, points, scalars)
}

func drawTwo[T any](dice *rand.Rand, from []T) []T {
	return []T{from[dice.IntN(len(from))], from[dice.IntN(len(from))]}
}

// The inputs are few, so that many batches are alike in all but one.
func TestAMemoSavesWorkAndChangesNoResult(t *testing.T) {
	const rounds = 500
	dice := rand.New(rand.NewPCG(1, 2))
	raw := [][32]byte{{3}, {3, 31: 1}, {5}}
	scalars := []Scalar{ShortScalar(&[32]byte{3}), ShortScalar(&[32]byte{3, 31: 1})}
	points := make([]Eighth, len(raw)+1) // the last stays invalid
	portable.baseMult(span{0, len(raw)}, points, raw)
	inner := &counted{backend: portable}
	remembering := newMemoized(inner, 8*16)
	for range rounds {
		s := span{dice.IntN(2), 2}
		secrets := drawTwo(dice, raw)
		terms := [][]Eighth{drawTwo(dice, points), drawTwo(dice, points[:2])}
		factors := [][]Scalar{drawTwo(dice, scalars)}
		results := func(b backend) string {
			var multiples, sums [2]Eighth
			var encoded [2]Encoded
			b.baseMult(s, multiples[:], slices.Clone(secrets))
			defer clear(multiples[:]) // as a caller may
			err := b.combine(s, sums[:], encoded[:], terms, factors)
			return fmt.Sprint(multiples, sums, encoded, err)
		}
		want := results(portable)
		got := results(remembering)
		if got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	if inner.batches >= rounds {
		t.Errorf("it computed %d batches of %d", inner.batches, 2*rounds)
	}
}

func TestAMemoForgets(t *testing.T) {
	m := memo[int]{limit: 4}
	for i := range 100 {
		m.put(inputHash{byte(i)}, i, 2)
	}
	for i := range 100 {
		if got, known := m.get(inputHash{byte(i)}); known != (i >= 96) || known && got != i {
			t.Errorf("entry %d: got %d, %v", i, got, known)
		}
	}
}
