package keys

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// NewRoster returns what key generation needs of a manifest.
func NewRoster(m *manifest.Manifest) *dkg.Roster { return m.Roster() }

// NewMember returns a party's side of key generation.
func NewMember(m *manifest.Manifest, self *secret.Party) *dkg.Member { return store.NewMember(m, self) }

// NewFiles returns the keys that a party keeps on d for one cell.
func NewFiles(d host.Disk, m *manifest.Manifest, self *secret.Party, cell ident.Cell) *store.Files {
	return store.NewFiles(d, NewMember(m, self), self, cell)
}
