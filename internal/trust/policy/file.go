package policy

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/trust/manifest"
)

var format = textfile.Format{
	Name: "policy", Public: true, Version: 1, MaxBytes: 8 * MaxBytes, // text is longer than the encoding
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
	Imports     []importText   `toml:"import,omitempty"`
}

type clientText struct {
	Name       string         `toml:"name"`
	Key        textfile.Hex   `toml:"key"`
	Use        []string       `toml:"use,omitempty"`
	Create     []string       `toml:"create,omitempty"`
	Read       []string       `toml:"read,omitempty"`
	Own        []string       `toml:"own,omitempty"`
	MaxKeys    int            `toml:"max_keys,omitempty"`
	MaxFreezes int            `toml:"max_freezes,omitempty"`
	Approvers  []approverText `toml:"approver,omitempty"`
}

type approverText struct {
	Group string       `toml:"group"`
	Key   textfile.Hex `toml:"key"`
}

// Text is the policy's file, which [ParseText] reads.
func (s *Signed) Text() []byte { return format.Encode(s.file()) }

func (s *Signed) file() *policyFile {
	file := policyFile{
		Cluster: textfile.ToHex(s.cluster[:]), Party: s.party, Version: s.version,
		Signature: textfile.ToHex(s.encoded[len(s.encoded)-ed25519.SignatureSize:]),
	}
	for _, key := range s.rules.Disabled {
		file.Disabled = append(file.Disabled, textfile.ToHex(key[:]))
	}
	for _, run := range s.rules.Quarantined {
		file.Quarantined = append(file.Quarantined, textfile.ToHex(run[:]))
	}
	for _, c := range s.rules.Clients {
		text := clientText{
			Name: c.Name, Key: textfile.ToHex(c.Key[:]), Use: c.Use, Create: c.Create,
			Read: c.Read, Own: c.Own, MaxKeys: c.MaxKeys, MaxFreezes: c.MaxFreezes,
		}
		for _, a := range c.Approvers {
			text.Approvers = append(text.Approvers, approverText{a.Group, textfile.ToHex(a.Key[:])})
		}
		file.Clients = append(file.Clients, text)
	}
	for _, x := range s.rules.Imports {
		file.Imports = append(file.Imports, importText{x.Group, textfile.ToHex(x.ID[:])})
	}
	return &file
}

// Save writes the policy to path, replacing any file there in one step.
func (s *Signed) Save(path string) error { return format.Replace(path, s.Text()) }

// Create writes the policy to a new file.
func (s *Signed) Create(path string) error { return format.Create(path, s.Text()) }

// Load is [ParseText] for the file at path.
func Load(m *manifest.Manifest, party ident.Party, path string) (*Signed, error) {
	return textfile.Load(format, path, func(text []byte) (*Signed, error) { return ParseText(m, party, text) })
}

// LoadAny is [Load] for whichever party the file names.
func LoadAny(m *manifest.Manifest, path string) (*Signed, error) {
	return textfile.Load(format, path, func(text []byte) (*Signed, error) {
		var file policyFile
		if err := format.Decode(text, &file); err != nil {
			return nil, err
		}
		return file.verify(m, file.Party)
	})
}

// ParseText reads a policy file that the party's operator signed for this cluster.
func ParseText(m *manifest.Manifest, party ident.Party, text []byte) (*Signed, error) {
	var file policyFile
	if err := format.Decode(text, &file); err != nil {
		return nil, err
	}
	return file.verify(m, party)
}

func (f *policyFile) verify(m *manifest.Manifest, party ident.Party) (*Signed, error) {
	rules, err := f.rules()
	claimed, signature := Signed{party: f.Party, version: f.Version, rules: rules.canonical()}, make([]byte, ed25519.SignatureSize)
	err = cmp.Or(err, f.Cluster.Into(claimed.cluster[:], "cluster"), f.Signature.Into(signature, "signature"))
	if err = cmp.Or(err, claimed.checkOwner(m, party)); err != nil {
		return nil, err
	}
	s, err := parseReadable(m, party, append(claimed.encode(), signature...))
	if errors.Is(err, ErrSignature) {
		err = fmt.Errorf("%w; put the signed copy back, and make changes with `oncesig policy`", err)
	}
	return s, err
}

func (f *policyFile) rules() (Rules, error) {
	r := Rules{
		Clients: make([]Client, len(f.Clients)), Disabled: make([]ident.Key, len(f.Disabled)), Quarantined: make([]Run, len(f.Quarantined)),
	}
	for i, c := range f.Clients {
		r.Clients[i] = Client{Name: c.Name, Use: c.Use, Create: c.Create, Approvers: make([]Approver, len(c.Approvers))}
		r.Clients[i].Tenancy = Tenancy{Read: c.Read, Own: c.Own, MaxKeys: c.MaxKeys, MaxFreezes: c.MaxFreezes}
		err := c.Key.Into(r.Clients[i].Key[:], "a client's key")
		for j, a := range c.Approvers {
			approver := &r.Clients[i].Approvers[j]
			approver.Group, err = a.Group, cmp.Or(err, a.Key.Into(approver.Key[:], "an approver's key"))
		}
		if err != nil {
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
	for _, text := range f.Imports {
		x := Import{Group: text.Group}
		if err := text.ID.Into(x.ID[:], "an import's ID"); err != nil {
			return Rules{}, err
		}
		r.Imports = append(r.Imports, x)
	}
	return r, nil
}
