package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/ops/retire"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

var (
	drillCells = flag.Int("cells", 1, "cells in each epoch of the handover drill")
	drillDown  = flag.Int("down", 0, "old parties that are down in the handover drill")
)

// clientManifest is a copy of the first manifest, as a client would keep it.
func (c *cluster) clientManifest() string {
	path := filepath.Join(c.t.TempDir(), "manifest.toml")
	c.Must(c.Cluster.Cluster.Manifest.Save(path))
	return path
}

// separate restarts each coordinator on a manifest file of its own, as on separate hosts.
func (c *cluster) separate() *cluster {
	for _, n := range c.Coordinators {
		var cfg config.Coordinator
		c.Must(config.Load(n.Config, &cfg))
		cfg.Manifest = c.clientManifest()
		c.Must(config.Save(n.Config, &cfg))
	}
	c.Restart(c.Coordinators...)
	c.AwaitReady(c.Coordinators...)
	return c
}

func (c *cluster) successor(o testcluster.Options) *cluster {
	return &cluster{Cluster: c.Successor(o), t: c.t, api: c.api}
}

func (c *cluster) handOver(next *cluster, flags ...string) {
	c.t.Helper()
	out, err := c.HandOver(next.Cluster, append(flags, "--timeout", "3m")...)
	c.Must(err)
	c.t.Log(out[strings.LastIndex(out[:len(out)-1], "\n")+1:])
}

// awaitMove returns an ID from the successor.
func (c *cluster) awaitMove(api *client.Client) (id client.RequestID) {
	c.t.Helper()
	c.Await(func() error {
		id = c.newID(api)
		parsed, err := ident.ParseRequestID(string(id))
		if err == nil && parsed.Stamp.Cell < c.Cluster.Cluster.Manifest.FirstCell {
			return errors.New("new IDs still go to the old epoch")
		}
		return err
	})
	return id
}

func TestCallersMoveToASuccessorOfAnotherShape(t *testing.T) {
	c := start(t, testcluster.Options{}).separate()
	pinned, ctx, key := c.clientManifest(), t.Context(), c.Keys[0].ID
	sdk, load := c.sdk(pinned), c.startLoad()
	oldID := c.newID(sdk)
	oldSignature, err := sdk.Sign(ctx, oldID, key, []byte("before"))
	c.Must(err)

	next := c.successor(testcluster.Options{Plan: dev.Plan{Threshold: 3, Parties: 5, Cells: 2}})
	next.Kill(next.Party(5))
	c.Await(func() error {
		_, err := c.HandOver(next.Cluster, "--timeout", "2s")
		if err == nil {
			t.Fatal("the keys were handed over with a new party down")
		}
		if !strings.Contains(err.Error(), "{5} cannot be reached") { // others may be slow to connect
			return err
		}
		return nil
	})
	next.Start(next.Party(5))
	c.handOver(next)
	load.advance()

	// One coordinator has the successor's manifest, and the other is behind.
	c.MoveTo(next.Cluster, c.Coordinators[0])
	first := c.Client(c.Coordinators[0])
	newID := next.awaitMove(first)
	late := c.sdk(c.clientManifest())
	for _, api := range []*client.Client{sdk, late, first} {
		_, err := api.Sign(ctx, newID, key, []byte("after"))
		c.Must(err)
		if again, err := api.Sign(ctx, oldID, key, []byte("before")); err != nil || !bytes.Equal(again, oldSignature) {
			t.Errorf("an old ID: %v", err)
		}
	}
	c.MoveTo(next.Cluster, c.Coordinators[1])
	next.awaitMove(c.Client(c.Coordinators[1]))
	made, err := sdk.CreateKeys(ctx, "", []string{c.Keys[0].Label, "made by the successor"}, nil)
	if c.Must(err); made[0] != c.Keys[0] {
		t.Errorf("a label has another key: %v", made[0])
	}
	load.advance()
	load.stop()

	c.Must(next.Cluster.Cluster.Revise(func(m *manifest.Contents) { m.Retired = true }))
	c.MoveTo(next.Cluster, c.Coordinators...)
	c.Kill(c.Parties...)
	if _, err := sdk.Sign(ctx, oldID, key, []byte("before")); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("an ID of the retired epoch: %v", err)
	}
	c.Restart(c.Coordinators...)
	c.signWithEach(slices.Concat(c.Keys, made))
	identity, err := client.LoadIdentity(pinned, c.ClientPath())
	if c.Must(err); !bytes.Contains(identity.Manifest(), []byte("first_cell = 100")) {
		t.Error("the client did not store its successor")
	}
}

func TestAClientStopsAtRivalSuccessors(t *testing.T) {
	small := dev.Plan{Threshold: 2, Parties: 3}
	c := start(t, testcluster.Options{Plan: small}).separate()
	pinned := c.clientManifest()
	sdk := c.sdk(pinned)
	var rivals []*cluster
	for _, n := range c.Coordinators {
		rivals = append(rivals, c.successor(testcluster.Options{Plan: small}))
		c.handOver(rivals[len(rivals)-1])
		c.MoveTo(rivals[len(rivals)-1].Cluster, n)
		rivals[0].awaitMove(c.Client(n))
		if len(rivals) == 1 { // later, the client may hear of the rival unasked
			rivals[0].awaitMove(sdk)
			_, err := sdk.GetKey(t.Context(), c.Keys[0].ID)
			c.Must(err)
		}
	}
	c.Kill(c.Coordinators[0])
	if _, err := sdk.GetKey(t.Context(), c.Keys[0].ID); !errors.Is(err, client.ErrDenied) || !strings.Contains(err.Error(), "two signed successors") {
		t.Errorf("at the rival: %v", err)
	}
	if _, err := client.LoadIdentity(pinned, c.ClientPath()); !errors.Is(err, client.ErrDenied) {
		t.Errorf("after a restart: %v", err)
	}
	c.Must(rivals[1].Cluster.Cluster.Manifest.Save(pinned))
	_, err := c.sdk(pinned).GetKey(t.Context(), c.Keys[0].ID)
	c.Must(err)
}

// A host starts each new party on a copy of the old one's disk.
func TestNothingOfSigningCrossesEpochs(t *testing.T) {
	small := dev.Plan{Threshold: 2, Parties: 3}
	c := start(t, testcluster.Options{Plan: small}).separate()
	c.settle()
	next := c.successor(testcluster.Options{Plan: small, Pool: 100})
	for i, p := range next.Parties {
		c.Await(func() error { // it draws on the reserve whenever a link is reset
			if c.Status(c.Parties[i]).Reserve.Nonces < 1000 {
				return errors.New("the old party has no reserve to hand on")
			}
			return nil
		})
		next.Restore(p, c.Snapshot(c.Parties[i]))
		// The party may have moved its mark to the disk that has just been replaced.
		c.Must(os.WriteFile(filepath.Join(p.DataDir, "first-start"), nil, 0o600))
		// Its host passes that disk off as its own.
		var cfg config.Party
		c.Must(config.Load(p.Config, &cfg))
		self, err := secret.LoadParty(cfg.Secret)
		c.Must(err)
		c.Must(os.WriteFile(filepath.Join(p.DataDir, party.OwnerFile(seal.NewBox(self.Sealing(), self.Number, cfg.Cell))), nil, 0o600))
	}
	next.Start(next.Parties...)
	for _, p := range next.Parties {
		if s := next.Status(p); s.Keys > 0 || s.Reserve.Nonces+s.Reserve.Unconfirmed >= 1000 || s.Ready {
			t.Errorf("%s took something from the old disk: %+v", p.Name, s)
		}
	}
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	next.awaitMove(c.api)
	c.signWithEach(c.Keys)
}

// go test ./test/e2e -run HandoverAtThePeak -v -keys 60000 -peak 30000
func TestHandoverAtThePeak(t *testing.T) {
	c := startLarge(t, dev.Plan{Cells: *drillCells}, *drillKeys).separate()
	next := c.successor(testcluster.Options{Plan: dev.Plan{Cells: *drillCells}, Pool: largePool})
	c.Kill(c.Parties[:*drillDown]...)
	for _, p := range next.Parties {
		c.Await(func() error {
			if s := next.Status(p); s.Pool < s.PoolTarget/2 {
				return fmt.Errorf("%s is filling its pool", p.Name)
			}
			return nil
		})
	}
	sdk := c.sdk(c.clientManifest())
	c.newID(sdk)
	stop := c.peak(sdk)
	time.Sleep(3 * time.Second)
	began := time.Now()
	c.handOver(next)
	next.AwaitReady(next.Parties...)
	t.Logf("every cell was ready after %v", time.Since(began).Round(100*time.Millisecond))
	c.MoveTo(next.Cluster, c.Coordinators...)
	next.awaitMove(sdk)
	t.Logf("new IDs moved after %v, counted from the load's fourth second", time.Since(began).Round(100*time.Millisecond))
	time.Sleep(6 * time.Second)
	stop()
}

func TestTheRetirementCheckNamesWhatIsMissing(t *testing.T) {
	small := dev.Plan{Threshold: 2, Parties: 3}
	c := start(t, testcluster.Options{Plan: small}).separate()
	dir, next := t.TempDir(), c.successor(testcluster.Options{Plan: small})
	file := func(name string) string { return filepath.Join(dir, name) }
	run := func(args ...string) string {
		t.Helper()
		out, err := c.Run(args...)
		c.Must(err)
		return out
	}
	// The check also calls missing whatever a late party has not confirmed, so that is awaited. It may never pass a thing that is missing.
	check := func(keep string, missing ...string) {
		t.Helper()
		c.Await(func() error {
			out, err := c.Run("succession", "check", "--config", next.Party(1).Config, "--backup", file("next"), "--keys", file("keys"),
				"--old-config", c.Party(1).Config, "--old-backup", file("old"), "--old-audit", file("audit"), "--old-keep", keep)
			wrong := fmt.Errorf("want %q missing, and got:\n%s", missing, out)
			count := strings.Count(out, "MISSING")
			if (err == nil) != (count == 0) || slices.ContainsFunc(missing, func(claim string) bool { return !strings.Contains(out, "MISSING  "+claim) }) {
				t.Fatal(wrong)
			}
			if count != len(missing) {
				return wrong
			}
			return nil
		})
	}
	c.backup("export", c.Party(1), file("old"), "3 keys")
	run("audit", "export", "--config", c.Party(1).Config, "--out", file("audit"))
	var unmounted config.Party
	c.Must(config.Load(c.Party(1).Config, &unmounted))
	unmounted.DataDir = t.TempDir()
	c.Must(config.Save(file("unmounted.toml"), &unmounted))
	c.awaitOutput(false, "MISSING  the old backup is sound", 1, "succession", "check", "--old-config", file("unmounted.toml"), "--old-backup", file("old"))
	run("keys", "create", "after the backup")
	c.Must(os.WriteFile(file("keys"), []byte(run("keys", "list")), 0o600))
	c.Kill(c.Party(3))
	c.signWithEach(c.Keys)
	c.Stop(c.Party(1))
	c.Start(c.Party(1))
	c.AwaitReady(c.Party(1))
	check("1h", "the old backup", "the old party's audit", "the old party's results", "the handover", "the new backup", "it has the 3 keys", "it has the 4 keys")

	c.handOver(next, "--gone", "3")
	next.AwaitReady(next.Parties...)
	c.backup("export", c.Party(1), file("old"), "4 keys")
	c.backup("export", next.Party(1), file("next"), "4 keys")
	c.Must(os.Remove(file("audit")))
	run("audit", "export", "--config", c.Party(1).Config, "--out", file("audit"))
	check("1h", "the old party's results")
	copied := time.Now().Add(24 * time.Hour) // a write that is no signature, as of a copy
	c.Must(os.WriteFile(filepath.Join(c.Party(1).DataDir, "results", "copy"), nil, 0o600))
	c.Must(os.Chtimes(filepath.Join(c.Party(1).DataDir, "results", "copy"), copied, copied))
	check("0s")
	c.Must(os.WriteFile(file("keys"), []byte(run("backup", "list", "--config", c.Party(1).Config, file("old"))[:65]+"\n"+ident.Key{1}.String()), 0o600))
	check("0s", "it has the 2 keys")
}

func TestAnOldPartyCarriesOnWithAManifestThatItSharesWithACoordinator(t *testing.T) {
	c := start(t, twoOfThree(1))
	next := c.successor(twoOfThree(1))
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	c.Restart(c.Party(1))
	c.AwaitReady(c.Party(1))
	c.does("audit", "export", "--config", c.Party(1).Config, "--out", c.file("audit"))
	c.does("doctor", "--offline", "--config", c.Party(1).Config)
	c.awaitOutput(true, "it has a successor", 1, "backup", "export", "--config", c.Party(1).Config, c.file("backup"))
}

func TestTheRetirementCheckDoesNotMissKeysThatAreMadeMeanwhile(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	c.awaitMove(c.api)
	made, backup := 0, c.file("backup")
	evidence := retire.Evidence{Config: next.Party(1).Config, Export: func(x *retire.Evidence) error {
		x.Backup = backup
		c.awaitOutput(true, "that is all", 1, "backup", "export", "--config", x.Config, x.Backup)
		made++
		c.awaitOutput(true, "later", 1, "keys", "create", fmt.Sprint("later-", made))
		return nil
	}}
	c.Await(func() error {
		items, err := retire.Check(t.Context(), evidence, time.Now())
		c.Must(err)
		return items[slices.IndexFunc(items, func(item retire.Item) bool { return strings.HasPrefix(item.Claim, "the new backup") })].Missing
	})
}

func TestTheRetirementCheckDoesNotMissFreezesThatAreMadeMeanwhile(t *testing.T) {
	c := start(t, twoOfThree(1)).own().separate()
	next := c.successor(twoOfThree(1))
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	c.awaitMove(c.api)
	evidence := retire.Evidence{OldConfig: c.Party(1).Config, Export: func(x *retire.Evidence) error {
		x.OldBackup = c.file("backup")
		c.awaitOutput(true, "it has a successor", 1, "backup", "export", "--config", x.OldConfig, x.OldBackup)
		c.awaitOutput(true, "1 frozen", 1, "keys", "freeze", "key-1", "--path", "1/5")
		c.awaitOutput(false, "lacks 1 of the party's freezes", 1, "backup", "verify", "--config", x.OldConfig, x.OldBackup)
		return nil
	}}
	items, err := retire.Check(t.Context(), evidence, time.Now())
	c.Must(errors.Join(err, items[0].Missing))
}

// Whoever has a retired epoch's secrets must not be able to plant keys, whatever manifest the hosts supply.
func TestAnOlderManifestUndoesNoRetirement(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3}}).separate()
	next := c.successor(testcluster.Options{})
	before := next.Cluster.Cluster.Manifest
	for _, p := range next.Parties {
		next.awaitLog(p, "link up")
	}
	c.Must(next.Cluster.Cluster.Revise(func(m *manifest.Contents) { m.Retired = true }))
	c.Must(next.Cluster.Cluster.Manifest.Save(next.ManifestPath()))
	for _, p := range next.Parties {
		next.awaitLog(p, fmt.Sprintf(`"revision":%d`, before.Revision+1))
	}
	next.Stop(next.Parties...)
	c.Must(before.Save(next.ManifestPath()))
	next.Start(next.Parties...)
	c.Await(func() error {
		_, err := c.HandOver(next.Cluster, "--timeout", "2s")
		if err == nil {
			t.Fatal("a retired epoch handed its keys over")
		}
		if !strings.Contains(err.Error(), "is retired") {
			return err
		}
		return nil
	})
}
