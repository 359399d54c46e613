//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"crypto/sha512"
	"sync"
	"unsafe"
)

// SHA-512 (FIPS 180-4) of eight messages at once, one in each lane.

// shaBreakEven is how many blocks crypto/sha512 hashes while the lanes hash one each.
const shaBreakEven = 2

type shaTable struct {
	round             [shaRounds]integers
	initial           [8]integers
	shifts            [2]integers
	evens, odds, swap integers
}

func wordsIn(v *integers) *[maxLanes]uint64 { return (*[maxLanes]uint64)(unsafe.Pointer(v)) }

var shaConstants = sync.OnceValue(func() *shaTable {
	k := new(shaTable)
	put(&k.shifts[0], int64(7))
	put(&k.shifts[1], int64(6))
	*wordsIn(&k.evens) = evens
	*wordsIn(&k.odds) = odds
	setSwap(&k.swap, 8)
	for i, word := range shaWords().round {
		put(&k.round[i], int64(word))
	}
	for i, word := range shaWords().initial {
		put(&k.initial[i], int64(word))
	}
	return k
})

// shaState is pooled so that it is on the heap, and so aligned.
type shaState struct {
	schedule      [16]integers
	hash, digests [8]integers
	idle          [2]integers // the block of a lane that has none
}

var shaStates = sync.Pool{New: func() any { return new(shaState) }}

func wideSum512(digests [][sha512.Size]byte, inputs [][]byte) {
	longest := passesFor(inputs, shaBreakEven)
	if longest == 0 {
		sumEach512(digests, inputs)
		return
	}
	s, _ := shaStates.Get().(*shaState)
	defer shaStates.Put(s)
	k := shaConstants()
	s.hash = k.initial
	var whole [maxLanes][]byte
	for lane, input := range inputs {
		whole[lane] = padded(input)
	}
	for block := range longest {
		var blocks [maxLanes]*[2]integers
		for lane, input := range whole {
			if blocks[lane] = &s.idle; len(input) > block*sha512.BlockSize {
				blocks[lane] = (*[2]integers)(unsafe.Pointer(&input[block*sha512.BlockSize]))
			}
		}
		s.setBlock(k, &blocks)
		s.compress(k)
		spelt := false
		for lane, input := range whole {
			if len(input) != (block+1)*sha512.BlockSize {
				continue
			}
			if !spelt {
				s.spell(k)
				spelt = true
			}
			digests[lane] = *(*[sha512.Size]byte)(unsafe.Pointer(&s.digests[lane]))
		}
	}
}
