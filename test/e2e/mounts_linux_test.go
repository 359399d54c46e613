package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestSignaturesOutlastStartsWithoutTheirVolume(t *testing.T) { missMounts(t, results.Dir) }

func TestSignaturesOutlastStartsWithoutTheirDataDirectory(t *testing.T) { missMounts(t, ".") }

func TestAPartyThatCannotRememberItsVolumeDoesNotStart(t *testing.T) {
	c := start(t, twoOfThree(1))
	n, notes := c.Party(1), c.file("notes") // which does not exist, since root may write in any that does
	c.Stop(n)
	err := syscall.Mount(t.TempDir(), n.DataDir, "", syscall.MS_BIND, "")
	if errors.Is(err, syscall.EPERM) {
		t.Skip("mounting takes root")
	}
	c.Must(err)
	t.Cleanup(func() { _ = syscall.Unmount(n.DataDir, syscall.MNT_DETACH) })
	var cfg config.Party
	c.Must(config.Load(n.Config, &cfg))
	cfg.VolumeNoteAt = filepath.Join(n.DataDir, "note")
	c.Must(config.Save(n.Config, &cfg))
	c.refusesToStart(n, "lies on that volume")
	cfg.VolumeNoteAt = filepath.Join(notes, "note")
	c.Must(config.Save(n.Config, &cfg))
	c.refusesToStart(n, "set volume_note")

	c.Must(os.Mkdir(notes, 0o700))
	c.Start(n)
	c.AwaitReady(n)
	c.Kill(n)
	c.Must(syscall.Unmount(n.DataDir, syscall.MNT_DETACH))
	c.refusesToStart(n, "its volume is not mounted")
}

// missMounts kills every party with a signature in its log, and starts it before the volume of a directory is mounted.
func missMounts(t *testing.T, dir string) {
	c := start(t, testcluster.Options{})
	point := func(n *dev.Node) string { return filepath.Join(n.DataDir, dir) }
	mountAndStart := func() {
		for _, n := range c.Parties {
			err := syscall.Mount(n.DataDir+"-volume", point(n), "", syscall.MS_BIND, "")
			if errors.Is(err, syscall.EPERM) {
				t.Skip("mounting takes root")
			}
			c.Must(err)
		}
		c.Start(c.Parties...)
		c.AwaitSeated(c.Parties...)
	}
	c.Stop(c.Parties...)
	for _, n := range c.Parties {
		c.Must(os.Rename(point(n), n.DataDir+"-volume"))
		c.Must(os.Mkdir(point(n), 0o700))
		t.Cleanup(func() { _ = syscall.Unmount(point(n), syscall.MNT_DETACH) })
	}
	mountAndStart()
	var signed []reply
	for range 2 {
		signed = append(signed, c.signs(c.Keys[0]), c.signs(c.Keys[0]))
		c.Kill(c.Parties...)
		for _, n := range c.Parties {
			c.Must(syscall.Unmount(point(n), syscall.MNT_DETACH))
			c.refusesToStart(n, "its volume is not mounted")
		}
		mountAndStart()
	}
	c.Restart(c.Coordinators...)
	if same := c.retried(signed); same != len(signed) {
		t.Errorf("%d of %d signatures are left", same, len(signed))
	}

	replaced := c.Party(1)
	c.Kill(replaced)
	c.Must(syscall.Unmount(point(replaced), syscall.MNT_DETACH))
	c.awaitOutput(false, "its volume is not mounted", 1, "doctor", "--offline", "--config", replaced.Config)
	c.awaitOutput(false, "its volume is not mounted", 1, "backup", "restore", "--config", replaced.Config, t.TempDir())
	c.Must(os.Mkdir(replaced.DataDir+"-new", 0o700))
	c.Must(syscall.Mount(replaced.DataDir+"-new", point(replaced), "", syscall.MS_BIND, ""))
	c.Start(replaced)
	c.AwaitReady(replaced)
	c.awaitKeys(len(c.Keys))
}

func (c *cluster) refusesToStart(n *dev.Node, why string) {
	c.t.Helper()
	p, err := n.Start(testcluster.Binary(c.t))
	c.Must(err)
	defer p.Kill()
	c.Await(func() error {
		select {
		case <-p.Exited():
			return nil
		default:
			return errors.New(n.Name + " runs")
		}
	})
	if said := n.LogTail(1); p.State().Success() || !strings.Contains(said, why) {
		c.t.Fatalf("%s ended with %v: %s", n.Name, p.State(), said)
	}
}
