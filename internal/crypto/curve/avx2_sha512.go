//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"crypto/sha512"
	"encoding/binary"
	"simd/archsimd"
	"sync"
	"unsafe"
)

// SHA-512 of four messages at once, for CPUs without AVX-512.

// quadShaBreakEven is as shaBreakEven, for these lanes.
const quadShaBreakEven = 3

var quadHashes = archsimd.X86.AVX2()

type quadShaTable struct {
	round   [shaRounds]quadWords
	counts  [64]quadWords // to shift right by
	initial [8][quadLanes]uint64
}

// quadShaState is pooled so that it is on the heap, and so aligned.
type quadShaState struct {
	schedule [16]quadWords
	hash     [8]quadWords
}

var quadShaStates = sync.Pool{New: func() any { return new(quadShaState) }}

func wordsInQuad(v *quadWords) *[quadLanes]uint64 { return (*[quadLanes]uint64)(unsafe.Pointer(v)) }

var quadShaConstants = sync.OnceValue(newQuadShaTable)

func newQuadShaTable() *quadShaTable {
	k := new(quadShaTable)
	for lane := range quadLanes {
		for i := range k.round {
			wordsInQuad(&k.round[i])[lane] = shaWords().round[i]
		}
		for i := range k.counts {
			wordsInQuad(&k.counts[i])[lane] = uint64(i)
		}
		for i := range k.initial {
			k.initial[i][lane] = shaWords().initial[i]
		}
	}
	return k
}

// quadSum512 hashes up to four inputs.
func quadSum512(digests [][sha512.Size]byte, inputs [][]byte) {
	passes := passesFor(inputs, quadShaBreakEven)
	if passes == 0 {
		sumEach512(digests, inputs)
		return
	}
	s, _ := quadShaStates.Get().(*quadShaState)
	defer quadShaStates.Put(s)
	k := quadShaConstants()
	for i := range s.hash {
		*wordsInQuad(&s.hash[i]) = k.initial[i]
	}
	var whole [quadLanes][]byte
	for lane, input := range inputs {
		whole[lane] = padded(input)
	}
	for pass := range passes {
		at := pass * sha512.BlockSize
		for lane, input := range whole {
			if len(input) > at {
				s.setBlock(lane, (*[sha512.BlockSize]byte)(input[at:]))
			}
		}
		s.compress(k)
		for lane, input := range whole {
			if len(input) == at+sha512.BlockSize {
				s.spell(lane, &digests[lane])
			}
		}
	}
}

func (s *quadShaState) setBlock(lane int, block *[sha512.BlockSize]byte) {
	for i := range s.schedule {
		wordsInQuad(&s.schedule[i])[lane] = binary.BigEndian.Uint64(block[8*i:])
	}
}

func (s *quadShaState) spell(lane int, digest *[sha512.Size]byte) {
	for i := range s.hash {
		binary.BigEndian.PutUint64(digest[8*i:], wordsInQuad(&s.hash[i])[lane])
	}
}
