package keys

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
)

// removedBehindACut cuts cell 1 off from cells 0 and 2, which go on. It alone hears that it now makes keys, and makes one.
func removedBehindACut(t *testing.T) (*network, service.KeyInfo) {
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	n.create("a")
	n.pass(time.Second)
	n.meddle = func(p *packet) bool { return (p.from.peer.Cell == 1) == (p.to.peer.Cell == 1) }
	if err := n.SetCells(n.Manifest.Cells[1]); err != nil {
		t.Fatal(err)
	}
	for _, x := range n.cell(1) {
		for _, twin := range n.parties() {
			if twin.peer.Cell != 1 && n.adjacent(x, twin) {
				x.LinkDown(twin.peer)
				twin.LinkDown(x.peer)
			}
		}
		x.SetManifest(n.Manifest)
	}
	n.pass(time.Second)
	return n, call(n, n.startDesk(1, 3).create, wanting("b")).value[0]
}

func TestACellThatIsCutOffFromItsRemovalCallsNoKeyUnknown(t *testing.T) {
	n, key := removedBehindACut(t)
	for _, x := range []*node{n.coordinator(1), n.startDesk(2, 4)} {
		find, get := call(n, x.desk.Find, service.FindKey{Group: "g", Label: "b"}), call(n, x.desk.Get, service.GetKey{ID: key.ID})
		if find.code() != service.Retry || get.code() != service.Retry {
			t.Errorf("cell %d says %v and %v", x.peer.Cell, find.refusal, get.refusal)
		}
		party := n.cell(x.peer.Cell)[0]
		party.Unknown(key.ID)
		if n.pass(time.Second); party.Unknown(key.ID) {
			t.Errorf("%v would refuse to sign with it as unknown", party.peer)
		}
	}
}

func TestACellThatIsCutOffFromItsRemovalListsEveryKey(t *testing.T) {
	n, key := removedBehindACut(t)
	var fault error
	if o := call(n, n.coordinator(1).desk.List, service.ListKeys{}); o.refusal == nil && !slices.Contains(o.value.Keys, key) {
		fault = errors.New("its listing leaves out a key that the other cell has made")
	}
	known.Bug(t, "cut-off-cell-lists-too-few", fault)
}

func TestALiarCannotGiveALabelToAVoidKey(t *testing.T) {
	for seed := range uint64(10) {
		n, keys := withLaterVoidKey(newNetwork(t, 3, 5, seed))
		n.meddle = func(p *packet) bool {
			if m, ok := p.m.(*wire.Catalog); ok && m.State != nil && p.from.peer.Party == 5 {
				m.State.Unconfirmed = nil
				if s := p.from.Find(keys[0].ID); s != nil { // it swaps the two keys' standings
					m.State.Unconfirmed = []wire.UnconfirmedRun{{Position: p.from.store.RunOf(s).Position, OnDisk: true}}
				}
			}
			return true
		}
		check := func(settled bool) {
			n.pass(10 * time.Second)
			for _, x := range n.cell(0) {
				s := x.store.Named("g", "a")
				confirmed := s != nil && x.store.RunOf(s).Standing() == store.Confirmed
				if x.peer.Party != 5 && (confirmed && s.Key() != keys[0].ID || settled && !confirmed) {
					t.Fatalf("seed %d: at %v the label has lost its key", seed, x.peer)
				}
			}
		}
		of := func(p ident.Party) []*node {
			return slices.DeleteFunc(n.parties(), func(x *node) bool { return x.peer.Party != p })
		}
		n.restart(n.party(5))
		check(true)
		if o := call(n, n.coordinator(1).desk.List, service.ListKeys{}); !slices.Equal(o.value.Keys, keys) {
			t.Fatalf("seed %d: listing gives %v, %v", seed, o.value, o.refusal)
		}

		// An operator loses every disk while another is away, so too few can tell it which key is the right one.
		away := of(2)
		n.killAll(away)
		n.wipeAll(of(1))
		check(false)
		n.revive(away)
		check(true)
	}
}
