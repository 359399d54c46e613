package keys

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// listIn asks a new coordinator of a cell for a listing.
func (n *network) listIn(cell ident.Cell) ([]service.KeyInfo, error) {
	desk := n.startDesk(cell, 4)
	defer n.kill(desk)
	o, paired := call(n, desk.desk.List, service.ListKeys{}), call(n, n.listAsOneOfTwo(desk), service.ListKeys{})
	if o.code() != paired.code() || !slices.Equal(o.value.Keys, paired.value.Keys) {
		n.t.Errorf("alone, cell %d lists %v, %v; as one of two, %v, %v", cell, o.value, o.refusal, paired.value, paired.refusal)
	}
	if o.refusal != nil {
		return nil, fmt.Errorf("listing gives %w", o.refusal)
	}
	return o.value.Keys, nil
}

// The first cell returns a key, and loses its disks before the second hears that it is confirmed. Six parties start again after a revision.
func TestARebuiltFirstCellLeavesNoReturnedKeyOutOfAListing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.addCell(1)
	n.pass(time.Second)
	n.meddle = func(p *packet) bool {
		m, ok := p.m.(*wire.Catalog)
		return !ok || p.from.peer.Cell == p.to.peer.Cell || p.from.peer.Cell == 1 || m.State == nil || len(m.State.Unconfirmed) > 0
	}
	keys := n.create("a")
	n.killAll(n.cell(0))
	n.meddle = func(p *packet) bool { // the second cell backs nothing yet, so the key stays unconfirmed
		if m, ok := p.m.(*wire.Catalog); ok && m.State != nil && p.from.peer.Cell == 1 {
			for i := range m.State.Unconfirmed {
				m.State.Unconfirmed[i].OnDisk = false
			}
		}
		return true
	}
	n.settle(0, 1)
	for p := ident.Party(1); p <= 6; p++ {
		n.startParty(0, p, memdisk.New(nil))
	}
	n.pass(5 * time.Second)
	for _, when := range []string{"at first", "after restarts"} {
		if listed, err := n.listIn(0); err == nil && !slices.Equal(listed, keys) {
			t.Errorf("%s, listing gives %v, and not %v", when, listed, keys)
		}
		six := n.cell(0)
		n.killAll(six)
		n.revive(six)
	}
	n.meddle = nil
	n.startParty(0, 7, memdisk.New(nil))
	n.pass(5 * time.Second)
	n.checkNamed(0, keys)
	if slices.ContainsFunc(n.parties(), func(x *node) bool { return x.store.Marked(store.Rebuilt) }) {
		t.Error("a party keeps its mark once the key is confirmed")
	}
}

// The second cell is dead, so the stranded key cannot be confirmed. No other cell can have shown it.
func TestAKeyThatALaterCellStrandedItselfStopsNoListing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	keys := n.create("a")
	n.pass(time.Second)
	n.killAll(n.cell(0))
	n.settle(1, 2)
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
	call(n, n.startDesk(1, 3).create, wanting("b"))
	n.checkNamed(1, keys)
	third := n.cell(1)[2:]
	n.killAll(slices.Concat(n.cell(2), third))
	n.meddle = nil
	for range 3 {
		n.settle(1, 2)
		n.checkUnlisted(1, keys, "cell 2")
		two := n.cell(1)
		n.killAll(two)
		n.revive(two)
		n.checkUnlisted(1, keys, "{3}")
		n.revive(third)
		n.kill(n.cell(1)[2])
	}
	n.settle(1)
	n.checkNamed(1, append(keys, n.cell(1)[0].keyOf("b")))
}

// One cell strands a key. The next stores another for that label, and its coordinator dies. The first then comes back.
func TestALockBesideAStrandedKeyStopsNoListing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.create("base")
	n.pass(time.Second)
	revive := n.strand(0, "a")
	n.settle(1)
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeCertify }
	desk := n.startDesk(1, 3)
	begin(n, desk.create, wanting("a"))
	n.until("every party's lock", func() bool {
		return !slices.ContainsFunc(n.cell(1), func(x *node) bool { return x.store.LockOn(store.Name{Group: "g", Label: "a"}) == nil })
	})
	n.kill(desk)
	n.pass(time.Second)
	n.meddle = nil
	must(n.listIn(1))
	revive()
	n.pass(time.Minute)
	listed := must(n.listIn(1))
	if made := call(n, n.startDesk(1, 3).create, wanting("a")); made.refusal != nil || !slices.Contains(listed, made.value[0]) {
		t.Errorf("it listed %v, and creating gives %v, %v", listed, made.value, made.refusal)
	}
}

// Operators sign such revisions only offline. The parties cannot tell this from a loss of both cells' disks, with cell 2 behind.
func TestARestoreMendsTwoLowerCellsThatWereListedBeforeEitherStarted(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	keys := n.create("a")
	n.pass(time.Second)
	n.settle(1, 2)
	n.settle(2)
	n.killAll(slices.Concat(n.cell(0), n.cell(1)))
	n.checkNamed(2, keys)
	n.settle(0, 2)
	n.settle(0, 1, 2)
	n.startCell(0)
	n.startCell(1)
	n.pass(time.Minute)
	n.checkRefuses(0, service.KeyInfo{Label: "b"}, "restore")
	n.restoreOn(n.party(1), n.export(n.cell(2)[0], false), n.party(1).disk)
	n.checkNamed(0, keys)
}
