package sim

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/policy"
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

const mayLackKeys = "it does not sign that it has every key"

// cellGuard is what the removal of another cell asks of a party, whose answer gives no cause.
func cellGuard(w *world, _ *process) string {
	if w.synced(w.first(1)).Blank {
		return mayLackKeys
	}
	return ""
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

// withheld loses the messages of some types on their way to party 1.
func withheld(w *world, kinds ...wire.Type) (cure func()) {
	w.filter = func(pc parcel) bool { return pc.to.owner.peer.Party != 1 || !slices.Contains(kinds, pc.kind) }
	return func() { w.filter = nil }
}

func beingCopied(by wire.Type) harm {
	return func(w *world) func() {
		w.replace(1, w.newDisk(nil, 0))
		return withheld(w, by)
	}
}

func missing(d *disk, f host.File)  { _ = d.Remove(f.Name) }
func damaged(d *disk, f host.File)  { d.Corrupt(f.Name, uint64(f.Size-1)*8) }
func cutShort(d *disk, f host.File) { d.Truncate(f.Name, f.Size-1) }

// spoiled changes the files that match a pattern, under the running party, and keeps it from mending them.
func spoiled(pattern string, change func(*disk, host.File), mendedBy wire.Type) harm {
	return func(w *world) func() {
		p := w.first(1)
		for _, f := range p.disk.Files() {
			if matches, _ := path.Match(pattern, f.Name); matches {
				w.damage(p, f, func(d *disk) { change(d, f) })
			}
		}
		return withheld(w, mendedBy)
	}
}

func spoiledPolicy(change func(*disk, host.File)) harm {
	return func(w *world) func() {
		d := w.first(1).disk
		change(d, host.File{Name: "policies/2", Size: 100})
		d.SetReadOnly("policies")
		return d.mend
	}
}

func later(wait time.Duration, h harm) harm {
	return func(w *world) func() {
		defer w.run(wait)
		return h(w)
	}
}

// missedFreeze has the other parties take a freeze that party 1, which stays ready, cannot get.
func missedFreeze(w *world) func() {
	cure := withheld(w, wire.TypeFreezeCall, wire.TypeFreezeReply)
	w.mustFreeze("missed")
	return cure
}

func unwritableFreeze(w *world) func() {
	d := w.first(1).disk
	d.SetReadOnly("policies")
	w.mustFreeze("unwritten")
	return d.mend
}

func unwritablePolicy(w *world) func() {
	d := w.first(1).disk
	d.SetReadOnly("policies")
	w.revoke(func(r *policy.Rules) { r.Clients[0].MaxFreezes = 5 }, set(7))
	return d.mend
}

func (w *world) mustFreeze(path string) {
	_, no := w.freeze(w.coordinators()[0], freeze.Target{Key: w.confirmed[0], Path: path})
	w.require(no == nil, "the freeze is refused: %v", no)
}

func TestEveryGuardNamesEveryGapUntilItIsMended(t *testing.T) {
	const transcripts, freezes, results = "keys/transcripts/*", "policies/freezes.log", "results/*.log"
	guards := map[string]guard{"restart": restartGuard, "backup": backupGuard, "drain": drainGuard, "cell": cellGuard}
	for _, c := range []struct {
		of     status.Data
		state  string
		harm   harm
		cause  string
		guards string
	}{
		{status.Keys, "only in RAM", onlyInRAM("keys"), "cannot store its keys", "restart backup drain cell"},
		{status.Keys, "being copied", beingCopied(wire.TypeFetched), "catching up on keys", "restart backup"},
		{status.Keys, "missing", spoiled(transcripts, missing, wire.TypeFetched), "key transcripts", "restart"},
		{status.Keys, "cut short", spoiled(transcripts, cutShort, wire.TypeFetched), "key transcripts", "restart"},
		{status.Keys, "damaged", later(store.RescrubEvery, spoiled(transcripts, damaged, wire.TypeFetched)), "key transcripts", "restart"},
		{status.Freezes, "unwritten", unwritableFreeze, "cannot store its freezes", "restart backup drain cell"},
		{status.Freezes, "missed", missedFreeze, "still copying freezes", "backup"},
		{status.Freezes, "missing", spoiled(freezes, missing, wire.TypeFreezeReply), "has lost freezes", "restart backup"},
		{status.Freezes, "damaged", spoiled(freezes, damaged, wire.TypeFreezeReply), "has lost freezes", "restart backup"},
		{status.Freezes, "cut short", spoiled(freezes, cutShort, wire.TypeFreezeReply), "has lost freezes", "restart backup"},
		{status.Policies, "only in RAM", unwritablePolicy, "cannot store its policies", "restart backup drain"},
		{status.Policies, "missing", spoiledPolicy(missing), "cannot store its policies", "restart backup drain"},
		{status.Policies, "damaged", spoiledPolicy(damaged), "cannot store its policies", "restart"},
		{status.Policies, "cut short", spoiledPolicy(cutShort), "cannot store its policies", "restart"},
		{status.Signatures, "only in RAM", onlyInRAM("results"), "its results cannot be stored", "restart drain"},
		{status.Signatures, "being copied", beingCopied(wire.TypeCopy), "still copying signatures", "restart"},
		{status.Signatures, "missing", spoiled(results, missing, wire.TypeCopy), "still copying signatures", "restart"},
		{status.Signatures, "damaged", spoiled(results, damaged, wire.TypeCopy), "still copying signatures", "restart"},
		{status.Signatures, "cut short", spoiled(results, cutShort, wire.TypeCopy), "still copying signatures", "restart"},
		{status.AuditRecords, "only in RAM", onlyInRAM("journal"), "its journal cannot be written", "restart drain"},
	} {
		for name := range strings.FieldsSeq(c.guards) {
			t.Run(fmt.Sprintf("%s/%s/%s", c.of, c.state, name), func(t *testing.T) {
				scenario(t, func(w *world) {
					c1, _ := w.open()
					w.mustSign(c1, w.fresh(c1))
					w.revoke(func(r *policy.Rules) { r.Clients[0].Own = []string{policy.AnyGroup} }, set(1, 2, 3, 4, 5, 6))
					w.settle()
					w.mustFreeze("first")
					w.run(2 * time.Second)
					cure := c.harm(w)
					w.run(8 * time.Second)
					said := guards[name](w, c1)
					w.require(strings.Contains(said, c.cause) || said == mayLackKeys, "the guard says %q", said)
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
