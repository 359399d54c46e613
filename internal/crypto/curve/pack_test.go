package curve

import (
	"bytes"
	"slices"
	"testing"
)

func at(points []Eighth) func(int) *Eighth { return func(i int) *Eighth { return &points[i] } }

func (exported) unpack(s span, src []byte, point func(int) *Eighth) {
	Unpack(src, s.hi*groupPoints, point)
}

func checkUnpack(t *testing.T, b backend, points []Eighth) {
	t.Helper()
	got := make([]Eighth, len(points))
	if b.unpack(span{0, len(points) / groupPoints}, Pack(nil, len(points), at(points)), at(got)); !slices.Equal(got, points) {
		t.Errorf("%d points came back changed", len(points))
	}
}

func TestPackedPointsComeBack(t *testing.T) {
	eachBackend(t, func(t *testing.T, b backend, _ *source) {
		for _, groups := range []int{0, 1, 3, 8, 9, chunkItems/groupPoints + 1} {
			checkUnpack(t, b, multiples(groups*groupPoints))
		}
	})
	for n := range 2 * groupPoints {
		points, got := multiples(n), make([]Eighth, n)
		if Unpack(Pack(nil, n, at(points)), n, at(got)); !slices.Equal(got, points) {
			t.Errorf("%d points came back changed", n)
		}
	}
}

// One key may sign many requests of a batch.
func TestAPackedGroupMayRepeatPoints(t *testing.T) {
	distinct := multiples(groupPoints)
	for pattern := range 256 {
		checkUnpack(t, exported{}, []Eighth{distinct[pattern&3], distinct[pattern>>2&3], distinct[pattern>>4&3], distinct[pattern>>6]})
	}
}

func TestUnpackingStaysInBounds(t *testing.T) {
	checkUnpack(t, newObserver(), multiples(9*groupPoints))
	if observer.largest > maxProduct || observer.largestDense > maxDenseProduct {
		t.Errorf("the largest products are %d and %d times tight", observer.largest, observer.largestDense)
	}
}

// multiples returns random points of the group, none of them special.
func multiples(n int) []Eighth {
	seeds, out := make([]Scalar, n), make([]Eighth, n)
	Weights(seeds, [32]byte{byte(n)})
	BaseMult(out, seeds)
	return out
}

func FuzzUnpack(f *testing.F) {
	f.Add(Pack(nil, groupPoints, at(multiples(groupPoints))))
	f.Add(make([]byte, groupBytes))
	f.Add(bytes.Repeat([]byte{0xff}, groupBytes))
	f.Fuzz(func(t *testing.T, input []byte) {
		groups := len(input) / groupBytes
		want, got := make([]Eighth, groups*groupPoints), make([]Eighth, groups*groupPoints)
		portable.unpack(span{0, groups}, input, at(want))
		for _, c := range choices {
			if c.unpack(span{0, groups}, input, at(got)); !slices.Equal(got, want) {
				t.Errorf("%s differs from the portable back end", c.name)
			}
		}
	})
}

func BenchmarkUnpack(b *testing.B) {
	const n = 128
	points := multiples(n)
	packed := Pack(nil, n, at(points))
	for _, c := range choices {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.unpack(span{0, n / groupPoints}, packed, at(points))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/point")
		})
	}
}
