package curve

import "crypto/sha512"

// Signed is an Ed25519 signature, with what it is said to sign.
type Signed struct {
	Key       Encoded
	Message   []byte
	Signature [64]byte
}

// VarTimeVerify computes each signature's R by itself, as crypto/ed25519 does, and so needs no
// proof about R. The two agree on every key of the prime-order subgroup, and the caller must know that the keys are such.
func VarTimeVerify(all []Signed) []bool {
	n := len(all)
	valid := make([]bool, n)
	encoded := make([]Encoded, n)
	responses := make([]Scalar, n)
	challenges := make([]Scalar, n)
	hash := sha512.New()
	var digest [sha512.Size]byte
	for i := range all {
		s := &all[i]
		_, err := responses[i].SetCanonicalBytes(s.Signature[32:])
		valid[i] = err == nil
		encoded[i] = s.Key
		hash.Reset()
		hash.Write(s.Signature[:32])
		hash.Write(s.Key[:])
		hash.Write(s.Message)
		hash.Sum(digest[:0])
		challenge := WideScalar(&digest)
		// The Eighths below hold the keys themselves, which are thus taken eight times over.
		challenges[i].Negate(challenge.Multiply(&challenge, oneEighth))
	}
	keys := make([]Eighth, n)
	backendFor(n).decompress(span{0, n}, keys, encoded)
	for i := range keys {
		if keys[i] == (Eighth{}) {
			keys[i] = identity
			valid[i] = false
		}
	}
	points := make([]Eighth, n)
	BaseMult(points, responses)
	if err := VarTimeCombine(make([]Eighth, n), encoded, [][]Eighth{points, keys}, [][]Scalar{challenges}); err != nil {
		panic("curve: a decompressed point is not on the curve")
	}
	for i := range all {
		valid[i] = valid[i] && encoded[i] == Encoded(all[i].Signature[:32])
	}
	return valid
}
