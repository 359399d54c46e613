package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

func twoOfThree(cells int) testcluster.Options {
	return testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3, Cells: cells}}
}

func (c *cluster) file(name string) string { return filepath.Join(c.t.TempDir(), name) }

func (c *cluster) does(args ...string) string {
	c.t.Helper()
	out, err := c.Run(args...)
	c.Must(err)
	return out
}

func (c *cluster) refuses(why string, args ...string) {
	c.t.Helper()
	if out, err := c.Run(args...); err == nil || !strings.Contains(out, why) {
		c.t.Fatalf("oncesig %q should fail with %q, and printed:\n%s", args, why, out)
	}
}

func (c *cluster) drafts(change ...string) string {
	c.t.Helper()
	path := c.file("draft.toml")
	c.does(append([]string{"manifest", "revise", "--manifest", c.ManifestPath(), "--out", path}, change...)...)
	return path
}

func (c *cluster) signing(party int, draft string) []string {
	return []string{"manifest", "sign", "--manifest", draft, "--admin-key", c.AdminPath(c.Party(party).Peer.Party)}
}

// enacts has two operators sign a draft, and installs it on the parties.
func (c *cluster) enacts(draft string, flags ...string) {
	c.t.Helper()
	c.does(append(c.signing(1, draft), flags...)...)
	c.does(append(c.signing(2, draft), flags...)...)
	c.installs(draft)
}

func (c *cluster) installs(path string) {
	c.t.Helper()
	m, err := manifest.Load(path)
	c.Must(err)
	c.Cluster.Cluster.Manifest = m
	c.Must(m.Save(c.ManifestPath()))
}

func TestAnOperatorSignsNoRivalOfARevisionThatIsNotInstalledYet(t *testing.T) {
	c := start(t, twoOfThree(2))
	first, rival := c.drafts("--remove-cell", "0"), c.drafts("--remove-cell", "1")
	c.does(c.signing(1, first)...)
	c.refuses("is a rival of a revision that the parties do not have yet", c.signing(1, rival)...)
	c.refuses("your own files do not vouch", append(c.signing(1, rival), "--offline")...)

	// Once the others have settled it, the record holds nobody back.
	c.does(c.signing(3, rival)...)
	c.does(c.signing(2, rival)...)
	c.installs(rival)
	c.awaitRevision()
	c.does(c.signing(1, c.drafts("--remove-coordinator", "2"))...)

	// The draft may lie where an operator's own copy would.
	home := t.TempDir()
	c.Must(errors.Join(os.Symlink(c.AdminPath(2), filepath.Join(home, "admin.key")), os.Rename(c.drafts("--remove-coordinator", "2"), filepath.Join(home, "manifest.toml"))))
	c.does("manifest", "sign", "--manifest", filepath.Join(home, "manifest.toml"), "--admin-key", filepath.Join(home, "admin.key"))
}

// passesOver returns the command with which an epoch's first operator signs for a further successor.
func (c *cluster) passesOver(next *cluster) []string {
	dir := c.t.TempDir()
	next.Must(next.Succeed(dir, 2, 3)) // only for its cards
	cards, err := manifest.Load((&dev.Layout{Dir: dir}).ManifestPath())
	c.Must(err)
	contents := cards.Contents
	contents.Unfinished = true
	further, err := next.Cluster.Cluster.Manifest.Succeed(contents)
	c.Must(err)
	draft := c.file("further.toml")
	c.Must(further.Save(draft))
	return append(next.signing(1, draft), "--hand-over-to", fmt.Sprintf("%x", further.Cluster().ID), "--secret", next.SecretPath(next.Party(1).Peer))
}

func TestAnEpochIsPassedOverOnlyOnEvidenceThatItsHandoverNeverEnded(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	sign := c.passesOver(next)
	offline := append(slices.Clone(sign), "--offline")

	next.Stop(next.Party(1))                        // or else its operator's signature would bar the handover below
	c.awaitOutput(true, "handed by", 2, offline...) // on the word of its own parties
	next.Stop(next.Parties[1:]...)
	c.does(sign...) // on that of the old ones
	c.refuses("may have made keys", offline...)

	next.Start(next.Parties...)
	c.handOver(next)
	c.refuses("has ended", sign...)
	next.Stop(next.Parties...)
	c.refuses("may have made keys", sign...)

	// Empty disks do not know that it has ended, or even begun.
	c.Kill(slices.Concat(c.Parties, c.Coordinators)...)
	empty := slices.Concat(next.Parties[:2], c.Parties[:2])
	for _, p := range empty {
		c.Must(os.RemoveAll(p.DataDir))
	}
	next.Start(empty[:2]...)
	c.Start(slices.Concat(empty[2:], c.Coordinators)...)
	c.awaitOutput(false, "only 0 answer in its first cell and have kept their disks", 1, sign...)
}

func TestAHandoverCannotEndOnceItsEpochIsPassedOver(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	next.awaitLog(next.Party(1), "party started")
	c.awaitOutput(true, "handed by", 2, c.passesOver(next)...)
	next.Kill(next.Party(1))
	next.Start(next.Party(1))
	c.Await(func() error {
		_, err := c.HandOver(next.Cluster, "--timeout", "3s")
		if err == nil {
			t.Fatal("the handover has ended, so the epoch can make keys that the further successor will lack")
		}
		if !strings.Contains(err.Error(), "passes over this epoch") {
			return err
		}
		return nil
	})
}

func TestASuccessorUndoesNoChangeToTheOldEpoch(t *testing.T) {
	c := start(t, twoOfThree(2)).separate()
	next := c.successor(twoOfThree(1))
	c.Kill(c.Parties[:3]...)
	c.enacts(c.drafts("--remove-cell", "0", "--remove-coordinator", "2"))
	c.MoveTo(c.Cluster, c.Coordinators[0])
	c.awaitLog(c.Coordinators[0], "reloaded the manifest")
	c.refuses("--predecessor", "succession", "run", "--config", c.Coordinators[0].Config, "--manifest", next.ManifestPath(), "--timeout", "20s")
	c.refuses("the successor is out of date", "manifest", "merge", "--manifest", c.ManifestPath(), "--cluster", fmt.Sprintf("%x", next.Cluster.Cluster.Manifest.Cluster().ID), next.ManifestPath())
	c.MoveTo(next.Cluster, c.Coordinators[0])
	c.awaitLog(c.Coordinators[0], "the successor is out of date")
	c.MoveTo(c.Cluster, c.Coordinators[0])

	for _, p := range next.Parties {
		next.awaitLog(p, "manifest_revision") // it has started, and a signer can ask it
	}
	next.enacts(next.drafts("--predecessor", c.ManifestPath()))
	if m := next.Cluster.Cluster.Manifest; m.Coordinator(2) != nil {
		t.Fatal("the removed coordinator is still listed")
	}
	c.handOver(next)
	c.refuses("revise the successor's manifest instead", c.signing(1, c.drafts("--cell", "2=a.invalid:1,b.invalid:1,c.invalid:1"))...)
}

func TestOldPartiesShutOutACoordinatorThatTheSuccessorRemoves(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	c.handOver(next)
	c.Await(func() error { return c.post(c.Coordinators[1], "", "before").err() })
	c.refuses("revise the successor's manifest instead", c.signing(1, c.drafts("--remove-coordinator", "2"))...)
	next.enacts(next.drafts("--remove-coordinator", "2"))
	c.MoveTo(next.Cluster, c.Coordinators[0])
	c.Await(func() error {
		if slices.ContainsFunc(c.statusAt(c.Client(c.Coordinators[1])).Cells, func(cell status.Cell) bool { return len(cell.Parties) > 0 }) {
			return errors.New("old parties still answer the removed coordinator")
		}
		return nil
	})
}

func TestTheOldSecondCellMakesNoKeyAfterAHandover(t *testing.T) {
	c := start(t, twoOfThree(2)).separate()
	next := c.successor(twoOfThree(1))
	c.Kill(c.Parties[3:]...)
	c.Await(func() error {
		_, err := c.HandOver(next.Cluster, "--timeout", "2s")
		if err == nil {
			t.Fatal("the handover ended unknown to the second cell")
		}
		if !strings.Contains(err.Error(), "its twin in cell 1 has not heard") {
			return err
		}
		return nil
	})
	c.Start(c.Parties[3:]...)
	c.handOver(next)
	c.Kill(c.Parties...)
	c.enacts(c.drafts("--remove-cell", "0", "--offline"), "--offline")
	c.Start(c.Parties[3:]...)
	c.MoveTo(c.Cluster, c.Coordinators...)
	c.Await(func() error {
		out, err := c.Run("keys", "create", "--timeout", "2s", "fresh")
		if err == nil {
			t.Fatalf("the old epoch made a key: %s", out)
		}
		if !strings.Contains(out, "has a successor") {
			return err
		}
		return nil
	})
}

func TestTheRetirementCheckNeedsEveryCell(t *testing.T) {
	c := start(t, twoOfThree(2)).separate()
	next := c.successor(twoOfThree(2))
	keys, receipt := c.file("keys"), c.file("receipt")
	c.Must(os.WriteFile(keys, []byte(c.does("keys", "list")), 0o600))
	c.handOver(next)
	next.AwaitReady(next.Parties...)
	check := func(index int) []string {
		was, now := c.Parties[index], next.Parties[index]
		old, backup, audit := c.file("old"), c.file("new"), c.file("audit")
		c.backup("export", was, old, "all 3 keys that this epoch holds")
		c.backup("export", now, backup, "3 keys")
		c.does("audit", "export", "--config", was.Config, "--out", audit)
		return []string{
			"succession", "check", "--config", now.Config, "--backup", backup, "--keys", keys,
			"--old-config", was.Config, "--old-backup", old, "--old-audit", audit, "--old-keep",
		}
	}
	first, twin, stranger := append(check(0), "0s"), check(3), check(4)
	c.refuses("MISSING  your party in cell 1 ", first...)
	c.refuses("MISSING  your party in cell 101 ", first...)

	first = append(first, "--twin", receipt)
	c.does(append(stranger, "0s", "--out", receipt)...)
	c.refuses("MISSING  your party in cell 1 ", first...)
	c.does(append(slices.Clone(twin), "0s", "--out", receipt)...)
	c.does(first...)
	next.Kill(next.Parties[3])
	c.refuses("MISSING  the handover has ended", append(twin, "0s", "--out", receipt)...)
	c.refuses("MISSING  your party in cell 101 ", first...)
}

// disablesFirstKey has every operator of an epoch disable a cluster's first key, and returns the command that confirms it.
func (c *cluster) disablesFirstKey(of *cluster) (await []string) {
	operators, key := c.Cluster.Cluster, of.Keys[0].ID
	for p := range operators.Manifest.Cluster().Everyone().All() {
		c.Must(operators.Amend(p, func(r *policy.Rules) { r.Disabled = []ident.Key{ident.Key(key)} }))
		c.Must(operators.Policies[p-1].Save(c.PolicyPath(p)))
	}
	return []string{"policy", "await", "--wait", "1s", "--key", key.String(), "--manifest", c.ManifestPath(), "--admin-key", c.AdminPath(1)}
}

func TestARevocationIsConfirmedOnlyInEveryEpochThatCanSign(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	next.awaitMove(c.api)
	both := next.disablesFirstKey(c)
	c.awaitOutput(false, "in epoch 1: it does not withstand", 1, both...)
	c.awaitOutput(false, "this epoch has a successor", 1, c.disablesFirstKey(c)...)
	c.awaitOutput(true, "withstands: 1", 2, both...)
}

func TestOldOperatorsSeeTheirEpochUntilItIsRetired(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	next.awaitMove(c.api)
	as := []string{"--manifest", c.ManifestPath(), "--admin-key", c.AdminPath(1), "--policy", c.PolicyPath(1)}
	c.does(append([]string{"policy", "disable-key", c.Keys[0].Label}, as...)...)
	c.awaitOutput(true, "ALARM handing_over", 2, "status")

	c.Kill(c.Party(3))
	c.awaitOutput(true, "safe to restart", 1, "status", "--safe-to-restart", "--epoch", "2")
	c.refuses("cell 0: party 3 does not answer", "status", "--safe-to-restart")
	c.refuses("say with --epoch", "status", "--safe-to-restart", "--party", "1")
	c.does(append([]string{"policy", "quarantine", c.Status(c.Party(1)).Incarnation}, as...)...)
}

func TestAnOldIDWithASuccessorsKeyIsToldToTakeANewOne(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next, moved, behind := c.successor(twoOfThree(1)), c.Coordinators[0], c.Coordinators[1]
	id, paid := c.newID(c.api), c.newID(c.api)
	c.signsAlike(paid, c.Keys[0], c.api)
	c.handOver(next)
	c.MoveTo(next.Cluster, moved)
	next.awaitMove(c.Client(moved))
	made, err := c.Client(moved).CreateKeys(t.Context(), "", []string{"fresh"}, nil)
	c.Must(err)
	for via, want := range map[*dev.Node]string{moved: "outcome_unknown: this ID is of an earlier epoch", behind: "retry: this epoch lacks the key"} {
		c.Await(func() error {
			r := post(via.URL(), c.Token, made[0].ID, id, "with a new key")
			got := string(r.Code) + ": " + r.Message
			if strings.HasPrefix(got, want) {
				return nil
			}
			if r.Code != "retry" {
				t.Fatalf("%s answers %s", via.Name, got)
			}
			return r.err()
		})
	}
	c.Await(func() error {
		r := post(moved.URL(), c.Token, made[0].ID, paid, "with a new key")
		if r.Code == "retry" {
			return r.err()
		}
		if r.Code != "id_conflict" {
			t.Errorf("a signed ID gets %s", r.Code)
		}
		return nil
	})
}

func TestARemovedCellStartsOnTheLatestManifest(t *testing.T) {
	c := start(t, twoOfThree(1))
	old := slices.Clone(c.Parties)
	added, err := c.AddCell(1)
	c.Must(err)
	c.Must(c.RemoveCell(0))
	for _, p := range old {
		c.awaitLog(p, "this cell is retired")
	}
	c.Stop(old...)
	c.Start(added[1:]...)
	c.Start(old...)
	c.awaitOutput(true, c.Keys[0].ID.String(), 1, "keys", "show", c.Keys[0].Label) // only the removed cell can have given it
	backup := c.file("backup")
	c.does("backup", "export", "--offline", "--config", old[0].Config, backup)
	c.does("backup", "restore", "--config", added[0].Config, backup)
	c.Start(added[0])
	c.awaitOutput(true, c.Keys[0].ID.String(), 1, "keys", "create", c.Keys[0].Label, "fresh")
}

func TestAnExportNeedsWordFromTheCellThatWouldTakeOver(t *testing.T) {
	c := start(t, twoOfThree(2))
	export := []string{"backup", "export", "--config", c.Party(1).Config, c.file("backup")}
	c.awaitOutput(true, "that is all 3 keys that the cluster holds", 1, export...)
	c.Kill(c.Parties[3])
	c.awaitOutput(false, "its twin in one of the two lowest cells", 1, export...)
}

func TestARetirementThatNoCoordinatorHasExcusesNoEpoch(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	next.awaitMove(c.api)
	retired := c.file("retired.toml")
	c.awaitOutput(true, "retired", 1, "manifest", "revise", "--manifest", next.ManifestPath(), "--out", retired, "--retire")
	next.enacts(retired)
	await := next.disablesFirstKey(c)
	c.awaitOutput(false, "lacks the retirement of epoch 1", 1, await...)
	c.MoveTo(next.Cluster, c.Coordinators...)
	c.awaitOutput(true, "withstands: 1", 1, await...)
}

func TestAnOldEpochThatIsRestoredStillMakesNoKey(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	backup := c.file("backup")
	c.backup("export", c.Party(1), backup, "3 keys")
	c.handOver(c.successor(twoOfThree(1)))
	c.awaitOutput(false, "does not say that this epoch has a successor", 1, "backup", "verify", "--config", c.Party(1).Config, backup)
	c.backup("export", c.Party(1), backup, "3 keys")
	c.Kill(slices.Concat(c.Parties, c.Coordinators)...)
	for _, p := range c.Parties {
		c.Must(os.RemoveAll(p.DataDir))
	}
	// It must also pass through an export from a party that has not started since its restore.
	again := c.file("again")
	c.does("backup", "restore", "--config", c.Party(1).Config, backup)
	c.does("backup", "export", "--offline", "--config", c.Party(1).Config, again)
	c.Must(os.RemoveAll(c.Party(1).DataDir))
	c.does("backup", "restore", "--config", c.Party(1).Config, again)
	c.Start(slices.Concat(c.Parties, c.Coordinators)...)
	c.Await(func() error { return c.post(c.Coordinators[0], "", "after").err() })
	c.Await(func() error {
		if slices.ContainsFunc(c.Parties, func(p *dev.Node) bool { return !c.Status(p).Succeeded }) {
			return errors.New("a party does not know of the successor")
		}
		return nil
	})
}

func TestAClusterBeginsWithCellZero(t *testing.T) {
	c := start(t, twoOfThree(1))
	dir, cards := t.TempDir(), []string{}
	for _, n := range []string{"1", "2", "3"} {
		c.does("party", "init", "--number", n, "--dir", filepath.Join(dir, n))
		cards = append(cards, filepath.Join(dir, n, "party"+n+".card"))
	}
	c.does("coordinator", "init", "--number", "1", "--dir", dir)
	assemble := append([]string{"manifest", "assemble", "--manifest", c.file("new.toml"), filepath.Join(dir, "coordinator1.card")}, cards...)
	c.refuses("first cell is number 0", append(assemble, "--cell", "1=a.invalid:1,b.invalid:1,c.invalid:1")...)
	c.does(append(assemble, "--cell", "0=a.invalid:1,b.invalid:1,c.invalid:1")...)
}
