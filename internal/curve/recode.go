package curve

import "math/bits"

const scalarBits = 253

// digits holds one small signed number for each lane.
type digits [maxLanes]int8

// magnitude is the absolute value of a digit.
func magnitude(digit int8) int { return int(digit^digit>>7) - int(digit>>7) }

// The functions below write a scalar's digits, lowest first, to one lane of
// every stride-th element of out, which must have been cleared.

// scalarWords is a scalar with a spare word, so that any window can be read.
type scalarWords [5]uint64

func (k *scalarWords) set(s *Scalar) {
	b := (*[32]byte)(s.Bytes())
	k[0], k[1], k[2], k[3] = wordsOf(b)
	clear(b[:])
}

// from returns the 64 bits that start at a position below 256.
func (k *scalarWords) from(position int) uint64 {
	word, shift := position>>6&3, position&63
	return k[word]>>shift | k[word+1]<<1<<(63-shift)
}

// windowRows is the number of windows in a scalar. The last has a bit to spare.
func windowRows(window int) int { return scalarBits/window + 1 }

// windows writes each window's value, less half its range, in constant time.
func (k *scalarWords) windows(out []digits, stride, lane, window int) {
	mask, half := uint64(1)<<(window&63)-1, uint64(1)<<((window-1)&63)
	lane &= maxLanes - 1
	var buffer uint64
	for at, position, left := 0, 0, 0; position <= scalarBits; at, position, left = at+stride, position+window, left-window {
		if left < window {
			buffer, left = k.from(position), 64
		}
		out[at][lane] = int8(buffer&mask - half)
		buffer >>= window & 63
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
// digit d is written as ±(|d|+1)/2, its place in a table of odd multiples.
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
