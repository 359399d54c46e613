package client

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/crypto/frost"
)

// Limits on a request, in bytes.
const (
	MaxName    = ident.MaxName
	MaxMessage = ident.MaxMessage
)

// KeyID is a key's ID, which is its public key.
type KeyID [ed25519.PublicKeySize]byte

// ParseKeyID reads a key ID in hex.
func ParseKeyID(text string) (KeyID, error) {
	key, err := ident.ParseKey(text)
	return KeyID(key), err
}

func (k KeyID) String() string { return ident.Key(k).String() }

// MarshalText writes the ID in hex.
func (k KeyID) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads the ID in hex.
func (k *KeyID) UnmarshalText(text []byte) (err error) {
	*k, err = ParseKeyID(string(text))
	return err
}

// PublicKey is an Ed25519 key in the form that crypto/ed25519 takes.
func (k KeyID) PublicKey() ed25519.PublicKey { return k[:] }

// PEM is an Ed25519 key as OpenSSL reads it.
func (k KeyID) PEM() []byte {
	der, _ := x509.MarshalPKIXPublicKey(k.PublicKey()) // fails only for other types
	return pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der})
}

// Key is a confirmed key.
type Key struct {
	ID    KeyID  `json:"id"`
	Label string `json:"label"`
	Group string `json:"group"`
	// Disabled means that the operators have stopped the key. Hand its address to nobody.
	Disabled bool `json:"disabled,omitempty"`
	// Frozen means that an owner has stopped it. No party signs for this, as they do for [Client.Frozen], and CreateKeys leaves it unset.
	Frozen bool  `json:"frozen,omitempty"`
	Curve  Curve `json:"curve,omitzero"`
}

// Stamp names the parties that will remember a request ID. It is good for new
// IDs for a few minutes at most.
type Stamp string

// ID joins the stamp to a name.
func (s Stamp) ID(name string) RequestID { return RequestID(string(s) + "." + name) }

// RequestID is <stamp>.<name>. Make one when a job is first taken up, store it
// with the job, and send that same ID on every try.
//
// It is a string. Its method Name gives the part that its maker chose.
type RequestID = line.RequestID

// Result is a signature with what it signs.
type Result struct {
	Key       KeyID
	Message   []byte
	Signature []byte
	Path      string // if set, Key is the parent of the key that signed
	Curve     Curve
	RequestID RequestID // set by [GatewayJobs.LookupUnverified] alone
}

// Valid reports whether crypto/ed25519 accepts the signature, or on [Secp256k1] whether BIP 340 does.
func (r Result) Valid() bool {
	path := pb.Label(r.Path)
	return len(r.Signature) == len(frost.Signature{}) && (path == "" || checkPath(path) == nil) &&
		r.Curve.binding().Verify(r.Key, path, r.Message, frost.Signature(r.Signature))
}
