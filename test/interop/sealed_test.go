package interop_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/testing/manual"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// It sets the environment that the nodes inherit, so it runs alone.
func TestPartiesRunOnSecretsThatVaultSeals(t *testing.T) {
	page, err := manual.Read("../../docs/operate/install.md#keeping-a-partys-secret-sealed")
	if err != nil {
		t.Fatal(err)
	}
	steps := shellBlock.FindStringSubmatch(page)[1]
	v := realVault(shell{t, os.Environ(), t.TempDir()}, testcluster.Open(t, t.TempDir(), testcluster.Options{}.Plan))
	v.env = append(v.env, "N=3", "SCRATCH="+v.dir, "BINARY="+testcluster.Binary(t))
	if out := v.run("", "bash", "-euo", "pipefail", "-c", `cd "$SCRATCH"; oncesig() { "$BINARY" "$@"; }; `+steps); !strings.HasSuffix(out, "vault:v1:") {
		t.Fatalf("the page's steps gave %s", out)
	}

	t.Setenv("VAULT_ADDR", v.url)
	t.Setenv("VAULT_TOKEN", v.token)
	for _, set := range regexp.MustCompile(`export (\w+)='(.*)'`).FindAllStringSubmatch(steps, -1) {
		t.Setenv(set[1], set[2])
	}
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, party := range cluster.Parties {
		if stored, err := os.ReadFile(cluster.SecretPath(party.Peer)); !strings.HasPrefix(string(stored), "vault:v1:") {
			t.Errorf("the secret of %s is not sealed: %v", party.Name, err)
		}
	}
	s := newShell(t, cluster)
	s.run("hi", testcluster.Binary(t), "sign", "--key", "key-1", "--in", "-")
}
