package dkg

import (
	"crypto/ed25519"
	"crypto/sha512"
	"testing"
	"time"

	"keelway.example/oncesig/internal/curve"
	"keelway.example/oncesig/internal/seal"
)

// verifyTime is V, the unit in which costs are stated.
func verifyTime() time.Duration {
	const rounds = 2000
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, signature := key.Public().(ed25519.PublicKey), ed25519.Sign(key, nil)
	start := time.Now()
	for range rounds {
		ed25519.Verify(public, nil, signature)
	}
	return time.Since(start) / rounds
}

func reportPerKey(b *testing.B, parties int) {
	perKey := float64(b.Elapsed()) * float64(parties) / float64(b.N*MaxKeys)
	b.ReportMetric(perKey/1e3, "us/key")
	b.ReportMetric(perKey/float64(verifyTime()), "V/key")
}

// BenchmarkRun reports the arithmetic of all seven parties together.
func BenchmarkRun(b *testing.B) {
	members, run := newMembers(4, 7), newRun(MaxKeys)
	published, m := dealAll(members, run), members[3]
	for b.Loop() {
		m.Publish(run, must(m.Deal(run, [32]byte{})))
		if _, _, err := m.Check(run, published); err != nil {
			b.Fatal(err)
		}
	}
	reportPerKey(b, len(members))
}

// BenchmarkRecover reports one party's work to get its shares from a transcript.
func BenchmarkRecover(b *testing.B) {
	members := newMembers(4, 7)
	rec := certified(b, members, newRun(MaxKeys))
	for b.Loop() {
		must(members[3].Open(must(members[3].Verify(Stored, rec))))
	}
	reportPerKey(b, 1)
}

// BenchmarkProofs compares the batched proof with its rival, a proof for each
// key checked in one random combination. Each party proves once and checks six.
func BenchmarkProofs(b *testing.B) {
	const parties = 7
	secrets, nonces := expand(seal.Key{1}, MaxKeys), expand(seal.Key{2}, MaxKeys)
	constants := make([]curve.Eighth, MaxKeys)
	curve.BaseMult(constants, secrets)
	b.Run("batched", func(b *testing.B) {
		for b.Loop() {
			proof := prove(nil, 1, secrets, constants, nonces[:1])
			for range parties - 1 {
				if err := proof.verify(nil, 1, constants); err != nil {
					b.Fatal(err)
				}
			}
		}
		reportPerKey(b, parties)
	})
	b.Run("each key", func(b *testing.B) {
		for b.Loop() {
			points, z := append(make([]curve.Eighth, MaxKeys), constants...), make([]curve.Scalar, MaxKeys)
			curve.BaseMult(points[:MaxKeys], nonces)
			for i, e := range challengeEach(points) {
				z[i].MultiplyAdd(&e, &secrets[i], &nonces[i])
			}
			for range parties - 1 {
				var base curve.Scalar
				weights := make([]curve.Scalar, 2*MaxKeys)
				curve.Weights(weights[:MaxKeys], [32]byte{})
				for i, e := range challengeEach(points) {
					weights[MaxKeys+i].Multiply(&weights[i], &e)
					base.MultiplyAdd(&weights[i], &z[i], &base)
				}
				if !must(curve.VarTimeCheck(base.Negate(&base), weights, points)) {
					b.Fatal(ErrProof)
				}
			}
		}
		reportPerKey(b, parties)
	})
}

// challengeEach takes every nonce commitment and then every constant term.
func challengeEach(points []curve.Eighth) []curve.Scalar {
	encoded, out := make([]curve.Encoded, len(points)), make([]curve.Scalar, len(points)/2)
	if err := curve.Encode(encoded, points); err != nil {
		panic(err)
	}
	for i := range out {
		digest := sha512.Sum512(append(encoded[i][:], encoded[len(out)+i][:]...))
		out[i] = curve.WideScalar(&digest)
	}
	return out
}
