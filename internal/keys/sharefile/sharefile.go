// Package sharefile reads and writes one holder's FROST(Ed25519, SHA-512) shares in the plain format
// by which keys come and go (rule 35): a JSON object on each line, with RFC 9591's encodings in hex.
// docs/operate/moving-keys.md#importing-keys describes it. No error quotes a share.
package sharefile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
)

// maxLine has room for the verifying shares of some hundreds of holders.
const maxLine = 64 << 10

// Share is one holder's part in one key. Reading one checks its encodings, and none of its points.
type Share struct {
	Group     string // may be empty
	Label     string
	Key       ident.Key
	Threshold int
	Holder    Identifier
	Secret    frost.KeyShare
	// Verifying is the public side of each holder's share.
	Verifying map[Identifier]curve.Encoded
}

// line has the field names of the Zcash Foundation's key packages.
type line struct {
	Group     string                        `json:"group,omitempty"`
	Label     string                        `json:"label"`
	Key       textfile.Hex                  `json:"verifying_key"`
	Threshold int                           `json:"min_signers"`
	Holder    textfile.Hex                  `json:"identifier"`
	Secret    textfile.Hex                  `json:"signing_share"`
	Verifying map[textfile.Hex]textfile.Hex `json:"verifying_shares"`
}

// Write writes a line for each share.
func Write(w io.Writer, shares ...Share) error {
	out := bufio.NewWriter(w) // it keeps the first error for Flush
	for i := range shares {
		text, err := json.Marshal(shares[i].line(), json.Deterministic(true))
		if err != nil {
			return err
		}
		_, _ = out.Write(text)
		_ = out.WriteByte('\n')
	}
	return out.Flush()
}

// Create durably writes a new file that only its owner can read, whole or not at all.
func Create(path string, shares []Share) error {
	return textfile.CreateSecretWith(path, func(w io.Writer) error { return Write(w, shares...) })
}

func (s *Share) line() line {
	secret := s.Secret.Bytes()
	l := line{
		Group:     s.Group,
		Label:     s.Label,
		Key:       textfile.ToHex(s.Key[:]),
		Threshold: s.Threshold,
		Holder:    textfile.ToHex(s.Holder[:]),
		Secret:    textfile.ToHex(secret[:]),
		Verifying: make(map[textfile.Hex]textfile.Hex, len(s.Verifying)),
	}
	for holder, point := range s.Verifying {
		l.Verifying[textfile.ToHex(holder[:])] = textfile.ToHex(point[:])
	}
	return l
}

// Read returns the shares of a file that has at most limit of them. It skips blank lines.
func Read(r io.Reader, limit int) ([]Share, error) {
	lines := textfile.Lines(r, maxLine)
	var shares []Share
	number := 0
	for lines.Scan() {
		number++
		if len(lines.Bytes()) >= maxLine {
			return nil, fmt.Errorf("line %d has more than %d bytes; give each key a line of its own", number, maxLine-1)
		}
		text := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		if len(shares) == limit {
			return nil, fmt.Errorf("it has more than %d keys; split it", limit)
		}
		share, err := parse(text)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		shares = append(shares, share)
	}
	return shares, lines.Err()
}

func parse(text []byte) (Share, error) {
	if !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0 {
		return Share{}, errors.New("it is not UTF-8 text; save the file as UTF-8")
	}
	var l line
	if err := json.Unmarshal(text, &l, json.RejectUnknownMembers(true)); err != nil {
		return Share{}, explain(err)
	}
	if l.Threshold == 0 {
		return Share{}, errors.New("min_signers is missing; a trusted dealer's SecretShare must first be turned into a KeyPackage")
	}
	if l.Threshold < 2 {
		return Share{}, errors.New("min_signers must be 2 or more, since otherwise a share is the whole private key")
	}
	if len(l.Verifying) < l.Threshold {
		return Share{}, fmt.Errorf("verifying_shares lists %d holders, and min_signers is %d", len(l.Verifying), l.Threshold)
	}
	s := Share{Group: l.Group, Label: l.Label, Threshold: l.Threshold}
	if err := l.Key.Into(s.Key[:], "verifying_key"); err != nil {
		return Share{}, err
	}
	secret, err := scalarOf(l.Secret, "signing_share")
	if err != nil {
		return Share{}, err
	}
	s.Secret = frost.NewKeyShare([32]byte(secret.Bytes()))
	s.Holder, err = identifierOf(l.Holder, "identifier")
	if err != nil {
		return Share{}, err
	}
	s.Verifying, err = verifyingOf(l.Verifying)
	return s, err
}

func verifyingOf(listed map[textfile.Hex]textfile.Hex) (map[Identifier]curve.Encoded, error) {
	points := make(map[Identifier]curve.Encoded, len(listed))
	for name, text := range listed {
		holder, err := identifierOf(name, "an identifier in verifying_shares")
		if err != nil {
			return nil, err
		}
		var point curve.Encoded
		if err := text.Into(point[:], "a point in verifying_shares"); err != nil {
			return nil, err
		}
		points[holder] = point
	}
	if len(points) < len(listed) {
		return nil, errors.New("verifying_shares lists a holder twice")
	}
	return points, nil
}

func scalarOf(text textfile.Hex, field string) (curve.Scalar, error) {
	var encoded [32]byte
	var s curve.Scalar
	if err := text.Into(encoded[:], field); err != nil {
		return s, err
	}
	if _, err := s.SetCanonicalBytes(encoded[:]); err != nil {
		return s, fmt.Errorf("%s must be a little-endian number below the group's order", field)
	}
	return s, nil
}

// explain replaces the parser's message, which may quote a value.
func explain(err error) error {
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok || semantic.JSONPointer == "":
		return errors.New("each line must be one whole JSON object, as `jq -c` writes it, with no field twice")
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("the format has no field %.20q", semantic.JSONPointer.LastToken())
	}
	return fmt.Errorf("field %.20q has the wrong type", semantic.JSONPointer.LastToken())
}
