package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/party/reserve"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func (c *cluster) noAlarms() {
	c.t.Helper()
	if alarms := oncall.Alarms(c.status().Cells[0]); len(alarms) > 0 {
		c.t.Errorf("false alarms: %+v", alarms)
	}
}

func (c *cluster) awaitAlarm(kind status.AlarmKind, party int) {
	c.t.Helper()
	c.Await(func() error {
		alarms := oncall.Alarms(c.status().Cells[0])
		if !slices.ContainsFunc(alarms, func(s oncall.Sighting) bool { return s.Kind == kind && s.Party == party }) {
			return fmt.Errorf("no %s alarm for party %d in %+v", kind, party, alarms)
		}
		return nil
	})
}

// inherited is how many of a settled party's nonces an earlier run made.
func (c *cluster) inherited(n *dev.Node) int {
	c.t.Helper()
	c.settle()
	var s status.Party
	c.Await(func() error {
		if s = c.Status(n); !s.PoolFull { // nonces that are on their way are in no count
			return fmt.Errorf("%s is filling its pool again: %+v", n.Name, s)
		}
		return nil
	})
	return s.Pool + int(s.SharesTotal+s.BurnedTotal) - int(s.GeneratedTotal)
}

// drained is a party's status once it has stopped drawing on its reserve. Until then it draws
// whenever a link is reset, as happens if it is held up for long, so its counts soon go stale.
func (c *cluster) drained(n *dev.Node) status.Party {
	c.t.Helper()
	c.settle()
	c.does("party", "drain", "--config", n.Config)
	return c.awaitReserveAtRest(n)
}

// startDrained starts a party, and returns how many nonces of its reserve the others confirm.
// It is drained before they can hear from it, so it neither draws nor makes any.
func (c *cluster) startDrained(n *dev.Node) int {
	c.t.Helper()
	c.Signal(syscall.SIGSTOP, c.Parties...)
	c.Start(n)
	c.Status(n) // waits until it listens
	c.does("party", "drain", "--config", n.Config)
	c.Signal(syscall.SIGCONT, c.Parties...)
	return c.awaitReserveAtRest(n).Reserve.Nonces
}

// awaitReserveAtRest waits until a party's disk holds just the confirmed chunks of its reserve.
// A chunk's file outlasts its draw, so every draw has then been counted.
func (c *cluster) awaitReserveAtRest(n *dev.Node) (s status.Party) {
	c.t.Helper()
	c.Await(func() error {
		files, err := os.ReadDir(filepath.Join(n.DataDir, reserve.Dir))
		chunks := len(files) - 1 // the other is the deed
		s = c.Status(n)
		if !s.Reserve.Whole || s.Reserve.Unconfirmed > 0 || s.Reserve.Nonces != chunks*testcluster.SmallBlock {
			return errors.Join(err, fmt.Errorf("the reserve of %s, with %d chunks on disk, is not at rest: %+v", n.Name, chunks, s))
		}
		return nil
	})
	return s
}

// ungranted is how many nonces a party has burned in draws that too few witnesses answered, as when links are reset.
func ungranted(n *dev.Node) int {
	return strings.Count(n.LogTail(math.MaxInt), "a draw was not granted") * testcluster.SmallBlock
}

func TestRestartKeepsTheReserve(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.signs(c.Keys[0])
	for _, n := range c.Parties[:2] {
		had := c.drained(n).Reserve.Nonces
		c.Kill(n)
		if kept := c.startDrained(n); had == 0 || kept < had {
			t.Errorf("%s kept %d nonces of a reserve of %d", n.Name, kept, had)
		}
		c.Restart(n)
	}
	c.settle()
	c.signs(c.Keys[0])
	c.noAlarms()
}

func TestOldDiskIsReportedAndKeepsOnlyWhatPeersConfirm(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.settle()
	n := c.Party(1)
	old := c.Snapshot(n)

	// With only three others up, party 1 must sign, and its journal grows. The
	// old disk's reserve is left with too few witnesses to confirm any of it.
	c.Stop(c.Parties[4:]...)
	c.signs(c.Keys[0])
	c.Start(c.Parties[4:]...)
	c.settle()

	c.Restore(n, old)
	c.Start(n)
	c.awaitAlarm(status.RolledBack, 1)
	if kept := c.inherited(n); kept > 0 {
		t.Errorf("it kept %d nonces that nobody can confirm", kept)
	}
	c.awaitOutput(true, "ALARM rolled_back: party 1", 1, "status")
	c.Kill(c.Parties[4:]...)
	c.signs(c.Keys[0])
}

// No witness restarts here, so the undrawn part of the old reserve is still good.
func TestOldDiskKeepsItsUndrawnReserve(t *testing.T) {
	c := start(t, testcluster.Options{Pool: 20000})
	n := c.Party(1)
	had := c.drained(n).Reserve.Nonces
	c.Kill(n) // this burns the lanes' stock, and restocking draws on the reserve
	old := c.Snapshot(n)
	earlier := ungranted(n)
	c.Start(n)
	drawn := int(c.drained(n).DrawnTotal)
	// The witnesses may or may not have heard of such a draw. There is none unless the machine stalls.
	doubtful := ungranted(n) - earlier
	c.Restore(n, old)
	kept := c.startDrained(n)
	if drawn == 0 || kept > max(0, had-drawn) || kept < had-drawn-doubtful {
		t.Errorf("it kept %d nonces of %d, of which %d had been drawn and %d claimed in vain", kept, had, drawn, doubtful)
	}
}

func TestWipedPartiesRecoverEveryKey(t *testing.T) {
	c := start(t, testcluster.Options{Keys: 30})
	for _, n := range c.Parties[:4] {
		c.Wipe(n)
		c.Start(n)
		c.AwaitReady(n)
	}
	c.Kill(c.Parties[4:]...)
	for _, key := range c.Keys {
		c.signs(key)
	}
}

func TestAllSevenKilledOrRestored(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.settle()
	var old []testcluster.Snapshot
	for _, n := range c.Parties {
		old = append(old, c.Snapshot(n))
	}
	first := c.signs(c.Keys[0])
	sameOrRefused := func() {
		if r := c.post(c.Coordinators[1], first.RequestID, "hello"); r.Code == "" && !bytes.Equal(r.Signature, first.Signature) {
			t.Errorf("%s got a second signature", first.RequestID)
		}
	}

	c.Restart(c.Parties...)
	c.signs(c.Keys[1])
	sameOrRefused()

	for i, n := range c.Parties {
		c.Restore(n, old[i])
	}
	c.Start(c.Parties...)
	c.signs(c.Keys[2])
	c.AwaitReady(c.Nodes()...)
	sameOrRefused()
}
