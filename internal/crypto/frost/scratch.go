package frost

import (
	"slices"
	"sync"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// scratch is the working memory of one call, kept for the next.
type scratch struct {
	points   []curve.Eighth
	secrets  [][32]byte
	digests  [][32]byte
	text     []byte
	scalars  []ec.Scalar
	list     []equation
	terms    map[curve.Encoded]int // each key's place among the terms of a check
	hasher   curve.Hasher
	digester curve.Digester
}

var scratches = sync.Pool{New: func() any { return &scratch{terms: map[curve.Encoded]int{}} }}

func getScratch() *scratch {
	s, _ := scratches.Get().(*scratch)
	return s
}

func (s *scratch) release() {
	s.hasher.Flush() // an early return may have left hashes queued
	s.digester.Flush()
	scratches.Put(s)
}

// resize makes *s hold n values, which are whatever it held before.
func resize[T ec.Scalar | curve.Eighth | [32]byte](s *[]T, n int) []T {
	*s = slices.Grow((*s)[:0], n)[:n]
	return *s
}

// rows cuts flat into count slices of one length.
func rows[T ec.Scalar | curve.Eighth](flat []T, count int) [][]T {
	out, n := make([][]T, count), len(flat)/count
	for k := range out {
		out[k] = flat[k*n:][:n:n]
	}
	return out
}

func appendPoints(points []curve.Eighth, commitments []Commitment) []curve.Eighth {
	for i := range commitments {
		points = append(points, commitments[i].D, commitments[i].E)
	}
	return points
}

// setCommitments is the reverse of appendPoints.
func setCommitments(out []Commitment, points []curve.Eighth) {
	for i := range out {
		out[i] = Commitment{D: points[2*i], E: points[2*i+1]}
	}
}
