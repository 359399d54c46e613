// Package secret holds the long-lived secrets of parties, operators,
// coordinators and clients. Each is one file with one random root, from which
// a separate key is derived for each use. A party's file stands in for its
// enclave: it lives outside the data directory, and the host is assumed
// neither to read nor to change it.
//
// Secrets never change once made, are safe for concurrent use, and print as
// "[redacted]". Callers must not change the keys that they return.
package secret

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Reasons why a secret is refused.
var (
	ErrDamaged  = errors.New("the secret is damaged or was edited; restore it from its backup")
	ErrUnpinned = errors.New("the secret is pinned to no cluster yet; run `oncesig party pin`")
	ErrCluster  = errors.New("the secret is pinned to another cluster")
	ErrCard     = errors.New("the manifest does not hold this secret's card")

	ErrClientCard = errors.New("the card's id is not that of its key; ask the client for a fresh copy")
)

// root is embedded in every secret. Its key is behind a function because fmt
// reads unexported fields by reflection, without asking them to redact.
type root struct{ key func() *seal.Key }

func newRoot(rand io.Reader) (root, error) {
	if err := manifest.CheckExchange(); err != nil {
		return root{}, err
	}
	key := new(seal.Key)
	if _, err := io.ReadFull(rand, key[:]); err != nil {
		return root{}, fmt.Errorf("make a secret: %w", err)
	}
	return root{hide(key)}, nil
}

func hide[T any](value T) func() T { return func() T { return value } }

// Format hides the secret from package fmt.
func (root) Format(f fmt.State, verb rune) { seal.Key{}.Format(f, verb) }

// LogValue hides the secret from package slog.
func (root) LogValue() slog.Value { return seal.Key{}.LogValue() }

func (r root) signingKey(label string) func() ed25519.PrivateKey {
	seed := r.key().Derive(label)
	return hide(ed25519.NewKeyFromSeed(seed[:]))
}

func (r root) exchangeKey(label string) func() *ecdh.PrivateKey {
	seed := r.key().Derive(label)
	key, err := ecdh.X25519().NewPrivateKey(seed[:])
	if err != nil {
		panic(err) // any 32 bytes are a key
	}
	return hide(key)
}

func public(key ed25519.PrivateKey) ed25519.PublicKey {
	return append(ed25519.PublicKey(nil), key[ed25519.SeedSize:]...)
}

func secretFormat(name, comment string) textfile.Format {
	return textfile.Format{Name: name, Version: 1, MaxBytes: 16 << 10, Secret: true, Comment: "SECRET. " + comment}
}

// rootText ends every secret file. The check covers the file's other fields,
// so damage is reported as such and never yields another valid secret.
type rootText struct {
	Root  textfile.Hex `toml:"root"`
	Check textfile.Hex `toml:"check"`
}

func (r root) check(f textfile.Format, fields [][]byte) []byte {
	sum := r.key().Derive("check "+f.Name, fields...)
	return sum[:8]
}

func (r root) text(f textfile.Format, fields ...[]byte) rootText {
	return rootText{Root: textfile.ToHex(r.key()[:]), Check: textfile.ToHex(r.check(f, fields))}
}

func (t rootText) open(f textfile.Format, fields ...[]byte) (root, error) {
	if err := manifest.CheckExchange(); err != nil {
		return root{}, err
	}
	key, check := new(seal.Key), make([]byte, 8)
	if err := errors.Join(t.Root.Into(key[:], "root"), t.Check.Into(check, "check")); err != nil {
		return root{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	r := root{hide(key)}
	if subtle.ConstantTimeCompare(check, r.check(f, fields)) != 1 {
		return root{}, ErrDamaged
	}
	return r, nil
}
