package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/protocol/status"
)

// A guard says why it refuses, or nothing.
type guard func(w *world, via *process) string

func restartGuard(w *world, via *process) string {
	cluster := status.Cluster{Threshold: w.cluster.Threshold, Parties: w.cluster.Parties}
	via.step(func(p *process) { p.coordinator.Status(func(s status.Cell) { cluster.Cells = []status.Cell{s} }) })
	w.require(w.runUntil(recovery, func() bool { return cluster.Cells != nil }), "the coordinator gives no status")
	return strings.Join(oncall.Obstacles(&cluster, oncall.Restart{Party: 2}), "; ")
}

func drainGuard(w *world, _ *process) string {
	return w.refusalOf(func(p *party.Party, done func(error)) { p.Drain(done) })
}

// backupGuard is what export, verify and the check before a retirement ask of their party.
func backupGuard(w *world, _ *process) string {
	return w.refusalOf(func(p *party.Party, done func(error)) {
		p.StatusOfKeys(func(s status.Party) { done(oncall.ReadyForBackup(&s)) })
	})
}

func (w *world) refusalOf(ask func(*party.Party, func(error))) (refusal string) {
	ended := false
	w.first(1).step(func(p *process) {
		ask(p.party, func(err error) {
			if ended = true; err != nil {
				refusal = err.Error()
			}
		})
	})
	w.require(w.runUntil(party.DrainWithin+time.Second, func() bool { return ended }), "the party does not answer")
	return refusal
}

// A harm puts some of party 1's data in a state, and returns its cure.
type harm func(w *world) (cure func())

func onlyInRAM(dir string) harm {
	return func(w *world) func() {
		d := w.newDisk(nil, 0)
		d.SetReadOnly(dir)
		w.kill(w.first(1))
		w.tamper(1)
		w.disks[1] = d
		w.startParty(1, d)
		return d.mend
	}
}

func TestEveryGuardNamesEveryGapUntilItIsMended(t *testing.T) {
	guards := map[string]guard{"restart": restartGuard, "backup": backupGuard, "drain": drainGuard}
	for _, c := range []struct {
		of     status.Data
		state  string
		harm   harm
		cause  string
		guards string
	}{
		{status.Keys, "only in RAM", onlyInRAM("keys"), "cannot store its keys", "restart backup drain"},
		{status.Policies, "only in RAM", onlyInRAM("policies"), "cannot store its policies", "restart backup drain"},
		{status.Signatures, "only in RAM", onlyInRAM("results"), "its results cannot be stored", "restart drain"},
		{status.AuditRecords, "only in RAM", onlyInRAM("journal"), "its journal cannot be written", "restart drain"},
	} {
		for name := range strings.FieldsSeq(c.guards) {
			t.Run(fmt.Sprintf("%s/%s/%s", c.of, c.state, name), func(t *testing.T) {
				scenario(t, func(w *world) {
					c1, _ := w.open()
					w.mustSign(c1, w.fresh(c1))
					cure := c.harm(w)
					w.run(8 * time.Second)
					said := guards[name](w, c1)
					w.require(strings.Contains(said, c.cause), "the guard says %q", said)
					cure()
					for range 10 {
						w.run(2 * time.Second)
						if said = guards[name](w, c1); said == "" {
							return
						}
					}
					w.require(false, "after the cure, the guard says %q", said)
				})
			})
		}
	}
}
