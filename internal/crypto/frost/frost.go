// Package frost is two-round threshold Schnorr signing that yields plain
// Ed25519 or BIP 340 signatures, in batches.
//
// Signers publish commitments with [Nonces.Commit]. For each batch the
// coordinator calls [Binding.Combine] and [Binding.Forecast], each signer
// [Binding.Prepare] and then [Round.Sign], and the coordinator [Forecast.Finish];
// if a signature is invalid, [Binding.Blame] names the signers at fault. Anyone
// else verifies a batch with [Binding.Finish].
//
// The package does no I/O and reads no randomness. It cannot tell whether a
// nonce has been used before: that is the caller's duty (rules 8 and 9).
package frost

import (
	"errors"
	"fmt"
	"strings"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// Binding is the way a signature's nonces are tied to its inputs. It implies the curve.
type Binding uint8

// The bindings. Their numbers appear in stored and signed data.
const (
	RFC9591 Binding = 1 // FROST(Ed25519, SHA-512): a binding factor for each signer
	FROST3  Binding = 2 // summed commitments and one factor: see docs/design/frost3.md
	BIP445  Binding = 3 // FROST3 for Bitcoin, as in version 0.14.1 of that draft
)

// Curve is the one that keys, nonces and signatures lie on.
func (b Binding) Curve() ec.Curve {
	if b == BIP445 {
		return ec.Secp256k1
	}
	return ec.Ed25519
}

// On returns a binding for a curve. All of one curve's derive and verify alike.
func On(c ec.Curve) Binding {
	if c == ec.Secp256k1 {
		return BIP445
	}
	return FROST3
}

// Reasons for refusing an input.
var (
	ErrBinding  = errors.New("unknown binding")
	ErrSigners  = errors.New("signers must be two or more non-zero identifiers in ascending order")
	ErrCount    = errors.New("wrong number of commitments or shares")
	ErrIdentity = errors.New("a key or commitment is the identity")
	ErrNotOwn   = errors.New("the signer's own commitment is not in the list")
	ErrMismatch = errors.New("the request's commitments are not those of its signers")
)

// CulpritError says whose commitment is invalid.
type CulpritError struct {
	Index int // position among the signers
}

func (e *CulpritError) Error() string {
	return fmt.Sprintf("invalid commitment from the signer at position %d", e.Index)
}

// ParseBinding reads a binding's name, in either letter case.
func ParseBinding(name string) (Binding, error) {
	for _, b := range []Binding{RFC9591, FROST3, BIP445} {
		if strings.EqualFold(strings.TrimSpace(name), b.String()) {
			return b, nil
		}
	}
	return 0, fmt.Errorf("%w %q: use %v or %v for Ed25519, or %v for Bitcoin", ErrBinding, name, FROST3, RFC9591, BIP445)
}

func (b Binding) String() string {
	switch b {
	case RFC9591:
		return "rfc9591"
	case FROST3:
		return "frost3"
	case BIP445:
		return "bip445"
	default:
		return fmt.Sprintf("binding(%d)", uint8(b))
	}
}

func (b Binding) check() error {
	if b < RFC9591 || b > BIP445 {
		return fmt.Errorf("%w %d", ErrBinding, uint8(b))
	}
	return nil
}

// MarshalText returns the binding's name.
func (b Binding) MarshalText() ([]byte, error) { return []byte(b.String()), b.check() }

// UnmarshalText is [ParseBinding].
func (b *Binding) UnmarshalText(text []byte) (err error) {
	*b, err = ParseBinding(string(text))
	return err
}

// Summed reports whether signers are sent the sum of their commitments, and not a list.
func (b Binding) Summed() bool { return b == FROST3 || b == BIP445 }

// Width is the number of commitments that a signer is sent for each signature.
func (b Binding) Width(signers int) int {
	if b.Summed() {
		return 1
	}
	return signers
}

// Commitment is the public half of a nonce pair, or a sum of such.
type Commitment struct{ D, E curve.Eighth }

// Share is one signer's part of a signature, or the sum of all parts: a scalar,
// as [ec.Curve.Bytes] writes it.
type Share [32]byte

// Signature is an RFC 8032 or BIP 340 signature.
type Signature [64]byte

// Request is what one signature is made from.
type Request struct {
	Key     curve.Encoded // that the signature verifies under
	Tweak   Tweak         // if Key is a [Child]; a signer computes it, and takes it from nobody
	Message []byte
	// MessageHash is the SHA-256 of Message. FROST3 binds the nonces to it, so a
	// signer must compute it and never take it from another process.
	MessageHash [32]byte
	Commitments []Commitment // [Binding.Width] of them, from [Binding.Combine]
}
