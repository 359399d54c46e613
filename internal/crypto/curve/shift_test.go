package curve

import (
	"bytes"
	"slices"
	"testing"
)

// encodings are of any points, of none, and some that are not canonical.
func (r *source) encodings(n int) []Encoded {
	out := make([]Encoded, n)
	for i, p := range r.points(n) {
		out[i] = Encoded(must(parse(p)).Bytes())
		switch r.IntN(6) {
		case 0:
			out[i][r.IntN(32)] ^= 1 << r.IntN(8)
		case 1:
			out[i][31] ^= 0x80
		case 2:
			out[i] = Encoded(bytes.Repeat([]byte{0xff}, 32))
			out[i][0] -= byte(r.IntN(24))
		}
	}
	return out
}

func checkDecompress(t *testing.T, b backend, points []Encoded) {
	t.Helper()
	out := slices.Repeat([]Eighth{identity}, len(points))
	b.decompress(span{0, len(out)}, out, points)
	for i := range points {
		var want Eighth
		if p, err := new(reference).SetBytes(points[i][:]); err == nil {
			want = affine(p)
		}
		if out[i] != want {
			t.Fatalf("item %d of %d: %x gave %x, want %x", i, len(out), points[i], out[i], want)
		}
	}
}

func checkShift(t *testing.T, points []Encoded, scalars []Scalar) {
	t.Helper()
	got := slices.Clone(points)
	VarTimeShift(got, scalars)
	for i := range points {
		want := Encoded{1}
		if p, err := new(reference).SetBytes(points[i][:]); err == nil {
			want = Encoded(p.Add(p, new(reference).ScalarBaseMult(&scalars[i])).Bytes())
		}
		if got[i] != want {
			t.Fatalf("item %d of %d: %x gave %x, want %x", i, len(got), points[i], got[i], want)
		}
	}
}

func TestShiftMatchesReference(t *testing.T) {
	r := newSource(nil)
	for _, n := range []int{0, 1, 3, 8, 200} {
		checkShift(t, r.encodings(n), r.scalars(n))
	}
}

// A client chooses these bytes.
func FuzzShift(f *testing.F) {
	f.Add([]byte{2})
	f.Fuzz(func(t *testing.T, data []byte) {
		r := newSource(data)
		points := r.encodings(1 + r.IntN(9))
		copy(points[0][:], data)
		checkShift(t, points, r.scalars(len(points)))
	})
}
