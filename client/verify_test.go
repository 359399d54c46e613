package client

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
)

// forger signs with multiples of a point of order eight added to the key and to R.
type forger struct {
	*rand.ChaCha8
	torsion *edwards25519.Point
}

func newForger() forger {
	raw, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	torsion, _ := new(edwards25519.Point).SetBytes(raw)
	return forger{rand.NewChaCha8([32]byte{}), torsion}
}

func (f forger) scalar() *curve.Scalar {
	var wide [64]byte
	_, _ = f.Read(wide[:])
	s, _ := new(curve.Scalar).SetUniformBytes(wide[:])
	return s
}

// point returns the encoding of s·B plus torsion, and the best hint that there is for it.
func (f forger) point(s *curve.Scalar, twists int) ([]byte, curve.Eighth) {
	p, hint := new(edwards25519.Point).ScalarBaseMult(s), make([]curve.Eighth, 1)
	curve.BaseMult(hint, []curve.Scalar{*s})
	for range twists {
		p.Add(p, f.torsion)
	}
	return p.Bytes(), hint[0]
}

// sign hashes either the points that it sends or, if clean, those that its hint stands for.
func (f forger) sign(a, r *curve.Scalar, inKey, inR int, path string, clean bool) *call {
	key, keyHint := f.point(a, inKey)
	commitment, rHint := f.point(r, inR)
	child, _ := frost.FROST3.ChildOf(curve.Encoded(key), path)
	message, hashed := f.scalar().Bytes(), commitment
	if clean {
		hashed, _ = f.point(r, 0)
	}
	digest := sha512.Sum512(slices.Concat(hashed, child.Key[:], message))
	c, _ := new(curve.Scalar).SetUniformBytes(digest[:])
	signature := slices.Concat(commitment, c.MultiplyAdd(c, new(curve.Scalar).Add(a, child.Tweak.Offset.Edwards()), r).Bytes())
	return &call{answer: Result{Key: KeyID(key), Path: path, Message: message, Signature: signature}, hint: slices.Concat(rHint[:], keyHint[:])}
}

// plus adds a number to 32 little-endian bytes.
func plus(b []byte, hexNumber string) {
	n, _ := new(big.Int).SetString(hexNumber, 16)
	slices.Reverse(b)
	n.Add(n, new(big.Int).SetBytes(b)).FillBytes(b)
	slices.Reverse(b)
}

func TestABatchAcceptsExactlyWhatEd25519Does(t *testing.T) {
	const order = "1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"
	const prime = "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"
	f, zero := newForger(), new(curve.Scalar)
	var calls []*call
	for i := range 8 * 8 * 2 { // mixed order, and then small order
		for _, secrets := range [][2]*curve.Scalar{{f.scalar(), f.scalar()}, {zero, f.scalar()}, {f.scalar(), zero}, {zero, zero}} {
			calls = append(calls, f.sign(secrets[0], secrets[1], i%8, i/8%8, "", i >= 64))
		}
	}
	for i := range 256 {
		c := f.sign(f.scalar(), f.scalar(), 0, 0, []string{"", "a/path"}[i/8%2], false)
		switch a := &c.answer; i % 8 {
		case 0:
			a.Signature[i/4] ^= 1 << (i % 7)
		case 1:
			a.Key[i/8] ^= 1
		case 2:
			c.hint[i/2] ^= 1 // which must not cost a valid signature
		case 3:
			plus(a.Signature[32:], order)
		case 4:
			a.Signature = append(a.Signature, 0)[:63+i/8%2*2]
		case 5:
			c = f.sign(f.scalar(), zero, 0, 0, "", true)
			plus(c.answer.Signature[:32], prime) // the identity, not canonically
		case 6:
			c = f.sign(zero, f.scalar(), 0, 0, "", true)
			plus(c.answer.Key[:], prime)
		}
		calls = append(calls, c)
	}
	rand.New(f).Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
	for _, size := range []int{leastTogether, 17, mostTogether} {
		accepted := 0
		for batch := range slices.Chunk(calls, size) {
			for i, got := range verifyAll(batch) {
				a := batch[i].answer
				signer, err := frost.FROST3.ChildOf(curve.Encoded(a.Key), a.Path)
				if got != (err == nil && ed25519.Verify(signer.Key[:], a.Message, a.Signature)) {
					t.Fatalf("in a batch of %d, the signature %x by %v gave %v", size, a.Signature, a.Key, got)
				} else if got {
					accepted++
				}
			}
		}
		if accepted < len(calls)/8 || accepted > len(calls)/2 {
			t.Errorf("%d of %d were accepted", accepted, len(calls))
		}
	}
}

// BenchmarkVerify gives the time for one signature, each by a key of its own.
func BenchmarkVerify(b *testing.B) {
	f, calls := newForger(), make([]*call, mostTogether)
	for i := range calls {
		calls[i] = f.sign(f.scalar(), f.scalar(), 0, 0, "", false)
	}
	for _, size := range []int{1, 4, 16, 64, 256} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			for done := 0; done < b.N; done += size {
				verifyAll(calls[done%len(calls):][:size])
			}
		})
	}
}
