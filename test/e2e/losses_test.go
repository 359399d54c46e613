package e2e

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest"
)

func (c *cluster) keysNote(n *dev.Node) string {
	var cfg config.Coordinator
	c.Must(config.Load(n.Config, &cfg))
	return cfg.KeysNote()
}

// giveUpLostKeys takes the runbook's steps for the coordinators.
func (c *cluster) giveUpLostKeys() {
	c.Stop(c.Coordinators...)
	for _, n := range c.Coordinators {
		c.Must(os.Remove(c.keysNote(n)))
	}
	c.Start(c.Coordinators...)
}

// endDoubt takes the manual's step for a restore that no note can check.
func (c *cluster) endDoubt() {
	p := c.Party(1)
	c.Stop(p)
	c.Must(os.Remove(filepath.Join(p.DataDir, "keys/restore-unchecked")))
	c.Start(p)
}

// restoreAll restarts every node, with nothing on the parties' disks but a backup.
func (c *cluster) restoreAll(backup string, flags ...string) {
	c.Stop(c.Coordinators...)
	c.Kill(c.Parties...)
	for _, p := range c.Parties {
		c.Wipe(p)
	}
	c.does(append([]string{"backup", "restore", "--config", c.Party(1).Config, backup}, flags...)...)
	c.Start(slices.Concat(c.Parties, c.Coordinators)...)
	c.AwaitReady(slices.Concat(c.Parties, c.Coordinators)...)
}

// hidesNoKey demands that a label gets no key, and that no listing is given.
func (c *cluster) hidesNoKey(label, why string) {
	c.t.Helper()
	c.keepsRefusing(why, "keys", "create", label)
	c.keepsRefusing(why, "keys", "list")
}

// keepsRefusing demands that a command never succeeds, and soon says why.
func (c *cluster) keepsRefusing(why string, args ...string) {
	c.t.Helper()
	c.Await(func() error {
		out, err := c.Run(append(args, "--timeout", "3s")...)
		if err == nil {
			c.t.Fatalf("oncesig %q printed:\n%s", args, out)
		}
		if strings.Contains(out, why) {
			return nil
		}
		return err
	})
}

func TestNoLabelGetsASecondKeyAfterEveryDiskAndNoteIsLost(t *testing.T) {
	c := start(t, twoOfThree(1))
	all, older, latest, list := slices.Concat(c.Parties, c.Coordinators), c.file("older"), c.file("latest"), c.file("list")
	c.backup("export", c.Party(1), older, "3 keys")
	c.does("keys", "create", "newer")
	keys, err := c.Run("keys", "list")
	c.Must(errors.Join(err, os.WriteFile(list, []byte(keys), 0o600)))
	c.backup("export", c.Party(1), latest, "4 keys")
	c.Stop(all...)
	c.giveUpLostKeys()
	c.restoreAll(older)
	for range 2 { // since the new notes are no evidence either
		c.Await(func() error {
			out, err := c.Run("keys", "create", "newer", "--timeout", "3s")
			if err == nil {
				t.Fatalf("the label got a second key: %s", out)
			}
			if strings.Contains(out, "restore with --keys") {
				return nil
			}
			return err
		})
		c.Restart(all...)
	}
	c.Stop(c.Party(1))
	c.does("backup", "restore", "--config", c.Party(1).Config, "--keys", list, latest)
	c.Start(c.Party(1))
	c.awaitOutput(true, "newest", 1, "keys", "create", "newest", "--timeout", "3s")
	c.awaitOutput(true, keys[strings.LastIndex(keys[:strings.Index(keys, "\tnewer")], "\n")+1:][:64], 1, "keys", "create", "newer")
}

func TestARestoreThatFailsMakesNoNoteThatChecksTheNext(t *testing.T) {
	c := start(t, twoOfThree(1))
	older, list, restored := c.file("older"), c.file("list"), c.Party(1)
	c.backup("export", restored, older, "3 keys")
	c.does("keys", "create", "newer")
	keys, err := c.Run("keys", "list")
	c.Must(errors.Join(err, os.WriteFile(list, []byte(keys), 0o600)))
	c.Kill(c.Parties...)
	for _, p := range c.Parties {
		c.Wipe(p)
	}
	c.giveUpLostKeys()
	if out, err := c.Run("backup", "restore", "--config", restored.Config, "--keys", list, older); err == nil {
		t.Fatal(out)
	}
	c.Start(c.Parties...)
	c.Await(func() error {
		if c.Status(c.Party(2)).Keys < 3 {
			return errors.New("the keys have not been copied")
		}
		return nil
	})
	c.Stop(restored)
	c.does("backup", "restore", "--config", restored.Config, older)
	c.Start(restored)
	c.Await(func() error { return c.refusal("restore with --keys", "keys", "create", "newer", "--timeout", "3s") })
}

func TestNoLabelGetsASecondKeyAfterARestoreInTheSecondCell(t *testing.T) {
	c := start(t, twoOfThree(2))
	all, restored, older, latest := slices.Concat(c.Parties, c.Coordinators), c.Parties[3], c.file("older"), c.file("latest")
	c.backup("export", restored, older, "3 keys")
	c.does("keys", "create", "newer")
	c.backup("export", restored, latest, "4 keys")
	restore := func(backup string) {
		c.Kill(c.Parties...)
		for _, p := range c.Parties {
			c.Wipe(p)
		}
		c.does("backup", "restore", "--config", restored.Config, backup)
	}
	c.Await(func() error { // a party's first tally follows a sync of its own
		note, err := seen.Load(c.keysNote(c.Coordinators[0]))
		if err != nil {
			return err
		}
		for _, epoch := range note.Memo().Tallied() {
			if slices.ContainsFunc(epoch.Tallies, func(t wire.Tally) bool { return t.Of == wire.OfKeys && t.Cell == 0 && t.Party == 1 }) {
				return nil
			}
		}
		return errors.New("the note has no tally of the restored party's replica")
	})
	restore(latest) // beside the notes, this stops nothing
	c.Start(c.Parties...)
	c.awaitOutput(true, "newest", 1, "keys", "create", "newest", "--timeout", "3s")

	restore(older)
	c.giveUpLostKeys()
	c.Start(c.Parties...)
	for range 2 { // since the new notes are no evidence either
		c.Await(func() error {
			out, err := c.Run("keys", "create", "newer", "--timeout", "3s")
			if err == nil {
				t.Fatalf("the label got a second key: %s", out)
			}
			if strings.Contains(out, "restore with --keys") {
				return nil
			}
			return err
		})
		c.Restart(all...)
	}
}

func TestKeysAreMadeAfterARestoreThoughTheSecondCellReportedFirst(t *testing.T) {
	c := start(t, twoOfThree(2))
	lowest, backup := c.Parties[:3], c.file("backup")
	c.backup("export", lowest[0], backup, "3 keys")
	c.Stop(lowest...)
	c.giveUpLostKeys()
	noted := func(tallies int) {
		for _, n := range c.Coordinators {
			c.Await(func() error {
				if text, _ := os.ReadFile(c.keysNote(n)); strings.Count(string(text), "signature") < tallies {
					return fmt.Errorf("%s has noted only %s", n.Name, text)
				}
				return nil
			})
		}
	}
	noted(3)
	c.Start(lowest...)
	noted(6)
	c.Kill(lowest[0])
	c.Wipe(lowest[0])
	c.does("backup", "restore", "--config", lowest[0].Config, backup)
	c.Start(lowest[0])
	c.awaitOutput(true, "newer", 1, "keys", "create", "newer", "--timeout", "3s")
}

func TestARestartedCoordinatorNoticesThatEveryPartyHasLostAKey(t *testing.T) {
	c := start(t, twoOfThree(1))
	all, older, latest := slices.Concat(c.Parties, c.Coordinators), c.file("older"), c.file("latest")
	c.backup("export", c.Party(1), older, "3 keys")
	var disks []testcluster.Snapshot
	for _, p := range c.Parties {
		disks = append(disks, c.Snapshot(p))
	}
	late, err := c.api.CreateKeys(t.Context(), "default", []string{"late"}, nil)
	c.Must(err)
	c.backup("export", c.Party(1), latest, "4 keys")
	c.Stop(c.Coordinators...)
	c.Kill(c.Parties...)
	for i, p := range c.Parties {
		c.Restore(p, disks[i])
	}
	c.Start(all...)
	c.AwaitReady(all...)
	c.hidesNoKey("late", "restore the latest backup")
	c.postOnce("/v1/frozen", fmt.Sprintf(`{"keys": [{"key": "%v"}]}`, late[0].ID), `"retry"`)
	c.awaitOutput(true, "it has lost keys", 1, "status", "--json")
	c.signs(c.Keys[0])

	c.restoreAll(latest)
	c.awaitOutput(true, late[0].ID.String(), 1, "keys", "create", "late", "new")

	c.restoreAll(older)
	c.hidesNoKey("late", "restore the latest backup")
	c.giveUpLostKeys()
	c.keepsRefusing("restore with --keys", "keys", "create", "late")
	c.endDoubt()
	c.awaitOutput(true, "another", 1, "keys", "create", "another")
}

func TestARestartedCoordinatorNoticesThatEveryPartyHasLostAFreeze(t *testing.T) {
	c := start(t, twoOfThree(1)).own()
	older := c.file("older")
	c.backup("export", c.Party(1), older, "3 keys")
	c.freezeSome(c.api)
	latest := c.file("latest")
	c.backup("export", c.Party(1), latest, "3 keys")
	c.dropCopiesOfFreezes()
	c.restoreAll(older)
	c.awaitOutput(false, "of the backup's freezes", 1, "backup", "verify", "--config", c.Party(1).Config, latest)
	c.awaitOutput(true, "it has lost freezes", 1, "status", "--json")
}

func TestACoordinatorWithNoNoteHidesNoLossFromAnother(t *testing.T) {
	options := twoOfThree(1)
	options.Coordinators = 2
	c := start(t, options)
	older, latest, blank := c.file("older"), c.file("latest"), c.Coordinators[1]
	c.backup("export", c.Party(1), older, "3 keys")
	c.Stop(blank)
	late, err := c.api.CreateKeys(t.Context(), "default", []string{"late"}, nil)
	c.Must(err)
	c.backup("export", c.Party(1), latest, "4 keys")
	c.Start(blank)
	c.restoreAll(older)
	c.Stop(c.Coordinators...)
	c.Must(os.Remove(c.keysNote(blank)))
	c.Start(blank)
	c.Restart(c.Parties...) // which remember what the other has shown them
	c.endDoubt()
	api := c.Client(blank)
	for _, label := range []string{"as-many", "more"} {
		c.Await(func() error {
			_, err := api.CreateKeys(t.Context(), "default", []string{label}, nil)
			return err
		})
	}
	c.Stop(blank)
	c.Start(c.Coordinators[0])
	c.hidesNoKey("late", "restore the latest backup")
	c.awaitOutput(true, "it has lost keys", 1, "status", "--json")

	c.Kill(c.Party(1))
	c.does("backup", "restore", "--config", c.Party(1).Config, latest)
	c.Start(c.Party(1))
	c.awaitOutput(true, late[0].ID.String(), 1, "keys", "create", "late", "new")
}

func TestAnOldEpochThatForgetsItsSuccessorMakesNoKey(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	older := c.file("older")
	c.backup("export", c.Party(1), older, "3 keys")
	c.handOver(c.successor(twoOfThree(1)))
	c.restoreAll(older)
	c.hidesNoKey("late", "install the successor's manifest")
}

func (c *cluster) keepNotesIn(dir string) {
	for _, n := range c.Coordinators {
		var cfg config.Coordinator
		c.Must(config.Load(n.Config, &cfg))
		cfg.KeysNoteAt = filepath.Join(dir, n.Name)
		c.Must(config.Save(n.Config, &cfg))
	}
	c.Restart(c.Coordinators...)
	c.AwaitReady(c.Coordinators...)
}

func TestACoordinatorThatCannotWriteItsNoteSignsAndReturnsNoNewKey(t *testing.T) {
	c := start(t, twoOfThree(1))
	dir := c.file("absent")
	c.keepNotesIn(dir)
	c.signs(c.Keys[0])
	c.awaitOutput(false, "set keys_note", 1, "keys", "create", "--timeout", "3s", "late")
	c.Must(os.Mkdir(dir, 0o700))
	c.does("keys", "create", "late")
}

func TestDoctorAndStatusNameANoteThatStopsKeys(t *testing.T) {
	c := start(t, twoOfThree(1))
	dir, n := c.file("absent"), c.Coordinators[0]
	c.keepNotesIn(dir)
	c.awaitOutput(false, "the running coordinator makes no key", 1, "doctor", "--config", n.Config)
	c.awaitOutput(true, "cannot write its keys_note", 1, "status")
	c.Must(os.Mkdir(dir, 0o700))
	c.awaitOutput(true, "keys_note", 1, "doctor", "--config", n.Config)
	c.Stop(n)
	c.Must(os.WriteFile(c.keysNote(n), make([]byte, 100), 0o600))
	c.awaitOutput(false, "copy another coordinator's", 1, "doctor", "--offline", "--config", n.Config)
}

// waitsToHandOver demands that a handover does not end, and says why.
func (c *cluster) waitsToHandOver(next *cluster, why string) {
	c.t.Helper()
	c.Await(func() error {
		out, err := c.HandOver(next.Cluster, "--timeout", "3s")
		if err == nil {
			c.t.Fatal(out)
		}
		if strings.Contains(out, why) {
			return nil
		}
		return err
	})
}

func TestAHandoverGivesUpNoKeyUnasked(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	older, latest := c.file("older"), c.file("latest")
	c.backup("export", c.Party(1), older, "3 keys")
	_, err := c.Client(c.Coordinators[0]).CreateKeys(t.Context(), "default", []string{"late"}, nil)
	c.Must(err)
	c.backup("export", c.Party(1), latest, "4 keys")
	c.restoreAll(older)
	next := c.successor(twoOfThree(1))
	c.waitsToHandOver(next, "restore the latest backup")

	c.Kill(c.Parties...)
	c.does("backup", "restore", "--config", c.Party(1).Config, latest)
	c.Start(c.Parties[:2]...)
	c.waitsToHandOver(next, "--gone")
	out, err := c.HandOver(next.Cluster, "--timeout", "3m", "--gone", "3")
	if c.Must(err); !strings.Contains(out, "all 4 keys") {
		t.Error(out)
	}
}

func TestTheRetirementCheckTakesAClearSecretBesideASealedOne(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	path := next.SecretPath(next.Party(1).Peer)
	next.Kill(next.Parties...)
	c.Must(os.WriteFile(path, []byte(base64.StdEncoding.EncodeToString([]byte(read(t, path)))), 0o600))
	check := exec.CommandContext(t.Context(), testcluster.Binary(t), "succession", "check", "--config", next.Party(1).Config, "--old-config", c.Party(1).Config)
	check.Env = append(os.Environ(), "ONCESIG_PARTY_UNSEAL=base64 -d")
	if out, _ := check.CombinedOutput(); !strings.Contains(string(out), "ok       the successor undoes no change") {
		t.Errorf("the check prints:\n%s", out)
	}
	for _, export := range [][]string{{"audit", "export", "--out", c.file("audit")}, {"backup", "export", "--offline", c.file("backup")}} {
		cmd := exec.CommandContext(t.Context(), testcluster.Binary(t), append(export, "--config", c.Party(1).Config)...)
		cmd.Env = check.Env
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("the check's %s export of the old party: %v: %s", export[0], err, out)
		}
	}
}

func TestANewCellThatIsFilledByARestoreWaitsForAnOlderOne(t *testing.T) {
	c := start(t, twoOfThree(2))
	older, fresh, both := slices.Clone(c.Parties[:3]), slices.Clone(c.Parties[3:]), c.Cluster.Cluster.Manifest.Cells
	backup := c.file("backup")
	c.backup("export", c.Party(1), backup, "3 keys")
	c.Stop(fresh...)
	c.Must(c.RemoveCell(1))
	c.Kill(older...)
	c.Must(c.Cluster.Cluster.Revise(func(m *manifest.Contents) { m.Cells = both }))
	c.Must(c.Cluster.Cluster.Manifest.Save(c.ManifestPath()))
	c.Parties = slices.Concat(older, fresh)
	for _, p := range fresh {
		c.Wipe(p)
		c.does("backup", "restore", "--config", p.Config, backup)
	}
	c.Start(fresh...)
	for _, p := range fresh {
		c.Await(func() error {
			s := c.Status(p)
			if s.Ready {
				t.Fatalf("%s would sign, and the other cell would call its IDs unknown", p.Name)
			}
			if !strings.Contains(s.Reason, "while its cell was not listed") {
				return errors.New(s.Reason)
			}
			return nil
		})
	}
	c.Start(older...)
	c.AwaitReady(c.Parties...)
	c.tries(c.Client(c.Coordinators[1]), 1, c.Keys[0], "", false)
}

// awaitNoted waits until every coordinator's file has each party's tally of something, above some count.
func (c *cluster) awaitNoted(of wire.TallyOf, above uint64) {
	c.t.Helper()
	for _, n := range c.Coordinators {
		c.Await(func() error {
			note, err := seen.Load(c.keysNote(n))
			if err != nil {
				return err
			}
			noted := note.Facts.Noted(c.Cluster.Cluster.Manifest).Tallies
			if len(slices.DeleteFunc(noted, func(t wire.Tally) bool { return t.Of != of || t.Count <= above })) < len(c.Parties) {
				return fmt.Errorf("the note of %s is behind", n.Name)
			}
			return nil
		})
	}
}

// dropCopiesOfFreezes stops the coordinators, and leaves them only the weight of the freezes.
func (c *cluster) dropCopiesOfFreezes() {
	c.Stop(c.Coordinators...)
	for _, n := range c.Coordinators {
		c.Must(os.Remove(c.keysNote(n) + seen.FreezesSuffix))
	}
}

// freezeAfterBackup freezes the first key through one coordinator, waits until all have noted that, and returns a backup from before.
func (c *cluster) freezeAfterBackup() (older string) {
	older = c.file("older")
	c.awaitOutput(true, "3 keys", 1, "backup", "export", "--config", c.Party(1).Config, older)
	c.awaitOutput(true, "", 1, "keys", "freeze", c.Keys[0].ID.String())
	c.awaitNoted(wire.OfFreezes, 0)
	for _, n := range c.Coordinators {
		c.Await(func() error {
			_, err := os.Stat(c.keysNote(n) + seen.FreezesSuffix)
			return err
		})
	}
	return older
}

// neverSigns asks for signatures until a key is denied.
func (c *cluster) neverSigns(api *client.Client, key client.KeyID) {
	c.t.Helper()
	c.Await(func() error {
		id, err := api.NewRequestID(c.t.Context(), "")
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second) // the ID may be of a cell that has stopped
		defer cancel()
		_, err = api.SignRequest(ctx, client.Request{ID: id, Key: key, Message: []byte("pay")})
		if err == nil {
			c.t.Fatal("the frozen key signs")
		}
		if strings.Contains(err.Error(), "denied") {
			return nil
		}
		return err
	})
}

func TestACoordinatorGivesBackAFreezeThatEveryPartyHasLost(t *testing.T) {
	options := twoOfThree(1)
	options.Coordinators = 2
	c := start(t, options).own()
	older := c.freezeAfterBackup()
	c.Stop(c.Coordinators...)
	c.Coordinators = c.Coordinators[1:] // which did not carry the freeze
	c.restoreAll(older)
	api := c.Client(c.Coordinators[0])
	c.neverSigns(api, c.Keys[0].ID)
	c.Kill(c.Party(1))
	c.Restart(c.Coordinators...)
	c.AwaitReady(c.Coordinators...)
	c.neverSigns(api, c.Keys[0].ID)
	c.tries(api, 0, c.Keys[1], "", false)
}

// A freeze's mark is above the one that it was shown, whatever its clock says.
func TestARestoreForgetsNoMarkOfAThawedFreeze(t *testing.T) {
	c := start(t, twoOfThree(1)).own()
	older := c.freezeAfterBackup()
	weight := c.Status(c.Party(1)).FreezeWeight
	c.awaitOutput(true, "", 1, "keys", "thaw", c.Keys[0].ID.String())
	c.restoreAll(older)
	c.Await(func() error {
		if slices.ContainsFunc(c.Parties, func(p *dev.Node) bool { return c.Status(p).FreezeWeight != weight }) {
			return errors.New("the mark is forgotten")
		}
		return nil
	})
	c.awaitOutput(true, "", 1, "sign", "--key", c.Keys[0].ID.String(), "--message", "pay")
}

func TestAHandoverCarriesAFreezeThatEveryPartyHasLost(t *testing.T) {
	c := start(t, twoOfThree(1)).separate().own()
	older, path := c.freezeAfterBackup(), c.keysNote(c.Coordinators[0])+seen.FreezesSuffix
	records := read(t, path)
	c.dropCopiesOfFreezes()
	c.restoreAll(older)
	next := c.successor(twoOfThree(1))
	c.waitsToHandOver(next, "fewer freezes than the cluster had")

	c.Must(os.WriteFile(path, []byte(records), 0o600)) // which only the courier will read
	c.handOver(next)
	for _, p := range next.Parties {
		if next.Status(p).FreezeWeight == 0 {
			t.Errorf("%s lacks the freeze", p.Name)
		}
	}
}

func TestAnExportToANewDirectoryNoticesThatEveryPartyHasLostAKey(t *testing.T) {
	c := start(t, twoOfThree(1))
	older := c.file("older")
	c.awaitOutput(true, "3 keys", 1, "backup", "export", "--config", c.Party(1).Config, older)
	c.awaitOutput(true, "late", 1, "keys", "create", "late")
	c.awaitNoted(wire.OfKeys, 1)
	c.restoreAll(older)
	c.awaitOutput(true, "it has lost keys", 1, "status", "--json")
	export := []string{"backup", "export", "--config", c.Party(1).Config, c.file("new")}
	fails := func(why string) {
		t.Helper()
		if out, err := c.Run(export...); err == nil || !strings.Contains(out, why) {
			t.Fatalf("the export gives %v:\n%s", err, out)
		}
	}
	fails("has lost keys")
	c.Stop(c.Coordinators...)
	fails("only a coordinator can tell")
	c.Start(c.Coordinators...)
	c.giveUpLostKeys()
	c.awaitOutput(true, "that is all 3 keys", 1, export...)
}

func TestARemovedCellWaitsForTheRestoreOfTheCellThatItFilled(t *testing.T) {
	c := start(t, twoOfThree(2)).own()
	removed, added := slices.Clone(c.Parties[:3]), slices.Clone(c.Parties[3:])
	c.Must(c.RemoveCell(0))
	for _, p := range removed {
		c.awaitLog(p, "this cell is retired")
	}
	c.Stop(removed...)
	c.awaitOutput(true, "", 1, "keys", "freeze", c.Keys[0].ID.String())
	backup := c.file("backup")
	c.awaitOutput(true, "3 keys", 1, "backup", "export", "--config", added[0].Config, backup)
	c.Stop(c.Coordinators...)
	c.Kill(added...)
	for _, p := range added {
		c.Wipe(p)
	}
	c.Start(slices.Concat(added, removed)...)
	time.Sleep(2 * time.Second) // in which an empty cell would vouch
	for _, p := range slices.Concat(added, removed) {
		if c.Status(p).Ready {
			t.Fatalf("%s would sign without the freeze", p.Name)
		}
	}

	c.Kill(added[0])
	c.does("backup", "restore", "--config", added[0].Config, backup)
	c.Start(added[0])
	c.Start(c.Coordinators...)
	c.AwaitReady(slices.Concat(added, removed, c.Coordinators)...)
	c.neverSigns(c.api, c.Keys[0].ID)
}

func TestANoteCountsThoughItsVolumeComesLate(t *testing.T) {
	c := start(t, twoOfThree(1)).own()
	mounted, unmounted := c.file("mounted"), c.file("unmounted")
	c.Must(os.Mkdir(mounted, 0o700))
	c.keepNotesIn(mounted)
	older := c.freezeAfterBackup()
	c.awaitOutput(true, "late", 1, "keys", "create", "late")
	c.awaitNoted(wire.OfKeys, 1)
	c.Stop(c.Coordinators...)
	c.Must(os.Rename(mounted, unmounted))
	c.restoreAll(older)
	c.hidesNoKey("late", "cannot read its note")
	c.signs(c.Keys[1])
	c.Must(os.Rename(unmounted, mounted))
	c.hidesNoKey("late", "restore the latest backup")
	c.Await(func() error {
		if slices.ContainsFunc(c.Parties, func(p *dev.Node) bool { return c.Status(p).FreezeWeight == 0 }) {
			return errors.New("the freeze has not come back")
		}
		return nil
	})
}
