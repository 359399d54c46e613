package curve

import (
	"encoding/binary"
	"testing"
)

func checkPlain(t *testing.T, raw *[5][32]byte) {
	t.Helper()
	var p [5]Plain
	var s [5]Scalar
	for i := range raw {
		_, err := s[i].SetCanonicalBytes(raw[i][:])
		if p[i] = raw[i]; p[i].Canonical() != (err == nil) {
			t.Fatalf("%x: canonical %t, but %v", raw[i], p[i].Canonical(), err)
		}
		if err != nil {
			p[i], s[i] = Short(&raw[i]), ShortScalar(&raw[i])
		}
	}
	for name, c := range map[string]struct {
		got  Plain
		want *Scalar
	}{
		"sum":      {p[0].Plus(&p[1]), new(Scalar).Add(&s[0], &s[1])},
		"negation": {p[0].Negated(), new(Scalar).Negate(&s[0])},
		"product":  {p[0].Times(&p[1]), new(Scalar).Multiply(&s[0], &s[1])},
		"products": {p[0].PlusProducts(&p[1], &p[2], &p[3], &p[4]), new(Scalar).MultiplyAdd(&s[1], &s[2], new(Scalar).MultiplyAdd(&s[3], &s[4], &s[0]))},
	} {
		if c.got != PlainOf(c.want) {
			t.Fatalf("the %s of %x is %x", name, p, c.got)
		}
	}
}

func TestPlainAgreesWithScalar(t *testing.T) {
	r := newSource(nil)
	order := [4]uint64{excess0, excess1, 0, 1 << 60}
	for range 50_000 {
		var raw [5][32]byte
		for i := range raw {
			for w := range order {
				edges := [...]uint64{0, 1, below252, ^uint64(0), 1 << 63, order[w], order[w], order[w], order[w] - 1, r.Uint64()}
				binary.LittleEndian.PutUint64(raw[i][8*w:], edges[r.IntN(len(edges))])
			}
		}
		checkPlain(t, &raw)
	}
}

func FuzzPlain(f *testing.F) {
	f.Add([]byte("any bytes"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var raw [5][32]byte
		for i := range raw {
			data = data[copy(raw[i][:], data):]
		}
		checkPlain(t, &raw)
	})
}
