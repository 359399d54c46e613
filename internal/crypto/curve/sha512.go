//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"sync"
)

// What SHA-512 (FIPS 180-4) needs in vectors of any width.

const shaRounds = 80

type shaNumbers struct {
	round   [shaRounds]uint64
	initial [8]uint64
}

// shaWords follows their definition: roots of the first primes.
var shaWords = sync.OnceValue(func() *shaNumbers {
	k := new(shaNumbers)
	for n, i := int64(2), 0; i < shaRounds; n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		k.round[i] = rootFraction(n, 3)
		if i < len(k.initial) {
			k.initial[i] = rootFraction(n, 2)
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

// paddedBlocks counts a message's blocks, with its end mark and 16-byte length.
func paddedBlocks(input []byte) int { return (len(input)+16)/sha512.BlockSize + 1 }

// sum512 hashes up to eight inputs in the quickest way. Each has room for its padding.
func sum512(digests [][sha512.Size]byte, inputs [][]byte) {
	switch {
	case wideHashes:
		wideSum512(digests, inputs)
	case quadHashes:
		for some := range (span{0, len(inputs)}).pieces(quadLanes) {
			quadSum512(digests[some.lo:], inputs[some.lo:some.hi])
		}
	default:
		sumEach512(digests, inputs)
	}
}

// passesFor is the blocks of the longest input, or zero if one input at a time would be quicker.
func passesFor(inputs [][]byte, breakEven int) (longest int) {
	total := 0
	for _, input := range inputs {
		total += paddedBlocks(input)
		longest = max(longest, paddedBlocks(input))
	}
	if total < breakEven*longest {
		return 0
	}
	return longest
}

// padded adds the end mark and the length, in the input's spare room.
func padded(input []byte) []byte {
	out := input[:paddedBlocks(input)*sha512.BlockSize]
	clear(out[len(input):])
	out[len(input)] = 0x80
	binary.BigEndian.PutUint64(out[len(out)-8:], 8*uint64(len(input)))
	return out
}
