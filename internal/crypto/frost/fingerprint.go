package frost

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/crypto/curve"
)

// Fingerprint is a hash of every public scalar in the shares of one signature. Two shares
// under one nonce and key share are equal if their signers computed the same fingerprint.
type Fingerprint [16]byte

// Fingerprints returns those of n signatures, from first on. It reads the very
// scalars that [Round.Sign] does, and keeps nothing from an earlier call.
func (r *Round) Fingerprints(first, n int) []Fingerprint {
	work := getScratch()
	defer work.release()
	const mostScalars = 9 + 3
	var room [32 * mostScalars]byte
	text := append(room[:0], "oncesig scalars v2"...)
	for s := range r.lambdas {
		text = append(text, r.lambdas[s].Bytes()...)
	}
	common := sha256.Sum256(text)

	digests := resize(&work.digests, n)
	for i := first; i < first+n; i++ {
		text = append(text[:0], common[:]...)
		for k := range r.factors {
			text = append(text, r.factors[k][i].Bytes()...)
		}
		text = append(text, r.challenges[i].Bytes()...)
		if tweak := r.tweak(i); tweak != (curve.Scalar{}) {
			text = append(text, tweak.Bytes()...)
		}
		work.digester.Add(&digests[i-first], text)
	}
	work.digester.Flush()
	prints := make([]Fingerprint, n)
	for j := range prints {
		prints[j] = Fingerprint(digests[j][:])
	}
	return prints
}
