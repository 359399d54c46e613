package curve

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// Every operation is compared with filippo.io's, on every back end.

type reference = edwards25519.Point

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// exported reaches the back ends as callers do.
type exported struct{}

func (exported) baseMult(_ span, out []Eighth, raw [][32]byte) {
	scalars := make([]Scalar, len(raw))
	for i := range raw {
		must(scalars[i].SetCanonicalBytes(raw[i][:]))
	}
	BaseMult(out, scalars)
}

func (exported) validate(_ span, points []Eighth) error { return Validate(points) }
func (exported) encode(_ span, out []Encoded, points []Eighth) error {
	return Encode(out, points)
}

func (exported) evaluate(_ span, out []Eighth, coefficients [][]Eighth, x uint8) error {
	return Evaluate(out, coefficients, x)
}

func (exported) combine(_ span, out []Eighth, encoded []Encoded, points [][]Eighth, scalars [][]Scalar) error {
	return VarTimeCombine(out, encoded, points, scalars)
}

func (exported) check(base *Scalar, scalars []Scalar, points []Eighth) (bool, error) {
	return VarTimeCheck(base, scalars, points)
}

// decompress has no exported twin: see TestShiftMatchesReference.
func (exported) decompress(s span, out []Eighth, points []Encoded) {
	backendFor(len(out)).decompress(s, out, points)
}

var backends = func() map[string]backend {
	all := map[string]backend{"exported": exported{}}
	for _, c := range choices {
		all[c.name] = c.backend
	}
	return all
}()

func eachBackend(t *testing.T, test func(*testing.T, backend, *source)) {
	t.Helper()
	for name, b := range backends {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, b, newSource([]byte(t.Name())))
		})
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func littleEndian(n *big.Int) [32]byte {
	var b [32]byte
	slices.Reverse(n.FillBytes(b[:]))
	return b
}

// source makes inputs, many of them awkward.
type source struct{ *rand.Rand }

func newSource(seed []byte) *source {
	return &source{rand.New(rand.NewChaCha8(sha512.Sum512_256(seed)))}
}

func (r *source) uniform() Scalar {
	var b [64]byte
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return WideScalar(&b)
}

func (r *source) scalar() Scalar {
	var b [32]byte
	s := r.uniform()
	switch r.IntN(8) {
	case 0:
		s = ScalarOf(r.Uint64N(3))
	case 1: // a single bit
		b[r.IntN(32)] = 1 << r.IntN(8)
		s = ShortScalar(&b)
	case 2: // a run of one byte, which carries or fails to all the way
		copy(b[r.IntN(9):], bytes.Repeat([]byte{[]byte{0xff, 0x88, 0x77, 0x80}[r.IntN(4)]}, 1+r.IntN(40)))
		s = ShortScalar(&b)
	case 3:
		copy(b[:16], s.Bytes())
		s = ShortScalar(&b)
	}
	if r.IntN(3) == 0 {
		s.Negate(&s)
	}
	return s
}

func (r *source) scalars(n int) []Scalar {
	out := make([]Scalar, n)
	for i := range out {
		out[i] = r.scalar()
	}
	return out
}

// points have small-order parts, and some have nothing else.
func (r *source) points(n int) []Eighth {
	out := make([]Eighth, n)
	for i := range out {
		p := new(reference).ScalarBaseMult(new(r.scalar()))
		out[i] = affine(p.Add(p, must(parse(smallOrder[r.IntN(8)]))))
	}
	return out
}

func parse(e Eighth) (*reference, error) {
	x, y := must(new(field.Element).SetBytes(e[:32])), must(new(field.Element).SetBytes(e[32:]))
	if !bytes.Equal(append(x.Bytes(), y.Bytes()...), e[:]) {
		return nil, ErrInvalidPoint
	}
	return new(reference).SetExtendedCoordinates(x, y, new(field.Element).One(), new(field.Element).Multiply(x, y))
}

func product(p *reference) Encoded { return Encoded(new(reference).MultByCofactor(p).Bytes()) }

func checkBaseMult(t *testing.T, b backend, scalars []Scalar) {
	t.Helper()
	out := make([]Eighth, len(scalars))
	b.baseMult(span{0, len(out)}, out, scalarBytes(scalars))
	for i := range out {
		if want := new(reference).ScalarBaseMult(new(Scalar).Multiply(&scalars[i], oneEighth)); out[i] != affine(want) {
			t.Fatalf("item %d of %d: %x·B gave %x", i, len(out), scalars[i].Bytes(), out[i])
		}
	}
}

func checkEncode(t *testing.T, b backend, points []Eighth) {
	t.Helper()
	out := make([]Encoded, len(points))
	must(0, b.encode(span{0, len(out)}, out, points))
	for i, p := range points {
		if want := product(must(parse(p))); out[i] != want || p.IsIdentity() != want.IsIdentity() {
			t.Fatalf("item %d of %d: %x gave %x, want %x", i, len(out), p, out[i], want)
		}
	}
}

func checkEvaluate(t *testing.T, b backend, rows [][]Eighth, x uint8) {
	t.Helper()
	out := slices.Clone(rows[0])
	must(0, b.evaluate(span{0, len(out)}, out, append([][]Eighth{out}, rows[1:]...), x))
	for i := range out {
		want := edwards25519.NewIdentityPoint()
		for _, row := range slices.Backward(rows) {
			want.Add(want.VarTimeDoubleScalarBaseMult(new(ScalarOf(uint64(x))), want, new(Scalar)), must(parse(row[i])))
		}
		if out[i] != affine(want) {
			t.Fatalf("item %d of %d at x=%d: got %x", i, len(out), x, out[i])
		}
	}
}

func checkCombine(t *testing.T, b backend, points [][]Eighth, scalars [][]Scalar) {
	t.Helper()
	out, encoded := make([]Eighth, len(points[0])), make([]Encoded, len(points[0]))
	must(0, b.combine(span{0, len(out)}, out, encoded, points, scalars))
	for i := range out {
		want := must(parse(points[0][i]))
		for k := range scalars {
			want.Add(want, new(reference).ScalarMult(&scalars[k][i], must(parse(points[k+1][i]))))
		}
		if out[i] != affine(want) || encoded[i] != product(want) {
			t.Fatalf("item %d of %d: got %x and %x", i, len(out), out[i], encoded[i])
		}
	}
}

// checkCheck builds a true equation, then spoils each part of it.
func checkCheck(t *testing.T, b backend, r *source, scalars []Scalar) {
	t.Helper()
	var base Scalar
	points := make([]Eighth, len(scalars))
	for i := range points {
		log := r.uniform()
		p := new(reference).ScalarBaseMult(new(Scalar).Multiply(&log, oneEighth))
		points[i] = affine(p.Add(p, must(parse(smallOrder[r.IntN(8)]))))
		base.Subtract(&base, log.Multiply(&log, &scalars[i]))
	}
	if !must(b.check(&base, scalars, points)) {
		t.Fatalf("a true equation of %d terms failed", len(points))
	}
	targets := []*Scalar{&base}
	if n := len(scalars); n > 0 {
		targets = append(targets, &scalars[n-1], &scalars[r.IntN(n)])
	}
	for _, s := range targets {
		s.Add(s, new(ScalarOf(1)))
		if must(b.check(&base, scalars, points)) {
			t.Fatalf("a false equation of %d terms passed", len(points))
		}
		s.Subtract(s, new(ScalarOf(1)))
	}
}

func checkAll(t *testing.T, b backend, r *source, n int) {
	t.Helper()
	points := [][]Eighth{r.points(n), r.points(n), r.points(n), r.points(n)}
	terms := 1 + n%3
	checkBaseMult(t, b, r.scalars(n))
	checkEncode(t, b, points[0])
	checkDecompress(t, b, r.encodings(n))
	checkEvaluate(t, b, points[:terms+1], uint8(n))
	checkCombine(t, b, points[:terms+1], [][]Scalar{r.scalars(n), r.scalars(n), r.scalars(n)}[:terms])
	checkCheck(t, b, r, r.scalars(n))
}

func TestMatchesReference(t *testing.T) {
	eachBackend(t, func(t *testing.T, b backend, r *source) {
		for _, n := range []int{0, 1, 2, 3, 6, 7, 8, 9, 10, 16, 63, 65, chunkItems + 7} {
			checkAll(t, b, r, n)
		}
		checkEvaluate(t, b, [][]Eighth{r.points(9), r.points(9)}, 0)
		checkEvaluate(t, b, [][]Eighth{r.points(9), r.points(9)}, 255)
	})
}

// Every window of a scalar takes every value, so that no table entry goes unused.
func TestEveryBaseEntry(t *testing.T) {
	eachBackend(t, func(t *testing.T, b backend, _ *source) {
		scalars := []Scalar{*new(Scalar).Negate(new(ScalarOf(1)))}
		for _, window := range []uint{portableBaseWindow, 7, 8} {
			for value := range int64(1) << window {
				n := new(big.Int)
				for range 252 / window {
					n.Add(n.Lsh(n, window), big.NewInt(value))
				}
				n.Add(n, new(big.Int).Lsh(big.NewInt(value%16), 252/window*window))
				scalars = append(scalars, ShortScalar(new(littleEndian(n))))
			}
		}
		checkBaseMult(t, b, slices.Repeat(scalars, largestThreshold/len(scalars)+1))
		for few := range slices.Chunk(scalars, oneLane{}.shape().largeBatch-1) {
			checkBaseMult(t, b, few)
		}
	})
}

func TestBaseMultShort(t *testing.T) {
	secrets := [][32]byte{{}, {31: 0xf0}, sha512.Sum512_256(nil), [32]byte(bytes.Repeat([]byte{0xff}, 32))}
	got, want := make([]Eighth, len(secrets)), make([]Eighth, len(secrets))
	for i := range secrets {
		BaseMult(want[i:i+1], []Scalar{ShortScalar(&secrets[i])})
	}
	BaseMultShort(got, secrets)
	if !slices.Equal(got, want) || !slices.Equal(secrets, make([][32]byte, len(secrets))) {
		t.Errorf("got %x and left %x, want %x", got, secrets, want)
	}
}

// invalidPoints are off the curve, or on it but not written canonically.
func invalidPoints() []Eighth {
	with := func(p Eighth, offset int, n *big.Int) Eighth {
		copy(p[offset:], new(littleEndian(n))[:])
		return p
	}
	highX, highY, nudged := generator, generator, generator
	highX[31] |= 0x80
	highY[63] |= 0x80
	nudged[17] ^= 1
	return []Eighth{
		{}, highX, highY, nudged, Eighth(bytes.Repeat([]byte{0xff}, 64)),
		with(identity, 0, prime), with(smallOrder[2], 32, prime),
		with(identity, 32, new(big.Int).Add(prime, big.NewInt(1))),
	}
}

func TestInvalidPointsAreLocated(t *testing.T) {
	const n = 18
	eachBackend(t, func(t *testing.T, b backend, r *source) {
		all, scalars, out, encoded := span{0, n}, r.scalars(n), make([]Eighth, n), make([]Encoded, n)
		good := r.points(n)
		for k, invalid := range slices.Repeat(invalidPoints(), 3) {
			bad, rows := slices.Clone(good), [][]Eighth{good, good}
			bad[k%n], rows[k%2] = invalid, bad
			want := func(row int, err error) {
				t.Helper()
				if got, ok := errors.AsType[*PointError](err); !ok || *got != (PointError{row, k % n}) || !errors.Is(err, ErrInvalidPoint) {
					t.Errorf("%x at %d of row %d: %v", invalid, k%n, row, err)
				}
			}
			want(0, b.validate(all, bad))
			want(0, b.encode(all, encoded, bad))
			want(k%2, b.evaluate(all, out, rows, 3))
			want(k%2, b.combine(all, out, encoded, rows, [][]Scalar{scalars}))
			_, err := b.check(new(Scalar), scalars, bad)
			want(0, err)
		}
	})
}

func TestDecode(t *testing.T) {
	base := edwards25519.NewGeneratorPoint()
	if got := must(Decode(Encoded(base.Bytes()))); got != generator {
		t.Errorf("got %x", got)
	}
	refused := []Encoded{{2}, {0: 1, 31: 0x80}, littleEndian(new(big.Int).Add(prime, big.NewInt(1)))}
	for _, small := range smallOrder[1:] {
		p := must(parse(small))
		refused = append(refused, Encoded(p.Bytes()), Encoded(p.Add(p, base).Bytes()))
	}
	for _, e := range refused {
		if _, err := Decode(e); !errors.Is(err, ErrInvalidPoint) {
			t.Errorf("%x: %v", e, err)
		}
	}
}

func TestWeights(t *testing.T) {
	var weights [2][9]Scalar
	Weights(weights[0][:], [32]byte{})
	Weights(weights[1][:], [32]byte{31: 1})
	seen := map[Scalar]bool{}
	for _, w := range slices.Concat(weights[0][:], weights[1][:]) {
		if size := len(bytes.TrimRight(w.Bytes(), "\x00")); seen[w] || size < 15 || size > 16 {
			t.Errorf("weight %x is repeated or of the wrong size", w.Bytes())
		}
		seen[w] = true
	}
}

func TestConcurrentUse(t *testing.T) {
	var wg sync.WaitGroup
	for i := range 8 {
		wg.Go(func() { checkAll(t, exported{}, newSource([]byte{byte(i)}), 9+i) })
	}
	wg.Wait()
}

func FuzzOperations(f *testing.F) {
	f.Add([]byte{}, uint8(9))
	f.Add(bytes.Repeat([]byte{0xff}, 32), uint8(1))
	f.Fuzz(func(t *testing.T, seed []byte, n uint8) {
		var wide [64]byte
		copy(wide[:], seed)
		for _, b := range backends {
			r, chosen := newSource(seed), []Scalar{WideScalar(&wide)}
			checkBaseMult(t, b, chosen)
			checkCombine(t, b, [][]Eighth{r.points(1), r.points(1)}, [][]Scalar{chosen})
			checkCheck(t, b, r, chosen)
			checkAll(t, b, r, int(n%20))
		}
	})
}

func FuzzEighth(f *testing.F) {
	for _, p := range slices.Concat(invalidPoints(), smallOrder[:], []Eighth{generator}) {
		f.Add(p[:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var p Eighth
		copy(p[:], data)
		_, wantErr := parse(p)
		for name, b := range backends {
			if err := b.validate(span{0, 1}, []Eighth{p}); (err == nil) != (wantErr == nil) {
				t.Fatalf("%s: got %v, want %v", name, err, wantErr)
			} else if err == nil {
				checkEncode(t, b, []Eighth{p})
			}
		}
		if decoded, err := Decode(Encoded(p[32:])); err == nil && product(must(parse(decoded))) != Encoded(p[32:]) {
			t.Fatalf("decoded as %x", decoded)
		}
	})
}
