package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestDoctorKnowsAnotherPartysDataDirectory(t *testing.T) {
	c := start(t, testcluster.Options{})
	one, two := c.Party(1), c.Party(2)
	c.Stop(one, two)
	_, err := c.Run("doctor", "--offline", "--config", one.Config)
	c.Must(err)
	c.Must(os.RemoveAll(one.DataDir))
	c.Must(os.Rename(two.DataDir, one.DataDir))
	if out, err := c.Run("doctor", "--offline", "--config", one.Config); err == nil || !strings.Contains(out, "not written by party 1") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestNoPartyStartsOnAnotherEpochsDataDirectory(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	old, heir := c.Party(1), next.Party(1)
	c.Stop(old)
	next.Stop(heir)
	c.Must(os.RemoveAll(heir.DataDir))
	c.Must(os.Symlink(old.DataDir, heir.DataDir))
	before := read(t, old.DataDir+"/policies/1")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	out, _ := exec.CommandContext(ctx, testcluster.Binary(t), "party", "--config", heir.Config).CombinedOutput()
	if !strings.Contains(string(out), "not written by party 1") || read(t, old.DataDir+"/policies/1") != before {
		t.Errorf("it was not refused, or wrote there: %s", out)
	}
}

func TestARestoredDataDirectoryIsItsPartysAlone(t *testing.T) {
	c := start(t, twoOfThree(1))
	one, two, saved := c.Party(1), c.Party(2), c.file("backup")
	c.backup("export", one, saved, "3 keys")
	c.Stop(one, two)
	c.Wipe(one)
	c.does("backup", "restore", "--config", one.Config, saved)
	c.Must(os.RemoveAll(two.DataDir))
	c.Must(os.Symlink(one.DataDir, two.DataDir))
	for _, args := range [][]string{{"backup", "restore", saved}, {"party"}} {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
		out, _ := exec.CommandContext(ctx, testcluster.Binary(t), append(args, "--config", two.Config)...).CombinedOutput()
		if cancel(); !strings.Contains(string(out), "not written by party 2") {
			t.Fatalf("%v was not refused: %s", args, out)
		}
	}
	c.Start(one)
}

func TestDoctorKnowsAnotherNodeAtItsAdminAddress(t *testing.T) {
	plan := twoOfThree(2)
	plan.Coordinators = 2
	c := start(t, plan)
	for _, pair := range [][2]*dev.Node{{c.Parties[3], c.Parties[0]}, {c.Coordinators[0], c.Parties[0]}, {c.Coordinators[0], c.Coordinators[1]}} {
		path := pair[0].Config + ".slip"
		c.Must(os.WriteFile(path, []byte(strings.ReplaceAll(read(t, pair[0].Config), pair[0].Admin, pair[1].Admin)), 0o600))
		c.awaitOutput(false, "something other than this", 1, "doctor", "--config", path)
	}
	c.awaitOutput(false, "its own admin address", 1, "party", "drain", "--config", c.Parties[3].Config+".slip")
}

func TestDoctorFailsAGatewayThatCouldNotStartAgain(t *testing.T) {
	c := start(t, twoOfThree(1))
	path := c.Coordinators[0].Config
	var cfg config.Coordinator
	c.Must(config.Load(path, &cfg))
	copied := c.file("tokens")
	c.Must(os.WriteFile(copied, []byte(read(t, cfg.AllGateways()[0].TokenFile)), 0o600))
	c.Must(os.WriteFile(path, fmt.Appendf(nil, "%s\n[[gateway]]\ntoken_file = %q\nclient = %q\n", read(t, path), copied, cfg.AllGateways()[0].Client), 0o600))
	c.awaitOutput(false, "hold the same token", 1, "doctor", "--offline", "--config", path)
	c.awaitOutput(false, "refuses one of its files", 1, "doctor", "--config", path)
}
