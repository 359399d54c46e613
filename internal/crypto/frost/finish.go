package frost

import "keelway.example/oncesig/internal/crypto/curve"

func (s *Share) scalar() (z curve.Scalar, canonical bool) {
	_, err := z.SetCanonicalBytes(s[:])
	return z, err == nil
}

// Sum adds the shares of one signature. It reports false if there are none, or
// if one is not a canonical scalar.
func (b Binding) Sum(shares []Share) (Share, bool) {
	z, ok := sum(shares)
	return Share(z.Bytes()), ok
}

func sum(shares []Share) (total curve.Scalar, ok bool) {
	for i := range shares {
		z, canonical := shares[i].scalar()
		if !canonical {
			return curve.Scalar{}, false
		}
		total.Add(&total, &z)
	}
	return total, len(shares) > 0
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
// the prime-order subgroup and not the identity, so every Ed25519 verifier
// accepts it. The entropy must be unknown to whoever supplied the candidates.
func Finish(cands []Candidate, entropy [32]byte) (sigs []Signature, valid []bool) {
	sigs, valid = make([]Signature, len(cands)), make([]bool, len(cands))
	verify(cands, entropy, func(i int, v Verified) { sigs[i], valid[i] = v.Signature, true })
	return sigs, valid
}

// verify calls accept for each valid candidate.
func verify(cands []Candidate, entropy [32]byte, accept func(int, Verified)) {
	work := getScratch()
	defer work.release()
	points := resize(&work.points, 2*len(cands))
	for i := range cands {
		points[2*i], points[2*i+1] = cands[i].R, cands[i].KeyPoint
	}
	encoded := encodeOrIdentity(points)
	signers := childrenOf(cands, points)
	challenges := resize(&work.scalars, len(cands))
	for i := range cands {
		challenge(&work.hasher, &challenges[i], &encoded[2*i], &signers[i].Key, cands[i].Message)
	}
	work.hasher.Flush()
	batch := newEquations(work)
	for i := range cands {
		r := &encoded[2*i]
		key := &encoded[2*i+1]
		if z, canonical := cands[i].Z.scalar(); canonical && *key == cands[i].Key && !key.IsIdentity() && !r.IsIdentity() {
			c := &cands[i]
			batch.add(equation{owner: i, key: key, keyPoint: &c.KeyPoint, r: &c.R, c: challenges[i], z: z, sum: c.Z}, signers[i].Tweak)
		}
	}
	batch.verify(entropy, func(e *equation) {
		accept(e.owner, Verified{Valid: true, Signature: join(&encoded[2*e.owner], &e.sum), Key: signers[e.owner].Key, R: *e.r})
	})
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

// childrenOf returns the key that each candidate is to verify under. It derives
// children from points that are valid. Whether those are the parents is checked later.
func childrenOf(cands []Candidate, points []curve.Eighth) []Child {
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
	children, err := Derive(from)
	if err != nil {
		panic(err)
	}
	for j, i := range derived {
		signers[i] = children[j]
	}
	return signers
}
