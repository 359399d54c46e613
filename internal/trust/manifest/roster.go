package manifest

import (
	"crypto/ecdh"
	"crypto/ed25519"

	"keelway.example/oncesig/internal/crypto/dkg"
)

// Roster is what key generation needs of the manifest.
func (m *Manifest) Roster() *dkg.Roster {
	var identities []ed25519.PublicKey
	var encryption []*ecdh.PublicKey
	for _, card := range m.Parties {
		identities, encryption = append(identities, card.Identity), append(encryption, card.Encryption)
	}
	r := dkg.NewRoster(m.cluster, identities, encryption)
	r.Curve = m.Binding.Curve()
	return r
}

// CheckEnding returns nil if all of this epoch's parties certify that the handover to them has ended.
func (m *Manifest) CheckEnding(certificate string) error {
	return m.Roster().CheckEnding([]byte(certificate))
}
