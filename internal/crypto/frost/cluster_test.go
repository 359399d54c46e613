package frost

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

var bindings = []Binding{RFC9591, FROST3, BIP445}

func eachBinding(t *testing.T, test func(*testing.T, Binding)) {
	t.Helper()
	eachOf(t, bindings, test)
}

func eachOf(t *testing.T, some []Binding, test func(*testing.T, Binding)) {
	t.Helper()
	for _, b := range some {
		t.Run(b.String(), func(t *testing.T) { test(t, b) })
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func randomScalar(c ec.Curve, rng *rand.ChaCha8) ec.Scalar {
	var wide [64]byte
	must(rng.Read(wide[:]))
	if c == ec.Secp256k1 {
		return c.Uniform((*[32]byte)(wide[:]))
	}
	return ec.Scalar(curve.WideScalar(&wide))
}

func baseMult(s curve.Scalar) curve.Eighth { return baseMultOn(ec.Ed25519, ec.Scalar(s)) }

func baseMultOn(c ec.Curve, s ec.Scalar) curve.Eighth {
	var out [1]curve.Eighth
	c.BaseMult(out[:], []ec.Scalar{s})
	return out[0]
}

func encode(p curve.Eighth) curve.Encoded { return encodeOn(ec.Ed25519, p) }

func encodeOn(c ec.Curve, p curve.Eighth) curve.Encoded {
	var out [1]curve.Encoded
	return must(&out, c.Encode(out[:], []curve.Eighth{p}))[0]
}

// accepted asks crypto/ed25519, or the verifier that BIP 340's vectors test.
func (b Binding) accepted(key curve.Encoded, message []byte, signature Signature) bool {
	if b == BIP445 {
		return b.Verify(key, "", message, signature)
	}
	return ed25519.Verify(key[:], message, signature[:])
}

// dealtKey is a 4-of-7 key from a trusted dealer. Index 0 is the whole key.
type dealtKey struct {
	id     curve.Encoded
	shares [8]KeyShare
	points [8]curve.Eighth
}

func deal(c ec.Curve, rng *rand.ChaCha8) *dealtKey {
	var k dealtKey
	var values [8]ec.Scalar
	for range 4 {
		coefficient := randomScalar(c, rng)
		for id := range values {
			c.MultiplyAdd(&values[id], &values[id], new(c.ScalarOf(uint32(id))), &coefficient)
		}
	}
	if c.BaseMult(k.points[:], values[:]); c.Odd(&k.points[0]) {
		return deal(c, rng)
	}
	for id := range values {
		k.shares[id] = NewKeyShare(c.Bytes(&values[id]))
	}
	k.id = encodeOn(c, k.points[0])
	return &k
}

// batch is n requests, each for its own key, ready for Prepare.
type batch struct {
	binding  Binding
	signers  []uint8
	keys     []*dealtKey
	nonces   []*Nonces
	bySigner [][]Commitment
	reqs     []Request
}

func newBatch(b Binding, signers []uint8, n int) *batch {
	rng := rand.NewChaCha8([32]byte{byte(n)})
	x := &batch{binding: b, signers: signers}
	for _, signer := range signers {
		var seed Seed
		must(rng.Read(seed[:]))
		block, commitments := b.NewNonces(&seed, []byte{signer}), make([]Commitment, n)
		block.Commit(commitments)
		x.nonces, x.bySigner = append(x.nonces, block), append(x.bySigner, commitments)
	}
	combined, width := must(b.Combine(x.bySigner)), b.Width(len(signers))
	for i := range n {
		key, message := deal(b.Curve(), rng), fmt.Appendf(nil, "%032d", i)
		x.keys = append(x.keys, key)
		x.reqs = append(x.reqs, Request{Key: key.id, Message: message, MessageHash: sha256.Sum256(message), Commitments: combined[i*width:][:width]})
	}
	return x
}

func (x *batch) share(round *Round, i, s int) Share {
	nonce := x.nonces[s].Pair(i)
	return round.Sign(i, x.signers[s], &x.keys[i].shares[x.signers[s]], &nonce)
}

func (x *batch) shares(round *Round, i int) []Share {
	shares := make([]Share, len(x.signers))
	for s := range shares {
		shares[s] = x.share(round, i, s)
	}
	return shares
}

func (x *batch) candidates() []Candidate {
	round := must(x.binding.Prepare(x.signers, x.reqs))
	cands := make([]Candidate, len(x.reqs))
	for i, req := range x.reqs {
		z, _ := x.binding.Sum(x.shares(round, i))
		_, r := round.GroupCommitment(i)
		cands[i] = Candidate{Key: req.Key, KeyPoint: x.keys[i].points[0], R: r, Z: z, Message: req.Message}
	}
	return cands
}
