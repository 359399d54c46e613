package approval_test

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"testing"
)

// BenchmarkRivals prices the other ways in which a client could approve a digest.
func BenchmarkRivals(b *testing.B) {
	digest := make([]byte, sha256.Size)
	b.Run("hmac-sha256", func(b *testing.B) {
		mac, sum := hmac.New(sha256.New, digest), make([]byte, 0, sha256.Size)
		for b.Loop() {
			mac.Reset()
			mac.Write(digest)
			mac.Sum(sum)
		}
	})
	b.Run("ed25519-verify", func(b *testing.B) {
		signature := ed25519.Sign(cluster.Parties[0].Identity(), digest)
		for b.Loop() {
			ed25519.Verify(cluster.Manifest.Parties[0].Identity, digest, signature)
		}
	})
}
