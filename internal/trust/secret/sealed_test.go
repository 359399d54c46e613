package secret_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/trust/secret"
)

func sealWith(t *testing.T, seal, unseal string) {
	t.Setenv(secret.SealVariable, seal)
	t.Setenv(secret.UnsealVariable, unseal)
}

func TestASecretThatWouldNotUnsealIsNotWritten(t *testing.T) {
	party, _, _ := secret.NewOperator(rand.Reader, 1)
	other, _, _ := secret.NewOperator(rand.Reader, 1)
	otherPath := filepath.Join(t.TempDir(), "other")
	if err := other.Save(otherPath); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ seal, unseal, want string }{
		{"base64", "", "set both"},
		{"", "base64 -d", "set both"},
		{"", "", "set both"},
		{"cat", "cat", "must print the secret sealed"},
		{"base64; head -c 20000 /dev/zero", "base64 -d", "must print the secret sealed"},
		{"echo permission denied >&2; exit 3", "base64 -d", "SEAL failed (exit status 3): permission denied"},
		{"cat >&2", "base64 -d", "[redacted]"},
		{"base64 >&2", "base64 -d", "[redacted]"},
		{"base64", "no-such-client | base64 -d", "UNSEAL printed nothing"},
		{"base64", "base64 -d | sed s/root/rot/", "no whole party's secret"},
		{"base64", "cat " + otherPath, "another secret"},
	} {
		sealWith(t, c.seal, c.unseal)
		dir := t.TempDir()
		err := party.Save(filepath.Join(dir, "party.secret"))
		left, _ := os.ReadDir(dir)
		if err == nil || !strings.Contains(err.Error(), c.want) || regexp.MustCompile(`[[:alnum:]]{16}`).MatchString(err.Error()) || len(left) > 0 {
			t.Errorf("with %q and %q: %v, and %d files", c.seal, c.unseal, err, len(left))
		}
	}
}

func TestASealedSecretOpensOnlyThroughItsCommand(t *testing.T) {
	party, _, _ := secret.NewOperator(rand.Reader, 1)
	path := filepath.Join(t.TempDir(), "party.secret")
	sealWith(t, "gzip", "gzip -d")
	if err := party.Save(path); err != nil {
		t.Fatal(err)
	}
	if got, err := secret.LoadParty(path); err != nil || !bytes.Equal(got.Identity(), party.Identity()) {
		t.Errorf("it did not come back: %v", err)
	}
	sealWith(t, "", "")
	if _, err := secret.LoadParty(path); err == nil || !strings.Contains(err.Error(), secret.UnsealVariable) {
		t.Errorf("without the command: %v", err)
	}
}
