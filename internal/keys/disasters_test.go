package keys

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
)

var disasterSeeds = flag.Uint64("disaster-seeds", 28, "how many histories with backups, lost disks and successions to simulate")

// disasters is a churn in which disks are lost and backups restored too, and which ends in a succession.
// Its operators keep to the manual: they lose no more than a backup or the other disks can bring back.
type disasters struct {
	*churn
	backups []string // of any age, from any party
	counts  *disasterMarks
}

type disasterMarks struct{ cells, restores, wholly, successors atomic.Int64 }

func (d *disasters) wipe(peer ident.Peer, m *machine) {
	d.halt(peer, m)
	m.disk = memdisk.New(nil)
}

// calm starts every listed cell on the latest manifest, and reports whether the two lowest then have the keys.
func (d *disasters) calm() bool {
	for _, cell := range d.Manifest.Cells {
		d.each(cell.Number, d.boot)
		d.each(cell.Number, d.install)
	}
	d.pass(2 * time.Second)
	return !slices.ContainsFunc(d.Manifest.Cells[:min(2, len(d.Manifest.Cells))], func(cell manifest.Cell) bool { return !d.hasKeys(cell.Number) })
}

func (d *disasters) anyListed() ident.Peer {
	return ident.Peer{Cell: d.Manifest.Cells[d.rng.IntN(len(d.Manifest.Cells))].Number, Party: ident.Party(1 + d.rng.IntN(len(d.Parties)))}
}

// exportAny takes whatever a party has just now, in the middle of making keys.
func (d *disasters) exportAny() {
	d.make(d.Manifest.Cells[0].Number)
	d.run(d.rng.IntN(60 * len(d.Parties)))
	if x := d.machines[d.anyListed()].running; x != nil && x.Count() > 0 && x.store.Saved() {
		old := d.rng.IntN(2) == 0
		d.notef("%v exports backup %d, old: %t", x.peer.Identity(), len(d.backups), old)
		d.backups = append(d.backups, d.export(x, old))
	}
}

func (d *disasters) restoreTo(peer ident.Peer, dir string, known ...ident.Key) {
	m := d.machines[peer]
	d.halt(peer, m)
	d.install(peer, m)
	d.restore(peer, dir, m.disk, known...)
	d.boot(peer, m)
}

// restoreAny gives one party of a sound cluster a backup of any age, perhaps on a new disk.
func (d *disasters) restoreAny() {
	if len(d.backups) == 0 || !d.calm() {
		return
	}
	peer, i, lost := d.anyListed(), d.rng.IntN(len(d.backups)), d.rng.IntN(2) == 0
	d.notef("backup %d is restored to %v, on a new disk: %t", i, peer, lost)
	if d.make(d.Manifest.Cells[0].Number); lost {
		d.wipe(peer, d.machines[peer])
	}
	d.restoreTo(peer, d.backups[i])
	d.counts.restores.Add(1)
	d.probe()
	d.calm()
}

// loseSome empties a cell's disks, or if it is the only one, as many as its peers can fill again.
func (d *disasters) loseSome() {
	if !d.calm() {
		return
	}
	cell, spared := d.anyListed().Cell, ident.Party(0)
	if d.counts.cells.Add(1); len(d.Manifest.Cells) == 1 || d.rng.IntN(2) == 0 {
		spared = ident.Party(d.Manifest.Threshold)
		if d.Manifest.Original(cell) {
			spared = 1
		}
	}
	d.make(d.Manifest.Cells[0].Number)
	d.run(d.rng.IntN(60 * len(d.Parties)))
	d.notef("cell %d loses the disks of its parties above %d", cell, spared)
	away := d.anyListed().Cell
	if d.rng.IntN(2) == 0 {
		d.notef("cell %d is down", away)
		d.each(away, d.halt)
	}
	d.each(cell, func(peer ident.Peer, m *machine) {
		if peer.Party > spared {
			d.wipe(peer, m)
		}
	})
	d.each(cell, func(peer ident.Peer, m *machine) {
		if peer.Party > spared {
			d.boot(peer, m)
		}
	})
	d.probe()
	d.calm()
}

// probe has clients repeat their calls while things are still wrong.
func (d *disasters) probe() {
	for range 3 {
		d.make(d.Manifest.Cells[0].Number)
		d.ask(d.anyListed().Cell)
		d.run(d.rng.IntN(100 * len(d.Parties)))
	}
}

// loseAll empties every disk just after a backup, starts the cluster like that, and only then restores it.
func (d *disasters) loseAll() {
	if !d.calm() {
		return
	}
	for cell, desk := range d.desks { // no call is under way
		d.desks[cell] = d.restart(desk)
	}
	d.pass(catchup.RemindEvery + time.Second)
	from, old := d.machines[d.anyListed()].running, d.rng.IntN(2) == 0
	if !from.InStep() || from.Count() == 0 {
		return
	}
	dir := d.export(from, old)
	d.notef("%v exports, old: %t, and every disk is lost", from.peer.Identity(), old)
	for cell := range ident.Cell(churnCells) {
		if d.Manifest.Cell(cell) != nil || d.rng.IntN(2) == 0 {
			d.each(cell, d.wipe)
			continue
		}
		d.notef("but for those of the removed cell %d, which starts", cell)
		d.each(cell, d.install)
		d.each(cell, d.boot)
	}
	d.calm()
	d.probe()
	var known []ident.Key
	if must(d.operator(from.peer).Verify(d.t.Context(), os.DirFS(dir))).InDoubt > 0 {
		known = slices.AppendSeq([]ident.Key{}, maps.Values(d.confirmed))
	}
	to := d.anyListed()
	d.notef("it is restored to %v", to)
	d.restoreTo(to, dir, known...)
	d.probe()
	d.counts.wholly.Add(1)
	if d.pass(catchup.RemindEvery); !d.calm() {
		d.failf("the restore has not brought the cluster back")
	}
}

// checkLabels demands of an epoch that every label which a client knows gives its key, or else retry if that may be.
func (d *disasters) checkLabels(cell ident.Cell, mayRefuse bool) {
	desk := d.startDesk(cell, 1)
	defer d.kill(desk)
	for _, label := range slices.Sorted(maps.Keys(d.confirmed)) {
		o := call(d.network, desk.desk.Find, service.FindKey{Group: "g", Label: label})
		if o.value.ID != d.confirmed[label] && (!mayRefuse || o.code() != service.Retry) {
			d.failf("in cell %d, label %s gives %v, %v", cell, label, o.value, o.refusal)
		}
	}
	d.told(cell, call(d.network, desk.create, wanting(d.label(), "in the successor")).value...)
}

// succeed hands the keys over while more are being made. The successor then loses every disk, and is restored.
func (d *disasters) succeed() {
	next := d.network.succeed(d.Cluster, 2, 3, d.Manifest.Cluster().Everyone())
	cell := next.Manifest.Cells[0].Number
	d.labels++
	d.make(d.Manifest.Cells[0].Number)
	d.run(d.rng.IntN(60 * len(d.Parties)))
	d.notef("the keys are handed over")
	if d.handOver(next); d.rng.IntN(2) == 0 {
		d.told(cell, d.createAt(next, "before the loss").value...)
		d.pass(time.Second)
		dir := d.export(d.partiesOf(next)[0], false)
		d.notef("the successor loses every disk, and is handed the keys again")
		d.wipeAll(d.partiesOf(next))
		clear(d.notes) // so that the parties must notice by themselves
		d.handOver(next)
		d.told(cell, d.createAt(next, "before the loss").value...)
		d.restoreOn(d.partiesOf(next)[0], dir, d.partiesOf(next)[0].disk)
	}
	d.retire(next)
	d.pass(time.Second)
	d.checkLabels(cell, false)
	d.pass(time.Second)
	dir := d.export(d.parties()[d.rng.IntN(3)], d.rng.IntN(2) == 0)
	d.notef("the successor loses every disk")
	d.wipeAll(d.parties())
	clear(d.notes)
	d.checkLabels(cell, true)
	d.restoreOn(d.parties()[d.rng.IntN(3)], dir, memdisk.New(nil))
	d.checkLabels(cell, false)
	d.counts.successors.Add(1)
}

func TestALabelKeepsItsKeyThroughLostDisksRestoresAndSuccessions(t *testing.T) {
	t.Parallel()
	var reached churnMarks
	var counts disasterMarks
	// These once showed a fault, or show a planted one that few others do.
	seeds := slices.DeleteFunc([]uint64{47, 113, 129, 147, 161, 185, 197, 225, 384, 390, 477, 496, 1708}, func(seed uint64) bool { return seed < *disasterSeeds })
	for seed := range *disasterSeeds {
		seeds = append(seeds, seed)
	}
	t.Run("seed", func(t *testing.T) {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				d := &disasters{churn: newChurn(t, seed, &reached), counts: &counts}
				d.careful = true
				d.pass(time.Second)
				if seed%4 > 0 {
					d.revise(1)
				}
				events := []func(){d.event, d.event, d.event, d.strand, d.exportAny, d.exportAny, d.restoreAny, d.restoreAny, d.loseSome, d.loseAll}
				for range 16 {
					events[d.rng.IntN(len(events))]()
				}
				d.heal()
				d.succeed()
			})
		}
	})
	t.Logf("%d labels confirmed, %d histories with a void run, %d losses in one cell, %d restores to a sound cluster, %d losses of every disk, %d successors restored",
		reached.confirmed.Load(), reached.void.Load(), counts.cells.Load(), counts.restores.Load(), counts.wholly.Load(), counts.successors.Load())
	if min(reached.void.Load(), counts.cells.Load(), counts.restores.Load(), counts.wholly.Load(), counts.successors.Load()) == 0 {
		t.Error("the histories never reach one of those")
	}
}
