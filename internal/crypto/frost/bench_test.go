package frost

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"
)

// reportV times op, which makes n signatures' worth of progress, and reports its
// cost for each signature in V: units of one crypto/ed25519.Verify. The two take
// turns, so that a machine whose speed drifts affects both alike.
func reportV(b *testing.B, n int, op func()) {
	b.Helper()
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, sig := ed25519.PublicKey(private[ed25519.SeedSize:]), ed25519.Sign(private, nil)
	var work, verifying time.Duration
	verified := 0
	b.ReportAllocs()
	for b.Loop() {
		start := time.Now()
		op()
		work += time.Since(start)
		for verifying < work/4 {
			start = time.Now()
			for range 100 {
				ed25519.Verify(public, nil, sig)
			}
			verifying, verified = verifying+time.Since(start), verified+100
		}
	}
	each, v := work.Seconds()/float64(b.N*n), verifying.Seconds()/float64(verified)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(each*1e6, "us/sig")
	b.ReportMetric(each/v, "V/sig")
}

// signAll makes signer s's share of every signature.
func (x *batch) signAll(round *Round, s int, pairs []Nonce, shares []Share) {
	x.nonces[s].Pairs(pairs, 0)
	for i := range pairs {
		shares[i*len(x.signers)+s] = round.Sign(i, x.signers[s], &x.keys[i].shares[x.signers[s]], &pairs[i])
	}
}

// BenchmarkSignature is all the cryptography of a cluster's signatures: four
// signers' commitments, made in blocks, and one batch after another signed with them.
func BenchmarkSignature(b *testing.B) {
	for _, binding := range bindings {
		for _, n := range []int{1, 4, 20, 40, 300} {
			b.Run(fmt.Sprintf("%v/batch=%d", binding, n), func(b *testing.B) {
				x := newBatch(binding, lane, n)
				block, stock := make([]Commitment, 1024), 0
				shares := make([]Share, n*len(lane))
				orders := x.orders()
				replies := x.replies()
				pairs := make([]Nonce, n)
				reportV(b, n, func() {
					for stock -= n * len(lane); stock < 0; stock += len(block) {
						x.nonces[0].Commit(block)
					}
					must(binding.Combine(x.bySigner))
					forecast := binding.Forecast(lane, orders)
					for s := range lane {
						round := must(binding.Prepare(lane, x.reqs))
						x.signAll(round, s, pairs, shares)
					}
					for i := range replies {
						replies[i].Shares = shares[i*len(lane):][:len(lane)]
					}
					if !forecast.Finish(replies, [32]byte{})[0].Valid {
						b.Fatal("invalid signature")
					}
				})
			})
		}
	}
}

// BenchmarkStep is one process's part in a FROST3 signature.
func BenchmarkStep(b *testing.B) {
	const n = 40
	x := newBatch(FROST3, lane, n)
	block, cands := make([]Commitment, 1024), x.candidates()
	pairs, shares := make([]Nonce, n), make([]Share, n*len(lane))
	round := must(FROST3.Prepare(lane, x.reqs))
	b.Run("Commit", func(b *testing.B) { reportV(b, len(block), func() { x.nonces[0].Commit(block) }) })
	b.Run("Combine", func(b *testing.B) { reportV(b, n, func() { must(FROST3.Combine(x.bySigner)) }) })
	b.Run("Prepare", func(b *testing.B) { reportV(b, n, func() { must(FROST3.Prepare(lane, x.reqs)) }) })
	b.Run("Sign", func(b *testing.B) { reportV(b, n, func() { x.signAll(round, 0, pairs, shares) }) })
	b.Run("Finish", func(b *testing.B) { reportV(b, n, func() { FROST3.Finish(cands, [32]byte{}) }) })
	for i := range x.reqs {
		x.keys[i], x.reqs[i].Key = x.keys[0], x.keys[0].id
	}
	cands = x.candidates()
	b.Run("FinishOneKey", func(b *testing.B) { reportV(b, n, func() { FROST3.Finish(cands, [32]byte{}) }) })
}
