package freezes

import (
	"cmp"
	"errors"
	"fmt"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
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

func TestALoneAddedCellDoesNotVouchOnceItHasLostItsDisks(t *testing.T) {
	c := newCell(t)
	removed := c.nodes
	c.revise(1)
	added := c.startFour(1)
	c.nodes = append(c.nodes, added...)
	c.gossip()
	var err error
	if c.revision, err = c.revision.Revise(func(m *manifest.Contents) { m.Cells = m.Cells[1:] }); err != nil {
		t.Fatal(err)
	}
	c.nodes = added
	c.gossip()
	c.make(c.freezing(1))

	removed = c.startFour(0, removed...)
	c.nodes = removed
	if c.gossip(); removed[0].CaughtUp() {
		t.Fatal("the removed cell signs on nobody's word")
	}
	for _, n := range c.startFour(1) {
		n.unfilled = true
		c.nodes = append(c.nodes, n)
	}
	c.gossip()
	var fault error
	if c.gossip(); removed[0].CaughtUp() && !removed[0].stops(1) {
		fault = errors.New("the removed cell signs, and hands on its keys, without the freeze")
	}
	known.Bug(t, "emptied-added-cell-forgets-freezes", fault)
}
