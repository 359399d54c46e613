package frost

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/curve"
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
	points := make([]curve.Eighth, 2*len(cands))
	for i := range cands {
		points[2*i], points[2*i+1] = cands[i].R, cands[i].KeyPoint
	}
	encoded := encodeOrIdentity(points)
	batch := newEquations(cands, points, encoded, entropy)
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

// equations holds w·R + w·c·A = w·z·B for each well-formed candidate, where w is
// a random weight.
type equations struct {
	owners        []int // positions among the candidates
	r, key        []curve.Eighth
	w, wc, wz     []curve.Scalar
	scratch       []curve.Scalar
	scratchPoints []curve.Eighth
}

func newEquations(cands []Candidate, points []curve.Eighth, encoded []curve.Encoded, entropy [32]byte) *equations {
	n := len(cands)
	scalars, columns := rows[curve.Scalar](3, n), rows[curve.Eighth](2, n)
	e := &equations{
		owners: make([]int, 0, n), r: columns[0], key: columns[1], w: scalars[0], wc: scalars[1], wz: scalars[2],
		scratch: make([]curve.Scalar, 0, 2*n), scratchPoints: make([]curve.Eighth, 0, 2*n),
	}
	// Hashing the inputs keeps the check sound even if the entropy repeats.
	transcript := sha256.New()
	transcript.Write([]byte("oncesig batch verification v1"))
	transcript.Write(entropy[:])
	for i := range cands {
		r, key := &encoded[2*i], &encoded[2*i+1]
		z, canonical := cands[i].Z.scalar()
		if !canonical || *key != cands[i].Key || key.IsIdentity() || r.IsIdentity() {
			continue
		}
		j := len(e.owners)
		e.owners = append(e.owners, i)
		e.r[j], e.key[j] = points[2*i], points[2*i+1]
		e.wc[j], e.wz[j] = challenge(r, key, cands[i].Message), z
		transcript.Write(e.wc[j].Bytes()) // covers R, key and message
		transcript.Write(cands[i].Z[:])
	}
	var seed [32]byte
	transcript.Sum(seed[:0])
	curve.Weights(e.w[:len(e.owners)], seed)
	for j := range e.owners {
		e.wc[j].Multiply(&e.wc[j], &e.w[j])
		e.wz[j].Multiply(&e.wz[j], &e.w[j])
	}
	return e
}

// hold reports whether the equations from lo up to hi hold in sum.
func (e *equations) hold(lo, hi int) bool {
	var base curve.Scalar
	for j := lo; j < hi; j++ {
		base.Subtract(&base, &e.wz[j])
	}
	e.scratch = append(append(e.scratch[:0], e.wc[lo:hi]...), e.w[lo:hi]...)
	e.scratchPoints = append(append(e.scratchPoints[:0], e.key[lo:hi]...), e.r[lo:hi]...)
	ok, err := curve.VarTimeCheck(&base, e.scratch, e.scratchPoints)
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
