package frost

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math"

	"keelway.example/oncesig/internal/crypto/ec"
)

const redactedText = "[redacted]"

// redacted keeps the struct that embeds it out of logs.
type redacted struct{}

// Format prints a placeholder, whatever the verb.
func (redacted) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, redactedText) }

// LogValue returns a placeholder.
func (redacted) LogValue() slog.Value { return slog.StringValue(redactedText) }

// KeyShare is one party's share of one signing key. It holds no pointer, and is stored alike for either curve.
type KeyShare struct {
	redacted
	s [32]byte
}

// NewKeyShare copies a scalar, as [ec.Curve.Bytes] writes it.
func NewKeyShare(s [32]byte) KeyShare { return KeyShare{s: s} }

// Bytes returns the secret, for sealing it.
func (k *KeyShare) Bytes() [32]byte { return k.s }

// Scalar returns the secret, for arithmetic.
func (k *KeyShare) Scalar(c ec.Curve) (s ec.Scalar) {
	c.SetBytes(&s, &k.s) // it fails only for a damaged share, which has lost its [Bond]
	return s
}

// Seed is the secret from which a block of nonces is derived.
type Seed [32]byte

// Format prints a placeholder, whatever the verb.
func (Seed) Format(f fmt.State, verb rune) { redacted{}.Format(f, verb) }

// LogValue returns a placeholder.
func (Seed) LogValue() slog.Value { return redacted{}.LogValue() }

// Nonce is a pair of secret scalars that may yield one share.
type Nonce struct {
	redacted
	d, e ec.Scalar
	live bool
}

// Wipe erases the pair. Signing with it then panics.
func (n *Nonce) Wipe() { *n = Nonce{} }

// Nonces is a block of nonce pairs, each a function of the block's seed and
// serial and of its own offset.
type Nonces struct {
	redacted
	key   [32]byte
	curve ec.Curve
	live  bool
}

// NewNonces returns the block with the given seed and serial.
func (b Binding) NewNonces(seed *Seed, serial []byte) *Nonces {
	const label = "oncesig nonces v1"
	digest := sha256.Sum256(serial)
	var in [len(label) + len(seed) + len(digest)]byte
	copy(in[:], label)
	copy(in[len(label):], seed[:])
	copy(in[len(label)+len(seed):], digest[:])
	n := &Nonces{key: sha256.Sum256(in[:]), curve: b.Curve(), live: true}
	clear(in[:])
	return n
}

// Pair derives the pair at offset. It panics if the block has been wiped,
// since a share under a guessable nonce gives away the key share.
func (n *Nonces) Pair(offset int) Nonce {
	var in nonceInput
	var raw [2][32]byte
	for half := range raw {
		raw[half] = sha256.Sum256(in.set(n, offset, half))
	}
	pair := n.newNonce(raw[:])
	clear(in[:])
	clear(raw[:])
	return pair
}

// Pairs fills out with the pairs from offset first on, in about half the time
// that [Nonces.Pair] takes for each. The caller wipes those it does not sign with.
func (n *Nonces) Pairs(out []Nonce, first int) {
	work := getScratch()
	defer work.release()
	secrets := n.derive(work, first, len(out))
	for i := range out {
		out[i] = n.newNonce(secrets[2*i:])
	}
	clear(secrets)
}

func (n *Nonces) newNonce(raw [][32]byte) Nonce {
	return Nonce{d: n.curve.Uniform(&raw[0]), e: n.curve.Uniform(&raw[1]), live: true}
}

// nonceInput is hashed to give one half of a pair. That is a PRF: one SHA-256
// compression of the key and a fixed-length input.
type nonceInput [37]byte

func (in *nonceInput) set(n *Nonces, offset, half int) []byte {
	if !n.live || offset < 0 || int64(offset) > math.MaxUint32 {
		panic(fmt.Sprintf("frost: nonce %d asked of a block with live=%t", offset, n.live))
	}
	copy(in[:], n.key[:])
	binary.LittleEndian.PutUint32(in[32:], uint32(offset))
	in[36] = "de"[half]
	return in[:]
}

// derive returns both halves of each pair in turn, for the caller to erase.
func (n *Nonces) derive(work *scratch, first, count int) [][32]byte {
	var in nonceInput
	secrets := resize(&work.secrets, 2*count)
	for i := range secrets {
		work.digester.Add(&secrets[i], in.set(n, first+i/2, i%2))
	}
	work.digester.Flush()
	clear(in[:])
	return secrets
}

// Commit fills out with the commitments to the pairs at offsets 0 to len(out)-1.
func (n *Nonces) Commit(out []Commitment) {
	work := getScratch()
	defer work.release()
	points := resize(&work.points, 2*len(out))
	n.curve.BaseMultUniform(points, n.derive(work, 0, len(out)))
	setCommitments(out, points)
}

// Wipe erases the block.
func (n *Nonces) Wipe() { *n = Nonces{} }
