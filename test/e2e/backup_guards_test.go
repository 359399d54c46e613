package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/ops/dev"
)

func TestTheRetirementCheckMissesAFileOfFreezes(t *testing.T) {
	c := start(t, twoOfThree(1)).own()
	c.Kill(c.Party(3)) // so that party 1 must have each freeze
	c.freezeSome(c.api)
	config, backup := c.Party(1).Config, c.file("backup")
	c.does("backup", "export", "--offline", "--config", config, backup)
	check := []string{"succession", "check", "--old-config", config, "--old-backup", backup}
	c.refuses("ok       the old backup", check...) // for want of the audit
	files, err := filepath.Glob(filepath.Join(backup, "freezes-*"))
	c.Must(err)
	c.Must(os.Remove(files[0]))
	c.refuses("MISSING  the old backup", check...)
}

func TestAnExportMissesTheWordThatKeysAreConfirmed(t *testing.T) {
	c := start(t, twoOfThree(1))
	c.does("keys", "create", "later")
	export := []string{"backup", "export", "--config", c.Party(1).Config}
	c.awaitOutput(true, "that is all 4 keys", 1, append(export, c.file("before"))...)
	files, err := filepath.Glob(filepath.Join(c.Party(1).DataDir, "keys", "confirmed", "*"))
	c.Must(err)
	for _, file := range files {
		c.Must(os.Truncate(file, 10))
	}
	export = append(export, c.file("after"))
	c.refuses("confirmations of keys", export...)
	c.Restart(c.Party(1))
	c.awaitOutput(true, "that is all 4 keys", 1, export...)
}

func TestTheRetirementCheckDoesWithoutAPartyThatIsGone(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next, keys, backup := c.successor(twoOfThree(1)), c.file("keys"), c.file("backup")
	c.Must(os.WriteFile(keys, []byte(c.Keys[0].ID.String()), 0o600))
	c.handOver(next)
	one := next.Party(1)
	c.awaitOutput(true, "that is all", 1, "backup", "export", "--config", one.Config, backup)
	next.Kill(next.Party(3))
	next.Restart(one)
	next.AwaitReady(one)
	check := []string{"succession", "check", "--config", one.Config, "--backup", backup, "--keys", keys, "--gone"}
	c.awaitOutput(false, "lost for good with --gone", 1, append(check, "2")...)
	c.awaitOutput(true, "may be retired", 1, append(check, "3")...)
}

func TestAFreezeThatTheOldEpochRegainsReachesTheSuccessor(t *testing.T) {
	c := start(t, twoOfThree(1)).separate().own()
	older, latest, heirs, keys := c.file("older"), c.file("latest"), c.file("heirs"), c.file("keys")
	c.Must(os.WriteFile(keys, []byte(c.Keys[0].ID.String()), 0o600))
	export := func(party *dev.Node, dir string) {
		c.awaitOutput(true, "that is all", 1, "backup", "export", "--config", party.Config, dir)
	}
	export(c.Party(1), older)
	c.freezeSome(c.api)
	export(c.Party(1), latest)
	c.Kill(c.Parties...)
	c.Stop(c.Coordinators...)
	for _, n := range c.Coordinators {
		c.Must(os.RemoveAll(c.keysNote(n) + seen.FreezesSuffix))
	}
	c.giveUpLostKeys()
	c.restoreAll(older, "--keys", keys) // with no notes, the handover would wait for a list
	next := c.successor(twoOfThree(1)).own()
	c.handOver(next)

	check := func(verdict string) {
		export(next.Party(1), heirs)
		c.awaitOutput(false, verdict+"it has the 3 keys of the old backup", 1, "succession", "check", "--config", next.Party(1).Config,
			"--backup", heirs, "--keys", keys, "--old-config", c.Party(1).Config, "--old-backup", latest)
	}
	check("MISSING  ")
	c.Kill(c.Party(1))
	c.does("backup", "restore", "--config", c.Party(1).Config, latest)
	c.Start(c.Party(1))
	export(c.Party(2), latest)
	c.handOver(next)
	check("ok       ")
	c.MoveTo(next.Cluster, c.Coordinators[0])
	next.obeys(c.Coordinators[0], next.Cluster.Cluster.Manifest.FirstCell)
}

func TestAnExportWaitsForUnheardPartiesAsTheHandoverDoes(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	c.Kill(c.Party(3))
	c.Restart(c.Parties[:2]...)
	c.waitsToHandOver(next, "--gone")
	export := []string{"backup", "export", "--config", c.Party(1).Config, c.file("backup")}
	c.awaitOutput(false, "may have keys that the others have lost", 1, export...)
	c.awaitOutput(true, "that is all 3 keys", 1, append(export, "--gone", "3")...)
}
