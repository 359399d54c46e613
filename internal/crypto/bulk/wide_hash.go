//go:build goexperiment.simd && amd64 && !go1.27

package bulk

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"simd/archsimd"
)

// GHASH is POLYVAL on reversed blocks, with its key reversed and multiplied by x
// (RFC 8452, appendix A). The state is four blocks, of which only the sum counts.
type wideHash struct {
	powers                  chunk // of the key, from the 16th down
	stride                  quad  // the 16th, four times
	reversal, swap, modulus quad
	mask                    Block
}

const modulusHigh = 0xc2 << 56 // x^127 + x^126 + x^121, in the high word

func newWideHash(block cipher.Block) *wideHash {
	if !canWiden {
		return nil
	}
	h := &wideHash{mask: Block{15: 1}}
	block.Encrypt(h.mask[:], h.mask[:])
	setReversal(&h.reversal)
	spread(&h.swap, 0x0f0e0d0c0b0a0908, 0x0706050403020100)
	spread(&h.modulus, modulusHigh, 0)

	var key Block
	block.Encrypt(key[:], key[:])
	high, low := binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:])
	over := -(high >> 63)
	spread(&h.stride, low<<1^over&1, (high<<1|low>>63)^over&modulusHigh)
	power, nothing := *wordsOf(&h.stride), chunksOf(make([]byte, chunkBytes))
	for i := chunkBlocks - 1; ; i-- {
		if wordsOf(&h.powers[i/4])[i%4] = power[0]; i == 0 {
			break
		}
		h.absorb(&power, nothing) // multiplies by the stride
	}
	*wordsOf(&h.stride) = power
	clear(key[:])
	return h
}

// absorb multiplies the state by the stride and adds the blocks times their powers, for each chunk.
//
//go:norace
func (h *wideHash) absorb(state *words, chunks []chunk) {
	s := *state.quad()
	for i := range chunks {
		c, k := &chunks[i], h.stride
		low, high := s.CarrylessMultiplyGrouped(0, 0, k), s.CarrylessMultiplyGrouped(1, 1, k)
		middle := s.CarrylessMultiplyGrouped(0, 1, k).Xor(s.CarrylessMultiplyGrouped(1, 0, k))
		for j := range len(c) {
			x, k := shuffle(c[j], h.reversal), h.powers[j]
			low, high = low.Xor(x.CarrylessMultiplyGrouped(0, 0, k)), high.Xor(x.CarrylessMultiplyGrouped(1, 1, k))
			middle = middle.Xor(x.CarrylessMultiplyGrouped(0, 1, k).Xor(x.CarrylessMultiplyGrouped(1, 0, k)))
		}
		middle = middle.Xor(shuffle(low, h.swap)).Xor(low.CarrylessMultiplyGrouped(0, 0, h.modulus))
		s = high.Xor(shuffle(middle, h.swap)).Xor(middle.CarrylessMultiplyGrouped(0, 0, h.modulus))
	}
	*state.quad() = s
	archsimd.ClearAVXUpperBits()
}

// fold adds the state to a block in GHASH's byte order, and empties it.
func fold(dst *Block, state *words) {
	high, low := binary.BigEndian.Uint64(dst[:]), binary.BigEndian.Uint64(dst[8:])
	for _, w := range state {
		low, high = low^w[0], high^w[1]
	}
	binary.BigEndian.PutUint64(dst[:], high)
	binary.BigEndian.PutUint64(dst[8:], low)
	*state = words{}
}

func (h *wideHash) sum(data []byte) Block {
	state := new(words)
	h.absorb(state, chunksOf(data))

	// The rest and the length go at the end of a chunk or two: leading zeros change nothing.
	var last [2 * chunkBytes]byte
	rest := data[len(data)/chunkBytes*chunkBytes:]
	start := len(last) - aes.BlockSize - (len(rest)+aes.BlockSize-1)/aes.BlockSize*aes.BlockSize
	copy(last[start:], rest)
	binary.BigEndian.PutUint64(last[len(last)-aes.BlockSize:], 8*uint64(len(data)))
	fold((*Block)(last[start:]), state)
	h.absorb(state, chunksOf(last[start/chunkBytes*chunkBytes:]))

	sum := h.mask
	fold(&sum, state)
	return sum
}
