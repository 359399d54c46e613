//go:build goexperiment.simd && amd64 && !go1.27

package bulk

import (
	"crypto/aes"
	"encoding/binary"
	"math"
	"simd/archsimd"
)

type wideStream struct {
	keys           [rounds + 1]quad // each four times
	reversal, four quad
}

func newWideStream(key *[32]byte) *wideStream {
	if !canWiden {
		return nil
	}
	var keys schedule
	keys.expand(key)
	s := new(wideStream)
	for r := range keys {
		w := &keys[r]
		spread(&s.keys[r], uint64(w[0])|uint64(w[1])<<32, uint64(w[2])|uint64(w[3])<<32)
	}
	clear(keys[:])
	setReversal(&s.reversal)
	spread(&s.four, 4, 0)
	return s
}

// xor reports false, having done nothing, if the counter's low word might wrap round.
func (s *wideStream) xor(dst, src []byte, counter *Block) bool {
	high, low := binary.BigEndian.Uint64(counter[:]), binary.BigEndian.Uint64(counter[8:])
	if low > math.MaxUint64-uint64(len(src)/aes.BlockSize)-chunkBlocks {
		return false
	}
	counters := &words{{low, high}, {low + 1, high}, {low + 2, high}, {low + 3, high}}
	s.crypt(chunksOf(dst), chunksOf(src), counters)
	if whole := len(src) / chunkBytes * chunkBytes; whole < len(src) {
		var last [chunkBytes]byte
		copy(last[:], src[whole:])
		s.crypt(chunksOf(last[:]), chunksOf(last[:]), counters)
		copy(dst[whole:], last[:])
	}
	return true
}

//go:norace
func (s *wideStream) crypt(dst, src []chunk, counters *words) {
	n := *counters.quad()
	for i := range src {
		n1 := n.Add(s.four)
		n2 := n1.Add(s.four)
		n3 := n2.Add(s.four)
		a, b := shuffle(n, s.reversal).Xor(s.keys[0]).AsUint8x64(), shuffle(n1, s.reversal).Xor(s.keys[0]).AsUint8x64()
		c, d := shuffle(n2, s.reversal).Xor(s.keys[0]).AsUint8x64(), shuffle(n3, s.reversal).Xor(s.keys[0]).AsUint8x64()
		n = n3.Add(s.four)
		for r := 1; r < rounds; r++ {
			k := s.keys[r].AsUint32x16()
			a, b, c, d = a.AESEncryptOneRound(k), b.AESEncryptOneRound(k), c.AESEncryptOneRound(k), d.AESEncryptOneRound(k)
		}
		in, out, k := &src[i], &dst[i], s.keys[rounds].AsUint32x16()
		out[0], out[1] = a.AESEncryptLastRound(k).AsUint64x8().Xor(in[0]), b.AESEncryptLastRound(k).AsUint64x8().Xor(in[1])
		out[2], out[3] = c.AESEncryptLastRound(k).AsUint64x8().Xor(in[2]), d.AESEncryptLastRound(k).AsUint64x8().Xor(in[3])
	}
	*counters.quad() = n
	archsimd.ClearAVXUpperBits()
}
