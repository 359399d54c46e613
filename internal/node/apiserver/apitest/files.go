package apitest

import (
	"path/filepath"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/trust/secret"
)

// Files writes the manifest and a client's secret, and returns their paths.
func (c *Cluster) Files(t testing.TB, who *secret.Client) (manifestPath, secretPath string) {
	t.Helper()
	dir := t.TempDir()
	manifestPath, secretPath = filepath.Join(dir, "manifest.toml"), filepath.Join(dir, "client.secret")
	if err := c.Manifest.Save(manifestPath); err != nil {
		t.Fatal(err)
	}
	if err := who.Save(secretPath); err != nil {
		t.Fatal(err)
	}
	return manifestPath, secretPath
}

// Identity is a client's secret as the SDK takes it.
func (c *Cluster) Identity(t testing.TB, who *secret.Client) *client.Identity {
	t.Helper()
	identity, err := client.LoadIdentity(c.Files(t, who))
	if err != nil {
		t.Fatal(err)
	}
	return identity
}
