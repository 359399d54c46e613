package curve

import "slices"

// backend is an engine with its field type erased. A method that takes a span
// works on that part of the batch.
type backend interface {
	baseMult(s span, out []Eighth, scalars [][32]byte) // each below 2^253
	validate(s span, points []Eighth) error
	encode(s span, out []Encoded, points []Eighth) error
	evaluate(s span, out []Eighth, coefficients [][]Eighth, x uint8) error
	combine(s span, out []Eighth, encoded []Encoded, points [][]Eighth, scalars [][]Scalar) error
	check(base *Scalar, scalars []Scalar, points []Eighth) (bool, error)
	agree(shared [][32]byte, scalar *[32]byte, public [][32]byte) error
	decompress(s span, out []Eighth, points []Encoded)
	unpack(s span, src []byte, point func(int) *Eighth) // s counts groups
}

// span is the items of a batch from lo up to hi.
type span struct{ lo, hi int }

// choice is a back end that this build and CPU can run.
type choice struct {
	backend
	name   string
	lanes  int
	beaten bool // by another, on this CPU
}

var (
	choices = append([]choice{{portable, "portable", 1, false}}, vectorBackends()...)
	inUse   = slices.DeleteFunc(slices.Clone(choices), func(c choice) bool { return c.beaten })
	fastest = inUse[len(inUse)-1]
)

// backendFor returns the narrowest back end that takes the items in one pass, or
// else the widest. A pass costs the same however few of its lanes are filled.
func backendFor(items int) backend {
	for _, c := range inUse {
		if items <= c.lanes {
			return c.backend
		}
	}
	return fastest.backend
}

// Backend names the widest arithmetic in use: "avx512-integer", "avx512", "avx2" or "portable".
func Backend() string { return fastest.name }

// BaseMult sets out[i] to scalars[i]·B, in constant time.
func BaseMult(out []Eighth, scalars []Scalar) {
	sameLength(len(out), len(scalars))
	raw := scalarBytes(scalars)
	backendFor(len(out)).baseMult(span{0, len(out)}, out, raw)
	clear(raw)
}

func scalarBytes(scalars []Scalar) [][32]byte {
	raw := make([][32]byte, len(scalars))
	for i := range raw {
		b := scalars[i].Bytes()
		raw[i] = [32]byte(b)
		clear(b)
	}
	return raw
}

// BaseMultShort is [BaseMult] of each secret's [ShortScalar], without the cost of
// making it. It erases the secrets.
func BaseMultShort(out []Eighth, secrets [][32]byte) {
	sameLength(len(out), len(secrets))
	for i := range secrets {
		secrets[i][31] &= shortMask
	}
	backendFor(len(out)).baseMult(span{0, len(out)}, out, secrets)
	clear(secrets)
}

// Validate returns a [*PointError] if any of points is invalid.
func Validate(points []Eighth) error {
	return backendFor(len(points)).validate(span{0, len(points)}, points)
}

// Encode sets out[i] to the encoding of the point that points[i] stands for.
// The identity is no error: see [Encoded.IsIdentity].
func Encode(out []Encoded, points []Eighth) error {
	sameLength(len(out), len(points))
	return backendFor(len(out)).encode(span{0, len(out)}, out, points)
}

// Sum sets out[i] to the sum of terms[k][i] over all k. There must be at least
// one row, and out may be one of them.
func Sum(out []Eighth, terms [][]Eighth) error { return Evaluate(out, terms, 1) }

// Evaluate sets out[i] to the sum of x^k·coefficients[k][i] over all k. There
// must be at least one row, and out may be one of them.
func Evaluate(out []Eighth, coefficients [][]Eighth, x uint8) error {
	sameLengths(len(out), coefficients)
	return backendFor(len(out)).evaluate(span{0, len(out)}, out, coefficients, x)
}

// VarTimeCombine sets out[i] and encoded[i] to points[0][i] plus the sum of
// scalars[k][i]·points[k+1][i] over all k.
func VarTimeCombine(out []Eighth, encoded []Encoded, points [][]Eighth, scalars [][]Scalar) error {
	n := len(out)
	sameLength(n, len(encoded))
	sameLength(len(points), len(scalars)+1)
	sameLengths(n, points)
	sameLengths(n, scalars)
	// Here a pass costs so much that the odd items are worth a second inversion.
	odd := n % fastest.lanes
	if backendFor(odd) == fastest.backend {
		odd = 0
	}
	if err := fastest.combine(span{0, n - odd}, out, encoded, points, scalars); err != nil {
		return err
	}
	return backendFor(odd).combine(span{n - odd, n}, out, encoded, points, scalars)
}

// VarTimeCheck reports whether base·B plus the sum of scalars[i]·points[i] is
// the identity. Short scalars cost less, so negate base and not the [Weights].
func VarTimeCheck(base *Scalar, scalars []Scalar, points []Eighth) (bool, error) {
	sameLength(len(scalars), len(points))
	// The portable back end shares its doublings, so it keeps up for longer.
	return backendFor(len(points)/3).check(base, scalars, points)
}

func sameLengths[T Eighth | Scalar](want int, rows [][]T) {
	for _, row := range rows {
		sameLength(want, len(row))
	}
}
