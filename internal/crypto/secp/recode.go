package secp

import (
	"encoding/hex"
	"math/bits"
)

// A multiplication reads an integer in windows of five bits. A window of value v stands
// for the odd digit 2v - 31, so a table needs sixteen odd multiples and no identity. Over r
// windows, an integer V thus stands for 2V - (32^r - 1).

const (
	window   = 5
	entries  = 1 << (window - 1)
	baseRows = 52 // windows in a scalar
	halfRows = 26 // and in each of its halves
)

// windows is a little-endian integer, with room for the last window to reach into.
type windows [5]uint64

// at has no branch or address that depends on the integer.
func (w *windows) at(row int) uint64 {
	word, shift := uint(row)*window/64, uint(row)*window%64
	return (w[word]>>shift | w[min(word+1, 4)]<<1<<(63-shift)) & (1<<window - 1)
}

func (w *windows) set(s *Scalar) {
	b := s.Bytes()
	*(*[4]uint64)(w[:4]) = wordsOf(b[:])
	clear(b[:])
}

func fromHex(text string) *[32]byte {
	b, err := hex.DecodeString(text)
	if err != nil {
		panic(err)
	}
	var padded [32]byte
	copy(padded[32-len(b):], b)
	return &padded
}

func scalarOf(text string) *Scalar {
	s := new(Scalar)
	s.SetBytes(fromHex(text))
	return s
}

var (
	half = scalarOf("7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a1")
	// baseOffset is (32^52 - 1)/2. The windows of k plus that stand for 2k, and the table is of G/2.
	baseOffset = scalarOf("8000000000000000000000000000000987e0873ddd5f4e3fe1563adfe6691698")
)

// The map (x, y) to (beta·x, y) multiplies a point by lambda (Gallant, Lambert and Vanstone, 2001).
// With (a1, b1) and (a2, b2) the short basis of the pairs for which a + b·lambda is zero, the
// roundings are 2^384·b2 and -2^384·b1, over the order.
var (
	beta        = field(wordsOf(fromHex("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee")[:]))
	minusLambda = scalarOf("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72").Negate()
	minusB1     = scalarOf("e4437ed6010e88286f547fa90abfe4c3")
	minusB2     = scalarOf("3086d221a7d46bcde86c90e49284eb15").Negate()
	rounding1   = wordsOf(fromHex("3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031")[:])
	rounding2   = wordsOf(fromHex("e4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71")[:])

	splitOffset = new(Scalar).Add2(minusLambda, new(Scalar).SetInt(1).Negate())
	halfOffset  = scalarOf("0200000000000000000000000000000000") // 2^129
)

// split returns two integers of 26 windows, which stand for k1 and k2 with k = k1 + k2·lambda.
// It finds s1 and s2, below 2^128 in size, with s1 + s2·lambda = (k - 1 - lambda)/2. The windows
// of each plus 2^129 then stand for 2s + 1.
func split(k *Scalar) (halves [2]windows) {
	var s, s1, s2 Scalar
	s.Add2(k, splitOffset).Mul(half)
	halves[0].set(&s)
	c1, c2 := roundedProduct(&halves[0], &rounding1), roundedProduct(&halves[0], &rounding2)
	s2.Add2(c1.Mul(minusB1), c2.Mul(minusB2))
	s1.Mul2(&s2, minusLambda).Add(&s)
	halves[0].set(s1.Add(halfOffset))
	halves[1].set(s2.Add(halfOffset))
	return halves
}

// roundedProduct returns the nearest integer to a·b/2^384.
func roundedProduct(a *windows, b *[4]uint64) (s Scalar) {
	var product [8]uint64
	for i, x := range b {
		for j := range b {
			product[i+4], product[i+j] = mulAdd(a[j], x, product[i+j], product[i+4])
		}
	}
	low, carry := bits.Add64(product[6], product[5]>>63, 0)
	var bytes [32]byte
	(&field{low, product[7] + carry}).putBytes(bytes[:])
	s.SetBytes(&bytes)
	return s
}
