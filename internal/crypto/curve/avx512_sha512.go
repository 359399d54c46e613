//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"simd/archsimd"
	"sync"
	"unsafe"
)

// SHA-512 (FIPS 180-4) of eight messages at once, one in each lane.

const (
	shaRounds = 80
	// shaBreakEven is how many blocks crypto/sha512 hashes while the lanes hash one each.
	shaBreakEven = 3
)

type shaTable struct {
	round      [shaRounds]integers
	initial    [8]integers
	six, seven integers
}

func wordsIn(v *integers) *[maxLanes]uint64 { return (*[maxLanes]uint64)(unsafe.Pointer(v)) }

// shaConstants follows their definition: roots of the first primes.
var shaConstants = sync.OnceValue(func() *shaTable {
	k := new(shaTable)
	put(&k.six, int64(6))
	put(&k.seven, int64(7))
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
	schedule [shaRounds]integers
	hash     [8]integers
}

var shaStates = sync.Pool{New: func() any { return new(shaState) }}

// paddedBlocks counts a message's blocks, with its end mark and 16-byte length.
func paddedBlocks(input []byte) int { return (len(input)+16)/sha512.BlockSize + 1 }

// vectorSum512 hashes the inputs, unless one at a time would be quicker.
func vectorSum512(digests *[maxLanes][sha512.Size]byte, inputs [][]byte) bool {
	total, longest := 0, 0
	for _, input := range inputs {
		total, longest = total+paddedBlocks(input), max(longest, paddedBlocks(input))
	}
	if !wideHashes || total <= shaBreakEven*longest {
		return false
	}
	s, _ := shaStates.Get().(*shaState)
	defer shaStates.Put(s)
	k := shaConstants()
	s.hash = k.initial
	for block := range longest {
		for lane, input := range inputs {
			s.setBlock(lane, input, block)
		}
		s.compress(k)
		for lane, input := range inputs {
			if block == paddedBlocks(input)-1 {
				for i := range s.hash {
					binary.BigEndian.PutUint64(digests[lane][8*i:], wordsIn(&s.hash[i])[lane])
				}
			}
		}
	}
	return true
}

// setBlock starts a lane's schedule with one block of its padded input.
func (s *shaState) setBlock(lane int, input []byte, index int) {
	var block [sha512.BlockSize]byte
	if start := index * len(block); start <= len(input) {
		if n := copy(block[:], input[start:]); n < len(block) {
			block[n] = 0x80
		}
	}
	lane &= maxLanes - 1
	for i := range 16 {
		wordsIn(&s.schedule[i])[lane] = binary.BigEndian.Uint64(block[8*i:])
	}
	if index == paddedBlocks(input)-1 {
		wordsIn(&s.schedule[15])[lane] = 8 * uint64(len(input))
	}
}

// compress works as [digestState.compress] does.
//
//go:norace
func (s *shaState) compress(k *shaTable) {
	w, v := &s.schedule, &s.hash
	a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
	for i := range shaRounds {
		t1 := h.Add(w[i]).Add(k.round[i]).Add(f.Xor(g).And(e).Xor(g))
		t1 = t1.Add(e.RotateAllRight(14).Xor(e.RotateAllRight(18)).Xor(e.RotateAllRight(41)))
		t2 := a.RotateAllRight(28).Xor(a.RotateAllRight(34)).Xor(a.RotateAllRight(39))
		t2 = t2.Add(a.Or(b).And(c).Or(a.And(b)))
		a, b, c, d, e, f, g, h = t1.Add(t2), a, b, c, d.Add(t1), e, f, g
		if i < shaRounds-16 {
			x, y := w[i+1], w[i+14]
			x = x.RotateAllRight(1).Xor(x.RotateAllRight(8)).Xor(x.AsUint64x8().ShiftRight(k.seven.AsUint64x8()).AsInt64x8())
			y = y.RotateAllRight(19).Xor(y.RotateAllRight(61)).Xor(y.AsUint64x8().ShiftRight(k.six.AsUint64x8()).AsInt64x8())
			w[i+16] = x.Add(w[i]).Add(w[i+9]).Add(y)
		}
	}
	v[0], v[1], v[2], v[3] = v[0].Add(a), v[1].Add(b), v[2].Add(c), v[3].Add(d)
	v[4], v[5], v[6], v[7] = v[4].Add(e), v[5].Add(f), v[6].Add(g), v[7].Add(h)
	archsimd.ClearAVXUpperBits()
}
