package client

import (
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// LoadOperator is LoadIdentity for an operator's admin key. That identity can
// look up every key, and can neither sign nor make one.
func LoadOperator(manifestPath, adminKeyPath string) (*Identity, error) {
	m, err := manifest.Load(manifestPath)
	if err != nil {
		return nil, err
	}
	admin, err := secret.LoadAdmin(adminKeyPath)
	if err != nil {
		return nil, err
	}
	return newIdentity(m, admin.Observer()), admin.Check(m)
}
