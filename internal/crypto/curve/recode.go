package curve

import (
	"encoding/binary"
	"math/bits"
)

const scalarBits = 253

// digits holds one small signed number for each lane.
type digits [maxLanes]int8

// magnitude is the absolute value of a digit.
func magnitude(digit int8) int { return int(digit^digit>>7) - int(digit>>7) }

// The functions below write digits, lowest first, to every stride-th element of out.

// scalarWords is a scalar with a spare word, so that any window can be read.
type scalarWords [5]uint64

func (k *scalarWords) set(s *Scalar) { k[0], k[1], k[2], k[3] = wordsOf((*[32]byte)(s.Bytes())) }

// from returns the 64 bits that start at a position below 256.
func (k *scalarWords) from(position int) uint64 {
	word, shift := position>>6&3, position&63
	return k[word]>>shift | k[word+1]<<1<<(63-shift)
}

// windowRows is the number of windows in a scalar. The last has a bit to spare.
func windowRows(window int) int { return scalarBits/window + 1 }

// columns holds a scalar for each lane, byte by byte, with a spare row.
type columns [33][maxLanes]byte

func (c *columns) set(lane int, k *scalarWords) {
	lane &= maxLanes - 1
	for i, w := range k[:4] {
		rows := (*[8][maxLanes]byte)(c[8*i:])
		rows[0][lane], rows[1][lane], rows[2][lane], rows[3][lane] = byte(w), byte(w>>8), byte(w>>16), byte(w>>24)
		rows[4][lane], rows[5][lane], rows[6][lane], rows[7][lane] = byte(w>>32), byte(w>>40), byte(w>>48), byte(w>>56)
	}
}

// windows writes the value of each window of up to eight bits, less half its
// range, in constant time. A word holds a byte of every lane.
func (c *columns) windows(out []digits, stride, window int) {
	const each = 0x0101010101010101
	mask, bias := each*(uint64(1)<<window-1), each*(0x80-uint64(1)<<(window-1))
	for at, position := 0, 0; position <= scalarBits; at, position = at+stride, position+window {
		low, high := binary.LittleEndian.Uint64(c[position>>3&31][:]), binary.LittleEndian.Uint64(c[position>>3&31+1][:])
		shift := position & 7
		fromLow := each * (uint64(0xff) >> shift)
		v := (low>>shift&fromLow|high<<(8-shift)&^fromLow)&mask + bias
		v ^= each * 0x80
		d := &out[at]
		d[0], d[1], d[2], d[3], d[4], d[5], d[6], d[7] = int8(v), int8(v>>8), int8(v>>16), int8(v>>24), int8(v>>32), int8(v>>40), int8(v>>48), int8(v>>56)
	}
}

// halves returns the number that has half its range in every window. Once it is
// added to a scalar, the digits from windows sum to that scalar.
func halves(window int) (h scalarWords) {
	for row := range windowRows(window) {
		bit := (row+1)*window - 1
		h[bit/64] |= 1 << (bit % 64)
	}
	return h
}

func (k *scalarWords) add(h *scalarWords) {
	var carry uint64
	for i := range k {
		k[i], carry = bits.Add64(k[i], h[i], carry)
	}
}

// slide writes the non-adjacent form, which has a row for each bit. An odd
// digit d is written as ±(|d|+1)/2, its place in a table of odd multiples. It
// writes only those that are not zero.
func (k *scalarWords) slide(out []digits, stride, window int) {
	var carry uint64
	for position := 0; position <= scalarBits; {
		rest := k.from(position)
		if run := bits.TrailingZeros64(rest ^ -carry); run > 0 {
			position += run
			continue
		}
		odd := rest&(1<<window-1) + carry
		carry = odd >> (window - 1)
		out[position*stride][0] = int8(odd-carry<<window)>>1 + int8(1-carry)
		position += window
	}
}
