package keys

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

func (n *network) cell(number ident.Cell) []*node {
	return slices.DeleteFunc(n.parties(), func(x *node) bool { return x.peer.Cell != number })
}

// dropFirstCell revises the manifest. The first cell does not hear of that.
func (n *network) dropFirstCell() {
	if err := n.SetCells(slices.Clone(n.Manifest.Cells[1:])...); err != nil {
		n.t.Fatal(err)
	}
	for _, x := range n.cell(1) {
		x.SetManifest(n.Manifest)
	}
	n.pass(0)
}

func TestADeadFirstCellStopsCreationUntilItIsRemoved(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	keys := n.create("a")
	for _, x := range n.cell(0) {
		n.kill(x)
	}
	o := n.tryCreate("b")
	if o.code() != service.Retry || !strings.Contains(o.refusal.Message, "cell 0") || !strings.Contains(o.refusal.Message, "manifest") {
		t.Errorf("with the first cell dead: %v", o.refusal)
	}
	n.dropFirstCell()
	o = call(n, n.startDesk(1, 1).create, wanting("a", "b"))
	if o.refusal != nil || o.value[0] != keys[0] {
		t.Fatalf("the next cell gave %v, %v; the first had confirmed %v", o.value, o.refusal, keys)
	}
	n.pass(0)
	n.checkSettled(o.value)
}

func TestAKeyIsConfirmedOnlyOnceTheNextCellHasIt(t *testing.T) {
	n := newNetwork(t, 4, 7, 1)
	n.addCell(1)
	for copies := range ident.Party(5) {
		n.meddle = func(p *packet) bool {
			return p.m.Type() != wire.TypeFetched || p.to.peer.Cell == 0 || p.to.peer.Party <= copies
		}
		o := n.tryCreate("a")
		if (o.refusal == nil) != (copies == 4) || o.refusal != nil && !strings.Contains(o.refusal.Message, "cell 1") {
			t.Errorf("with %d copies in the next cell: %v", copies, o.refusal)
		}
	}
}

func TestAFirstCellWithoutTheSecondMakesNoKey(t *testing.T) {
	for name, part := range map[string]func(*network){
		"it was removed": (*network).dropFirstCell,
		"the second cell is dead": func(n *network) {
			for _, x := range n.cell(1) {
				n.kill(x)
			}
		},
	} {
		n := newNetwork(t, 2, 3, 1)
		n.addCell(1)
		n.create("a")
		part(n)
		began := n.now
		if o := n.tryCreate("b"); o.code() != service.Retry || n.party(1).Count() != 1 || n.now-began > time.Second {
			t.Errorf("%s: after %v it gave %v, %v, and holds %d keys", name, n.now-began, o.value, o.refusal, n.party(1).Count())
		}
	}
}

func TestARolledBackFirstCellWaitsForTheNext(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.create("a")
	var restore []func()
	for _, x := range n.cell(0) {
		old := x.disk.Snapshot()
		restore = append(restore, func() { n.restartOn(x, old) })
	}
	keys := n.create("b")
	n.meddle = func(p *packet) bool { return p.from.peer.Cell == p.to.peer.Cell }
	for _, x := range n.cell(0) {
		n.kill(x)
	}
	for _, f := range restore {
		f()
	}
	n.pass(2 * catchup.FetchTimeout)
	if o := n.tryCreate("b"); o.code() != service.Retry {
		t.Errorf("label b had key %v, and now gives %v", keys, o.value)
	}
	n.meddle = nil
	if n.pass(time.Second); !slices.Equal(n.create("b"), keys) {
		t.Error("label b has another key")
	}
}

func TestLaterCellsRecallOnlyWhatTheSecondHolds(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	keys := n.create("confirmed")
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched || p.to.peer.Cell != 1 }
	if o := n.tryCreate("uncopied"); o.code() != service.Retry || n.cell(2)[0].Count() != 2 {
		t.Fatalf("with a second cell that copies nothing: %v", o)
	}
	recalls := func(cell ident.Cell, label string) []service.KeyInfo {
		return call(n, n.startDesk(cell, 3).recall, wanting(label)).value
	}
	for cell := range ident.Cell(3) {
		if got := recalls(cell, "confirmed"); !slices.Equal(got, keys) {
			t.Errorf("cell %d recalls %v, want %v", cell, got, keys)
		}
		if got := recalls(cell, "uncopied"); got != nil {
			t.Errorf("cell %d confirms a key that the second cell lacks", cell)
		}
	}
	if err := n.SetCells(n.Manifest.Cells[1]); err != nil {
		t.Fatal(err)
	}
	for _, x := range n.parties() {
		x.SetManifest(n.Manifest)
	}
	if recalls(0, "uncopied") != nil {
		t.Error("a removed cell confirms a key that the second cell lacks")
	}
}
