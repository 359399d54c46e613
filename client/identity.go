package client

import (
	"fmt"

	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Identity is a client's secret key, bound to a cluster. With it the SDK approves
// each request for each party, so that no coordinator can sign in its name.
// It follows the cluster to each signed successor by itself.
type Identity line.Identity

// inner is nil if the identity is.
func (id *Identity) inner() *line.Identity { return (*line.Identity)(id) }

// LoadIdentity reads a cluster's manifest and a client's secret from their files.
// It keeps a successor's manifest beside the first, with ".newest" added to the name.
func LoadIdentity(manifestPath, secretPath string) (*Identity, error) {
	m, err := manifest.Load(manifestPath)
	if err != nil {
		return nil, err
	}
	client, err := secret.LoadClient(secretPath)
	if err != nil {
		return nil, err
	}
	id := (*Identity)(line.NewIdentity(m, client))
	if err := id.inner().Recall(manifestPath); err != nil {
		return nil, err
	}
	return id, nil
}

// ParseIdentity is LoadIdentity for the text of the two files.
func ParseIdentity(manifestText, secretText []byte) (*Identity, error) {
	m, err := manifest.Parse(manifestText)
	if err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	client, err := secret.ParseClient(secretText)
	if err != nil {
		return nil, fmt.Errorf("client secret: %w", err)
	}
	return (*Identity)(line.NewIdentity(m, client)), nil
}

// String is the ID by which policies and audit records name the client.
func (id *Identity) String() string { return id.inner().Client().String() }

// Manifest is the text of the newest manifest that the identity knows. LoadIdentity
// stores that by itself where it can; a user of ParseIdentity should.
func (id *Identity) Manifest() []byte { return id.inner().Manifest() }

// Curve is that of the cluster's keys.
func (id *Identity) Curve() Curve { return Curve(id.inner().Binding().Curve()) }
