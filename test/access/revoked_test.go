package access

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestAClientThatIsRevokedAndAddedAgainStillNeedsItsApprover(t *testing.T) {
	c := start(t, dev.Plan{})
	worker := c.guest("*")
	card := c.card(worker)
	risk := c.card(fixture.Seeded(201).Client)
	c.fourOperators("require-approver", "guest", risk, "*")
	c.fourOperators("revoke-client", "guest")
	c.says(true, "withstands: 3")(c.await(4, "--card", card, "--hosts", "3", "--wait", "1m"))

	c.fourOperators("add-client", "guest", card, "--group", "*")
	c.says(true, "withstands: 3")(c.await(4, "--card", card, "--approver", risk, "--hosts", "3", "--wait", "1m"))
	api := c.as(worker, c.Coordinators[0])
	c.Await(func() error {
		_, err := attempt(t.Context(), api, c.Keys[0])
		if err == nil {
			t.Fatal("it signed alone")
		}
		if !strings.Contains(err.Error(), "approv") {
			return err
		}
		return nil
	})
}

func TestShowGivesTheLabelsOfDisabledKeys(t *testing.T) {
	c := start(t, dev.Plan{})
	key := c.Keys[0]
	c.says(true, "signed version")(c.operator(1, "disable-key", key.Label))
	c.says(true, "signed version")(c.operator(1, "disable-key", key.Label, "--path", "a"))
	out, err := c.operator(1, "show", "--labels")
	c.says(true, fmt.Sprintf("disabled     %v %q group=%q\n", key.ID, key.Label, key.Group))(out, err)
	c.says(true, "is no stored key")(out, err)
}

func TestARevocationThatWasSignedAndNotInstalledCanBeRepeated(t *testing.T) {
	c, dir := start(t, dev.Plan{}), t.TempDir()
	c.guest("*")
	before, err := os.ReadFile(c.PolicyPath(1))
	c.Must(errors.Join(err, os.WriteFile(filepath.Join(dir, "policy.toml"), before, 0o600)))
	c.says(true, "")(c.operator(1, "revoke-client", "guest"))
	if out, err := c.operator(1, "revoke-client", "typo", "--install", dir); err == nil || strings.Contains(out, "installed") {
		t.Errorf("for a slip, it says %v:\n%s", err, out)
	}
	c.says(false, "installed version")(c.operator(1, "revoke-client", "guest", "--install", dir))
}
