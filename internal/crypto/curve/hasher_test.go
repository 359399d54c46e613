package curve

import (
	"crypto/sha512"
	"testing"
)

func checkHashes(t *testing.T, inputs [][]byte) {
	t.Helper()
	var h Hasher
	got := make([]Scalar, len(inputs))
	for i, input := range inputs {
		h.Add(&got[i], input[:len(input)/3], input[len(input)/3:])
	}
	h.Flush()
	for i, input := range inputs {
		if got[i] != WideScalar(new(sha512.Sum512(input))) {
			t.Fatalf("input %d, of %d bytes", i, len(input))
		}
	}
}

func TestHasherAtEveryLength(t *testing.T) {
	r, data := newSource(nil), make([]byte, 1<<16+512)
	for i := range data {
		data[i] = byte(r.Uint32())
	}
	var inputs [][]byte
	for n := range 405 {
		inputs = append(inputs, data[n:][:n])
	}
	checkHashes(t, inputs)
	r.Shuffle(len(inputs), func(i, j int) { inputs[i], inputs[j] = inputs[j], inputs[i] })
	checkHashes(t, inputs)
	checkHashes(t, [][]byte{data, data[1:], nil, data[200:], data[300:], data[:5]})
}

func FuzzHasher(f *testing.F) {
	f.Add(make([]byte, 256), []byte{0, 16, 17, 128, 129, 144, 145, 255, 3})
	f.Fuzz(func(t *testing.T, data, starts []byte) {
		var inputs [][]byte
		for _, start := range starts {
			inputs = append(inputs, data[min(int(start), len(data)):])
		}
		checkHashes(t, inputs)
	})
}

// BenchmarkHasher times the challenges of eight 250-byte messages.
func BenchmarkHasher(b *testing.B) {
	var h Hasher
	out, input := make([]Scalar, maxLanes), make([]byte, 64+250)
	for b.Loop() {
		for i := range out {
			h.Add(&out[i], input)
		}
	}
}
