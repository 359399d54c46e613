// Package bulk is the uses of AES-256 that every signature passes through: GMAC as
// a universal hash and counter mode, which make an SIV mode, and a MAC of digests.
// Where the CPU allows they use its instructions directly, the first two on four
// blocks at once. Elsewhere they are the standard library's, and the bytes are the
// same. All are constant-time wherever that is, and safe for concurrent use.
package bulk

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"io"
)

// Block is a hash, or a counter.
type Block = [aes.BlockSize]byte

// hidden keeps the keys of the struct that embeds it from package fmt.
type hidden struct{}

// Format prints a placeholder, whatever the verb.
func (hidden) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[redacted]") }

// must is for calls that fail only if a constant is wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Hash is AES-256-GMAC under a nonce of zeros. Two inputs of up to n blocks collide
// with a chance of (n+1)/2^128, but only while no sum is known: two sums give away
// the key. So a sum must go through a PRF, and nowhere else.
type Hash struct {
	hidden
	gcm  cipher.AEAD
	wide *wideHash // nil unless the CPU can
}

// NewHash returns the hash with a key that serves nothing else.
func NewHash(key *[32]byte) *Hash {
	block := must(aes.NewCipher(key[:]))
	return &Hash{gcm: must(cipher.NewGCM(block)), wide: newWideHash(block)}
}

var zeroNonce [12]byte

// Sum hashes data.
func (h *Hash) Sum(data []byte) Block {
	if h.wide != nil {
		return h.wide.sum(data)
	}
	room, _ := blocks.Get().(*Block)
	sum := Block(h.gcm.Seal(room[:0], zeroNonce[:], nil, data))
	clear(room[:])
	blocks.Put(room)
	return sum
}

// Stream is AES-256-CTR, with a 128-bit big-endian counter.
type Stream struct {
	hidden
	block cipher.Block
	wide  *wideStream // nil unless the CPU can
}

// NewStream returns the cipher with a key that serves nothing else.
func NewStream(key *[32]byte) *Stream {
	return &Stream{block: must(aes.NewCipher(key[:])), wide: newWideStream(key)}
}

// XOR encrypts or decrypts src into dst, which is src itself or does not overlap it.
func (s *Stream) XOR(dst, src []byte, counter *Block) {
	if dst = dst[:len(src)]; s.wide == nil || !s.wide.xor(dst, src, counter) {
		start := *counter // which escapes, where the caller's need not
		cipher.NewCTR(s.block, start[:]).XORKeyStream(dst, src)
	}
}
