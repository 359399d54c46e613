package solver

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"fmt"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
)

// ErrInputs means that no share could have been made from the given inputs.
var ErrInputs = errors.New("the inputs of the share do not fit together")

// Inputs are the public values that one signature's shares are made from.
type Inputs struct {
	Binding     frost.Binding
	Signers     ident.PartySet
	Key         ident.Key
	Path        string // of Key's child, if that signs
	Message     []byte
	Commitments []frost.Commitment // as the signers were sent them
}

// Equation is one share: Z = d + Rho·e + Weight·s, where (d, e) is the nonce
// pair and s the key share.
type Equation struct {
	Curve          ec.Curve
	Rho, Weight, Z ec.Scalar
}

// Equation works out what a party's share says about its secrets. It follows
// RFC 9591, BIP 445 and docs/design/frost3.md by itself and calls nothing in package frost, so
// that a mistake there cannot hide itself.
func (in *Inputs) Equation(party ident.Party, share frost.Share) (Equation, error) {
	eq := Equation{Curve: in.Binding.Curve()}
	if !in.Signers.Has(party) || len(in.Commitments) != in.Binding.Width(in.Signers.Len()) {
		return eq, ErrInputs
	}
	if !eq.Curve.SetBytes(&eq.Z, (*[32]byte)(&share)) {
		return eq, ErrInputs
	}
	eq.Weight = Lagrange(eq.Curve, in.Signers, party, 0)
	if in.Binding == frost.BIP445 {
		err := in.taprootEquation(&eq)
		return eq, err
	}
	points, err := products(in.Commitments...)
	if err != nil {
		return eq, err
	}
	signer := Child(in.Key, in.Path)
	factors := in.factors(points, signer)
	scalars := make([]*curve.Scalar, 0, len(points))
	one := curve.ScalarOf(1)
	for _, factor := range factors {
		scalars = append(scalars, &one, factor)
	}
	r := new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points)
	below := in.Signers & (1<<party - 1)
	eq.Rho = ec.Scalar(*factors[below.Len()%len(factors)])
	z, weight := eq.Z.Edwards(), eq.Weight.Edwards()
	weight.Multiply(hashToScalar(r.Bytes(), signer[:], in.Message), weight)
	if in.Path != "" { // the tweak is public, so the share is an equation in the parent's
		z.Subtract(z, new(curve.Scalar).Multiply(weight, tweak(in.Key, in.Path)))
	}
	return eq, nil
}

func tweak(parent ident.Key, path string) *curve.Scalar {
	return hashToScalar([]byte("oncesig child key v1"), parent[:], []byte{byte(len(path))}, []byte(path))
}

// Child follows docs/use/keys.md#derived-keys by itself. With no path, or a parent that is
// no point, it returns the parent.
func Child(parent ident.Key, path string) ident.Key {
	if path == "" {
		return parent
	}
	p, err := new(edwards25519.Point).SetBytes(parent[:])
	if err != nil {
		return parent
	}
	return ident.Key(p.Add(p, new(edwards25519.Point).ScalarBaseMult(tweak(parent, path))).Bytes())
}

// factors returns a binding factor for each commitment.
func (in *Inputs) factors(points []*edwards25519.Point, signer ident.Key) []*curve.Scalar {
	if in.Binding == frost.FROST3 {
		head := append([]byte("oncesig-FROST3-ED25519-SHA512-v1"), byte(in.Signers.Len()))
		for p := range in.Signers.All() {
			head = append(head, byte(p))
		}
		message := sha256.Sum256(in.Message)
		return []*curve.Scalar{hashToScalar(head, points[0].Bytes(), points[1].Bytes(), signer[:], message[:])}
	}
	const suite = "FROST-ED25519-SHA512-v1"
	var names [][]byte
	list := []byte(suite + "com")
	for p := range in.Signers.All() {
		name, at := [32]byte{byte(p)}, 2*len(names)
		names = append(names, name[:])
		list = append(append(append(list, name[:]...), points[at].Bytes()...), points[at+1].Bytes()...)
	}
	listed, message := sha512.Sum512(list), sha512.Sum512(append([]byte(suite+"msg"), in.Message...))
	var factors []*curve.Scalar
	for _, name := range names {
		factors = append(factors, hashToScalar([]byte(suite+"rho"), signer[:], message[:], listed[:], name))
	}
	return factors
}

// Holds reports whether the share was made with the nonce pair behind own and
// the key share behind public.
func (eq *Equation) Holds(own frost.Commitment, public curve.Eighth) bool {
	if eq.Curve == ec.Secp256k1 {
		return eq.taprootHolds(own, public)
	}
	points, err := products(own, frost.Commitment{D: public, E: public})
	if err != nil {
		return false
	}
	one := curve.ScalarOf(1)
	sum := new(edwards25519.Point).VarTimeMultiScalarMult([]*curve.Scalar{&one, eq.Rho.Edwards(), eq.Weight.Edwards()}, points[:3])
	return sum.Equal(new(edwards25519.Point).ScalarBaseMult(eq.Z.Edwards())) == 1
}

// Lagrange is the coefficient of a party's share in the share of party at, or
// in the whole key if at is 0.
func Lagrange(c ec.Curve, signers ident.PartySet, party, at ident.Party) ec.Scalar {
	above, below := c.ScalarOf(1), c.ScalarOf(1)
	self, target := c.ScalarOf(uint32(party)), c.ScalarOf(uint32(at))
	for p := range signers.Without(party).All() {
		x := c.ScalarOf(uint32(p))
		c.Multiply(&above, &above, c.Subtract(new(ec.Scalar), &x, &target))
		c.Multiply(&below, &below, c.Subtract(&x, &x, &self))
	}
	return *c.Multiply(&above, &above, c.VarTimeInvert(&below, &below))
}

// Opens reports whether secret is the discrete logarithm of point.
func Opens(c ec.Curve, secret ec.Scalar, point curve.Eighth) bool {
	ok, err := c.VarTimeCheck(c.Negate(&secret, &secret), []ec.Scalar{c.ScalarOf(1)}, []curve.Eighth{point})
	return ok && err == nil
}

// Verify judges a signature with crypto/ed25519, or by BIP 340 on another library's points.
func Verify(b frost.Binding, key ident.Key, path string, message, signature []byte) bool {
	if b == frost.BIP445 {
		return verifyTaproot(key, path, message, signature)
	}
	signer := Child(key, path)
	return ed25519.Verify(signer[:], message, signature)
}

// products returns the points that the commitments stand for, D before E.
func products(commitments ...frost.Commitment) ([]*edwards25519.Point, error) {
	var eighths []curve.Eighth
	for _, c := range commitments {
		eighths = append(eighths, c.D, c.E)
	}
	encoded := make([]curve.Encoded, len(eighths))
	if err := curve.Encode(encoded, eighths); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInputs, err)
	}
	points := make([]*edwards25519.Point, len(encoded))
	for i := range encoded {
		var err error
		if points[i], err = new(edwards25519.Point).SetBytes(encoded[i][:]); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInputs, err)
		}
	}
	return points, nil
}

func hashToScalar(parts ...[]byte) *curve.Scalar {
	h := sha512.New()
	for _, part := range parts {
		h.Write(part)
	}
	s := curve.WideScalar((*[sha512.Size]byte)(h.Sum(nil)))
	return &s
}
