//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"sync"
	"unsafe"
)

// SHA-512 (FIPS 180-4) of eight messages at once, one in each lane.

const (
	shaRounds = 80
	// shaBreakEven is how many blocks crypto/sha512 hashes while the lanes hash one each.
	shaBreakEven = 2
)

type shaTable struct {
	round             [shaRounds]integers
	initial           [8]integers
	shifts            [2]integers
	evens, odds, swap integers
}

func wordsIn(v *integers) *[maxLanes]uint64 { return (*[maxLanes]uint64)(unsafe.Pointer(v)) }

// shaConstants follows their definition: roots of the first primes.
var shaConstants = sync.OnceValue(func() *shaTable {
	k := new(shaTable)
	put(&k.shifts[0], int64(7))
	put(&k.shifts[1], int64(6))
	*wordsIn(&k.evens) = evens
	*wordsIn(&k.odds) = odds
	setSwap(&k.swap, 8)
	for n, i := int64(2), 0; i < shaRounds; n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		put(&k.round[i], int64(rootFraction(n, 3)))
		if i < len(k.initial) {
			put(&k.initial[i], int64(rootFraction(n, 2)))
		}
		i++
	}
	return k
})

// rootFraction returns the first 64 bits of the fractional part of a root of n < 512.
func rootFraction(n int64, degree uint) uint64 {
	limit := new(big.Int).Lsh(big.NewInt(n), 64*degree)
	var root, power big.Int
	for bit := 68; bit >= 0; bit-- {
		if power.Exp(root.SetBit(&root, bit, 1), big.NewInt(int64(degree)), nil).Cmp(limit) > 0 {
			root.SetBit(&root, bit, 0)
		}
	}
	return binary.BigEndian.Uint64(root.FillBytes(make([]byte, 16))[8:])
}

// shaState is pooled so that it is on the heap, and so aligned.
type shaState struct {
	schedule      [16]integers
	hash, digests [8]integers
	idle          [2]integers // the block of a lane that has none
}

var shaStates = sync.Pool{New: func() any { return new(shaState) }}

// paddedBlocks counts a message's blocks, with its end mark and 16-byte length.
func paddedBlocks(input []byte) int { return (len(input)+16)/sha512.BlockSize + 1 }

// vectorSum512 hashes the inputs, unless one at a time would be quicker. Each has room for its padding.
func vectorSum512(digests *[maxLanes][sha512.Size]byte, inputs [][]byte) bool {
	total, longest := 0, 0
	for _, input := range inputs {
		total, longest = total+paddedBlocks(input), max(longest, paddedBlocks(input))
	}
	if !wideHashes || total < shaBreakEven*max(longest, 1) {
		return false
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
	return true
}

// padded adds the end mark and the length, in the input's spare room.
func padded(input []byte) []byte {
	out := input[:paddedBlocks(input)*sha512.BlockSize]
	clear(out[len(input):])
	out[len(input)] = 0x80
	binary.BigEndian.PutUint64(out[len(out)-8:], 8*uint64(len(input)))
	return out
}
