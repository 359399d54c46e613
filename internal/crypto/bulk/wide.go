//go:build goexperiment.simd && amd64 && !go1.27

package bulk

import (
	"crypto/aes"
	"simd/archsimd"
	"unsafe"
)

// As in package curve, a function with vector instructions has no others that use
// those registers, and ends by clearing their upper halves.

var canWiden = archsimd.X86.AVX512() && archsimd.X86.AVX512VAES() && archsimd.X86.AVX512VPCLMULQDQ()

const (
	vectorBytes = 64
	chunkBytes  = 4 * vectorBytes
	chunkBlocks = chunkBytes / aes.BlockSize
)

// quad is four blocks, each a little-endian number of two words.
type quad = archsimd.Uint64x8

// chunk is what one pass of a loop takes.
type chunk [4]quad

func chunksOf(b []byte) []chunk {
	if len(b) < chunkBytes {
		return nil
	}
	return unsafe.Slice((*chunk)(unsafe.Pointer(unsafe.SliceData(b))), len(b)/chunkBytes)
}

// words is a quad for ordinary code, which must not copy or zero the vector type.
type words [4][2]uint64

func wordsOf(q *quad) *words { return (*words)(unsafe.Pointer(q)) }
func (w *words) quad() *quad { return (*quad)(unsafe.Pointer(w)) }

func spread(q *quad, low, high uint64) {
	*wordsOf(q) = words{{low, high}, {low, high}, {low, high}, {low, high}}
}

// setReversal makes the shuffle that reverses each block's bytes.
func setReversal(q *quad) { spread(q, 0x08090a0b0c0d0e0f, 0x0001020304050607) }

func shuffle(q, by quad) quad {
	return q.AsUint8x64().PermuteOrZeroGrouped(by.AsInt8x64()).AsUint64x8()
}
