package frost

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/crypto/ec"
)

// Fingerprint is a hash of every public scalar and sign in the shares of one signature. Two shares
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
		text = r.curve.AppendScalar(text, &r.lambdas[s])
	}
	common := sha256.Sum256(text)

	digests := resize(&work.digests, n)
	for i := first; i < first+n; i++ {
		text = append(text[:0], common[:]...)
		for k := range r.factors {
			text = r.curve.AppendScalar(text, &r.factors[k][i])
		}
		text = r.curve.AppendScalar(text, &r.challenges[i])
		tweak := r.tweak(i)
		if tweak.Offset != (ec.Scalar{}) {
			text = r.curve.AppendScalar(text, &tweak.Offset)
		}
		if r.odd[i] || tweak.Negated { // two shares that differed only in a sign would give a secret away
			text = append(text, flag(r.odd[i]), flag(tweak.Negated))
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
