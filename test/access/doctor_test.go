package access

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest"
)

// diagnoses waits until doctor prints every pattern, and fails just if it should.
func (c *cluster) diagnoses(path string, healthy bool, patterns ...string) {
	c.t.Helper()
	c.Await(func() error {
		out, err := exec.Command(testcluster.Binary(c.t), "doctor", "--config", path, "--timeout", "1s").CombinedOutput()
		for _, pattern := range patterns {
			if (err == nil) != healthy || !regexp.MustCompile("(?m)"+pattern).Match(out) {
				return fmt.Errorf("doctor ended with %v, and should print %q:\n%s", err, pattern, out) //nolint:errorlint // may be nil
			}
		}
		return nil
	})
}

func TestDoctorAsksTheRunningGatewayWhatWouldStopItsCallers(t *testing.T) {
	plan, link := withGuests(t, t.TempDir(), "guests"), t.TempDir()+"/jobs.db"
	addGuests := plan.Coordinator
	plan.Coordinator = func(n *dev.Node, cfg *config.Coordinator) {
		addGuests(n, cfg)
		cfg.Jobs = &config.Jobs{ID: cfg.Jobs.ID, File: link}
	}
	c := start(t, plan)
	gateway := c.Coordinators[0].Config
	c.guest(client.DefaultGroup)
	c.diagnoses(gateway, false, `^FAIL +jobs +the running gateway .*no such file`)
	c.Must(os.Symlink(c.Jobs.File, link))
	c.diagnoses(gateway, true, `^ok +jobs`)
	c.amend(c.Parties[:4], c.revokeGuest)
	c.diagnoses(gateway, false, `^FAIL +client +the parties refuse`)
}

func TestDoctorNamesEachKindOfBrokenLink(t *testing.T) {
	c := start(t, dev.Plan{})
	party, coordinator := c.Party(1), c.Coordinators[1]
	c.diagnoses(party.Config, true, `^ok +process +incarnation \w+ is ready`, `^ok +link +party 7 of cell 0`)
	c.diagnoses(coordinator.Config, true, `^ok +process`, `^ok +link +party 1 of cell 0`)
	for _, n := range c.Parties {
		if alarms := c.Status(n).Alarms; len(alarms) > 0 {
			t.Errorf("doctor alarmed %s: %+v", n.Name, alarms)
		}
	}

	var cfg config.Party
	c.Must(config.Load(party.Config, &cfg))
	cfg.Routes = []config.Route{{Party: 4, Address: c.Party(5).Address}, {Party: 6, Address: c.Party(6).Admin}}
	misrouted := t.TempDir() + "/party.toml"
	c.Must(config.Save(misrouted, &cfg))
	c.Kill(c.Party(2))
	c.Signal(syscall.SIGSTOP, c.Party(3))
	c.diagnoses(misrouted, false,
		`^FAIL +link +party 2 .*\n +fix: nothing listens there`,
		`^FAIL +link +party 3 .*\n +fix: it accepts connections and does not answer`,
		`^FAIL +link +party 4 .*party 5 of cell 0 answers there.*\n +fix: another node`,
		`^ok +link +party 5`,
		`^FAIL +link +party 6 .*\n +fix: another program has that port`)
	c.diagnoses(c.Party(2).Config, false, `^FAIL +process +it is not running`)
	c.diagnoses(c.Party(3).Config, false, `^FAIL +process +something listens`)

	var removed config.Coordinator
	c.Must(config.Load(coordinator.Config, &removed))
	removed.Manifest = t.TempDir() + "/manifest.toml"
	c.copyFile(c.ManifestPath(), removed.Manifest)
	c.Must(config.Save(coordinator.Config, &removed))
	c.Must(c.operators.Revise(func(m *manifest.Contents) { m.Coordinators = m.Coordinators[:1] }))
	c.Must(c.operators.Manifest.Save(c.ManifestPath()))
	c.diagnoses(coordinator.Config, false, `^FAIL +link +party 1 .*\n +fix: it turns this node away`, `^FAIL +process +it runs but is not ready`)
}
