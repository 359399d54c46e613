package frost

import (
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

func (s *Share) scalar(c ec.Curve) (z ec.Scalar, canonical bool) {
	canonical = c.SetBytes(&z, (*[32]byte)(s))
	return z, canonical
}

// Sum adds the shares of one signature. It reports false if there are none, or
// if one is not a canonical scalar.
func (b Binding) Sum(shares []Share) (Share, bool) {
	c := b.Curve()
	var total ec.Scalar
	for i := range shares {
		z, canonical := shares[i].scalar(c)
		if !canonical {
			return Share{}, false
		}
		c.Add(&total, &total, &z)
	}
	return c.Bytes(&total), len(shares) > 0
}

func join(r *curve.Encoded, z *Share) (s Signature) {
	copy(s[:32], r[:])
	copy(s[32:], z[:])
	return s
}

// Candidate is a signature that has yet to be verified.
type Candidate struct {
	Key         curve.Encoded
	Path        string       // if the signature is to verify under Key's child
	KeyPoint, R curve.Eighth // untrusted
	Z           Share        // from [Binding.Sum]
	Message     []byte
}

// Finish verifies candidates as a batch, and returns the signature of each
// valid one; the others are left zero. Key and R of a valid signature are in
// the prime-order subgroup and not the identity, so every verifier
// accepts it. The entropy must be unknown to whoever supplied the candidates.
func (b Binding) Finish(cands []Candidate, entropy [32]byte) (sigs []Signature, valid []bool) {
	sigs, valid = make([]Signature, len(cands)), make([]bool, len(cands))
	b.verify(cands, entropy, func(i int, v Verified) { sigs[i], valid[i] = v.Signature, true })
	return sigs, valid
}

// verify calls accept for each valid candidate.
func (b Binding) verify(cands []Candidate, entropy [32]byte, accept func(int, Verified)) {
	work := getScratch()
	defer work.release()
	points := resize(&work.points, 2*len(cands))
	for i := range cands {
		points[2*i], points[2*i+1] = cands[i].R, cands[i].KeyPoint
	}
	encoded := encodeOrIdentity(b.Curve(), points)
	signers := b.childrenOf(cands, points)
	challenges := resize(&work.scalars, len(cands))
	for i := range cands {
		b.challenge(work, &challenges[i], &encoded[2*i], &signers[i].Key, cands[i].Message)
	}
	work.hasher.Flush()
	batch := newEquations(b.Curve(), work)
	for i := range cands {
		r := &encoded[2*i]
		key := &encoded[2*i+1]
		if z, canonical := cands[i].Z.scalar(b.Curve()); canonical && *key == cands[i].Key && !key.IsIdentity() && !r.IsIdentity() && !signers[i].Key.IsIdentity() {
			c := &cands[i]
			batch.add(equation{owner: i, key: key, keyPoint: &c.KeyPoint, r: &c.R, c: challenges[i], z: z, sum: c.Z}, signers[i].Tweak)
		}
	}
	batch.verify(entropy, func(e *equation) {
		accept(e.owner, Verified{Valid: true, Signature: join(&encoded[2*e.owner], &e.sum), Key: signers[e.owner].Key, R: *e.r})
	})
}

// encodeOrIdentity encodes points, with the identity in place of invalid ones.
// An odd point counts as invalid, since its encoding stands for its opposite.
func encodeOrIdentity(c ec.Curve, points []curve.Eighth) []curve.Encoded {
	for i := range points {
		if c.Odd(&points[i]) {
			points[i] = curve.Eighth{32: 1}
		}
	}
	encoded := make([]curve.Encoded, len(points))
	for c.Encode(encoded, points) != nil {
		for i := range points {
			if c.Validate(points[i:i+1]) != nil {
				points[i] = curve.Eighth{32: 1}
			}
		}
	}
	return encoded
}

// childrenOf returns the key that each candidate is to verify under. It derives
// children from points that are valid. Whether those are the parents is checked later.
func (b Binding) childrenOf(cands []Candidate, points []curve.Eighth) []Child {
	signers := make([]Child, len(cands))
	var from []Lineage
	var derived []int
	for i := range cands {
		signers[i].Key = cands[i].Key
		if cands[i].Path != "" {
			from = append(from, Lineage{Parent: cands[i].Key, Point: points[2*i+1], Path: cands[i].Path})
			derived = append(derived, i)
		}
	}
	if from == nil {
		return signers
	}
	children, err := b.Derive(from)
	if err != nil {
		panic(err)
	}
	for j, i := range derived {
		signers[i] = children[j]
	}
	return signers
}
