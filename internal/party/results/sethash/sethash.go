// Package sethash is a keyed hash of a multiset, which can be built up in any order.
//
// It is polynomial identity testing. A member stands for the factor k0 + k1·x1 + … + k11·x11, where the
// x are its bytes, seven at a time, and a set for the product of its factors modulo 2^61 - 1. Different
// sets are different polynomials in the k. So for whoever does not know the key, two sets of up to n
// members have the same hash with probability n/2^61. Hashes give the key away, so only its holders may see any.
package sethash

import (
	"encoding/binary"
	"math/bits"

	"keelway.example/oncesig/internal/crypto/seal"
)

// Size is a member's length in bytes.
const Size = 76

const (
	prime     = 1<<61 - 1
	limbBytes = 7
	limbs     = Size/limbBytes + 1
)

// Key is the point at which sets are evaluated.
type Key [1 + limbs]uint64

// NewKey expands a secret.
func NewKey(secret seal.Key) *Key {
	k := new(Key)
	for i := range k {
		part := secret.Derive("set hash", []byte{byte(i)})
		k[i] = binary.LittleEndian.Uint64(part[:]) % prime
	}
	return k
}

// Member is ready to be hashed under any number of keys.
type Member [limbs]uint64

// NewMember splits a member's bytes.
func NewMember(text *[Size]byte) (m Member) {
	for i := range limbs - 1 {
		m[i] = binary.LittleEndian.Uint64(text[i*limbBytes:]) & (1<<(8*limbBytes) - 1)
	}
	m[limbs-1] = uint64(binary.LittleEndian.Uint16(text[Size-6:])) | uint64(binary.LittleEndian.Uint32(text[Size-4:]))<<16
	return m
}

// Hash is that of the set which has only m. A hash is the product less one, so the empty set's is zero.
func (k *Key) Hash(m *Member) uint64 {
	var high uint64
	low := k[0]
	for i, x := range m {
		h, l := bits.Mul64(k[1+i], x)
		var carry uint64
		low, carry = bits.Add64(low, l, 0)
		high, _ = bits.Add64(high, h, carry)
	}
	return reduce(high, low)
}

// Union is the hash of two sets together.
func Union(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	low, carry := bits.Add64(low, a+b, 0)
	return reduce(high+carry, low)
}

// reduce takes a number below 2^124.
func reduce(high, low uint64) uint64 {
	sum := low&prime + (high<<3 | low>>61)
	sum = sum&prime + sum>>61
	return (sum + (sum+1)>>61) & prime
}
