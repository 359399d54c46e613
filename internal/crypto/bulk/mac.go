package bulk

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"sync"
)

// MAC is the AES-256 CBC-MAC of exactly two blocks, which is a PRF.
type MAC struct {
	hidden
	block  cipher.Block // nil if there is direct
	direct *directMAC
}

// NewMAC returns the function with a key that serves nothing else.
func NewMAC(key *[32]byte) *MAC {
	if direct := newDirectMAC(key); direct != nil {
		return &MAC{direct: direct}
	}
	return &MAC{block: must(aes.NewCipher(key[:]))}
}

// blocks spares an allocation: what is passed to an interface of package cipher escapes.
var blocks = sync.Pool{New: func() any { return new(Block) }}

// Sum authenticates data.
func (m *MAC) Sum(data *[2 * aes.BlockSize]byte) (sum Block) {
	if m.direct != nil {
		m.direct.sum(&sum, data)
		return sum
	}
	state, _ := blocks.Get().(*Block)
	*state = Block(data[:])
	m.block.Encrypt(state[:], state[:])
	subtle.XORBytes(state[:], state[:], data[aes.BlockSize:])
	m.block.Encrypt(state[:], state[:])
	sum = *state
	blocks.Put(state)
	return sum
}
