package e2e

import (
	"bytes"
	"fmt"
	"slices"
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
	s := c.Status(n)
	return s.Pool + int(s.SharesTotal+s.BurnedTotal) - int(s.GeneratedTotal)
}

func TestRestartKeepsTheReserve(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.signs(c.Keys[0])
	for _, n := range c.Parties[:2] {
		c.settle()
		reserve := c.Status(n).Reserve.Nonces
		c.Restart(n)
		if kept := c.inherited(n); reserve == 0 || kept < reserve {
			t.Errorf("%s kept %d nonces of a reserve of %d", n.Name, kept, reserve)
		}
	}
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
	c.settle()
	n := c.Party(1)
	old, reserve := c.Snapshot(n), c.Status(n).Reserve.Nonces
	c.Restart(n) // this burns the lanes' stock, and restocking draws on the reserve
	c.settle()
	drawn := int(c.Status(n).DrawnTotal)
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
