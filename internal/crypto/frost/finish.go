package frost

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/crypto/curve"
)

func (s *Share) scalar() (z curve.Scalar, canonical bool) {
	_, err := z.SetCanonicalBytes(s[:])
	return z, err == nil
}

// Sum adds the shares of one signature. It reports false if there are none, or
// if one is not a canonical scalar.
func Sum(shares []Share) (Share, bool) {
	var sum curve.Scalar
	for i := range shares {
		z, canonical := shares[i].scalar()
		if !canonical {
			return Share{}, false
		}
		sum.Add(&sum, &z)
	}
	return Share(sum.Bytes()), len(shares) > 0
}

// Candidate is a signature that has yet to be verified.
type Candidate struct {
	Key         curve.Encoded
	Path        string       // if the signature is to verify under Key's child
	KeyPoint, R curve.Eighth // untrusted
	Z           Share        // from [Sum]
	Message     []byte
}

// Finish verifies candidates as a batch, and returns the signature of each
// valid one; the others are left zero. Key and R of a valid signature are in
// the prime-order subgroup and not the identity, so every Ed25519 verifier
// accepts it. The entropy must be unknown to whoever supplied the candidates.
func Finish(cands []Candidate, entropy [32]byte) (sigs []Signature, valid []bool) {
	sigs, valid = make([]Signature, len(cands)), make([]bool, len(cands))
	work := getScratch()
	defer work.release()
	points := resize(&work.points, 2*len(cands))
	for i := range cands {
		points[2*i], points[2*i+1] = cands[i].R, cands[i].KeyPoint
	}
	encoded := encodeOrIdentity(points)
	batch := newEquations(work, cands, encoded, childrenOf(cands, points))
	batch.weigh(entropy)
	batch.sift(0, len(batch.owners), false, func(i int) {
		valid[i] = true
		copy(sigs[i][:32], encoded[2*i][:])
		copy(sigs[i][32:], cands[i].Z[:])
	})
	return sigs, valid
}

// encodeOrIdentity encodes points, with the identity in place of invalid ones.
func encodeOrIdentity(points []curve.Eighth) []curve.Encoded {
	encoded := make([]curve.Encoded, len(points))
	for curve.Encode(encoded, points) != nil {
		for i := range points {
			if curve.Validate(points[i:i+1]) != nil {
				points[i] = curve.Eighth{32: 1}
			}
		}
	}
	return encoded
}

// childrenOf derives the key of each candidate that has a path, in order, from
// points that are valid. Whether those are the parents is checked later.
func childrenOf(cands []Candidate, points []curve.Eighth) []Child {
	var from []Lineage
	for i := range cands {
		if cands[i].Path != "" {
			from = append(from, Lineage{Parent: cands[i].Key, Point: points[2*i+1], Path: cands[i].Path})
		}
	}
	if from == nil {
		return nil
	}
	children, err := Derive(from)
	if err != nil {
		panic(err)
	}
	return children
}

// equations holds w·R + w·c·A = w·z·B for each well-formed candidate, where w is
// a random weight. For a child, A is the parent and z is less c·tweak, so that all
// of a parent's children share one term.
type equations struct {
	cands   []Candidate
	owners  []int          // positions among the candidates
	w, c, z []curve.Scalar // by equation; c and z are multiplied by w once weighed
	scalars []curve.Scalar // room for the terms of a check
	points  []curve.Eighth
	terms   map[curve.Encoded]int // each key's place among them
}

// newEquations takes each candidate's encoded R and key in turn.
func newEquations(work *scratch, cands []Candidate, encoded []curve.Encoded, children []Child) equations {
	n := len(cands)
	room := resize(&work.scalars, 5*n)
	e := equations{
		cands: cands, owners: make([]int, 0, n), terms: work.terms,
		w: room[:n], c: room[n:], z: room[2*n:], scalars: room[3*n:], points: resize(&work.points, 2*n),
	}
	type tweaked struct {
		equation int
		by       *curve.Scalar
	}
	tweaks := make([]tweaked, 0, len(children))
	for i := range cands {
		r, key := &encoded[2*i], &encoded[2*i+1]
		var child *Child
		if cands[i].Path != "" {
			child, children = &children[0], children[1:]
		}
		if z, canonical := cands[i].Z.scalar(); canonical && *key == cands[i].Key && !key.IsIdentity() && !r.IsIdentity() {
			if child != nil {
				key, tweaks = &child.Key, append(tweaks, tweaked{len(e.owners), &child.Tweak})
			}
			challenge(&work.hasher, &e.c[len(e.owners)], r, key, cands[i].Message)
			e.z[len(e.owners)] = z
			e.owners = append(e.owners, i)
		}
	}
	work.hasher.Flush()
	for _, t := range tweaks {
		z := &e.z[t.equation]
		z.Subtract(z, new(curve.Scalar).Multiply(&e.c[t.equation], t.by))
	}
	return e
}

// weigh hashes the equations into the weights, which keeps the check sound even
// if the entropy repeats.
func (e *equations) weigh(entropy [32]byte) {
	transcript := sha256.New()
	transcript.Write([]byte("oncesig batch verification v1"))
	transcript.Write(entropy[:])
	var c [32]byte
	for j, i := range e.owners {
		c = [32]byte(e.c[j].Bytes()) // covers R, key and message
		transcript.Write(c[:])
		transcript.Write(e.cands[i].Z[:])
	}
	var seed [32]byte
	transcript.Sum(seed[:0])
	curve.Weights(e.w[:len(e.owners)], seed)
	for j := range e.owners {
		e.c[j].Multiply(&e.c[j], &e.w[j])
		e.z[j].Multiply(&e.z[j], &e.w[j])
	}
}

// hold reports whether the equations from lo up to hi hold in sum. Those with one
// key share its term, which is two thirds of an equation's cost.
func (e *equations) hold(lo, hi int) bool {
	var sum curve.Scalar
	scalars, points := e.scalars[:0], e.points[:0]
	clear(e.terms)
	for j := lo; j < hi; j++ {
		cand := &e.cands[e.owners[j]]
		sum.Add(&sum, &e.z[j])
		if at, seen := e.terms[cand.Key]; seen {
			scalars[at].Add(&scalars[at], &e.c[j])
		} else {
			e.terms[cand.Key] = len(scalars)
			scalars, points = append(scalars, e.c[j]), append(points, cand.KeyPoint)
		}
	}
	for _, i := range e.owners[lo:hi] {
		points = append(points, e.cands[i].R)
	}
	ok, err := curve.VarTimeCheck(sum.Negate(&sum), append(scalars, e.w[lo:hi]...), points)
	return ok && err == nil
}

// sift calls accept for each true equation from lo up to hi, halving ranges that
// fail, and reports whether all were true. A range known to fail is not tested.
func (e *equations) sift(lo, hi int, fails bool, accept func(candidate int)) bool {
	if lo == hi || !fails && e.hold(lo, hi) {
		for _, i := range e.owners[lo:hi] {
			accept(i)
		}
		return true
	}
	if mid := (lo + hi) / 2; mid > lo {
		leftHolds := e.sift(lo, mid, false, accept)
		e.sift(mid, hi, leftHolds, accept)
	}
	return false
}
