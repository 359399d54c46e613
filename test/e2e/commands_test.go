package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest"
)

func TestOperatorsWhoSignOneDraftAtOnceLoseNoSignature(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.Kill(slices.Concat(c.Parties, c.Coordinators)...)
	text, err := os.ReadFile(c.drafts("--offline", "--remove-coordinator", "2"))
	c.Must(err)
	for range 5 {
		draft := c.file("shared.toml")
		c.Must(os.WriteFile(draft, text, 0o600))
		var operators errgroup.Group
		for i := range c.Parties {
			operators.Go(func() error {
				_, err := c.Run(append(c.signing(i+1, draft), "--offline")...)
				return err
			})
		}
		c.Must(operators.Wait())
		m, err := manifest.LoadDraft(draft)
		if c.Must(err); m.Signers() != m.Cluster().Everyone() {
			t.Fatalf("every command succeeded, and the draft has the signatures of %v", m.Signers())
		}
	}
}

// The host's file is from when its cell was the third, and only the data directory has the later revisions.
func TestARestoreGoesByTheRevisionThatItsPartyHas(t *testing.T) {
	c, backup := start(t, twoOfThree(3)), filepath.Join(t.TempDir(), "backup")
	c.backup("export", c.Party(1), backup, "3 keys")
	last, stale := slices.Clone(c.Parties[6:]), c.clientManifest()
	c.Kill(c.Parties...) // first, since a removed cell is no longer among them, and makes keys until it hears of that
	c.Must(c.RemoveCell(0))
	c.Must(c.RemoveCell(1))
	for _, p := range last {
		c.Wipe(p)
	}
	restored := last[0]
	var cfg config.Party
	c.Must(config.Load(restored.Config, &cfg))
	c.Start(last...)
	c.awaitOutput(false, "restore the latest backup", 1, "keys", "create", "--timeout", "1s", "fresh")
	c.Await(func() error {
		_, err := os.Stat(filepath.Join(restored.DataDir, "policies", "manifests"))
		return err
	})
	c.Stop(restored)
	cfg.Manifest = stale
	c.Must(config.Save(restored.Config, &cfg))
	c.does("backup", "restore", "--config", restored.Config, backup)
	c.Start(restored)
	c.awaitOutput(true, c.Keys[0].ID.String(), 1, "keys", "create", c.Keys[0].Label, "fresh")
}

func TestAnExportNeedsWordFromEveryPeerSinceItsPartyStarted(t *testing.T) {
	c := start(t, twoOfThree(1))
	export := []string{"backup", "export", "--config", c.Party(1).Config, c.file("backup")}
	rolledBack := c.Parties[:2]
	earlier := []testcluster.Snapshot{c.Snapshot(rolledBack[0]), c.Snapshot(rolledBack[1])}
	c.awaitOutput(true, "fresh", 1, "keys", "create", "fresh")
	c.Kill(c.Parties...)
	for i, p := range rolledBack {
		c.Restore(p, earlier[i])
	}
	c.Start(rolledBack...)
	c.AwaitReady(rolledBack...)
	c.awaitOutput(false, "parties {3} have not been heard", 1, export...)
	c.Start(c.Party(3))
	c.awaitOutput(true, "that is all 4 keys", 1, export...)
	c.Kill(c.Party(3))
	c.awaitOutput(true, "that is all 4 keys", 1, export...)
}

func TestAHandoverToASuccessorThatIsNotKnownToBeNewFails(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	next.Kill(next.Parties...)
	for _, p := range next.Parties {
		c.Must(os.RemoveAll(next.SecretPath(p.Peer) + ".first-start"))
		next.Wipe(p)
	}
	next.Start(next.Parties...)
	c.refuses("first-start", "succession", "run", "--config", c.Coordinators[0].Config, "--manifest", next.ManifestPath(), "--timeout", "3m")
	next.Stop(next.Parties...)
	for _, p := range next.Parties {
		c.Must(os.WriteFile(filepath.Join(p.DataDir, "first-start"), nil, 0o600))
	}
	next.Start(next.Parties...)
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	c.awaitOutput(true, c.Keys[0].ID.String(), 1, "keys", "create", c.Keys[0].Label, "fresh")
}

// The third epoch's manifest holds the second's from before that retired the first.
func TestARevocationCanBeConfirmedThoughAnEpochWasRetiredAfterTheDraft(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	follow := func(old, next *cluster) {
		old.handOver(next)
		c.MoveTo(next.Cluster, c.Coordinators...)
		next.awaitMove(c.api)
	}
	next := c.successor(twoOfThree(1))
	follow(c, next)
	third := next.successor(twoOfThree(1))
	retired := c.file("retired.toml")
	c.awaitOutput(true, "retired", 1, "manifest", "revise", "--manifest", next.ManifestPath(), "--out", retired, "--retire")
	next.enacts(retired)
	c.MoveTo(next.Cluster, c.Coordinators...)
	follow(next, third)
	c.Kill(c.Parties...)
	next.disablesFirstKey(c)
	await := third.disablesFirstKey(c)
	c.awaitOutput(false, "manifest revise --predecessor", 1, await...)
	third.enacts(third.drafts("--offline", "--predecessor", retired), "--offline")
	c.MoveTo(third.Cluster, c.Coordinators...)
	c.awaitOutput(true, "withstands: 1", 2, await...)
}
