package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// A signature whose R is off by the point of order 2 passes every batch equation
// that clears the cofactor, and half of those that do not.
func TestASignatureThatOnlyABatchWouldAcceptIsRefused(t *testing.T) {
	point, scalar := must[*edwards25519.Point](t), func(wide [64]byte) *edwards25519.Scalar {
		return must[*edwards25519.Scalar](t)(edwards25519.NewScalar().SetUniformBytes(wide[:]))
	}
	secret, nonce := scalar(sha512.Sum512([]byte(rand.Text()))), scalar(sha512.Sum512([]byte(rand.Text())))
	key, message := new(edwards25519.Point).ScalarBaseMult(secret).Bytes(), []byte("pay 5")
	signWith := func(offset *edwards25519.Point) []byte {
		r := new(edwards25519.Point).Add(new(edwards25519.Point).ScalarBaseMult(nonce), offset).Bytes()
		challenge := scalar(sha512.Sum512(slices.Concat(r, key, message)))
		return slices.Concat(r, challenge.MultiplyAdd(challenge, secret, nonce).Bytes())
	}
	minusOne := slices.Concat([]byte{0xec}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})
	signatures := map[string][]byte{
		"good": signWith(edwards25519.NewIdentityPoint()), "twisted": signWith(point(new(edwards25519.Point).SetBytes(minusOne))),
	}

	co := apitest.NewCluster(t).Start(t, 1)
	c := connect(t, gateway, co)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	co.Handle(func(call *service.Call) {
		if co.Signs.Load() > 2 {
			cancel() // the twisted one is being asked for again
		}
		call.Key, call.Message, call.Signature = ident.Key(key), message, [64]byte(signatures[call.ID.Name])
		call.Caller.Answer(call)
	})
	stamp := client.Stamp(ident.Stamp{}.String())
	want(t, second(c.Lookup(ctx, stamp.ID("good"))), nil)
	want(t, second(c.Sign(ctx, stamp.ID("twisted"), client.KeyID(key), message)), client.ErrBadSignature)
}
