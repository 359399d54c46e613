package curve

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

func checkDigests(t *testing.T, inputs [][]byte) {
	t.Helper()
	d := new(Digester)
	got := make([][sha256.Size]byte, len(inputs))
	for i, input := range inputs {
		d.Add(&got[i], input)
	}
	d.Flush()
	for i, input := range inputs {
		if got[i] != sha256.Sum256(input) {
			t.Fatalf("input %d, of %d bytes", i, len(input))
		}
	}
	if d.inputs != new(Digester).inputs {
		t.Error("an input was left behind")
	}
}

func TestDigesterAtEveryLength(t *testing.T) {
	r, data := newSource(nil), make([]byte, 4*digestRoom)
	for i := range data {
		data[i] = byte(r.Uint32())
	}
	var inputs [][]byte
	for n := range digestRoom + 70 {
		inputs = append(inputs, data[n:][:n])
	}
	checkDigests(t, inputs)
	r.Shuffle(len(inputs), func(i, j int) { inputs[i], inputs[j] = inputs[j], inputs[i] })
	checkDigests(t, inputs)
	for n := range 2 * digestLanes {
		checkDigests(t, inputs[n:][:n])
	}
}

func FuzzDigester(f *testing.F) {
	f.Add(make([]byte, 256), []byte{0, 8, 9, 64, 65, 72, 73, 255, 3, 200, 201})
	f.Fuzz(func(t *testing.T, data, starts []byte) {
		var inputs [][]byte
		for _, start := range starts {
			inputs = append(inputs, data[min(int(start), len(data)):])
		}
		checkDigests(t, inputs)
	})
}

// BenchmarkDigester times sixteen inputs, together and one at a time.
func BenchmarkDigester(b *testing.B) {
	d, out := new(Digester), new([digestLanes][sha256.Size]byte)
	for _, size := range []int{37, 60, 170, 250} {
		input := make([]byte, size)
		b.Run(fmt.Sprint(size, "/together"), func(b *testing.B) {
			for b.Loop() {
				for i := range out {
					d.Add(&out[i], input)
				}
			}
		})
		b.Run(fmt.Sprint(size, "/apart"), func(b *testing.B) {
			for b.Loop() {
				for i := range out {
					out[i] = sha256.Sum256(input)
				}
			}
		})
	}
}
