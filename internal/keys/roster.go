package keys

import (
	"crypto/ecdh"
	"crypto/ed25519"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// NewRoster returns what key generation needs of a manifest.
func NewRoster(m *manifest.Manifest) *dkg.Roster {
	var identities []ed25519.PublicKey
	var encryption []*ecdh.PublicKey
	for _, card := range m.Parties {
		identities, encryption = append(identities, card.Identity), append(encryption, card.Encryption)
	}
	return dkg.NewRoster(m.Cluster(), identities, encryption)
}

// NewMember returns a party's side of key generation.
func NewMember(m *manifest.Manifest, self *secret.Party) *dkg.Member {
	return NewRoster(m).Member(self.Number, self.Identity(), self.Encryption(), self.Sealing().Derive("key generation"))
}

// cellsOf lists the cells. Only the first makes keys: cells share nothing, so two
// that both did could give one label two.
func cellsOf(m *manifest.Manifest) (cells []ident.Cell) {
	for _, cell := range m.Cells {
		cells = append(cells, cell.Number)
	}
	return cells
}
