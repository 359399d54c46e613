package freezes

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

func (c *cell) twinsOf(n *node) (twins []ident.Peer) {
	for _, other := range c.nodes {
		if other != n && other.cfg.Self.Party == n.cfg.Self.Party {
			twins = append(twins, other.cfg.Self)
		}
	}
	return twins
}

// revise lists some cells beside cell 0.
func (c *cell) revise(others ...ident.Cell) {
	var err error
	c.revision, err = cmp.Or(c.revision, c.Manifest).Revise(func(m *manifest.Contents) {
		m.Cells = m.Cells[:1]
		for _, number := range others {
			added := manifest.Cell{Number: number}
			for p := range m.Parties {
				added.Addresses = append(added.Addresses, fmt.Sprintf("cell%d.example:%d", number, 1+p))
			}
			m.Cells = append(m.Cells, added)
		}
	})
	if err != nil {
		c.t.Fatal(err)
	}
}

// startFour starts four parties of a cell, on the disks of those given, if any.
func (c *cell) startFour(number ident.Cell, before ...*node) (four []*node) {
	for p := range ident.Party(4) {
		if len(before) == 0 {
			four = append(four, c.start(number, p+1, nil))
		} else {
			four = append(four, c.start(number, p+1, before[p].disk))
		}
	}
	return four
}

func TestACellThatWasUnlistedWaitsForOneThatStayed(t *testing.T) {
	for _, cells := range [][]ident.Cell{{1}, {1, 2}} { // the second cell, and a third
		c := newCell(t)
		stayed, number := c.nodes, cells[len(cells)-1]
		c.revise(cells...)
		c.nodes = c.startFour(number)
		for range 3 {
			if c.gossip(); !c.nodes[0].CaughtUp() {
				t.Fatalf("cell %d waits although it has seen every revision list it", number)
			}
			c.revise(cells...)
		}
		away := c.nodes
		c.nodes = stayed
		c.revise(cells[:len(cells)-1]...)
		c.make(c.freezing(1))
		c.revise(cells...)
		for range 2 {
			away = c.startFour(number, away...)
			c.nodes = away
			if c.gossip(); away[0].CaughtUp() {
				t.Fatalf("cell %d signs with a key that was frozen in its absence", number)
			}
		}
		c.nodes = append(c.nodes, stayed...)
		c.gossip()
		if c.gossip(); !away[0].CaughtUp() || !away[0].stops(1) {
			t.Fatalf("cell %d has not caught up: %v", number, away[0].Hindrance())
		}
		c.nodes = c.startFour(number, away...)
		if c.gossip(); !c.nodes[0].CaughtUp() {
			t.Errorf("cell %d waits again after a restart", number)
		}
	}
}

func TestPartiesOnEmptyDisksDoNotVouchForTheirCell(t *testing.T) {
	c := newCell(t)
	c.revise(1)
	c.nodes = []*node{c.start(1, 7, nil)}
	c.gossip()
	c.revise()
	c.revise(1)
	c.nodes = append(c.nodes, c.startFour(1)...)
	for range 3 {
		if c.gossip(); !c.nodes[0].PassedOver() {
			t.Fatal("the party on an old disk passes for up to date")
		}
	}
}

func TestARemovedCellHasEachFreezeOrSignsNothing(t *testing.T) {
	c := newCell(t)
	c.revise(1)
	listed := c.nodes
	c.nodes = append(c.nodes, c.startFour(1)...)
	n := c.nodes[len(listed)]
	c.gossip()
	c.revise()
	c.make(c.freezing(1))
	if !n.CaughtUp() || !n.stops(1) {
		t.Fatal("a removed cell must go on signing, and have the freeze once that is acknowledged")
	}
	n.disk.FailSyncs(errors.New("broken"))
	r := c.certify(c.freezing(2))
	c.expect(c.store(listed[0], r), wire.FreezeLater, "removed cell 1")
	n.disk.FailSyncs(nil)

	all := c.nodes
	c.nodes = listed
	for _, twin := range listed {
		n.LinkDown(twin.cfg.Self)
	}
	if c.expect(c.store(listed[0], r), wire.FreezeDone, ""); n.CaughtUp() {
		t.Error("it signs while it is cut off")
	}
	c.nodes = all
	if c.gossip(); !n.CaughtUp() || !n.stops(2) {
		t.Error("it has not caught up")
	}
}

func TestANewCellDoesNotVouchForOneThatMissedAFreeze(t *testing.T) {
	for name, listed := range map[string][]ident.Cell{"removed": {2}, "listed again": {1, 2}} {
		c := newCell(t)
		stayed := c.nodes
		c.revise(1)
		c.nodes = c.startFour(1)
		c.gossip()
		away := c.nodes
		c.nodes = stayed
		c.revise()
		c.make(c.freezing(1))
		c.revise(listed...)
		away, c.nodes = c.startFour(1, away...), c.startFour(2)
		for _, n := range c.nodes {
			n.unfilled = true
		}
		c.nodes = append(c.nodes, away...)
		c.gossip()
		if c.gossip(); away[0].CaughtUp() || !away[0].PassedOver() {
			t.Errorf("a cell that was %s signs, or hands on keys, without the freeze", name)
		}
		c.nodes = append(c.nodes, stayed...)
		c.gossip()
		if c.gossip(); !away[0].CaughtUp() || !away[0].stops(1) {
			t.Errorf("a cell that was %s has not caught up: %v", name, away[0].Hindrance())
		}
	}
}

func TestTheOnlyCellDoesNotVouchFromEmptyDisks(t *testing.T) {
	c := newCell(t)
	stayed := c.nodes
	c.revise(1)
	c.revise()
	c.nodes = append(c.startFour(1), stayed...)
	for _, empty := range []bool{true, false} {
		for _, n := range stayed {
			n.unfilled = empty
		}
		c.gossip()
		if c.gossip(); c.nodes[0].CaughtUp() == empty {
			t.Errorf("with the listed cell empty: %t, the removed one signs: %[1]t", empty)
		}
	}
}

func TestFourPartiesThatSkippedRevisionsNeedNoOtherCell(t *testing.T) {
	for _, last := range [][]ident.Cell{{1, 2}, {2}} { // cell 2 stays third, or becomes second
		c := newCell(t)
		c.revise(1, 2)
		c.nodes = c.startFour(2)
		c.gossip()
		c.revise(1, 2)
		c.revise(last...)
		c.nodes = c.startFour(2, c.nodes...)
		if c.gossip(); !c.nodes[0].CaughtUp() {
			t.Errorf("with cells 0 and %v: %v", last, c.nodes[0].Hindrance())
		}
	}
}

func (c *cell) removeFirst() {
	var err error
	if c.revision, err = c.revision.Revise(func(m *manifest.Contents) { m.Cells = m.Cells[1:] }); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cell) startEmpty(number ident.Cell) []*node {
	four := c.startFour(number)
	for _, n := range four {
		n.unfilled = true
	}
	c.nodes = append(c.nodes, four...)
	return four
}

func TestALoneAddedCellDoesNotVouchOnceItHasLostItsDisks(t *testing.T) {
	for _, filledBy := range []string{"the removed cell", "nobody"} {
		c := newCell(t)
		removed := c.nodes
		c.revise(1)
		added := c.startFour(1)
		for _, n := range removed {
			if filledBy == "the removed cell" {
				n.twinWholeAt = c.revision.Revision
			}
		}
		c.nodes = append(c.nodes, added...)
		c.gossip()
		lastListed := removed[0].listed
		c.removeFirst()
		c.nodes = added
		if c.gossip(); filledBy != "nobody" {
			c.make(c.freezing(1))
		}

		removed = c.startFour(0, removed...)
		for _, n := range removed {
			n.listed = lastListed // as its stored manifests would show
		}
		c.nodes = removed
		if c.gossip(); removed[0].CaughtUp() {
			t.Fatal("the removed cell signs on nobody's word")
		}
		c.startEmpty(1)
		c.gossip()
		if c.gossip(); removed[0].CaughtUp() != (filledBy == "nobody") {
			t.Errorf("beside an empty cell that %s had filled, the removed one signs: %t", filledBy, removed[0].CaughtUp())
		}
	}
}

func TestAnEmptyTwinDoesNotInformACellThatHasYetToHearOfItsRemoval(t *testing.T) {
	c := newCell(t)
	c.revise(1)
	c.nodes = c.startFour(1)
	c.gossip()
	for _, n := range c.startEmpty(0) {
		n.listing.Has.Manifests = []ident.Edition{{Version: c.revision.Revision + 1}}
	}
	c.gossip()
	c.revise()
	if c.gossip(); c.nodes[0].CaughtUp() {
		t.Error("it signs on the word of an empty disk")
	}
}

func TestATwinThatIsCutOffFromItsCellDoesNotVouch(t *testing.T) {
	c := newCell(t)
	listed := c.nodes
	c.revise(1)
	c.revise()
	for _, peer := range listed {
		listed[0].LinkDown(peer.cfg.Self)
	}
	c.nodes = append(c.startFour(1), listed[0])
	c.gossip()
	if c.gossip(); c.nodes[0].CaughtUp() {
		t.Error("the removed party signs on its word")
	}
	c.nodes = append(c.nodes, listed[1:4]...)
	c.gossip()
	if c.gossip(); !c.nodes[0].CaughtUp() {
		t.Error(c.nodes[0].Hindrance())
	}
}

func TestEmptyPeersDoNotVouchOnTheWordOfEmptyTwins(t *testing.T) {
	c := newCell(t)
	c.revise(1)
	c.nodes = []*node{c.start(1, 7, nil)}
	c.gossip()
	c.revise()
	c.revise(1)
	c.startEmpty(0)
	c.startEmpty(1)
	for _, empty := range []bool{true, false} {
		for _, n := range c.nodes[1:] {
			n.unfilled = empty
		}
		c.gossip()
		if c.gossip(); c.nodes[0].PassedOver() != empty {
			t.Errorf("with the others empty: %t, the party on an old disk signs: %[1]t", empty)
		}
	}
}

func TestAnEmptyTwinVouchesForAPartyThatWasRestoredInANewCell(t *testing.T) {
	c := newCell(t)
	c.revise(1)
	d := memdisk.New(time.Now)
	if err := AwaitTwin(d, seal.NewBox(c.Parties[0].Sealing(), 1, 1)); err != nil {
		t.Fatal(err)
	}
	c.nodes = nil
	c.startEmpty(1)
	c.nodes[0] = c.start(1, 1, d)
	if c.gossip(); !c.nodes[0].PassedOver() {
		t.Fatal("it waits for no other cell")
	}
	c.startEmpty(0)
	c.gossip()
	if c.gossip(); !c.nodes[0].CaughtUp() {
		t.Error(c.nodes[0].Hindrance())
	}
}
