package policy

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"keelway.example/oncesig/internal/codec"
	"keelway.example/oncesig/internal/ident"
	"keelway.example/oncesig/internal/manifest"
	"keelway.example/oncesig/internal/secret"
	"keelway.example/oncesig/internal/textfile"
)

// Signed is a policy whose signature has been checked. It never changes.
type Signed struct {
	cluster ident.ClusterID
	party   ident.Party
	version uint64
	rules   Rules
	text    []byte
}

// Sign makes the given version, from 1 up, of the policy of admin's party.
func Sign(m *manifest.Manifest, admin *secret.Admin, version uint64, rules Rules) (*Signed, error) {
	if err := admin.Check(m); err != nil {
		return nil, err
	}
	s, err := unsigned(m.Cluster().ID, admin.Party, version, rules)
	if err != nil {
		return nil, err
	}
	return s.finish(ed25519.Sign(admin.Key(), s.signedBytes()))
}

func unsigned(cluster ident.ClusterID, party ident.Party, version uint64, rules Rules) (*Signed, error) {
	if version < 1 || version > math.MaxInt64 {
		return nil, fmt.Errorf("%w: version %d is out of range: they count from 1", ErrInvalid, version)
	}
	s := &Signed{cluster: cluster, party: party, version: version, rules: rules.canonical()}
	if err := s.rules.check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return s, nil
}

// Version rises with each change.
func (s *Signed) Version() uint64 { return s.version }

// Party is the party whose policy this is.
func (s *Signed) Party() ident.Party { return s.party }

// Rules returns a copy of what the policy says.
func (s *Signed) Rules() Rules { return s.rules.canonical() }

// Bytes is the policy's file, which [Parse] reads. The caller must not change it.
func (s *Signed) Bytes() []byte { return s.text }

// Quarantines reports whether the operator has shut out that incarnation.
func (s *Signed) Quarantines(i ident.Incarnation) bool {
	return slices.Contains(s.rules.Quarantined, Run(i[:len(Run{})]))
}

// signedBytes is the canonical encoding: the same however the file is spelled.
func (s *Signed) signedBytes() []byte {
	name := func(text *string, out *codec.Codec) { out.String(text, MaxName) }
	return codec.Append([]byte("oncesig policy v1\x00"), func(out *codec.Codec) {
		out.Fixed(s.cluster[:])
		codec.Uint(out, &s.party)
		codec.Uint(out, &s.version)
		codec.List(out, &s.rules.Clients, MaxBytes, func(c *Client, out *codec.Codec) {
			name(&c.Name, out)
			out.Fixed(c.Key[:])
			codec.List(out, &c.Use, MaxBytes, name)
			codec.List(out, &c.Create, MaxBytes, name)
		})
		codec.List(out, &s.rules.Disabled, MaxBytes, func(k *ident.Key, out *codec.Codec) { out.Fixed(k[:]) })
		codec.List(out, &s.rules.Quarantined, MaxBytes, func(r *Run, out *codec.Codec) { out.Fixed(r[:]) })
	})
}

var format = textfile.Format{
	Name: "policy", Version: 1, MaxBytes: 2 * MaxBytes, // room for a copy with longer line ends
	Comment: "Who may use this party's key shares. Change it with `oncesig policy`:\nan edit by hand voids the signature.",
}

type policyFile struct {
	textfile.Header
	Cluster     textfile.Hex   `toml:"cluster"`
	Party       ident.Party    `toml:"party"`
	Version     uint64         `toml:"version"`
	Signature   textfile.Hex   `toml:"signature"`
	Disabled    []textfile.Hex `toml:"disabled_keys,multiline,omitempty"`
	Quarantined []textfile.Hex `toml:"quarantined,omitempty"`
	Clients     []clientText   `toml:"client,omitempty"`
}

type clientText struct {
	Name   string       `toml:"name"`
	Key    textfile.Hex `toml:"key"`
	Use    []string     `toml:"use,omitempty"`
	Create []string     `toml:"create,omitempty"`
}

// finish writes the policy's text afresh, so that what is passed on to peers
// holds nothing that the operator did not sign.
func (s *Signed) finish(signature []byte) (*Signed, error) {
	file := policyFile{Cluster: textfile.ToHex(s.cluster[:]), Party: s.party, Version: s.version, Signature: textfile.ToHex(signature)}
	for _, key := range s.rules.Disabled {
		file.Disabled = append(file.Disabled, textfile.ToHex(key[:]))
	}
	for _, run := range s.rules.Quarantined {
		file.Quarantined = append(file.Quarantined, textfile.ToHex(run[:]))
	}
	for _, c := range s.rules.Clients {
		file.Clients = append(file.Clients, clientText{c.Name, textfile.ToHex(c.Key[:]), c.Use, c.Create})
	}
	if s.text = format.Encode(&file); len(s.text) > MaxBytes {
		return nil, fmt.Errorf("%w: it would be %d bytes and the limit is %d; deny a group instead of disabling its keys one by one",
			ErrInvalid, len(s.text), MaxBytes)
	}
	return s, nil
}

// Save writes the policy to path, replacing any file there in one step.
func (s *Signed) Save(path string) error { return format.Replace(path, s.text) }

// Create writes the policy to a new file.
func (s *Signed) Create(path string) error { return format.Create(path, s.text) }

// Load is [Parse] for the file at path.
func Load(m *manifest.Manifest, party ident.Party, path string) (*Signed, error) {
	return textfile.Load(format, path, func(text []byte) (*Signed, error) { return Parse(m, party, text) })
}

// LoadAny is [Load] for whichever party the file names.
func LoadAny(m *manifest.Manifest, path string) (*Signed, error) {
	return textfile.Load(format, path, func(text []byte) (*Signed, error) {
		var file policyFile
		if err := format.Decode(text, &file); err != nil {
			return nil, err
		}
		return Parse(m, file.Party, text)
	})
}

// Parse reads a policy that the party's operator signed for this cluster.
func Parse(m *manifest.Manifest, party ident.Party, signed []byte) (*Signed, error) {
	var file policyFile
	if err := format.Decode(signed, &file); err != nil {
		return nil, err
	}
	var cluster ident.ClusterID
	signature := make([]byte, ed25519.SignatureSize)
	rules, err := file.rules()
	if err = errors.Join(err, file.Cluster.Into(cluster[:], "cluster"), file.Signature.Into(signature, "signature")); err != nil {
		return nil, err
	}
	card := m.Party(file.Party)
	if id := m.Cluster().ID; cluster != id {
		return nil, fmt.Errorf("%w: it is for cluster %x and the manifest is of %x", ErrForeign, cluster[:8], id[:8])
	}
	if card == nil || file.Party != party {
		return nil, fmt.Errorf("%w: it is for party %d, not %d; each operator makes its own with `oncesig policy init`", ErrForeign, file.Party, party)
	}
	s, err := unsigned(cluster, file.Party, file.Version, rules)
	if err != nil {
		return nil, err
	}
	if !ed25519.Verify(card.Admin, s.signedBytes(), signature) {
		return nil, fmt.Errorf("%w; put the signed copy back, and make changes with `oncesig policy`", ErrSignature)
	}
	return s.finish(signature)
}

func (f *policyFile) rules() (Rules, error) {
	r := Rules{
		Clients: make([]Client, len(f.Clients)), Disabled: make([]ident.Key, len(f.Disabled)), Quarantined: make([]Run, len(f.Quarantined)),
	}
	for i, c := range f.Clients {
		r.Clients[i] = Client{Name: c.Name, Use: c.Use, Create: c.Create}
		if err := c.Key.Into(r.Clients[i].Key[:], "a client's key"); err != nil {
			return Rules{}, err
		}
	}
	for i, key := range f.Disabled {
		if err := key.Into(r.Disabled[i][:], "a disabled key"); err != nil {
			return Rules{}, err
		}
	}
	for i, run := range f.Quarantined {
		if err := run.Into(r.Quarantined[i][:], "a quarantined incarnation"); err != nil {
			return Rules{}, err
		}
	}
	return r, nil
}
