package solver

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
)

// BIPs 32, 340, 341 and 445 once more, on dcrd's points, which the product does not use.

type (
	point  = secp256k1.JacobianPoint
	scalar = secp256k1.ModNScalar
)

func reduce(b []byte) *scalar {
	s := new(scalar)
	s.SetByteSlice(b)
	return s
}

func tagged(tag string, parts ...[]byte) *scalar {
	name := sha256.Sum256([]byte(tag))
	sum := sha256.Sum256(slices.Concat(name[:], name[:], slices.Concat(parts...)))
	return reduce(sum[:])
}

func parse(form byte, coordinates []byte) (p point, ok bool) {
	key, err := secp256k1.ParsePubKey(append([]byte{form}, coordinates...))
	if err == nil {
		key.AsJacobian(&p)
	}
	return p, err == nil
}

func times(s *scalar, p *point) (product point) {
	if p == nil {
		secp256k1.ScalarBaseMultNonConst(s, &product)
	} else {
		secp256k1.ScalarMultNonConst(s, p, &product)
	}
	return product
}

// plus returns an affine point, which is (0, 0) for infinity.
func plus(p, q point) (sum point) {
	secp256k1.AddNonConst(&p, &q, &sum)
	sum.ToAffine()
	return sum
}

func compressed(p *point) []byte { return secp256k1.NewPublicKey(&p.X, &p.Y).SerializeCompressed() }

// descent is a key that is sign times its parent, plus offset times G.
type descent struct {
	key          point
	sign, offset scalar
}

func (d *descent) makeEven() {
	if d.key.Y.IsOdd() {
		d.key.Y.Negate(1).Normalize()
		d.sign.Negate()
		d.offset.Negate()
	}
}

// descend follows a path, which it takes to be well spelt.
func descend(parent ident.Key, path string) (d descent, ok bool) {
	if d.key, ok = parse(2, parent[:]); !ok {
		return d, false
	}
	d.sign.SetInt(1)
	chain, _ := hex.DecodeString("868087ca02a6f974c4598924c36b57762d32cb45717167e300622c7167e38965")
	for _, step := range strings.FieldsFunc(path, func(r rune) bool { return r == '/' }) {
		var tweak *scalar
		if index, err := strconv.Atoi(step); err == nil {
			mac := hmac.New(sha512.New, chain)
			mac.Write(binary.BigEndian.AppendUint32(compressed(&d.key), uint32(index)))
			sum := mac.Sum(nil)
			tweak, chain = reduce(sum[:32]), sum[32:]
		} else {
			_, digits, _ := strings.Cut(step, ":")
			root, _ := hex.DecodeString(digits)
			d.makeEven()
			tweak = tagged("TapTweak", d.key.X.Bytes()[:], root)
		}
		d.key = plus(d.key, times(tweak, nil))
		d.offset.Add(tweak)
	}
	d.makeEven()
	return d, true
}

// TaprootChild is [Child] for BIP 445.
func TaprootChild(parent ident.Key, path string) ident.Key {
	d, _ := descend(parent, path)
	return *d.key.X.Bytes()
}

func verifyTaproot(key ident.Key, path string, message, signature []byte) bool {
	d, ok := descend(key, path)
	var s scalar
	if !ok || len(signature) != 64 || s.SetByteSlice(signature[32:]) {
		return false
	}
	e := tagged("BIP0340/challenge", signature[:32], d.key.X.Bytes()[:], message)
	r := plus(times(&s, nil), times(e.Negate(), &d.key))
	return !r.Y.IsZero() && !r.Y.IsOdd() && bytes.Equal(r.X.Bytes()[:], signature[:32])
}

func theirs(s *ec.Scalar) *scalar { return reduce(ec.Secp256k1.AppendScalar(nil, s)) }
func ours(s *scalar) ec.Scalar    { return ec.Secp256k1.Uniform(new(s.Bytes())) }

// taprootEquation completes an equation that has the share, and the Lagrange coefficient for its weight.
func (in *Inputs) taprootEquation(eq *Equation) error {
	d, derived := descend(in.Key, in.Path)
	first, firstOK := parse(4, in.Commitments[0].D[:])
	second, secondOK := parse(4, in.Commitments[0].E[:])
	if !derived || !firstOK || !secondOK {
		return ErrInputs
	}
	signers := binary.BigEndian.AppendUint32(nil, uint32(in.Signers.Len()))
	for p := range in.Signers.All() {
		signers = binary.BigEndian.AppendUint32(signers, uint32(p-1))
	}
	negated := []byte{0}
	if d.sign.IsOverHalfOrder() {
		negated[0] = 1
	}
	key := d.key.X.Bytes()[:]
	b := tagged("BIP0445/noncecoef", signers, compressed(&first), compressed(&second), key, negated, in.Message)
	r := plus(first, times(b, &second))
	weight := tagged("BIP0340/challenge", r.X.Bytes()[:], key, in.Message).Mul(theirs(&eq.Weight))
	z := d.offset.Mul(weight).Negate().Add(theirs(&eq.Z))
	if weight.Mul(&d.sign); r.Y.IsOdd() { // the nonces were negated, so negate all the rest instead
		z.Negate()
		weight.Negate()
	}
	eq.Rho, eq.Weight, eq.Z = ours(b), ours(weight), ours(z)
	return nil
}

func (eq *Equation) taprootHolds(own frost.Commitment, public curve.Eighth) bool {
	d, dOK := parse(4, own.D[:])
	e, eOK := parse(4, own.E[:])
	share, shareOK := parse(4, public[:])
	sum := plus(plus(d, times(theirs(&eq.Rho), &e)), times(theirs(&eq.Weight), &share))
	want := times(theirs(&eq.Z), nil)
	return dOK && eOK && shareOK && sum.EquivalentNonConst(&want)
}
