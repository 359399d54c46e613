package keys

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

func (n *network) revive(nodes []*node) {
	for _, x := range nodes {
		n.startParty(x.peer.Cell, x.peer.Party, x.disk)
	}
	n.pass(2 * time.Second)
}

func TestEmptyDisksAreNoNewCluster(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	n.pass(time.Second)
	kept := n.party(3)
	if _, err := kept.disk.Read(string(store.FirstStart)); err == nil {
		t.Error("the mark of a new cluster outlives its first start")
	}
	n.wipeAll(n.parties())
	n.checkRefuses(0, keys[0], "backup restore")

	// Nor do marks that were left lying about make one, unless every party has its own.
	n.restartOn(n.party(1), newDisk())
	n.restartOn(n.party(2), newDisk())
	n.pass(time.Second)
	n.checkRefuses(0, keys[0], "first-start")

	n.restartOn(n.party(3), kept.disk)
	n.pass(time.Second)
	n.checkNamed(0, append(keys, n.create("b")...))
}

func TestAnEmptyCellIsNotWholeOnceTheOtherIsRemoved(t *testing.T) {
	t.Parallel()
	for _, assembled := range []bool{false, true} {
		for empty := range ident.Cell(2) {
			n := newNetwork(t, 2, 3, 1)
			if n.addCell(1); assembled { // with both cells in its first revision
				n.killAll(n.parties())
				n.Manifest.Revision, n.Manifest.Cells[1].Since, n.begun = 1, 0, nil
				n.startCell(0)
				n.startCell(1)
			}
			keys := n.create("a")
			other := n.cell(1 - empty)
			n.killAll(other)
			n.wipeAll(n.cell(empty))
			n.settle(empty)
			n.checkRefuses(empty, keys[0], "restore")
			n.revive(other)
			n.checkRefuses(empty, service.KeyInfo{Label: "b"}, "restore")
			for _, x := range n.cell(empty) {
				n.checkHeld(x, keys) // so it signs without a restore
			}
			n.restoreOn(n.cell(empty)[0], n.export(n.cell(1 - empty)[0], false), n.cell(empty)[0].disk)
			n.checkNamed(empty, keys)
		}
	}
}

// Only two of the second cell's three have the key, and the third is the first to be back.
func TestOneTwinDoesNotRefillTheFirstCell(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.pass(time.Second)
	n.meddle = func(p *packet) bool { return p.to != n.cell(1)[0] || p.from.peer.Cell == 0 && p.from.peer.Party != 1 }
	keys := n.create("a")
	lagging := n.cell(1)[0]
	n.killAll(n.cell(1)[1:])
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
	n.wipeAll(n.cell(0))
	if lagging.Count() > 0 || !lagging.Usable() {
		t.Fatal("the party has the key, or knows that it may not")
	}
	n.settle(0)
	n.checkRefuses(0, keys[0], "restore")
}

func TestARemovedCellDoesNotRefillTheFirstWhileTheSecondIsAway(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	keys := n.create("a")
	n.pass(time.Second)
	removed := n.cell(1)
	n.killAll(removed)
	n.settle(0, 2)
	keys = append(keys, n.create("b")...)
	second := n.cell(2)
	n.killAll(second)
	n.wipeAll(n.cell(0))
	n.revive(removed)
	n.checkRefuses(0, keys[1], "restore")
	n.revive(second)
	n.checkNamed(0, keys)
}

func TestAPartyThatHasLostConfirmedKeysIsNotWhole(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	dir, parties := n.export(n.party(1), false), n.parties()
	n.killAll(parties)
	for _, x := range parties {
		x.disk = without(x.disk, transcriptDir, "keys/shares", indexDir, pendingDir)
	}
	n.revive(parties)
	n.checkRefuses(0, keys[0], "has lost 1 transcripts")
	n.restoreOn(n.party(1), dir, n.party(1).disk)
	n.checkNamed(0, keys)
}

// Its peers' word confirmed the key before its certificate was on this disk. The power then failed, and the peers lost their disks.
func TestAPartyThatHasOnlyALockOnAConfirmedKeyRefillsItsCell(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	n.storedOnly("b")
	locked := n.party(1).disk.Snapshot()
	keys = append(keys, n.create("b")...)
	n.pass(time.Second)
	for _, f := range n.party(1).disk.Files() {
		if strings.HasPrefix(f.Name, confirmedDir+"/") {
			must(0, locked.Replace(f.Name, must(n.party(1).disk.Read(f.Name))))
		}
	}
	n.wipeAll(n.parties())
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeStore || !p.from.peer.IsParty() } // the call finishes it
	x := n.restartOn(n.party(1), locked)
	n.pass(2 * time.Second)
	if x.store.Uncertified() != 1 || x.Unknown(keys[1].ID) {
		t.Fatal("the party has more than a lock, or calls the key unknown")
	}
	if got := slices.Concat(n.create("a"), n.create("b")); !slices.Equal(got, keys) {
		t.Fatalf("creating gives %v, and not %v", got, keys)
	}
	n.checkNamed(0, keys)
}

func TestAWipedSuccessorMakesNoKeyAfterASecondHandover(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.handOver(next)
	keys = append(keys, n.createAt(next, "b").value...)
	cell, dir := next.Manifest.Cells[0].Number, n.export(n.partiesOf(next)[0], false)
	n.wipeAll(n.partiesOf(next))
	if o := n.createAt(next, "b"); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "latest backup") {
		t.Errorf("creating gave %v, %v", o.value, o.refusal)
	}
	n.handOver(next)
	n.retire(next)
	n.checkRefuses(cell, keys[1], "backup restore")
	n.restoreOn(n.parties()[0], dir, n.parties()[0].disk)
	n.checkNamed(cell, keys)
}

func TestAKeyThatEnoughPeersConfirmNeedsNoTwin(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.addCell(1)
	n.pass(time.Second)
	n.killAll(n.cell(1)[4:])
	keys := n.create("a")
	n.pass(time.Second)
	n.killAll(n.cell(0)[:3])
	n.checkUnlisted(0, keys, "cell 1")
	for cell := range ident.Cell(2) {
		o := call(n, n.listAsOneOfTwo(n.startDesk(cell, 4)), service.ListKeys{})
		if !slices.Equal(o.value.Keys, keys) {
			t.Errorf("cell %d lists %v, %v", cell, o.value, o.refusal)
		}
	}
}

func TestAStrandedKeyStopsNoListingAfterRestarts(t *testing.T) {
	t.Parallel()
	for _, removed := range []bool{false, true} {
		n := newNetwork(t, 2, 3, 1)
		n.addCell(1)
		keys := n.create("a")
		first, second := n.cell(0), n.cell(1)
		n.strand(0, "b")
		if n.killAll(n.cell(1)); removed {
			n.settle(0)
			first = first[:2]
			keys = append(keys, first[0].keyOf("b")) // which nothing holds back any more
		}
		n.revive(first)
		if removed {
			n.checkListedOnceAllAreUp(0, keys, "{3}")
		} else {
			n.checkUnlisted(0, keys, "cell 1")
			n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched } // so it stays stranded
			n.revive(second)
			n.checkNamed(0, keys)
		}
		if o := call(n, n.coordinator(1).desk.Find, service.FindKey{Group: "g", Label: "c"}); o.code() != service.UnknownKey {
			t.Errorf("a label that was never made gives %v", o.refusal)
		}
	}
}

func TestNoKeyIsShownBeforeItsStandingIsOnDisk(t *testing.T) {
	t.Parallel()
	inRAMAndIndexed(t, func(t *testing.T, limits store.Limits) {
		n := newLimitedNetwork(t, 2, 3, 1, limits)
		n.addCell(1)
		n.indexed("other", 1)
		n.meddle = func(p *packet) bool { return p.from.peer.Cell == 0 || p.m.Type() != wire.TypeCatalog }
		n.tryCreate("a")
		for _, x := range n.cell(0) {
			x.writesHang = true
		}
		n.meddle = nil
		n.pass(5 * time.Second)
		if runs := n.party(1).store.Runs(); len(runs) != 2 || runs[1].Standing() != store.Confirmed {
			t.Fatal("the key is not confirmed in memory")
		}
		desk := n.coordinator(1).desk
		if find, list := call(n, desk.Find, service.FindKey{Group: "g", Label: "a"}), call(n, desk.List, service.ListKeys{}); find.refusal == nil || list.refusal == nil {
			t.Errorf("after a power cut, listings would leave out the key of %v and %v", find.value, list.value)
		}
	})
}

func TestAKeyWhoseStandingWasLostIsLeftOutOfNoListing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.create("a")
	first := n.cell(0)
	n.killAll(n.parties())
	for _, x := range first {
		x.disk = without(x.disk, confirmedDir)
	}
	n.giveUpLost() // so that the refusal is the parties' own
	n.revive(first)
	if o := call(n, n.listAsOneOfTwo(n.coordinator(1)), service.ListKeys{}); o.code() != service.Retry {
		t.Errorf("listing gave %v", o.value)
	}
}

func TestOneRestoredPartyRefillsTwoCellsThatWereAddedLater(t *testing.T) {
	t.Parallel()
	forBothFormats(t, func(t *testing.T, old bool) {
		for _, restored := range []ident.Cell{1, 2, 3} {
			n := newNetwork(t, 3, 5, 1)
			n.addCell(1)
			n.addCell(2)
			n.addCell(3)
			keys := n.create("a")
			dir := n.export(n.party(1), old)
			n.killAll(n.cell(0))
			n.settle(1, 2, 3)
			n.wipeAll(n.parties())
			n.restoreOn(n.cell(restored)[0], dir, memdisk.New(nil))
			n.pass(catchup.RemindEvery)
			n.checkNamed(1, keys)
			for _, x := range n.parties() {
				if x.peer.Cell < 3 && !x.copier.Whole() || x.store.Marked(store.Restored) {
					t.Errorf("after a restore in cell %d, %v is not whole, or keeps its mark", restored, x.peer)
				}
			}
		}
	})
}

func TestARestoreNeedsNoTwinButTheRestoredPartys(t *testing.T) {
	t.Parallel()
	for _, restored := range []ident.Cell{1, 2} {
		n := newNetwork(t, 4, 7, 1)
		n.addCell(1)
		n.addCell(2)
		keys := n.create("a")
		dir := n.export(n.party(1), false)
		n.killAll(n.cell(0))
		n.settle(1, 2)
		n.killAll(slices.Concat(n.cell(1)[4:], n.cell(2)[1:4]))
		n.wipeAll(n.parties())
		n.restoreOn(n.cell(restored)[0], dir, memdisk.New(nil))
		n.pass(catchup.RemindEvery)
		n.checkListedOnceAllAreUp(1, keys, "{5,6,7}")
	}
}

func TestAPeersRestoreIsNoWordForACellWhoseTwinsAreAway(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	n.create("a")
	stale := n.export(n.party(1), false)
	keys := n.create("b")
	n.pass(time.Second)
	n.killAll(n.cell(0))
	n.settle(1, 2)
	n.killAll(n.cell(2))
	n.wipeAll(n.cell(1))
	n.restoreOn(n.cell(1)[0], stale, memdisk.New(nil))
	n.checkRefuses(1, keys[0], "")
}

func TestARemovedCellPassesNoEmptyCellForWhole(t *testing.T) {
	t.Parallel()
	for left := range ident.Cell(2) {
		n := newNetwork(t, 2, 3, 1)
		n.addCell(1)
		keys := n.create("a")
		removed := n.cell(1 - left)
		n.settle(left)
		n.killAll(removed)
		desk := n.startDesk(left, 3)
		keys = append(keys, call(n, desk.create, wanting("b")).value...)
		dir := n.export(n.cell(left)[0], false)
		n.wipeAll(n.cell(left))
		n.revive(removed)
		n.checkRefuses(left, keys[1], "restore")
		n.restoreOn(n.cell(left)[0], dir, n.cell(left)[0].disk)
		n.checkNamed(left, keys)
	}
}

func TestACellThatIsLeftAloneInMidCopyFinishesIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
	n.addCell(1)
	n.pass(time.Second)
	n.settle(1)
	n.checkRefuses(1, keys[0], "restore")
	n.meddle = nil
	n.pass(2 * catchup.RemindEvery)
	n.checkNamed(1, keys)
}

func (n *network) refresh(x *node) (inStep bool) {
	done := false
	x.Refresh(func(ok bool) { done, inStep = true, ok })
	n.until("a refresh", func() bool { return done })
	return inStep
}

func TestAPartyThatWasJustCutOffIsNotInStepForABackup(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	keys := n.create("a")
	n.pass(time.Second)
	for cell := range ident.Cell(3) {
		x := n.cell(cell)[0]
		n.meddle = func(p *packet) bool { return p.to != x && p.from != x }
		if cell > 0 {
			keys = append(keys, n.create(fmt.Sprint("during cut ", cell))...)
		}
		if !x.InStep() || n.refresh(x) {
			t.Errorf("%v has noticed the cut, or is in step all the same", x.peer)
		}
		if n.meddle = nil; !n.refresh(x) {
			t.Errorf("%v is not in step after the cut", x.peer)
		}
		n.checkHeld(x, keys)
	}
}

func TestAHandoverWaitsForEveryNewPartysMark(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	lost := n.restartOn(n.partiesOf(next)[0], memdisk.New(nil)) // before they have met
	x := n.startCourier(next.Manifest)
	if n.pass(time.Minute); x.courier.Progress().Ended || !strings.Contains(x.courier.Progress().Trouble, "first-start") {
		t.Fatalf("the handover gives %+v", x.courier.Progress())
	}
	n.restartOn(lost, newDisk())
	n.awaitEnd(x)
	n.retire(next)
	n.checkNamed(next.Manifest.Cells[0].Number, keys)
}
