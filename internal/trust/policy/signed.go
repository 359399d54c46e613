package policy

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// domain starts what an operator signs, and gives its format's version.
const domain = "oncesig policy v1\x00"

// Signed is a policy whose signature has been checked. It never changes.
type Signed struct {
	cluster ident.ClusterID
	party   ident.Party
	version uint64
	rules   Rules
	uses    map[ident.Client]groups
	encoded []byte       // the canonical encoding, then the signature
	digest  ident.Digest // of encoded
}

// Sign makes the given version, from 1 up, of the policy of admin's party.
func Sign(m *manifest.Manifest, admin *secret.Admin, version uint64, rules Rules) (*Signed, error) {
	if err := admin.Check(m); err != nil {
		return nil, err
	}
	s := &Signed{cluster: m.Cluster().ID, party: admin.Party, version: version, rules: rules.canonical()}
	if err := s.check(); err != nil {
		return nil, err
	}
	body := s.encode()
	return Parse(m, admin.Party, append(body, ed25519.Sign(admin.Key(), body)...))
}

// Parse reads what [Signed.Bytes] returns, if the party's operator signed it
// for this cluster. The bytes may come from any peer, so the signature is
// checked before anything is decoded. For a policy's file, see [Load].
func Parse(m *manifest.Manifest, party ident.Party, signed []byte) (*Signed, error) {
	if len(signed) > MaxBytes {
		return nil, fmt.Errorf("%w: it takes %d bytes and the limit is %d; deny a group instead of disabling its keys one by one",
			ErrInvalid, len(signed), MaxBytes)
	}
	card, end := m.Party(party), len(signed)-ed25519.SignatureSize
	if card == nil || end < 0 || !ed25519.Verify(card.Admin, signed[:end], signed[end:]) {
		return nil, ErrSignature
	}
	s := &Signed{encoded: bytes.Clone(signed), digest: sha256.Sum256(signed)}
	fields, ours := bytes.CutPrefix(signed[:end], []byte(domain))
	if !ours || codec.Decode(fields, s.fields) != nil {
		return nil, fmt.Errorf("%w: it is not in a format that this release reads", ErrInvalid)
	}
	if err := s.checkOwner(m, party); err != nil {
		return nil, err
	}
	s.rules = s.rules.canonical()
	if err := s.check(); err != nil {
		return nil, err
	}
	s.uses = make(map[ident.Client]groups, len(s.rules.Clients))
	for _, c := range s.rules.Clients {
		s.uses[c.Key.ID()] = newGroups(c.Use)
	}
	return s, nil
}

func (s *Signed) checkOwner(m *manifest.Manifest, party ident.Party) error {
	if id := m.Cluster().ID; s.cluster != id {
		return fmt.Errorf("%w: it is for cluster %x and the manifest is of %x", ErrForeign, s.cluster[:8], id[:8])
	}
	if s.party != party {
		return fmt.Errorf("%w: it is for party %d, not %d; each operator makes its own with `oncesig policy init`", ErrForeign, s.party, party)
	}
	return nil
}

func (s *Signed) check() error {
	if s.version < 1 || s.version > math.MaxInt64 {
		return fmt.Errorf("%w: version %d is out of range: they count from 1", ErrInvalid, s.version)
	}
	if err := s.rules.check(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// Version rises with each change.
func (s *Signed) Version() uint64 { return s.version }

// Edition names the policy in an acknowledgement.
func (s *Signed) Edition() Edition { return Edition{s.version, s.digest} }

// Party is the party whose policy this is.
func (s *Signed) Party() ident.Party { return s.party }

// Rules returns a copy of what the policy says.
func (s *Signed) Rules() Rules { return s.rules.canonical() }

// Bytes is the form in which peers pass the policy on, which [Parse] reads.
// The caller must not change it.
func (s *Signed) Bytes() []byte { return s.encoded }

// Disables reports whether the operator has disabled a key.
func (s *Signed) Disables(key ident.Key) bool {
	_, found := slices.BinarySearchFunc(s.rules.Disabled, key, func(a, b ident.Key) int { return bytes.Compare(a[:], b[:]) })
	return found
}

// Quarantines reports whether the operator has shut out that incarnation.
func (s *Signed) Quarantines(i ident.Incarnation) bool {
	return slices.Contains(s.rules.Quarantined, Run(i[:len(Run{})]))
}

func (s *Signed) encode() []byte { return codec.Append([]byte(domain), s.fields) }

func (s *Signed) fields(c *codec.Codec) {
	name := func(text *string, c *codec.Codec) { c.String(text, MaxName) }
	c.Fixed(s.cluster[:])
	codec.Uint(c, &s.party)
	codec.Uint(c, &s.version)
	codec.List(c, &s.rules.Clients, MaxBytes/len(secret.ClientKey{}), func(client *Client, c *codec.Codec) {
		name(&client.Name, c)
		c.Fixed(client.Key[:])
		codec.List(c, &client.Use, MaxBytes, name)
		codec.List(c, &client.Create, MaxBytes, name)
	})
	codec.List(c, &s.rules.Disabled, MaxBytes/len(ident.Key{}), func(k *ident.Key, c *codec.Codec) { c.Fixed(k[:]) })
	codec.List(c, &s.rules.Quarantined, MaxBytes/len(Run{}), func(r *Run, c *codec.Codec) { c.Fixed(r[:]) })
}
