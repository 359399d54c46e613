package bulk

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func compare(t *testing.T, key *[32]byte, counter *Block, data []byte) {
	t.Helper()
	block := must(aes.NewCipher(key[:]))
	if got, want := NewHash(key).Sum(data), must(cipher.NewGCM(block)).Seal(nil, make([]byte, 12), nil, data); got != Block(want) {
		t.Fatalf("the hash of %d bytes is %x, want %x", len(data), got, want)
	}
	var two, chained [2 * aes.BlockSize]byte
	copy(two[:], data)
	cipher.NewCBCEncrypter(block, make([]byte, aes.BlockSize)).CryptBlocks(chained[:], two[:])
	for _, m := range []*MAC{NewMAC(key), {block: block}} {
		if got := m.Sum(&two); got != Block(chained[aes.BlockSize:]) {
			t.Fatalf("the MAC of %x is %x", two, got)
		}
	}
	want := append(bytes.Clone(data), "past the end"...)
	apart, inPlace := append(make([]byte, len(data)), "past the end"...), bytes.Clone(want)
	cipher.NewCTR(block, counter[:]).XORKeyStream(want, data)
	NewStream(key).XOR(apart, data, counter)
	NewStream(key).XOR(inPlace, inPlace[:len(data)], counter)
	if !bytes.Equal(apart, want) || !bytes.Equal(inPlace, want) {
		t.Fatalf("%d bytes from counter %x are encrypted wrongly", len(data), counter)
	}
}

func TestEveryLengthAgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	var key [32]byte
	var counter Block
	data := make([]byte, 70_000)
	for n := 0; n < len(data)-7; n += 1 + n/1100*n/3 {
		for _, b := range [][]byte{key[:], counter[:], data[:n+7]} {
			_, _ = random.Read(b)
		}
		compare(t, &key, &counter, data[n%7:][:n])
	}
}

func TestTheCounterCarries(t *testing.T) {
	for _, full := range []int{4, 8, 16} {
		for last := range 256 {
			var counter Block
			copy(counter[len(counter)-full:], bytes.Repeat([]byte{0xff}, full))
			counter[len(counter)-1] = byte(last)
			compare(t, &[32]byte{1}, &counter, make([]byte, 1000))
		}
	}
}

func TestKeysDoNotPrint(t *testing.T) {
	key := &[32]byte{1}
	if text := fmt.Sprintf("%v %v %#v", NewMAC(key), NewHash(key), *NewStream(key)); strings.ContainsAny(text, "0123456789") {
		t.Fatal(text)
	}
}

func FuzzAgainstTheStandardLibrary(f *testing.F) {
	f.Add([]byte("key"), []byte("counter"), make([]byte, 300))
	f.Fuzz(func(t *testing.T, someKey, someCounter, data []byte) {
		var key [32]byte
		var counter Block
		copy(key[:], someKey)
		copy(counter[:], someCounter)
		compare(t, &key, &counter, data)
	})
}

func BenchmarkBothPasses(b *testing.B) {
	for _, size := range []int{64, 1400, 24_000} {
		for _, wide := range []bool{false, true} {
			b.Run(fmt.Sprintf("%d/wide=%t", size, wide), func(b *testing.B) {
				h, s, data := NewHash(&[32]byte{1}), NewStream(&[32]byte{2}), make([]byte, size)
				if !wide {
					h.wide, s.wide = nil, nil
				}
				b.SetBytes(int64(size))
				for b.Loop() {
					*(*Block)(data) = h.Sum(data)
					s.XOR(data[16:], data[16:], (*Block)(data))
				}
			})
		}
	}
}
