package e2e

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/ops/oncall"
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
	_, err := c.Run("party", "drain", "--config", n.Config)
	c.Must(err)
	return c.Status(n)
}

// startDrained starts a party, and returns how many nonces of its reserve the others confirm. It is drained
// before they can hear from it, since a draw that meets a reset link burns nonces that no count shows.
func (c *cluster) startDrained(n *dev.Node) int {
	c.t.Helper()
	c.Signal(syscall.SIGSTOP, c.Parties...)
	c.Start(n)
	c.Status(n) // waits until it listens
	c.does("party", "drain", "--config", n.Config)
	c.Signal(syscall.SIGCONT, c.Parties...)
	return c.awaitReserve(n, func(s status.Party) bool { return s.Reserve.Unconfirmed == 0 })
}

// awaitReserve returns the size of a party's reserve, at a moment when its disk lists all of it and a condition holds.
func (c *cluster) awaitReserve(n *dev.Node, holds func(status.Party) bool) (nonces int) {
	c.t.Helper()
	c.Await(func() error {
		s := c.Status(n)
		if nonces = s.Reserve.Nonces; !s.Reserve.Whole || !holds(s) {
			return fmt.Errorf("the reserve of %s is not at rest: %+v", n.Name, s)
		}
		return nil
	})
	return nonces
}

func TestRestartKeepsTheReserve(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.signs(c.Keys[0])
	for _, n := range c.Parties[:2] {
		c.settle()
		reserve := c.awaitReserve(n, func(s status.Party) bool { return s.PoolFull })
		c.Kill(n)
		if kept := c.startDrained(n); reserve == 0 || kept < reserve {
			t.Errorf("%s kept %d nonces of a reserve of %d", n.Name, kept, reserve)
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
	reserve, old := c.drained(n).Reserve.Nonces, c.Snapshot(n)
	c.Restart(n) // this burns the lanes' stock, and restocking draws on the reserve
	drawn := int(c.drained(n).DrawnTotal)
	c.Restore(n, old)
	c.Start(n)
	if kept := c.inherited(n); drawn == 0 || kept != max(0, reserve-drawn) {
		t.Errorf("it kept %d nonces of %d, of which %d had been drawn", kept, reserve, drawn)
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
