package frost

import (
	"crypto/ed25519"

	"keelway.example/oncesig/internal/crypto/curve"
)

// Verify reports whether a signature is valid under key, or with a path under its child.
func (b Binding) Verify(key [32]byte, path string, message []byte, signature Signature) bool {
	if b == BIP445 {
		return verifyTaproot([]Signed{{key, path, message, signature}})[0]
	}
	signer, err := b.ChildOf(key, path)
	return err == nil && ed25519.Verify(signer.Key[:], message, signature[:])
}

// Signed is the arguments of [Binding.Verify].
type Signed struct {
	Key       [32]byte
	Path      string
	Message   []byte
	Signature Signature
}

// VerifyAll is [Binding.Verify] of each, in less time. The caller must know that the
// keys lie in the prime-order subgroup, as all that a cluster has made do.
func (b Binding) VerifyAll(signed []Signed) []bool {
	if b == BIP445 {
		return verifyTaproot(signed)
	}
	all := make([]curve.Signed, len(signed))
	var keyless []int
	for i, s := range signed {
		signer, err := b.ChildOf(s.Key, s.Path)
		if err != nil {
			keyless = append(keyless, i)
		}
		all[i] = curve.Signed{Key: signer.Key, Message: s.Message, Signature: s.Signature}
	}
	valid := curve.VarTimeVerify(all)
	for _, i := range keyless {
		valid[i] = false
	}
	return valid
}
