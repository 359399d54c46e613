// Package seal derives secrets and protects stored records (rule 4).
//
// A host can roll back any counter and replay any random stream, so nothing
// here takes a nonce: a record's IV is a MAC of its identity and contents.
package seal

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
)

// Redacted is what a secret prints as.
const Redacted = "[redacted]"

// Key is a symmetric secret.
type Key [32]byte

// Derive is a PRF: HMAC-SHA256 over the label and each piece of context, each
// preceded by its length, so that different arguments give unrelated keys.
func (k *Key) Derive(label string, context ...[]byte) Key {
	framed := appendFramed(make([]byte, 0, 256), label)
	for _, piece := range context {
		framed = appendFramed(framed, piece)
	}
	mac := hmac.New(sha256.New, k[:])
	mac.Write(framed)
	clear(framed) // the context may be secret too
	return Key(mac.Sum(framed[:0]))
}

// Format hides the key from package fmt.
func (Key) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, Redacted) }

// LogValue hides the key from package slog.
func (Key) LogValue() slog.Value { return slog.StringValue(Redacted) }

// MarshalText hides the key from encoders, such as that of JSON logs.
func (Key) MarshalText() ([]byte, error) { return []byte(Redacted), nil }

func appendFramed[T string | []byte](dst []byte, piece T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(piece))), piece...)
}
