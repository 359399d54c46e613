package dkg

import (
	"crypto/ed25519"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
)

// signed is a party's Ed25519 signature on a digest.
type signed struct {
	party     ident.Party
	digest    ident.Digest
	signature []byte
}

// forged returns the first party whose signature [ed25519.Verify] refuses, or zero.
func (r *Roster) forged(all []signed) ident.Party {
	if r.allValid(all) {
		return 0
	}
	for _, s := range all {
		if !ed25519.Verify(r.Identities[s.party-1], s.digest[:], s.signature) {
			return s.party
		}
	}
	return 0
}

// allValid does what [ed25519.Verify] does, for all side by side: it encodes S·B - k·A and compares
// that with R. There is no random combination or cofactor, so it accepts nothing more. It is
// false if some party's A is outside the prime-order subgroup.
func (r *Roster) allValid(all []signed) bool {
	n, points := len(all), r.points()
	s, k, a := make([]curve.Scalar, n), make([]curve.Scalar, n), make([]curve.Eighth, n)
	var hasher curve.Hasher
	for i := range all {
		x := &all[i]
		if points == nil || len(x.signature) != ed25519.SignatureSize {
			return false
		}
		if _, err := s[i].SetCanonicalBytes(x.signature[32:]); err != nil {
			return false
		}
		a[i] = points[x.party-1]
		hasher.Add(&k[i], x.signature[:32], r.Identities[x.party-1], x.digest[:])
	}
	hasher.Flush()
	for i := range k {
		k[i].Negate(&k[i])
	}
	sB, commitments := make([]curve.Eighth, n), make([]curve.Encoded, n)
	curve.BaseMult(sB, s)
	if curve.VarTimeCombine(make([]curve.Eighth, n), commitments, [][]curve.Eighth{sB, a}, [][]curve.Scalar{k}) != nil {
		return false
	}
	for i := range all {
		if commitments[i] != curve.Encoded(all[i].signature[:32]) {
			return false
		}
	}
	return true
}

func decodeAll(identities []ed25519.PublicKey) []curve.Eighth {
	points := make([]curve.Eighth, len(identities))
	for i, identity := range identities {
		var err error
		if points[i], err = curve.Decode(curve.Encoded(identity)); err != nil {
			return nil
		}
	}
	return points
}
