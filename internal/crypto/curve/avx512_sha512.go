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
	idle     [2]words // the block of a lane that has none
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
	if !wideHashes || total <= shaBreakEven*longest {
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
		var blocks [maxLanes]*[2]words
		for lane, input := range whole {
			if blocks[lane] = &s.idle; len(input) > block*sha512.BlockSize {
				blocks[lane] = (*[2]words)(unsafe.Pointer(&input[block*sha512.BlockSize]))
			}
		}
		s.setBlock(digestConstants(), &blocks)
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

// padded adds the end mark and the length, in the input's spare room.
func padded(input []byte) []byte {
	out := input[:paddedBlocks(input)*sha512.BlockSize]
	clear(out[len(input):])
	out[len(input)] = 0x80
	binary.BigEndian.PutUint64(out[len(out)-8:], 8*uint64(len(input)))
	return out
}

// setBlock starts the schedule with a block for each lane.
//
//go:norace
func (s *shaState) setBlock(k *digestTable, blocks *[maxLanes]*[2]words) {
	even, odd := getWords(&evens), getWords(&odds)
	deal := func(a, b words) (words, words) { return a.ConcatPermute(b, even), a.ConcatPermute(b, odd) }
	swap := func(w words) integers { return k.swapBytes(w.AsInt32x16()).AsInt64x8().RotateAllRight(32) }
	for half := range 2 {
		a0, a4 := deal(blocks[0][half], blocks[1][half])
		a1, a5 := deal(blocks[2][half], blocks[3][half])
		a2, a6 := deal(blocks[4][half], blocks[5][half])
		a3, a7 := deal(blocks[6][half], blocks[7][half])
		b0, b4 := deal(a0, a1)
		b1, b5 := deal(a2, a3)
		b2, b6 := deal(a4, a5)
		b3, b7 := deal(a6, a7)
		c0, c4 := deal(b0, b1)
		c1, c5 := deal(b2, b3)
		c2, c6 := deal(b4, b5)
		c3, c7 := deal(b6, b7)
		out := (*[8]integers)(s.schedule[8*half:])
		out[0], out[1], out[2], out[3] = swap(c0), swap(c1), swap(c2), swap(c3)
		out[4], out[5], out[6], out[7] = swap(c4), swap(c5), swap(c6), swap(c7)
	}
	archsimd.ClearAVXUpperBits()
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
