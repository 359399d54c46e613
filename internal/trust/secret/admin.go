package secret

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Admin is an operator's key. It signs manifests and its own party's policy,
// and is never needed on the party's host.
type Admin struct {
	Party ident.Party
	root
	card    ident.Digest // its party's, so that it signs for no impostor
	signing func() ed25519.PrivateKey
}

func newAdmin(r root, party ident.Party) *Admin {
	return &Admin{Party: party, root: r, signing: r.signingKey("admin")}
}

// Key is the signing key.
func (a *Admin) Key() ed25519.PrivateKey { return a.signing() }

// Check returns nil if m holds the operator's own card, unchanged.
func (a *Admin) Check(m *manifest.Manifest) error {
	return holds(m.Party(a.Party), a.card, "party", int(a.Party))
}

// Gives reports whether m is of a successor to which this operator's consent is asked.
func (a *Admin) Gives(m *manifest.Manifest) bool {
	return slices.ContainsFunc(m.Consenting(), func(old *manifest.Manifest) bool { return a.Check(old) == nil })
}

// Sign adds the operator's signature to m, if m passes [Admin.Check] or the operator [Admin.Gives].
func (a *Admin) Sign(m *manifest.Manifest) error {
	if err := a.Check(m); err != nil && !a.Gives(m) {
		return err
	}
	return m.Sign(a.Key())
}

// HandOver signs a successor with the admin key and with its party's secret (rule 21).
// It is for the operator's offline copy of that secret: a running party never signs a successor.
func (a *Admin) HandOver(successor *manifest.Manifest, party *Party) error {
	if party.Card().Fingerprint() != a.card {
		return fmt.Errorf("%w: the party's secret does not belong with the admin key", ErrCard)
	}
	if err := a.Sign(successor); err != nil {
		return err
	}
	return successor.Seal(party.Identity())
}

var adminFormat = secretFormat("secret admin key", "It signs manifests and one party's policy. Keep it off that party's host.")

type adminFile struct {
	textfile.Header
	Party ident.Party  `toml:"party"`
	Card  textfile.Hex `toml:"card"`
	rootText
}

func (a *Admin) encode() []byte {
	return adminFormat.Encode(&adminFile{
		Party: a.Party, Card: textfile.ToHex(a.card[:]), rootText: a.text(adminFormat, []byte{byte(a.Party)}, a.card[:]),
	})
}

// Save writes the key to a new file that only its owner can read.
func (a *Admin) Save(path string) error { return adminFormat.Create(path, a.encode()) }

// LoadAdmin reads an operator's key.
func LoadAdmin(path string) (*Admin, error) { return textfile.Load(adminFormat, path, parseAdmin) }

func parseAdmin(text []byte) (*Admin, error) {
	var file adminFile
	if err := adminFormat.Decode(text, &file); err != nil {
		return nil, err
	}
	var card ident.Digest
	if err := file.Card.Into(card[:], "card"); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	r, err := file.open(adminFormat, []byte{byte(file.Party)}, card[:])
	if err != nil {
		return nil, err
	}
	a := newAdmin(r, file.Party)
	a.card = card
	return a, nil
}
