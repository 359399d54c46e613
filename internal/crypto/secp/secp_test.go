package secp

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"

	"keelway.example/oncesig/internal/crypto/curve"
)

// The oracle is dcrd's arithmetic on points, which shares nothing with ours.
type oracle = secp256k1.JacobianPoint

func bytesOf(p oracle) curve.Eighth {
	if p.Z.Normalize().IsZero() || p.X.Normalize().IsZero() && p.Y.Normalize().IsZero() {
		return identity
	}
	p.ToAffine()
	return curve.Eighth(slices.Concat(p.X.Bytes()[:], p.Y.Bytes()[:]))
}

func timesG(s Scalar) curve.Eighth {
	var p oracle
	secp256k1.ScalarBaseMultNonConst(&s, &p)
	return bytesOf(p)
}

// someScalars starts with those at the edges of the recodings, and goes on at random.
func someScalars(seed byte, n int) []Scalar {
	var edges []Scalar
	for _, s := range []*Scalar{new(Scalar), half, baseOffset, minusLambda, splitOffset, halfOffset, minusB1, minusB2} {
		for _, near := range []*Scalar{s, new(Scalar).Add2(s, scalarOf("01")), new(Scalar).Add2(s, scalarOf("01").Negate())} {
			edges = append(edges, *near, *new(Scalar).NegateVal(near))
		}
	}
	rng := rand.NewChaCha8([32]byte{seed})
	rand.New(rng).Shuffle(len(edges), func(i, j int) { edges[i], edges[j] = edges[j], edges[i] })
	for len(edges) < n {
		var b [32]byte
		_, _ = rng.Read(b[:])
		edges = append(edges, Scalar{})
		edges[len(edges)-1].SetBytes(&b)
	}
	return edges[:n]
}

func pointsOf(logarithms []Scalar) []curve.Eighth {
	points := make([]curve.Eighth, len(logarithms))
	for i := range points {
		points[i] = timesG(logarithms[i])
	}
	return points
}

// eachEngine runs a test for batches of several sizes, with each back end that this build and CPU have.
func eachEngine(t *testing.T, test func(t *testing.T, n int)) {
	t.Helper()
	defer func(found multiplier) { widest = found }(widest)
	for _, widest = range engines {
		for _, n := range []int{0, 1, 2, 7, 8, 9, 127, 128, 150} {
			t.Run(fmt.Sprintf("%d lanes/%d", widest.width(), n), func(t *testing.T) { test(t, n) })
		}
	}
}

func TestBaseMultAgreesWithAnotherLibrary(t *testing.T) {
	eachEngine(t, func(t *testing.T, n int) {
		scalars, got := someScalars(byte(n), n), make([]curve.Eighth, n)
		if BaseMult(got, scalars); !slices.Equal(got, pointsOf(scalars)) {
			t.Error("the products differ")
		}
	})
}

func TestCombineAgreesWithAnotherLibrary(t *testing.T) {
	eachEngine(t, func(t *testing.T, n int) {
		logs := [][]Scalar{someScalars(1, n), someScalars(2, n), someScalars(2, n)}
		scalars := [][]Scalar{someScalars(3, n), someScalars(4, n)}
		want := make([]Scalar, n)
		for i := range want {
			want[i].Add2(new(Scalar).Mul2(&scalars[0][i], &logs[1][i]), new(Scalar).Mul2(&scalars[1][i], &logs[2][i]))
			if i%5 == 0 { // so that the last addition cancels or doubles
				logs[0][i] = []Scalar{*new(Scalar).NegateVal(&want[i]), want[i]}[i%2]
			}
			want[i].Add(&logs[0][i])
		}
		got, encoded, again := make([]curve.Eighth, n), make([]curve.Encoded, n), make([]curve.Encoded, n)
		err := VarTimeCombine(got, encoded, [][]curve.Eighth{pointsOf(logs[0]), pointsOf(logs[1]), pointsOf(logs[2])}, scalars)
		if err != nil || !slices.Equal(got, pointsOf(want)) || Encode(again, got) != nil || !slices.Equal(encoded, again) {
			t.Errorf("the sums differ: %v", err)
		}
	})
}

func TestACheckHoldsOnlyIfEveryTermIsRight(t *testing.T) {
	eachEngine(t, func(t *testing.T, n int) {
		logs, scalars := someScalars(5, 48+n)[48:], someScalars(6, n)
		var base Scalar
		for i := range logs {
			base.Add(new(Scalar).Mul2(&logs[i], &scalars[i]).Negate())
		}
		points := pointsOf(logs)
		if holds, err := VarTimeCheck(&base, scalars, points); !holds || err != nil {
			t.Fatalf("a true equation fails: %v", err)
		}
		for i := n - 1; i >= 0; i -= 41 {
			wrong := slices.Clone(scalars)
			wrong[i].Add(half)
			if holds, _ := VarTimeCheck(&base, wrong, points); holds {
				t.Errorf("term %d does not count", i)
			}
		}
		if holds, _ := VarTimeCheck(base.Add(half), scalars, points); holds {
			t.Error("the base does not count")
		}
	})
}

func TestEvaluateAgreesWithAnotherLibrary(t *testing.T) {
	const n = 60
	logs := [][]Scalar{someScalars(7, n), someScalars(8, n), someScalars(8, n)}
	for _, x := range []uint8{0, 1, 2, 7, 9, 255} {
		want, got := make([]Scalar, n), make([]curve.Eighth, n)
		var rows [][]curve.Eighth
		for k := range logs {
			rows = append(rows, pointsOf(logs[k]))
			for i := range want {
				want[i].Mul(new(Scalar).SetInt(uint32(x))).Add(&logs[len(logs)-1-k][i])
			}
		}
		if err := Evaluate(got, rows, x); err != nil || !slices.Equal(got, pointsOf(want)) {
			t.Errorf("the values at %d differ: %v", x, err)
		}
	}
}

func TestEveryHalfFitsItsWindows(t *testing.T) {
	for _, k := range someScalars(9, 50000) {
		for _, h := range split(&k) {
			if h[2] != 1 && h[2] != 2 || h[3] != 0 {
				t.Fatalf("%v has a half of %x", k, h)
			}
		}
	}
}

func TestLiftGivesTheEvenPointOrNone(t *testing.T) {
	inputs := []curve.Encoded{{}, {1}, {31: 1}, *fromHex("fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc30")}
	for _, s := range someScalars(10, 200) {
		inputs = append(inputs, s.Bytes())
	}
	for _, x := range inputs {
		got, ok := Lift(x)
		want, err := secp256k1.ParsePubKey(append([]byte{2}, x[:]...))
		if ok != (err == nil) || ok && got != curve.Eighth(want.SerializeUncompressed()[1:]) {
			t.Errorf("%x: got %x, %t", x, got, ok)
		}
	}
	if _, ok := Lift(curve.Encoded{1}); ok {
		t.Error("the identity's encoding is also a point's")
	}
}

func TestEveryFunctionLocatesAnInvalidPoint(t *testing.T) {
	offCurve, _ := Lift(curve.Encoded{31: 1})
	tooLarge := offCurve // is the same point, with the prime added to its x
	copy(tooLarge[:], fromHex("fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc30")[:])
	offCurve[63] ^= 1
	scalars := someScalars(11, 3)
	good, out, encoded := pointsOf(scalars), make([]curve.Eighth, 3), make([]curve.Encoded, 3)
	for _, invalid := range []curve.Eighth{{}, offCurve, tooLarge} {
		bad := []curve.Eighth{good[0], good[1], invalid}
		_, checkErr := VarTimeCheck(half, scalars, bad)
		for row, errs := range [][]error{
			{Validate(bad), Encode(encoded, bad), checkErr, Evaluate(out, [][]curve.Eighth{bad, good}, 1), VarTimeCombine(out, encoded, [][]curve.Eighth{bad, good}, [][]Scalar{scalars})},
			{Evaluate(out, [][]curve.Eighth{good, bad}, 1), VarTimeCombine(out, encoded, [][]curve.Eighth{good, bad}, [][]Scalar{scalars})},
		} {
			for i, err := range errs {
				if got, ok := errors.AsType[*curve.PointError](err); !ok || *got != (curve.PointError{Row: row, Index: 2}) {
					t.Errorf("function %d of row %d, given %x: %v", i, row, invalid, err)
				}
			}
		}
	}
}

func BenchmarkOperations(b *testing.B) {
	defer func(found multiplier) { widest = found }(widest)
	for _, widest = range engines {
		b.Run(fmt.Sprint(widest.width(), " lanes"), benchmarkOperations)
	}
}

func benchmarkOperations(b *testing.B) {
	for _, n := range []int{1, 8, 64, 2048} {
		scalars := someScalars(12, 48+n)[48:]
		points, out, encoded := pointsOf(scalars), make([]curve.Eighth, n), make([]curve.Encoded, n)
		run := func(name string, operation func()) {
			b.Run(fmt.Sprintf("%s/%d", name, n), func(b *testing.B) {
				for b.Loop() {
					operation()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/item")
			})
		}
		run("BaseMult", func() { BaseMult(out, scalars) })
		run("Combine", func() { _ = VarTimeCombine(out, encoded, [][]curve.Eighth{points, points}, [][]Scalar{scalars}) })
		run("Check", func() { _, _ = VarTimeCheck(half, scalars, points) })
		run("Sum", func() { _ = Evaluate(out, [][]curve.Eighth{points, points, points, points}, 1) })
		if n == 1 {
			run("Lift", func() { Lift(curve.Encoded(points[0][:32])) })
		}
	}
}
