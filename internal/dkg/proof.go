package dkg

import (
	"crypto/sha512"

	"keelway.example/oncesig/internal/curve"
	"keelway.example/oncesig/internal/ident"
)

// Proof shows that a dealer knows the constant term x_i of every one of its
// polynomials, so that it cannot have chosen one to cancel the others' terms.
//
// It is the batched Schnorr proof of Gennaro, Leigh, Sundaram and Yerazunis:
// Z = r + e·x_1 + e²·x_2 + …, where R = r·B. For one key and no context it is
// the proof of the FROST paper, byte for byte as the Zcash Foundation makes it.
type Proof struct {
	R curve.Eighth
	Z [32]byte
}

// challenges returns e, e², … for the given constant terms.
func challenges(context []byte, dealer ident.Party, constants []curve.Eighth, r curve.Eighth) ([]curve.Scalar, error) {
	n := len(constants)
	encoded := make([]curve.Encoded, n+1)
	if err := curve.Encode(encoded, append(constants[:n:n], r)); err != nil {
		return nil, err
	}
	h := sha512.New()
	h.Write([]byte("FROST-ED25519-SHA512-v1dkg"))
	h.Write((&[32]byte{byte(dealer)})[:])
	h.Write(context)
	for i := range encoded {
		h.Write(encoded[i][:])
	}
	powers := make([]curve.Scalar, n, n+1)
	powers[0] = curve.WideScalar((*[64]byte)(h.Sum(nil)))
	for i := 1; i < n; i++ {
		powers[i].Multiply(&powers[i-1], &powers[0])
	}
	return powers, nil
}

// prove needs a nonce that is used for no other context or secrets.
func prove(context []byte, dealer ident.Party, secrets []curve.Scalar, constants []curve.Eighth, nonce []curve.Scalar) Proof {
	r := make([]curve.Eighth, 1)
	curve.BaseMult(r, nonce)
	powers, err := challenges(context, dealer, constants, r[0])
	if err != nil {
		panic(err) // the points are our own
	}
	z := nonce[0]
	for i := range secrets {
		z.MultiplyAdd(&powers[i], &secrets[i], &z)
	}
	return Proof{R: r[0], Z: [32]byte(z.Bytes())}
}

func (p *Proof) verify(context []byte, dealer ident.Party, constants []curve.Eighth) error {
	z, err := new(curve.Scalar).SetCanonicalBytes(p.Z[:])
	if err != nil {
		return ErrProof
	}
	powers, err := challenges(context, dealer, constants, p.R)
	if err != nil {
		return err
	}
	n := len(constants)
	ok, err := curve.VarTimeCheck(z.Negate(z), append(powers, curve.ScalarOf(1)), append(constants[:n:n], p.R))
	if err == nil && !ok {
		return ErrProof
	}
	return err
}
