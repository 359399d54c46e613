package secret

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"io"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Party is a signer's secret. It names its operator's admin key from birth,
// and is pinned to one cluster before it runs, so a host can supply neither
// witnesses nor policy of its own.
type Party struct {
	Number ident.Party
	root
	admin                ed25519.PublicKey
	cluster              ident.ClusterID // zero until pinned
	identity, transport  func() ed25519.PrivateKey
	encryption, approval func() *ecdh.PrivateKey
}

// NewOperator makes what one operator starts with: a party's secret, not yet
// pinned, and the admin key that rules it.
func NewOperator(rand io.Reader, number ident.Party) (*Party, *Admin, error) {
	if number < 1 || number > ident.MaxParties {
		return nil, nil, fmt.Errorf("a party's number is 1 to %d, not %d", ident.MaxParties, number)
	}
	partyRoot, err := newRoot(rand)
	if err != nil {
		return nil, nil, err
	}
	adminRoot, err := newRoot(rand)
	if err != nil {
		return nil, nil, err
	}
	admin := newAdmin(adminRoot, number)
	party := newParty(partyRoot, number, public(admin.Key()))
	admin.card = party.Card().Fingerprint()
	return party, admin, nil
}

func newParty(r root, number ident.Party, admin ed25519.PublicKey) *Party {
	return &Party{
		Number: number, root: r, admin: admin,
		identity: r.signingKey("party identity"), transport: r.signingKey("party transport"),
		encryption: r.exchangeKey("party encryption"), approval: r.exchangeKey("party approval"),
	}
}

// Identity signs incarnations, transcripts and audit records.
func (p *Party) Identity() ed25519.PrivateKey { return p.identity() }

// Transport is the party's TLS key.
func (p *Party) Transport() ed25519.PrivateKey { return p.transport() }

// Encryption opens the key shares that are dealt to the party.
func (p *Party) Encryption() *ecdh.PrivateKey { return p.encryption() }

// Approval agrees on tag keys with clients.
func (p *Party) Approval() *ecdh.PrivateKey { return p.approval() }

// Sealing is the key for stored records. It panics unless p is pinned.
func (p *Party) Sealing() *seal.Key { return p.clusterKey("party sealing") }

// Nonces is the key from which nonces are derived. It panics unless p is pinned.
func (p *Party) Nonces() *seal.Key { return p.clusterKey("party nonces") }

// clusterKey depends on the pin, so that a copy of the secret taken before
// pinning and pinned to other witnesses opens none of this cluster's nonces.
func (p *Party) clusterKey(label string) *seal.Key {
	if !p.Pinned() {
		panic(ErrUnpinned)
	}
	return new(p.key().Derive(label, p.cluster[:]))
}

// Card is the secret's public half.
func (p *Party) Card() *manifest.Card {
	return &manifest.Card{
		Number: uint16(p.Number), Identity: public(p.Identity()), Transport: public(p.Transport()),
		Approval: p.Approval().PublicKey(), Encryption: p.Encryption().PublicKey(), Admin: p.admin,
	}
}

// Pinned reports whether the secret belongs to a cluster yet.
func (p *Party) Pinned() bool { return p.cluster != ident.ClusterID{} }

// Cluster is the ID that the secret is pinned to.
func (p *Party) Cluster() ident.ClusterID { return p.cluster }

// Pin returns the secret tied for good to m's cluster. All its operators must have
// signed m or one of the earlier revisions, and a successor must follow its predecessor.
func (p *Party) Pin(m *manifest.Manifest, earlier ...*manifest.Manifest) (*Party, error) {
	if p.Pinned() {
		return p, p.Check(m)
	}
	pinned := *p
	pinned.cluster = m.Cluster().ID
	err := cmp.Or(pinned.Check(m), m.Founded(earlier...))
	if err == nil && m.Predecessor != nil {
		err = m.Follows(m.Predecessor)
	}
	if err != nil {
		return nil, err
	}
	return &pinned, nil
}

// Check returns nil if the party may run under m: m is of the pinned cluster,
// holds this party's card, and has its signatures.
func (p *Party) Check(m *manifest.Manifest) error {
	if !p.Pinned() {
		return ErrUnpinned
	}
	if id := m.Cluster().ID; id != p.cluster {
		return fmt.Errorf("%w: %x, and the manifest is of %x; use the manifest that it was pinned with, or a revision of that",
			ErrCluster, p.cluster[:8], id[:8])
	}
	if err := holds(m.Party(p.Number), p.Card().Fingerprint(), "party", int(p.Number)); err != nil {
		return err
	}
	return m.Complete()
}

// EpochIn is the party's own epoch in a manifest, which may be a successor's, as where a coordinator shares the file. It passes [Party.Check].
func (p *Party) EpochIn(m *manifest.Manifest) (*manifest.Manifest, error) {
	own := cmp.Or(m.Find(p.cluster), m)
	return own, p.Check(own)
}

func holds(listed *manifest.Card, fingerprint ident.Digest, role string, number int) error {
	switch {
	case listed == nil:
		return fmt.Errorf("%w: it has no %s %d; have the card added to it", ErrCard, role, number)
	case listed.Fingerprint() != fingerprint:
		return fmt.Errorf("%w: its %s %d has other keys; ask whoever assembled it which card they used", ErrCard, role, number)
	}
	return nil
}

var partyFormat = secretFormat("party secret", "Keep it outside the data directory, and keep a copy offline:\nwithout it this party's key shares are lost.")

type partyFile struct {
	textfile.Header
	Party   ident.Party  `toml:"party"`
	Admin   textfile.Hex `toml:"admin"`
	Cluster textfile.Hex `toml:"cluster,omitempty"`
	rootText
}

func (p *Party) checked() [][]byte { return [][]byte{{byte(p.Number)}, p.admin, p.cluster[:]} }

func (p *Party) encode() []byte {
	file := partyFile{Party: p.Number, Admin: textfile.ToHex(p.admin), rootText: p.text(partyFormat, p.checked()...)}
	if p.Pinned() {
		file.Cluster = textfile.ToHex(p.cluster[:])
	}
	return partyFormat.Encode(&file)
}

// Save writes the secret to a new file that only its owner can read.
func (p *Party) Save(path string) error {
	stored, err := p.sealed()
	if err != nil {
		return err
	}
	return partyFormat.Create(path, stored)
}

// LoadParty reads a party's secret. Nothing may run on it before [Party.Check].
func LoadParty(path string) (*Party, error) { return textfile.Load(partyFormat, path, unsealParty) }

// LoadPartyClearOrSealed is LoadParty for a command that may meet either epoch's secret, of which only one may be sealed.
// A party must not use it, or its host could swap a sealed secret for one of its own.
func LoadPartyClearOrSealed(path string) (*Party, error) {
	if p, err := textfile.Load(partyFormat, path, parseParty); err == nil {
		return p, nil
	}
	return LoadParty(path)
}

// FirstStartPath is where the mark of a new epoch lies, beside the secret at path, until the party first starts (rule 32).
func FirstStartPath(path string) string { return path + ".first-start" }

// MarkFirstStart makes that mark, which is an empty file.
func MarkFirstStart(path string) error { return partyFormat.Replace(FirstStartPath(path), nil) }

// PinFile pins the secret at path to m's cluster, and makes the mark of its first start.
// This is the only change ever made to a secret file, and it keeps the root.
func PinFile(path string, m *manifest.Manifest, earlier ...*manifest.Manifest) (*Party, error) {
	p, err := LoadParty(path)
	if err != nil {
		return nil, err
	}
	pinned, err := p.Pin(m, earlier...)
	if err != nil || p.Pinned() {
		return pinned, err
	}
	stored, err := pinned.sealed()
	if err != nil {
		return nil, err
	}
	if err := MarkFirstStart(path); err != nil {
		return nil, err
	}
	return pinned, partyFormat.Replace(path, stored)
}

func parseParty(text []byte) (*Party, error) {
	var file partyFile
	if err := partyFormat.Decode(text, &file); err != nil {
		return nil, err
	}
	read := Party{Number: file.Party, admin: make([]byte, ed25519.PublicKeySize)}
	err := file.Admin.Into(read.admin, "admin")
	if err == nil && file.Cluster != "" {
		err = file.Cluster.Into(read.cluster[:], "cluster")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	r, err := file.open(partyFormat, read.checked()...)
	if err != nil {
		return nil, err
	}
	p := newParty(r, read.Number, read.admin)
	p.cluster = read.cluster
	return p, nil
}
