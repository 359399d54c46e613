package manifest

import (
	"crypto/ed25519"
	"fmt"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/textfile"
	"keelway.example/oncesig/internal/protocol/ident"
)

var format = textfile.Format{
	Name: "manifest", Version: 1, MaxBytes: 2 << 20,
	Comment: "Who is in the cluster, and where. Public. Change it with `oncesig manifest`:\nan edit by hand voids the signatures.",
}

type manifestFile struct {
	textfile.Header
	Revision     uint64      `toml:"revision"`
	Threshold    int         `toml:"threshold"`
	Binding      string      `toml:"binding"`
	Cells        []cellText  `toml:"cell"`
	Coordinators []cardText  `toml:"coordinator,omitempty"`
	Parties      []partyText `toml:"party"`
}

type cellText struct {
	Number    ident.Cell `toml:"number"`
	Addresses []string   `toml:"addresses,multiline"`
}

type partyText struct {
	cardText
	Signature textfile.Hex `toml:"signature,omitempty"`
}

// Bytes is the manifest's file.
func (m *Manifest) Bytes() []byte {
	file := manifestFile{Revision: m.Revision, Threshold: m.Threshold, Binding: m.Binding.String()}
	for _, cell := range m.Cells {
		file.Cells = append(file.Cells, cellText(cell))
	}
	for i := range m.Coordinators {
		file.Coordinators = append(file.Coordinators, m.Coordinators[i].text())
	}
	for i := range m.Parties {
		file.Parties = append(file.Parties, partyText{m.Parties[i].text(), textfile.ToHex(m.signatures[i])})
	}
	return format.Encode(&file)
}

// Save writes the manifest to path, replacing any file there in one step.
func (m *Manifest) Save(path string) error { return format.Replace(path, m.Bytes()) }

// Create writes the manifest to a new file.
func (m *Manifest) Create(path string) error { return format.Create(path, m.Bytes()) }

// Load reads a manifest that every operator has signed. Anyone can make one,
// so a party must also check it against its secret.
func Load(path string) (*Manifest, error) { return textfile.Load(format, path, Parse) }

// LoadDraft is [Load] for a manifest that may still lack signatures.
func LoadDraft(path string) (*Manifest, error) { return textfile.Load(format, path, ParseDraft) }

// Parse is [Load] for a file's text.
func Parse(text []byte) (*Manifest, error) {
	m, err := ParseDraft(text)
	if err == nil {
		err = m.Complete()
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}

// ParseDraft is [LoadDraft] for a file's text. Each signature there must be right.
func ParseDraft(text []byte) (*Manifest, error) {
	var file manifestFile
	if err := format.Decode(text, &file); err != nil {
		return nil, err
	}
	contents, err := file.contents()
	if err != nil {
		return nil, err
	}
	m, err := New(contents)
	if err != nil {
		return nil, err
	}
	signed := m.signedBytes()
	for _, party := range file.Parties {
		if party.Signature == "" {
			continue
		}
		i, signature := party.Number-1, make([]byte, ed25519.SignatureSize)
		if err := party.Signature.Into(signature, "signature"); err != nil {
			return nil, fmt.Errorf("party %d: %w", party.Number, err)
		}
		if !ed25519.Verify(m.Parties[i].Admin, signed, signature) {
			return nil, fmt.Errorf("%w: the signature of party %d does not fit; get a fresh copy, or make changes with `oncesig manifest revise`",
				ErrSignature, party.Number)
		}
		m.signatures[i] = signature
	}
	return m, nil
}

func (f *manifestFile) contents() (Contents, error) {
	if len(f.Parties) > ident.MaxParties || len(f.Coordinators) > MaxCoordinators {
		return Contents{}, fmt.Errorf("%w: a cluster has at most %d parties and %d coordinators", ErrInvalid, ident.MaxParties, MaxCoordinators)
	}
	binding, err := frost.ParseBinding(f.Binding)
	if err != nil {
		return Contents{}, err
	}
	c := Contents{Revision: f.Revision, Threshold: f.Threshold, Binding: binding}
	for _, cell := range f.Cells {
		c.Cells = append(c.Cells, Cell(cell))
	}
	c.Parties, c.Coordinators = make([]Card, len(f.Parties)), make([]Card, len(f.Coordinators))
	for i := range f.Parties {
		if c.Parties[i], err = f.Parties[i].card(roleParty); err != nil {
			return Contents{}, err
		}
	}
	for i := range f.Coordinators {
		if c.Coordinators[i], err = f.Coordinators[i].card(roleCoordinator); err != nil {
			return Contents{}, err
		}
	}
	return c, nil
}
