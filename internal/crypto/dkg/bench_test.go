package dkg

import (
	"crypto/ed25519"
	"testing"
	"time"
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
