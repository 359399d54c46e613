package manifest

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"strings"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
)

// Card is the public half of a party's or a coordinator's secret.
type Card struct {
	Number    uint16
	Identity  ed25519.PublicKey // signs incarnations, transcripts and audit records
	Transport ed25519.PublicKey // its TLS key
	Approval  *ecdh.PublicKey   // agrees on tag keys with clients

	// Only a party has these.
	Encryption *ecdh.PublicKey   // receives key shares
	Admin      ed25519.PublicKey // its operator's: signs manifests and policy
}

// IsParty tells a party's card from a coordinator's.
func (c *Card) IsParty() bool { return c.Admin != nil }

func (c *Card) String() string { return fmt.Sprintf("%s %d", c.role(), c.Number) }

func (c *Card) role() string {
	if c.IsParty() {
		return roleParty
	}
	return roleCoordinator
}

// Fingerprint is the hash of the whole card.
func (c *Card) Fingerprint() ident.Digest {
	return sha256.Sum256(codec.Append([]byte("oncesig card v1"), c.appendTo))
}

func (c *Card) appendTo(out *codec.Codec) {
	codec.Uint(out, &c.Number)
	keys := c.keys()
	codec.List(out, &keys, len(keys), func(key *[]byte, out *codec.Codec) { out.Fixed(*key) })
}

func (c *Card) keys() [][]byte {
	keys := [][]byte{c.Identity, c.Transport, c.Approval.Bytes()}
	if c.IsParty() {
		keys = append(keys, c.Encryption.Bytes(), c.Admin)
	}
	return keys
}

const (
	roleParty       = "party"
	roleCoordinator = "coordinator"
)

var cardFormat = textfile.Format{
	Name: "card", Public: true, Version: 1, MaxBytes: 16 << 10,
	Comment: "The public keys of one node. Send this to whoever assembles the manifest.",
}

type cardText struct {
	Number     int          `toml:"number"`
	Identity   textfile.Hex `toml:"identity"`
	Transport  textfile.Hex `toml:"transport"`
	Approval   textfile.Hex `toml:"approval"`
	Encryption textfile.Hex `toml:"encryption,omitempty"`
	Admin      textfile.Hex `toml:"admin,omitempty"`
}

type cardFile struct {
	textfile.Header
	Role string `toml:"role"`
	cardText
}

// Bytes is the card's file.
func (c *Card) Bytes() []byte {
	return cardFormat.Encode(&cardFile{Role: c.role(), cardText: c.text()})
}

// Save writes the card to a new file.
func (c *Card) Save(path string) error { return cardFormat.Create(path, c.Bytes()) }

// LoadCard reads a card's file.
func LoadCard(path string) (Card, error) { return textfile.Load(cardFormat, path, ParseCard) }

// ParseCard reads the text of a card's file.
func ParseCard(text []byte) (Card, error) {
	var file cardFile
	if err := cardFormat.Decode(text, &file); err != nil {
		return Card{}, err
	}
	return file.card(strings.ToLower(strings.TrimSpace(file.Role)))
}

func (c *Card) text() cardText {
	t := cardText{
		Number: int(c.Number), Identity: textfile.ToHex(c.Identity),
		Transport: textfile.ToHex(c.Transport), Approval: textfile.ToHex(c.Approval.Bytes()),
	}
	if c.IsParty() {
		t.Encryption, t.Admin = textfile.ToHex(c.Encryption.Bytes()), textfile.ToHex(c.Admin)
	}
	return t
}

func (t *cardText) card(role string) (Card, error) {
	if role != roleParty && role != roleCoordinator {
		return Card{}, fmt.Errorf("%w: role must be %q or %q", textfile.ErrSyntax, roleParty, roleCoordinator)
	}
	if t.Number < 1 || t.Number > math.MaxUint16 {
		return Card{}, fmt.Errorf("%w: a %s's number cannot be %d", textfile.ErrSyntax, role, t.Number)
	}
	c := Card{Number: uint16(t.Number)}
	var errs [5]error
	c.Identity, errs[0] = parseSigningKey(t.Identity, "identity")
	c.Transport, errs[1] = parseSigningKey(t.Transport, "transport")
	c.Approval, errs[2] = ParseExchangeKey(t.Approval, "approval")
	if role == roleParty {
		c.Encryption, errs[3] = ParseExchangeKey(t.Encryption, "encryption")
		c.Admin, errs[4] = parseSigningKey(t.Admin, "admin")
	} else if t.Encryption != "" || t.Admin != "" {
		errs[3] = fmt.Errorf("%w: only a party has encryption and admin keys", textfile.ErrSyntax)
	}
	for _, err := range errs {
		if err != nil {
			return Card{}, fmt.Errorf("%s %d: %w", role, t.Number, err)
		}
	}
	return c, nil
}

// ErrWeakKey means that a public key is no point, or one whose secret anyone knows.
var ErrWeakKey = errors.New("not a usable public key")

func parseSigningKey(text textfile.Hex, field string) (ed25519.PublicKey, error) {
	key := make([]byte, ed25519.PublicKeySize)
	if err := text.Into(key, field); err != nil {
		return nil, err
	}
	p, err := new(edwards25519.Point).SetBytes(key)
	if err != nil || p.MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return nil, fmt.Errorf("%s is %w", field, ErrWeakKey)
	}
	return key, nil
}

// probe is any private key: X25519 fails with all of them for a point of small order.
var probe, errProbe = ecdh.X25519().NewPrivateKey(make([]byte, 32))

// CheckExchange fails if Go lets this process use no X25519 key, which no file is to blame for.
func CheckExchange() error {
	if errProbe != nil {
		return fmt.Errorf("oncesig needs X25519, which GODEBUG=fips140=only forbids; use fips140=on, or call a gateway with a token (%w)", errProbe)
	}
	return nil
}

// ParseExchangeKey reads an X25519 public key with which agreement cannot fail.
func ParseExchangeKey(text textfile.Hex, field string) (*ecdh.PublicKey, error) {
	var raw [32]byte
	if err := cmp.Or(CheckExchange(), text.Into(raw[:], field)); err != nil {
		return nil, err
	}
	key, err := ecdh.X25519().NewPublicKey(raw[:])
	if err == nil {
		_, err = probe.ECDH(key)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is %w", field, ErrWeakKey)
	}
	return key, nil
}
