package client

import (
	"fmt"
	"strings"

	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
)

// Curve is what a cluster's keys lie on. It is chosen when the cluster is made, and a key's ID does not show it.
type Curve uint8

// The curves.
const (
	Ed25519   = Curve(ec.Ed25519)
	Secp256k1 = Curve(ec.Secp256k1) // for Bitcoin: keys and signatures are BIP 340's
)

// ErrWrongCurve means that the cluster's keys are not on the curve that the caller is for.
var ErrWrongCurve = caller.ErrWrongCurve

func (c Curve) String() string { return c.binding().Curve().String() }

// MarshalText writes the curve's name.
func (c Curve) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads a curve's name, in either letter case. No name means Ed25519.
func (c *Curve) UnmarshalText(text []byte) error {
	switch strings.ToLower(strings.TrimSpace(string(text))) {
	case "", "ed25519":
		*c = Ed25519
	case "secp256k1":
		*c = Secp256k1
	default:
		return fmt.Errorf("unknown curve %.20q: use ed25519 or secp256k1", text)
	}
	return nil
}

func (c Curve) binding() frost.Binding { return frost.On(ec.Curve(c)) }

func (c Curve) refuse(theirs Curve) error {
	return fmt.Errorf("%w: the cluster's keys are on %v, and this client is set for %v", ErrWrongCurve, theirs, c)
}

// Curve is that of the client's cluster, as its [Access] says.
func (c *Client) Curve() Curve { return c.cfg.Curve }

// check is Valid, but names a signature of the other curve.
func (r Result) check() error {
	if r.Valid() {
		return nil
	}
	other := r
	if other.Curve = Ed25519 + Secp256k1 - r.Curve; other.Valid() {
		return fmt.Errorf("%w: %w", ErrBadSignature, r.Curve.refuse(other.Curve))
	}
	return ErrBadSignature
}
