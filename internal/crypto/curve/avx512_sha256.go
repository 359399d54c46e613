//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"crypto/sha256"
	"simd/archsimd"
	"sync"
	"unsafe"
)

// SHA-256 (FIPS 180-4) of sixteen messages at once, one in each lane.

const (
	digestRounds = 64
	// digestBreakEven is how many blocks crypto/sha256 hashes while the lanes hash one each.
	digestBreakEven = 5
)

var wideHashes = archsimd.X86.AVX512()

// halfWords are signed, since only then does the compiler merge logical operations.
type halfWords = archsimd.Int32x16

type digestTable struct {
	round             [digestRounds]halfWords
	initial           [8]halfWords
	shifts            [2]halfWords
	evens, odds, swap halfWords
}

// digestConstants are the high halves of SHA-512's.
var digestConstants = sync.OnceValue(func() *digestTable {
	k, wide := new(digestTable), shaConstants()
	fill := func(v *halfWords, first, step uint64) {
		for lane := range digestLanes {
			(*[digestLanes]uint32)(unsafe.Pointer(v))[lane] = uint32(first + step*uint64(lane))
		}
	}
	for i := range k.round {
		fill(&k.round[i], wordsIn(&wide.round[i])[0]>>32, 0)
	}
	for i := range k.initial {
		fill(&k.initial[i], wordsIn(&wide.initial[i])[0]>>32, 0)
	}
	fill(&k.evens, 0, 2)
	fill(&k.odds, 1, 2)
	fill(&k.shifts[0], 3, 0)
	fill(&k.shifts[1], 10, 0)
	setSwap(&k.swap, 4)
	return k
})

// setSwap makes the shuffle that reverses each word of so many bytes.
func setSwap[V halfWords | integers](v *V, size int) {
	for i := range 64 {
		(*[64]byte)(unsafe.Pointer(v))[i] = byte(i%16 ^ (size - 1))
	}
}

// digestState is pooled so that it is on the heap, and so aligned.
type digestState struct {
	schedule      [16]halfWords
	hash, digests [8]halfWords
}

var digestStates = sync.Pool{New: func() any { return new(digestState) }}

// vectorSum256 hashes what is queued, unless one at a time would be quicker.
func vectorSum256(d *Digester) bool {
	var counts [digestLanes]int // of blocks
	var total, longest int
	var ends uint // has a bit for each count
	for lane := range d.queued {
		counts[lane] = d.blocks(lane)
		total += counts[lane]
		longest = max(longest, counts[lane])
		ends |= 1 << counts[lane]
	}
	if total <= digestBreakEven*longest {
		return false
	}
	s, _ := digestStates.Get().(*digestState)
	defer digestStates.Put(s)
	k := digestConstants()
	s.hash = k.initial
	for block := range longest {
		var blocks [digestLanes]*[1]halfWords
		for lane := range blocks {
			blocks[lane] = (*[1]halfWords)(unsafe.Pointer(&d.inputs[lane][block*sha256.BlockSize]))
		}
		s.setBlock(k, &blocks)
		s.compress(k)
		if ends>>(block+1)&1 == 0 {
			continue
		}
		s.spell(k)
		digests := (*[digestLanes][sha256.Size]byte)(unsafe.Pointer(&s.digests))
		for lane := range d.queued {
			if counts[lane] == block+1 {
				*d.results[lane] = digests[lane]
			}
		}
	}
	*s = digestState{}
	return true
}
