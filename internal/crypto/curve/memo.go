package curve

import (
	"crypto/sha256"
	"slices"
	"sync"
)

// Memoize makes the two costliest operations reuse their results. No result changes. It keeps
// up to 300 bytes for each of points. Call it before any other goroutine uses the package.
//
// It is only for simulations, whose processes repeat each other's arithmetic: a node would
// gain nothing, and its time would depend on secrets. Under the race detector it does
// nothing, since its locks would order goroutines that race.
func Memoize(points int) {
	if raceDetector {
		return
	}
	for i := range inUse {
		inUse[i].backend = newMemoized(inUse[i].backend, points)
	}
	fastest = inUse[len(inUse)-1]
}

// memoized is a backend that looks for a result before it computes it.
type memoized struct {
	backend
	// Multiples that have been reused are kept apart, so that the many which never are do not push them out.
	multiples, reused *memo[[]Eighth]
	// Signers cut a batch up in different ways, so these are kept one by one.
	combinations *memo[combination]
}

type combination struct {
	point   Eighth
	encoded Encoded
}

func newMemoized(b backend, points int) memoized {
	return memoized{
		backend:      b,
		multiples:    &memo[[]Eighth]{limit: points},
		reused:       &memo[[]Eighth]{limit: points},
		combinations: &memo[combination]{limit: points / 16}, // one is needed only while its batch is signed
	}
}

func (m memoized) baseMult(s span, out []Eighth, scalars [][32]byte) {
	hash := sha256.New()
	for i := s.lo; i < s.hi; i++ {
		hash.Write(scalars[i][:])
	}
	key := inputHash(hash.Sum(nil))
	if points, known := m.reused.get(key); known {
		copy(out[s.lo:s.hi], points)
		return
	}
	if points, known := m.multiples.get(key); known {
		copy(out[s.lo:s.hi], points)
		m.reused.put(key, points, len(points))
		return
	}
	m.backend.baseMult(s, out, scalars)
	m.multiples.put(key, slices.Clone(out[s.lo:s.hi]), s.hi-s.lo)
}

func (m memoized) combine(s span, out []Eighth, encoded []Encoded, points [][]Eighth, scalars [][]Scalar) error {
	keys := make([]inputHash, 0, s.hi-s.lo)
	var input []byte
	for i := s.lo; i < s.hi; i++ {
		input = input[:0]
		for _, row := range points {
			input = append(input, row[i][:]...)
		}
		for _, row := range scalars {
			input = append(input, row[i].Bytes()...)
		}
		keys = append(keys, sha256.Sum256(input))
	}
	if m.recall(keys, out[s.lo:], encoded[s.lo:]) {
		return nil
	}
	if err := m.backend.combine(s, out, encoded, points, scalars); err != nil {
		return err
	}
	for i, key := range keys {
		m.combinations.put(key, combination{out[s.lo+i], encoded[s.lo+i]}, 1)
	}
	return nil
}

// recall reports whether it knew every combination.
func (m memoized) recall(keys []inputHash, out []Eighth, encoded []Encoded) bool {
	found := make([]combination, 0, len(keys))
	for _, key := range keys {
		c, known := m.combinations.get(key)
		if !known {
			return false
		}
		found = append(found, c)
	}
	for i, c := range found {
		out[i] = c.point
		encoded[i] = c.encoded
	}
	return true
}

type inputHash [sha256.Size]byte

// memo holds what was put lately. Once young has had limit points, it takes the place of old.
type memo[V any] struct {
	limit int

	mu         sync.Mutex
	young, old map[inputHash]V
	room       int
}

func (m *memo[V]) get(key inputHash) (value V, known bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	value, known = m.young[key]
	if !known {
		value, known = m.old[key]
	}
	return value, known
}

func (m *memo[V]) put(key inputHash, value V, points int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.room <= 0 {
		m.old = m.young
		m.young = map[inputHash]V{}
		m.room = m.limit
	}
	m.young[key] = value
	m.room -= points
}
