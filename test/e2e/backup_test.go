package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// signWithEach relies on the SDK to verify every signature. A new client has no old stamp.
func (c *cluster) signWithEach(keys []client.Key) {
	c.t.Helper()
	group, ctx := errgroup.WithContext(c.t.Context())
	group.SetLimit(256)
	api := c.Client()
	for _, key := range keys {
		group.Go(func() error {
			id, err := api.NewRequestID(ctx, "")
			if err == nil {
				_, err = api.Sign(ctx, id, key.ID, []byte(key.Label))
			}
			return err
		})
	}
	c.Must(group.Wait())
}

func (c *cluster) backup(verb string, party *dev.Node, dir, want string) {
	c.t.Helper()
	out, err := c.Run("backup", verb, "--config", party.Config, dir)
	if err != nil {
		out = err.Error()
	}
	if !strings.Contains(out, want) {
		c.t.Fatalf("backup %s: got %q, want %q", verb, out, want)
	}
}

func TestOneBackupRestoresEveryKey(t *testing.T) {
	c, dir := start(t, testcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	timed := func(what string, f func()) {
		began := time.Now()
		f()
		t.Logf("%s: %v", what, time.Since(began).Round(time.Millisecond))
	}
	c.backup("export", c.Party(3), dir, "1 transcripts written")
	keys, labels := c.Keys, make([]string, *drillKeys)
	for i := range labels {
		labels[i] = fmt.Sprint("customer-", i)
	}
	timed("create", func() {
		made, err := c.api.CreateKeys(t.Context(), "", labels, nil)
		c.Must(err)
		keys = append(made, keys...)
	})
	whole := fmt.Sprintf("%d keys in", len(keys))
	timed("export", func() { c.backup("export", c.Party(3), dir, whole) })
	timed("export with nothing new", func() { c.backup("export", c.Party(3), dir, "\n0 transcripts written") })
	timed("verify", func() { c.backup("verify", c.Party(6), dir, whole) })
	c.backup("restore", c.Party(6), dir, "stop the party first")

	// With four up, every signature needs party 1.
	c.Kill(c.Parties[4:]...)
	timed("restart, until it signs", func() {
		c.Restart(c.Party(1))
		c.signs(keys[0])
	})
	c.Wipe(c.Party(1))
	timed("start with a wiped disk, until it signs", func() {
		c.Start(c.Party(1))
		c.signs(keys[0])
	})
	c.AwaitSeated(c.Parties[:4]...)
	timed("sign with each key", func() { c.signWithEach(keys) })

	for _, p := range c.Parties {
		c.Wipe(p)
	}
	c.backup("verify", c.Party(6), dir, "the backup may lack keys") // a cluster that is stopped shows nothing
	timed("restore seven parties in turn", func() {
		for _, p := range c.Parties {
			c.backup("restore", p, dir, whole)
		}
	})
	c.Start(c.Parties...)
	c.AwaitReady(c.Parties...)
	for _, p := range c.Parties {
		if got := c.Status(p).Keys; got != len(keys) {
			t.Errorf("%s has %d keys, want %d", p.Name, got, len(keys))
		}
	}
	c.signs(keys[0])
	c.AwaitSeated(c.Parties...)
	timed("sign with each key again", func() { c.signWithEach(keys) })

	files, err := filepath.Glob(filepath.Join(dir, "transcripts", "*"))
	c.Must(err)
	c.Must(os.Remove(files[0]))
	c.backup("verify", c.Party(6), dir, "the backup is not whole")
}

func TestABackupIsComparedWithWhatTheOtherPartiesHold(t *testing.T) {
	c, dir := start(t, testcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	old, keyDir := t.TempDir(), filepath.Join(c.Party(1).DataDir, "keys")
	c.backup("export", c.Party(1), dir, "1 transcripts written")
	c.Must(os.CopyFS(old, os.DirFS(keyDir)))
	_, err := c.api.CreateKeys(t.Context(), "", []string{"newer"}, nil)
	c.Must(err)
	c.backup("verify", c.Party(2), dir, "the backup lacks keys")

	c.Kill(c.Party(1))
	c.Must(os.RemoveAll(keyDir))
	c.Must(os.CopyFS(keyDir, os.DirFS(old)))
	c.backup("export", c.Party(1), dir, "the backup may lack keys")
	c.backup("verify", c.Party(1), dir, "the backup may lack keys")
	_, err = c.Run("backup", "verify", "--offline", "--config", c.Party(1).Config, dir)
	c.Must(err)

	c.Start(c.Party(1))
	c.AwaitReady(c.Party(1))
	c.backup("export", c.Party(1), dir, "1 transcripts written")
	c.backup("verify", c.Party(2), dir, fmt.Sprintf("%d keys in", len(c.Keys)+1))
}

func TestABackupOfAStoppedClusterPassesOnlyOffline(t *testing.T) {
	c, dir := start(t, testcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	c.Kill(c.Parties...)
	for _, verb := range []string{"export", "verify"} {
		c.awaitOutput(false, "the backup may lack keys", 1, "backup", verb, "--config", c.Party(1).Config, dir)
		c.awaitOutput(true, "keys in 1 sound transcripts", 1, "backup", verb, "--offline", "--config", c.Party(1).Config, dir)
	}
}

func TestLosingEveryDiskIsNoticed(t *testing.T) {
	c, dir := start(t, testcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	c.backup("export", c.Party(1), dir, "1 transcripts written")
	c.startLoad().stop()
	for _, p := range c.Parties {
		c.Wipe(p)
	}
	c.awaitOutput(false, "from the 0 of 7 parties that answered", 1, "status")
	c.awaitOutput(false, "no party has run there", 1, "audit", "export", "--config", c.Party(1).Config, "--out", filepath.Join(t.TempDir(), "audit"))
	c.Start(c.Parties...)
	c.awaitOutput(false, "(seen by the coordinator)", 4, "status") // at least a lane has signed
	c.awaitOutput(false, "restore the latest backup", 7, "status")
	c.awaitOutput(false, "the cluster has lost keys", 1, "backup", "verify", "--config", c.Party(2).Config, dir)

	// As many other keys do not make up for them, if the operators pass the cluster off as new.
	c.Stop(c.Parties...)
	for _, p := range c.Parties {
		c.Must(os.WriteFile(filepath.Join(p.DataDir, "first-start"), nil, 0o600))
	}
	c.Start(c.Parties...)
	c.AwaitReady(c.Parties...)
	c.awaitOutput(false, "the cluster has lost keys", 1, "backup", "verify", "--config", c.Party(2).Config, dir)
	c.hidesNoKey(c.Keys[0].Label, "restore the latest backup")
	c.giveUpLostKeys()
	c.AwaitReady(c.Coordinators...)
	var labels []string
	for _, key := range c.Keys {
		labels = append(labels, "not "+key.Label)
	}
	_, err := c.Client().CreateKeys(t.Context(), "", labels, nil)
	c.Must(err)
	c.awaitOutput(false, "the backup lacks keys", 1, "backup", "verify", "--config", c.Party(2).Config, dir)
	c.awaitOutput(false, "the cluster has lost keys", 1, "backup", "export", "--config", c.Party(2).Config, dir)

	c.Stop(c.Party(1))
	c.backup("restore", c.Party(1), dir, "1 transcripts written")
	c.Start(c.Party(1))
	c.awaitOutput(true, fmt.Sprintf("that is all %d keys", 2*len(c.Keys)), 1, "backup", "verify", "--config", c.Party(2).Config, dir)
}
