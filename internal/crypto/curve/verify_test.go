package curve

import (
	"crypto/ed25519"
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// signedWith adds a point to the signature's R, before its challenge is made.
func signedWith(random *rand.ChaCha8, extra *edwards25519.Point) Signed {
	var seed [2][64]byte
	_, _ = random.Read(seed[0][:])
	_, _ = random.Read(seed[1][:])
	secret := WideScalar(&seed[0])
	nonce := WideScalar(&seed[1])
	s := Signed{Key: Encoded(new(edwards25519.Point).ScalarBaseMult(&secret).Bytes()), Message: seed[0][:1+seed[0][0]%60]}
	r := new(edwards25519.Point).ScalarBaseMult(&nonce)
	copy(s.Signature[:], r.Add(r, extra).Bytes())
	challenge := WideScalar(new(sha512.Sum512(slices.Concat(s.Signature[:32], s.Key[:], s.Message))))
	copy(s.Signature[32:], challenge.MultiplyAdd(&challenge, &secret, &nonce).Bytes())
	return s
}

// addOrder makes a scalar's encoding non-canonical.
func addOrder(scalar []byte) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	slices.Reverse(scalar)
	order.Add(order, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	slices.Reverse(scalar)
}

func TestVerifyAgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	dice := rand.New(random)
	orderFour, err := new(edwards25519.Point).SetBytes(make([]byte, 32))
	if err != nil {
		t.Fatal(err)
	}
	flip := func(b []byte) { b[dice.IntN(len(b))] ^= 1 << dice.IntN(8) }
	counts := map[bool]int{}
	for n := range 26 {
		all := make([]Signed, n)
		for i := range all {
			s := &all[i]
			*s = signedWith(random, edwards25519.NewIdentityPoint())
			switch dice.IntN(9) {
			case 0:
				flip(s.Key[:])
			case 1:
				flip(s.Message)
			case 2:
				flip(s.Signature[:])
			case 3:
				addOrder(s.Signature[32:])
			case 4:
				*s = signedWith(random, orderFour)
			}
		}
		for i, got := range VarTimeVerify(all) {
			counts[got]++
			if s := &all[i]; got != ed25519.Verify(s.Key[:], s.Message, s.Signature[:]) {
				t.Errorf("of %d, it says %v for %x", n, got, *s)
			}
		}
	}
	if min(counts[true], counts[false]) < 100 {
		t.Errorf("the verdicts are %v", counts)
	}
}

func BenchmarkVarTimeVerify(b *testing.B) {
	all := slices.Repeat([]Signed{signedWith(rand.NewChaCha8([32]byte{}), edwards25519.NewIdentityPoint())}, 32)
	for b.Loop() {
		VarTimeVerify(all)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(all)), "ns/signature")
}
