//go:build goexperiment.simd && amd64 && !go1.28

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
	digestBreakEven = 4
)

var wideHashes = archsimd.X86.AVX512()

// halfWords are signed, since only then does the compiler merge logical operations.
type halfWords = archsimd.Int32x16

type digestTable struct {
	round                             [digestRounds]halfWords
	initial                           [8]halfWords
	evens, odds, three, ten, oddBytes halfWords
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
	fill(&k.three, 3, 0)
	fill(&k.ten, 10, 0)
	fill(&k.oddBytes, 0xff00ff00, 0)
	return k
})

// digestState is pooled so that it is on the heap, and so aligned.
type digestState struct {
	schedule [digestRounds]halfWords
	spare    [16]halfWords
	hash     [8]halfWords
}

var digestStates = sync.Pool{New: func() any { return new(digestState) }}

// vectorSum256 hashes what is queued, unless one at a time would be quicker.
func vectorSum256(d *Digester) bool {
	total, longest := 0, 0
	var ends uint // has a bit for each number of blocks
	for lane := range d.queued {
		total, longest, ends = total+d.blocks(lane), max(longest, d.blocks(lane)), ends|1<<d.blocks(lane)
	}
	if total <= digestBreakEven*longest {
		return false
	}
	s, _ := digestStates.Get().(*digestState)
	defer digestStates.Put(s)
	k := digestConstants()
	s.hash = k.initial
	for block := range longest {
		s.setBlock(k, d, block)
		s.compress(k)
		if ends>>(block+1)&1 == 0 {
			continue
		}
		digests := s.digests(k)
		for lane := range d.queued {
			if d.blocks(lane) == block+1 {
				*d.results[lane] = digests[lane]
			}
		}
	}
	*s = digestState{}
	return true
}

// deal puts the even words of src before the odd ones. Four rounds take the words
// of each lane to the lanes of each word.
//
//go:norace
func (k *digestTable) deal(dst, src []halfWords) {
	even, odd, half := k.evens.AsUint32x16(), k.odds.AsUint32x16(), len(src)/2
	for i := range half {
		a, b := src[2*i], src[2*i+1]
		dst[i], dst[half+i] = a.ConcatPermute(b, even), a.ConcatPermute(b, odd)
	}
}

//go:norace
func (k *digestTable) swapBytes(x halfWords) halfWords {
	// Unsigned, since a merged operation on a constant in memory does not compile.
	left, right := x.RotateAllRight(24).AsUint32x16(), x.RotateAllRight(8).AsUint32x16()
	return left.Xor(right).And(k.oddBytes.AsUint32x16()).Xor(left).AsInt32x16()
}

// setBlock starts the schedule with one block of every lane.
//
//go:norace
func (s *digestState) setBlock(k *digestTable, d *Digester, block int) {
	words, spare := s.schedule[:16], s.spare[:]
	for lane := range words {
		words[lane] = k.swapBytes(*(*halfWords)(unsafe.Pointer(&d.inputs[lane][block*sha256.BlockSize])))
	}
	k.deal(spare, words)
	k.deal(words, spare)
	k.deal(spare, words)
	k.deal(words, spare)
	archsimd.ClearAVXUpperBits()
}

// digests returns the hash of each lane as it stands.
//
//go:norace
func (s *digestState) digests(k *digestTable) *[digestLanes][sha256.Size]byte {
	words, spare := s.spare[:8], s.spare[8:]
	for i := range words {
		words[i] = k.swapBytes(s.hash[i])
	}
	k.deal(spare, words)
	k.deal(words, spare)
	k.deal(spare, words)
	k.deal(words, spare)
	archsimd.ClearAVXUpperBits()
	return (*[digestLanes][sha256.Size]byte)(unsafe.Pointer(&s.spare))
}

// compress extends the schedule within the rounds, which would otherwise spend
// most of their time waiting on one another.
//
//go:norace
func (s *digestState) compress(k *digestTable) {
	w, v := &s.schedule, &s.hash
	a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
	for i := range digestRounds {
		t1 := h.Add(w[i]).Add(k.round[i]).Add(f.Xor(g).And(e).Xor(g))
		t1 = t1.Add(e.RotateAllRight(6).Xor(e.RotateAllRight(11)).Xor(e.RotateAllRight(25)))
		t2 := a.RotateAllRight(2).Xor(a.RotateAllRight(13)).Xor(a.RotateAllRight(22))
		t2 = t2.Add(a.Or(b).And(c).Or(a.And(b)))
		a, b, c, d, e, f, g, h = t1.Add(t2), a, b, c, d.Add(t1), e, f, g
		if i < digestRounds-16 {
			x, y := w[i+1], w[i+14]
			x = x.RotateAllRight(7).Xor(x.RotateAllRight(18)).Xor(x.AsUint32x16().ShiftRight(k.three.AsUint32x16()).AsInt32x16())
			y = y.RotateAllRight(17).Xor(y.RotateAllRight(19)).Xor(y.AsUint32x16().ShiftRight(k.ten.AsUint32x16()).AsInt32x16())
			w[i+16] = x.Add(w[i]).Add(w[i+9]).Add(y)
		}
	}
	v[0], v[1], v[2], v[3] = v[0].Add(a), v[1].Add(b), v[2].Add(c), v[3].Add(d)
	v[4], v[5], v[6], v[7] = v[4].Add(e), v[5].Add(f), v[6].Add(g), v[7].Add(h)
	archsimd.ClearAVXUpperBits()
}
