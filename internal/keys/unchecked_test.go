package keys

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
)

const uncheckedAdvice = "restore with --keys"

// staleBackup is a cluster with a key, late, that only the later of two backups has.
type staleBackup struct {
	*network
	older, latest string
	base, late    service.KeyInfo
}

func newStaleBackup(t *testing.T, cells ident.Cell, seed uint64, beforeLate func(*network)) *staleBackup {
	n := &staleBackup{network: newNetwork(t, 2, 3, seed)}
	n.proofs = true
	for cell := range cells - 1 {
		n.addCell(cell + 1)
	}
	n.pass(2 * time.Second)
	n.base = n.create("base")[0]
	n.beat()
	n.older = n.export(n.first(0), false)
	if beforeLate != nil {
		beforeLate(n.network)
	}
	n.late = n.create("late")[0]
	n.beat()
	n.latest = n.export(n.first(0), false)
	return n
}

func (n *staleBackup) first(cell ident.Cell) *node {
	return n.find(func(p ident.Peer) bool { return p.Cell == cell && p.Party == 1 })
}

// unchecked is a disk as `backup restore` leaves it with no --keys.
func (n *staleBackup) unchecked(x *node, backup string) *memdisk.Disk {
	d := n.restore(x.peer, backup, memdisk.New(nil))
	return must(d, store.RestoreUnchecked.Put(d))
}

// restoreAlone loses every disk, and restores the first party of a cell.
func (n *staleBackup) restoreAlone(cell ident.Cell, backup string, meanwhile func()) {
	all, restored := n.parties(), n.first(cell)
	n.killAll(all)
	meanwhile()
	for _, x := range all {
		d := memdisk.New(nil)
		if x == restored {
			d = n.unchecked(x, backup)
		}
		n.startParty(x.peer.Cell, x.peer.Party, d)
	}
	n.pass(5 * time.Second)
	n.beat()
}

func (n *staleBackup) checkDoubted(via *node) {
	n.t.Helper()
	n.pass(3 * time.Second)
	if o := call(n.network, via.create, wanting("late")); o.code() != service.Retry || !strings.Contains(o.refusal.Message, uncheckedAdvice) {
		n.t.Fatalf("the label of %v gets %v, %v", n.late.ID, o.value, o.refusal)
	}
	if o := n.first(via.peer.Cell).Obstacles(); !strings.Contains(o.Refuses, uncheckedAdvice) {
		n.t.Fatalf("the party's status has %+v", o)
	}
}

// settle takes the operator's way out, at one party alone.
func (n *staleBackup) settle(x *node) {
	n.kill(x)
	n.restore(x.peer, n.latest, x.disk, n.late.ID)
	for _, mark := range []store.Mark{store.RestoreUnchecked, store.CopiedUnchecked} {
		must(0, x.disk.Erase(string(mark)))
	}
	n.startParty(x.peer.Cell, x.peer.Party, x.disk)
}

func (n *staleBackup) checkSure(via *node) {
	n.t.Helper()
	n.pass(5 * time.Second)
	if o := call(n.network, via.create, wanting("late", "new")); o.refusal != nil || o.value[0].ID != n.late.ID {
		n.t.Fatalf("the label of %v gets %v, %v", n.late.ID, o.value, o.refusal)
	}
	if i := slices.IndexFunc(n.parties(), func(x *node) bool { return x.copier.Doubts() }); i >= 0 {
		n.t.Fatalf("%v is still in doubt", n.parties()[i].peer)
	}
}

func TestTheDoubtAboutARestoreOutlastsEveryDisk(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(4) {
		n := newStaleBackup(t, ident.Cell(1+seed%2), seed, nil)
		n.restoreAlone(0, n.older, n.giveUpLost)
		for _, x := range n.parties() {
			n.wipeAll([]*node{x})
			n.beat()
			n.checkDoubted(n.coordinator(1))
		}
		// What the coordinators have noted since is no evidence for a second restore.
		n.restoreAlone(0, n.older, func() {})
		n.checkDoubted(n.coordinator(1))
		n.settle(n.first(0))
		n.checkSure(n.coordinator(1))
	}
}

func TestTheDoubtAboutARestoreOutlastsTheLowestCell(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(4) {
		n := newStaleBackup(t, 2, seed, nil)
		n.restoreAlone(ident.Cell(seed%2), n.older, n.giveUpLost)
		n.checkDoubted(n.coordinator(1))
		n.killAll(slices.DeleteFunc(slices.Clone(n.nodes), func(x *node) bool { return x.peer.Cell != 0 }))
		must(0, n.SetCells(n.Manifest.Cells[1:]...))
		for _, x := range n.parties() {
			x.SetManifest(n.Manifest)
		}
		via := n.startDesk(1, 1)
		n.checkDoubted(via)
		n.settle(n.first(1))
		n.checkSure(via)
	}
}

func TestAHandoverWaitsUntilARestoreIsChecked(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*staleBackup, []*memdisk.Disk){
		"the others copy from it": func(n *staleBackup, _ []*memdisk.Disk) { n.restoreAlone(0, n.older, n.giveUpLost) },
		"the others have old disks": func(n *staleBackup, old []*memdisk.Disk) {
			old[0] = n.unchecked(n.first(0), n.older)
			n.killAll(n.parties())
			n.giveUpLost()
			for i, d := range old {
				n.startParty(0, ident.Party(i+1), d)
			}
			n.pass(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var old []*memdisk.Disk
			n := newStaleBackup(t, 1, 1, func(n *network) {
				for p := range n.Manifest.Cluster().Everyone().All() {
					old = append(old, without(n.party(p).disk))
				}
			})
			lose(n, old)
			next := n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3))
			n.checkWaits(next, uncheckedAdvice)
			n.settle(n.first(0))
			n.handOver(next)
			n.checkInherited(next, []service.KeyInfo{n.base, n.late})
		})
	}
}

func TestAStaleNoteChecksNoRestore(t *testing.T) {
	t.Parallel()
	n := newStaleBackup(t, 1, 1, func(n *network) { n.kill(n.coordinator(2)) })
	n.restoreAlone(0, n.older, func() {
		n.kill(n.coordinator(1))
		n.startDesk(0, 2)
	})
	n.checkDoubted(n.coordinator(2))
	n.restoreAlone(0, n.latest, func() {})
	n.startDesk(0, 1)
	n.checkSure(n.coordinator(2))
}

func TestANoteThatShowsALossChecksNoRestore(t *testing.T) {
	t.Parallel()
	n := newStaleBackup(t, 1, 1, func(n *network) { n.kill(n.coordinator(2)) })
	n.restoreAlone(0, n.older, func() { n.startDesk(0, 2) })
	n.kill(n.coordinator(1))
	for _, x := range n.parties() {
		n.restart(x)
	}
	n.beat()
	n.checkDoubted(n.coordinator(2))
}

func TestNotesCheckARestoreWhoseDiskIsGone(t *testing.T) {
	t.Parallel()
	n := newStaleBackup(t, 1, 1, nil)
	n.restoreAlone(0, n.latest, func() { n.kill(n.coordinator(2)) })
	n.wipeAll([]*node{n.first(0)})
	n.beat()
	if !n.first(0).copier.Doubts() {
		t.Fatal("one note has ended the doubt")
	}
	n.startDesk(0, 2)
	n.beat()
	n.checkSure(n.coordinator(1))
}

func TestOneNoteChecksARestoreAmongPartiesThatHaveKeptTheirKeys(t *testing.T) {
	t.Parallel()
	n := newStaleBackup(t, 1, 1, func(n *network) { n.kill(n.coordinator(2)) })
	n.restartOn(n.first(0), n.unchecked(n.first(0), n.older))
	n.checkSure(n.coordinator(1))
}

func TestTheTallyOfAPartyThatWasNeverWholeChecksNoRestore(t *testing.T) {
	t.Parallel()
	n := newStaleBackup(t, 1, 1, nil)
	all, partial := n.parties(), n.unchecked(n.first(0), n.older)
	must(0, partial.Erase(string(store.RestoreUnchecked)))
	must(0, store.RestoreUnfinished.Put(partial))
	n.killAll(all)
	n.giveUpLost()
	n.startParty(0, 1, partial)
	for _, x := range []ident.Party{2, 3} {
		n.startParty(0, x, memdisk.New(nil))
	}
	n.pass(5 * time.Second)
	n.beat()
	n.restoreAlone(0, n.older, func() {})
	n.checkDoubted(n.coordinator(1))
}

// The replica copies from its peers and meets the coordinators' tallies, and only then hears of its twin's doubt.
func TestNotesCheckARestoreThatAReplicaHearsOfLate(t *testing.T) {
	t.Parallel()
	n := newStaleBackup(t, 2, 1, nil)
	deaf := true
	n.meddle = func(p *packet) bool {
		restored, other := p.from.peer, p.to.peer
		if other.Cell == 1 && other.Party == 1 {
			restored, other = other, restored
		}
		return restored.Cell != 1 || restored.Party != 1 || other.IsParty() && (other.Party != 1 || !deaf)
	}
	n.restoreAlone(1, n.latest, func() {})
	deaf = false
	n.checkSure(n.coordinator(1))
}
