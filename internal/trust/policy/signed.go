package policy

import (
	"bytes"
	"cmp"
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

// What an operator signs starts with domain, the number of its format and a zero
// byte. In every format, present and future, the cluster, party and version come next.
const (
	domain = "oncesig policy v"
	// A policy that names no approver is in the first format, so that its bytes never change.
	plainFormat, approversFormat = "1", "2"
	// thirdFormat is likewise only for a policy that has something which the second lacks.
	thirdFormat = "3"
)

// Signed is a policy whose signature has been checked. It never changes.
type Signed struct {
	cluster    ident.ClusterID
	party      ident.Party
	version    uint64
	rules      Rules // empty if it is unreadable
	unreadable error
	clients    map[ident.Client]*Client
	encoded    []byte       // the canonical encoding, then the signature
	digest     ident.Digest // of encoded
}

// Sign makes the given version, from 1 up, of the policy of admin's party.
func Sign(m *manifest.Manifest, admin *secret.Admin, version uint64, rules Rules) (*Signed, error) {
	if err := admin.Check(m); err != nil {
		return nil, err
	}
	s := &Signed{cluster: m.Cluster().ID, party: admin.Party, version: version, rules: rules.canonical()}
	if err := cmp.Or(s.checkVersion(), s.checkRules()); err != nil {
		return nil, err
	}
	body := s.encode()
	return parseReadable(m, admin.Party, append(body, ed25519.Sign(admin.Key(), body)...))
}

// Parse reads what [Signed.Bytes] returns, if the party's operator signed it
// for this cluster. The bytes may come from any peer, so the signature is
// checked before anything is decoded. For a policy's file, see [Load].
//
// A policy whose rules this release cannot read is still a policy: it allows nothing (rule 27).
func Parse(m *manifest.Manifest, party ident.Party, signed []byte) (*Signed, error) {
	if len(signed) > MaxBytes {
		return nil, fmt.Errorf("%w: it takes %d bytes and the limit is %d; deny a group instead of disabling its keys one by one",
			ErrInvalid, len(signed), MaxBytes)
	}
	card, end := m.Party(party), len(signed)-ed25519.SignatureSize
	if card == nil || end < 0 || !ed25519.Verify(card.Admin, signed[:end], signed[end:]) {
		return nil, ErrSignature
	}
	return ParseCarried(m, party, signed)
}

// ParseCarried is Parse for an [Earlier.Carried], which has no signature, and so is only the word of whoever gave it.
func ParseCarried(m *manifest.Manifest, party ident.Party, signed []byte) (*Signed, error) {
	end := max(len(signed)-ed25519.SignatureSize, 0)
	s := &Signed{encoded: bytes.Clone(signed), digest: sha256.Sum256(signed)}
	rest, ours := bytes.CutPrefix(signed[:end], []byte(domain))
	format, fields, _ := bytes.Cut(rest, []byte{0})
	_ = codec.Decode(fields, s.header) // more follows it, and a header that is cut short leaves version 0
	if !ours {
		return nil, fmt.Errorf("%w: what was signed is no policy", ErrInvalid)
	}
	if err := cmp.Or(s.checkOwner(m, party), s.checkVersion()); err != nil {
		return nil, err
	}
	if s.unreadable = s.readRules(string(format), fields); s.unreadable != nil {
		s.rules = Rules{}
	}
	return s.indexed(), nil
}

func (s *Signed) indexed() *Signed {
	s.clients = make(map[ident.Client]*Client, len(s.rules.Clients))
	for i := range s.rules.Clients {
		s.clients[s.rules.Clients[i].Key.ID()] = &s.rules.Clients[i]
	}
	return s
}

func (s *Signed) readRules(format string, fields []byte) error {
	if format != plainFormat && format != approversFormat && format != thirdFormat || codec.Decode(fields, s.fields(format)) != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, ErrUnreadable)
	}
	s.rules = s.rules.canonical()
	return s.checkRules()
}

func parseReadable(m *manifest.Manifest, party ident.Party, signed []byte) (*Signed, error) {
	s, err := Parse(m, party, signed)
	if err == nil && s.unreadable != nil {
		return nil, s.unreadable
	}
	return s, err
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

func (s *Signed) checkVersion() error {
	if s.version < 1 || s.version > math.MaxInt64 {
		return fmt.Errorf("%w: version %d is out of range: they count from 1", ErrInvalid, s.version)
	}
	return nil
}

func (s *Signed) checkRules() error {
	if err := s.rules.check(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// Unreadable says why this release cannot read the policy's rules, or is nil.
func (s *Signed) Unreadable() error { return s.unreadable }

// Client is the policy's entry for a client, or nil. The caller must not change it.
func (s *Signed) Client(id ident.Client) *Client { return s.clients[id] }

// Narrows reports whether s may forbid a signature that an earlier policy, which may be nil, allowed.
func (s *Signed) Narrows(earlier *Signed) bool {
	if earlier == nil || slices.ContainsFunc(s.rules.Disabled, func(key ident.Key) bool { return !earlier.Disables(key) }) {
		return true
	}
	return slices.ContainsFunc(earlier.rules.Clients, func(was Client) bool {
		now := s.clients[was.Key.ID()]
		return now == nil || !slices.Equal(now.Approvers, was.Approvers) ||
			slices.ContainsFunc(was.Use, func(group string) bool { return !now.Uses(group) })
	})
}

// Of reports whether the policy is of an epoch, which may be nil.
func (s *Signed) Of(epoch *manifest.Manifest) bool {
	return epoch != nil && s.cluster == epoch.Cluster().ID
}

// Version rises with each change.
func (s *Signed) Version() uint64 { return s.version }

// Edition orders one operator's policies.
func (s *Signed) Edition() ident.Edition { return ident.Edition{Version: s.version, Digest: s.digest} }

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

func (s *Signed) encode() []byte {
	format := plainFormat
	if slices.ContainsFunc(s.rules.Clients, func(c Client) bool { return len(c.Approvers) > 0 }) {
		format = approversFormat
	}
	if len(s.rules.Imports) > 0 || slices.ContainsFunc(s.rules.Clients, func(c Client) bool { return !c.noTenancy() }) {
		format = thirdFormat
	}
	return codec.Append([]byte(domain+format+"\x00"), s.fields(format))
}

func (s *Signed) header(c *codec.Codec) {
	c.Fixed(s.cluster[:])
	codec.Uint(c, &s.party)
	codec.Uint(c, &s.version)
}

func (s *Signed) fields(format string) func(*codec.Codec) {
	name := func(text *string, c *codec.Codec) { c.String(text, MaxName) }
	return func(c *codec.Codec) {
		s.header(c)
		codec.List(c, &s.rules.Clients, MaxBytes/len(secret.ClientKey{}), func(client *Client, c *codec.Codec) {
			name(&client.Name, c)
			c.Fixed(client.Key[:])
			codec.List(c, &client.Use, MaxBytes, name)
			codec.List(c, &client.Create, MaxBytes, name)
			if format == thirdFormat {
				client.tenancyFields(c, name)
			}
			if format != plainFormat {
				codec.List(c, &client.Approvers, MaxBytes/len(secret.ClientKey{}), func(a *Approver, c *codec.Codec) {
					name(&a.Group, c)
					c.Fixed(a.Key[:])
				})
			}
		})
		codec.List(c, &s.rules.Disabled, MaxBytes/len(ident.Key{}), func(k *ident.Key, c *codec.Codec) { c.Fixed(k[:]) })
		codec.List(c, &s.rules.Quarantined, MaxBytes/len(Run{}), func(r *Run, c *codec.Codec) { c.Fixed(r[:]) })
		if format == thirdFormat {
			codec.List(c, &s.rules.Imports, MaxBytes/len(ident.Digest{}), (*Import).fields)
		}
	}
}
