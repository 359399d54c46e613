package manifest

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/crypto/frost"
)

var format = textfile.Format{
	Name: "manifest", Public: true, Version: 1, MaxBytes: MaxBytes,
	Comment: "Who is in the cluster, and where. Public. Change it with `oncesig manifest`:\nan edit by hand voids the signatures.",
}

type manifestFile struct {
	textfile.Header
	epochText
	Earlier []epochText `toml:"earlier,omitempty"` // newest first
}

type epochText struct {
	Revision     uint64         `toml:"revision"`
	Threshold    int            `toml:"threshold"`
	Binding      string         `toml:"binding"`
	FirstCell    ident.Cell     `toml:"first_cell,omitempty"`
	Unfinished   bool           `toml:"predecessor_unfinished,omitempty"`
	Retired      bool           `toml:"earlier_retired,omitempty"`
	Ending       textfile.Hex   `toml:"handover_end,omitempty"`
	Removed      []textfile.Hex `toml:"removed_cards,multiline,omitempty"`
	Cells        []cellText     `toml:"cell"`
	Coordinators []cardText     `toml:"coordinator,omitempty"`
	Parties      []partyText    `toml:"party"`
	Givers       []giverText    `toml:"old_operator,omitempty"`
	Sources      []giverText    `toml:"source_operator,omitempty"`
}

type giverText struct {
	Number    int          `toml:"number"`
	Signature textfile.Hex `toml:"signature,omitempty"`
	Seal      textfile.Hex `toml:"party_signature,omitempty"`
}

type cellText struct {
	Number    ident.Cell `toml:"number"`
	Addresses []string   `toml:"addresses,multiline"`
	Since     uint64     `toml:"keys_since,omitempty"`
	Listed    uint64     `toml:"listed_since,omitempty"`
}

type partyText struct {
	cardText
	Signature  textfile.Hex `toml:"signature,omitempty"`
	Succession textfile.Hex `toml:"epoch_signature,omitempty"`
}

// Bytes is the manifest's file.
func (m *Manifest) Bytes() []byte {
	file := manifestFile{epochText: m.text()}
	for earlier := range m.Predecessor.Epochs() {
		file.Earlier = append(file.Earlier, earlier.text())
	}
	return format.Encode(&file)
}

func (m *Manifest) text() epochText {
	file := epochText{
		Revision: m.Revision, Threshold: m.Threshold, Binding: m.Binding.String(),
		FirstCell: m.FirstCell, Unfinished: m.Unfinished, Retired: m.Retired, Ending: textfile.ToHex([]byte(m.Ending)),
		Givers: m.consents[0].text(), Sources: m.consents[1].text(),
	}
	for _, card := range m.Removed {
		file.Removed = append(file.Removed, textfile.ToHex(card[:]))
	}
	for _, cell := range m.Cells {
		file.Cells = append(file.Cells, cellText(cell))
	}
	for i := range m.Coordinators {
		file.Coordinators = append(file.Coordinators, m.Coordinators[i].text())
	}
	for i := range m.Parties {
		file.Parties = append(file.Parties, partyText{m.Parties[i].text(), textfile.ToHex(m.signatures[i]), textfile.ToHex(m.takers[i])})
	}
	return file
}

func (c *consent) text() (list []giverText) {
	for p := range (c.admins.signers() | c.seals.signers()).All() {
		list = append(list, giverText{int(p), textfile.ToHex(c.admins[p-1]), textfile.ToHex(c.seals[p-1])})
	}
	return list
}

// Save writes the manifest to path, replacing any file there in one step.
func (m *Manifest) Save(path string) error { return format.Replace(path, m.Bytes()) }

// Create writes the manifest to a new file.
func (m *Manifest) Create(path string) error { return format.Create(path, m.Bytes()) }

// Load reads a manifest that has the signatures it needs. Anyone can make one,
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
	var m *Manifest
	for i, text := range slices.Backward(append([]epochText{file.epochText}, file.Earlier...)) {
		var err error
		if m, err = text.manifest(m); err != nil && i > 0 {
			return nil, fmt.Errorf("an earlier epoch: %w", err)
		} else if err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (f *epochText) manifest(predecessor *Manifest) (*Manifest, error) {
	contents, err := f.contents()
	if err != nil {
		return nil, err
	}
	contents.Predecessor = predecessor
	m, err := New(contents)
	if err != nil {
		return nil, err
	}
	var old [2][]Card
	var next []Card
	for i, earlier := range m.Consenting() {
		old[i], next = earlier.Parties, m.Parties
	}
	signed := m.signedBytes()
	for _, party := range f.Parties {
		err = cmp.Or(err, m.signatures.read(m.Parties, adminOf, party.Number, party.Signature, signed),
			m.takers.read(next, adminOf, party.Number, party.Succession, m.epochBytes()))
	}
	for i, givers := range [][]giverText{f.Givers, f.Sources} {
		for _, giver := range givers {
			err = cmp.Or(err, m.consents[i].admins.read(old[i], adminOf, giver.Number, giver.Signature, m.epochBytes()),
				m.consents[i].seals.read(old[i], identityOf, giver.Number, giver.Seal, m.sealBytes()))
		}
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}

// read takes a signature, if there is one, by the key that keyOf finds on one of the parties' cards.
func (s *signatures) read(parties []Card, keyOf func(*Card) ed25519.PublicKey, number int, text textfile.Hex, signed []byte) error {
	if text == "" {
		return nil
	}
	signature := make([]byte, ed25519.SignatureSize)
	if err := text.Into(signature, "signature"); err != nil {
		return fmt.Errorf("party %d: %w", number, err)
	}
	if number < 1 || number > len(parties) || !ed25519.Verify(keyOf(&parties[number-1]), signed, signature) {
		return fmt.Errorf("%w: the signature of party %d does not fit; get a fresh copy, or make changes with `oncesig manifest revise`",
			ErrSignature, number)
	}
	s[number-1] = signature
	return nil
}

func (f *epochText) contents() (Contents, error) {
	if max(len(f.Parties), len(f.Givers), len(f.Sources)) > ident.MaxParties || len(f.Coordinators) > MaxCoordinators {
		return Contents{}, fmt.Errorf("%w: a cluster has at most %d parties and %d coordinators", ErrInvalid, ident.MaxParties, MaxCoordinators)
	}
	binding, err := frost.ParseBinding(f.Binding)
	if err != nil {
		return Contents{}, err
	}
	c := Contents{Revision: f.Revision, Threshold: f.Threshold, Binding: binding, Removed: make([]ident.Digest, len(f.Removed))}
	ending := make([]byte, len(strings.TrimSpace(string(f.Ending)))/2)
	err = f.Ending.Into(ending, "handover_end")
	for i, card := range f.Removed {
		err = cmp.Or(err, card.Into(c.Removed[i][:], "a removed card"))
	}
	if err != nil {
		return Contents{}, err
	}
	c.Succession = Succession{Unfinished: f.Unfinished, FirstCell: f.FirstCell, Retired: f.Retired, Ending: string(ending)}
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
