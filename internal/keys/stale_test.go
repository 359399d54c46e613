package keys

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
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

// rollBackTwo makes a key, and then puts two of three parties back to before it while the third is away.
func rollBackTwo(t *testing.T) (n *network, old, late service.KeyInfo, keeper *node) {
	n = newNetwork(t, 2, 3, 1)
	old = n.create("old")[0]
	n.pass(time.Second)
	disks := []*memdisk.Disk{n.party(1).disk.Snapshot(), n.party(2).disk.Snapshot()}
	late, keeper = n.create("late")[0], n.party(3)
	n.beat()
	n.killAll(n.parties())
	n.startParty(0, 1, disks[0])
	n.startParty(0, 2, disks[1])
	n.beat()
	return n, old, late, keeper
}

// beat lets a second pass, and tells the desks what the parties' heartbeats would.
func (n *network) beat() {
	n.pass(time.Second)
	for _, x := range n.nodes {
		for _, p := range n.parties() {
			if x.desk != nil {
				x.desk.NoteRuns(p.peer, p.RecordedRuns())
			}
		}
	}
}

// denials counts the ways in which a coordinator hides a key.
func (n *network) denials(x *node, key service.KeyInfo) (count int) {
	name := service.FindKey{Group: key.Group, Label: key.Label}
	list := call(n, x.desk.List, service.ListKeys{})
	for _, hidden := range []bool{
		call(n, x.desk.Find, name).code() == service.UnknownKey,
		call(n, x.desk.FindAll, service.FindKeys{Names: []service.FindKey{name}}).value[0].Refusal.Code == service.UnknownKey,
		call(n, x.desk.Get, service.GetKey{ID: key.ID}).code() == service.UnknownKey,
		call(n, x.desk.Vouch, service.VouchKeys{Keys: []service.KeyInfo{key}}).code() == service.UnknownKey,
		list.refusal == nil && !slices.Contains(list.value.Keys, key),
	} {
		if hidden {
			count++
		}
	}
	return count
}

func TestACoordinatorThatSawARollbackHidesNoKey(t *testing.T) {
	n, old, late, keeper := rollBackTwo(t)
	x := n.coordinator(2) // which took no part in making it
	if denials := n.denials(x, late); denials > 0 {
		t.Errorf("it hides the key in %d ways", denials)
	}
	if o := call(n, x.desk.Find, service.FindKey{Group: "g", Label: "old"}); o.value != old {
		t.Errorf("an older key gives %v", o.refusal)
	}
	n.revive([]*node{keeper})
	n.beat()
	if o := call(n, x.desk.List, service.ListKeys{}); !slices.Contains(o.value.Keys, late) {
		t.Errorf("with every party back, listing gives %v, %v", o.value, o.refusal)
	}
}

func TestACoordinatorStopsWaitingForAKeyThatEveryPartyHasLost(t *testing.T) {
	n, _, late, _ := rollBackTwo(t)
	n.startParty(0, 3, memdisk.New(nil))
	n.beat()
	n.kill(n.party(3))
	if denials := n.denials(n.coordinator(1), late); denials != 5 {
		t.Errorf("only %d of its answers are final", denials)
	}
}

func TestACoordinatorThatStartsAfterARollbackHidesNoKey(t *testing.T) {
	n, _, late, _ := rollBackTwo(t)
	x := n.restart(n.coordinator(1))
	var fault error
	if n.beat(); n.denials(x, late) > 0 {
		fault = errors.New("it hides a key that the absent party has")
	}
	known.Bug(t, "rolled-back-quorum-calls-key-unknown", fault)
}

func TestAnUnknownKeyNeedsOnlyTPartiesOfEachCell(t *testing.T) {
	n := newNetwork(t, 4, 7, 1)
	n.addCell(1)
	n.create("a")
	n.killAll(slices.Concat(n.cell(0)[4:], n.cell(1)[:1]))
	n.pass(time.Second)
	var fault error
	if o := call(n, n.coordinator(1).desk.Get, service.GetKey{}); o.code() != service.UnknownKey {
		fault = o.refusal
	}
	known.Bug(t, "unknown-key-needs-same-twins", fault)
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
