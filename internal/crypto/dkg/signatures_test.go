package dkg

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
)

var orderEight = must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))

// signAskew signs with the secret x for the key a, and adds skew to the commitment.
func signAskew(x curve.Scalar, a []byte, digest ident.Digest, skew *edwards25519.Point) []byte {
	nonce := curve.ScalarOf(uint64(digest[0]) + 1000)
	point := new(edwards25519.Point).ScalarBaseMult(&nonce)
	commitment := point.Add(point, skew).Bytes()
	hash := sha512.Sum512(slices.Concat(commitment, a, digest[:]))
	k := curve.WideScalar(&hash)
	return append(commitment, k.MultiplyAdd(&k, &x, &nonce).Bytes()...)
}

func plusOrder(signature []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := slices.Clone(signature[32:])
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	return slices.Concat(signature[:32], s)
}

func TestSignaturesCountJustIfTheStandardLibraryAcceptsThem(t *testing.T) {
	none, x := edwards25519.NewIdentityPoint(), curve.ScalarOf(77)
	for _, skew := range []*edwards25519.Point{none, orderEight} {
		key := new(edwards25519.Point).ScalarBaseMult(&x)
		a := key.Add(key, skew).Bytes()
		r, accepted := NewRoster(ident.Cluster{}, []ed25519.PublicKey{a, a}, nil), 0
		for i := range 512 {
			digest := ident.Digest{byte(i), byte(i >> 8)}
			good := signAskew(x, a, digest, none)
			flipped := slices.Clone(good)
			flipped[i/8] ^= 1 << (i % 8)
			for _, signature := range [][]byte{good, flipped, good[:63], plusOrder(good), signAskew(x, a, digest, orderEight)} {
				var want ident.Party
				switch {
				case !ed25519.Verify(a, digest[:], good):
					want = 1
				case !ed25519.Verify(a, digest[:], signature):
					want = 2
				default:
					accepted++
				}
				all := []signed{{1, digest, good}, {2, digest, signature}}
				if got := r.forged(all); got != want || skew == none && r.allValid(all) != (want == 0) {
					t.Fatalf("%x under %x: blamed %d, want %d", signature, a, got, want)
				}
			}
		}
		if accepted == 0 {
			t.Errorf("no signature under %x was valid", a)
		}
	}
}
