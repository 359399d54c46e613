package keys

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

func (n *network) checkFound(via *node, keys []service.KeyInfo) {
	n.t.Helper()
	for _, key := range keys {
		if o := call(n, via.desk.Find, service.FindKey{Group: "g", Label: key.Label}); o.value != key {
			n.t.Fatalf("in cell %d, label %s gives %v, %v, and not %v", via.peer.Cell, key.Label, o.value, o.refusal, key.ID)
		}
	}
}

// listAsOneOfTwo lists keys as a router does that asks both of the two lowest cells, so that a silent twin is no reason to refuse.
func (n *network) listAsOneOfTwo(x *node) func(service.ListKeys, service.Approval, func(service.KeyPage, *service.Refusal)) {
	return func(r service.ListKeys, a service.Approval, done func(service.KeyPage, *service.Refusal)) {
		if cells := n.epochOf(x.peer.Cell).Manifest.Cells; len(cells) > 1 {
			a.Lowest = [2]ident.Cell{cells[0].Number, cells[1].Number}
		}
		x.desk.List(r, a, done)
	}
}

// checkAwaits demands that a call gets retry within a second, and is told what is missing.
func checkAwaits[R request, T any](n *network, method func(R, service.Approval, func(T, *service.Refusal)), r R, missing string) {
	n.t.Helper()
	began := n.now
	if o := call(n, method, r); o.code() != service.Retry || !strings.Contains(o.refusal.Message, missing) || n.now-began >= time.Second {
		n.t.Fatalf("without %s, %+v gives %v, %v after %v", missing, r, o.value, o.refusal, n.now-began)
	}
}

// checkUnlisted demands that a cell finds some keys, but will not say that they are all.
func (n *network) checkUnlisted(cell ident.Cell, keys []service.KeyInfo, missing string) {
	n.t.Helper()
	x := n.startDesk(cell, 4)
	defer n.kill(x)
	n.checkFound(x, keys)
	checkAwaits(n, x.desk.List, service.ListKeys{}, missing)
	checkAwaits(n, x.desk.Get, service.GetKey{}, missing)
}

// checkListedOnceAllAreUp is checkUnlisted, and then takes it that every absent party's disk is lost for good.
func (n *network) checkListedOnceAllAreUp(cell ident.Cell, keys []service.KeyInfo, missing string) {
	n.t.Helper()
	n.checkUnlisted(cell, keys, missing)
	for _, c := range n.Manifest.Cells {
		for p := range n.Manifest.Cluster().Everyone().All() {
			if n.find(func(o ident.Peer) bool { return o.Cell == c.Number && o.Party == p }) == nil {
				n.startParty(c.Number, p, memdisk.New(nil))
			}
		}
	}
	n.pass(2 * time.Second)
	n.checkNamed(cell, keys)
}

func TestARequestForAnUnknownKeyIsInDoubtUntilEveryPartyIsHeard(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	keys, all, desk := n.create("a"), n.parties(), n.coordinator(1).desk
	n.killAll(all)
	n.revive(all[:6])
	s := desk.Search(ident.Key{1})
	if n.pass(0); s.Absent || s.Doubt == nil || !s.Doubt.InDoubt || s.Doubt.Unheard != partySet(7) || n.party(1).Unknown(ident.Key{1}) {
		t.Fatalf("with party 7 unheard, the search is %+v", s)
	}
	n.checkListedOnceAllAreUp(0, keys, "{7}")

	// Its word then outlasts it, through any restarts in turn.
	n.killAll(n.partiesNumbered(5, 6, 7))
	for _, x := range n.parties() {
		n.restart(x)
		n.pass(time.Second)
	}
	n.checkNamed(0, keys)
	n.untilCertain(n.party(1), keys)
}

func TestOneOldDiskHidesNoKeyThatTheOthersHaveStored(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		n := newNetwork(t, 4, 7, 1)
		other := n.create("other")
		old := n.party(4).disk.Snapshot()
		key := n.certifiedAbove(3)
		away := n.partiesNumbered(5, 6, 7)
		n.killAll(n.partiesNumbered(4, 5, 6, 7))
		if locked := n.parties(); restart {
			n.killAll(locked)
			n.revive(locked)
		}
		n.meddle = nil
		n.startParty(0, 4, old)
		x := n.restart(n.coordinator(1))
		n.pass(2 * time.Second)

		checkAwaits(n, x.desk.Find, service.FindKey{Group: "g", Label: key.Label}, "{5,6,7}")
		checkAwaits(n, x.desk.Get, service.GetKey{ID: key.ID}, "{5,6,7}")
		checkAwaits(n, x.desk.List, service.ListKeys{}, "{5,6,7}")
		for range 2 {
			if n.pass(time.Second); slices.ContainsFunc(n.parties(), func(x *node) bool { return x.Unknown(key.ID) }) {
				t.Fatal("a party calls the key unknown")
			}
		}
		n.revive(away)
		n.checkNamed(0, []service.KeyInfo{key, other[0]})
	}
}

func TestALockHoldsUpOnlyTheQuestionsThatItBearsOn(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.create("other")
	n.storedOnly("a")
	n.kill(n.party(7))
	for _, x := range n.parties() {
		n.restart(x)
		n.pass(time.Second)
	}
	desk := n.coordinator(1).desk
	checkAwaits(n, desk.Find, service.FindKey{Group: "g", Label: "a"}, "{7}")
	checkAwaits(n, desk.List, service.ListKeys{Group: "g"}, "{7}")
	find, list := call(n, desk.Find, service.FindKey{Group: "g", Label: "b"}), call(n, desk.List, service.ListKeys{Group: "h"})
	if find.code() != service.UnknownKey || list.refusal != nil || !n.searchFails(desk, ident.Key{1}) {
		t.Errorf("another label gives %v, and another group %v, or another key is not unknown", find.refusal, list.refusal)
	}
}

func TestAnOldEpochDisownsNoKeyThatAnUnheardPartyMayHave(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("a")
	old := n.parties()
	n.handOver(n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3)))
	n.killAll(old)
	n.revive(old[:2])
	for range 2 {
		if n.pass(time.Second); n.party(1).Missing(ident.Key{1}) != wire.Unsure {
			t.Fatal("party 1 is sure without party 3")
		}
	}
	s := n.startDesk(0, 4).desk.Search(ident.Key{1})
	if n.pass(0); s.Doubt == nil || !s.Doubt.InDoubt || s.Doubt.Unheard != partySet(3) {
		t.Errorf("the search is %+v", s)
	}
	n.revive(old[2:])
	n.until("the key is disowned", func() bool { return n.party(1).Missing(ident.Key{1}) == wire.Outlived })
}

func TestARequestForANewKeyIsInDoubtInACellThatIsCutOff(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.create("a")
	first, desk := n.cell(0), n.startDesk(1, 3).desk
	n.killAll(first)
	s := desk.Search(ident.Key{1})
	if n.pass(0); s.Absent || s.Doubt == nil || !s.Doubt.InDoubt || !strings.Contains(s.Doubt.Message, "cell 0") {
		t.Fatalf("the search is %+v", s)
	}
	if n.revive(first); !n.searchFails(desk, ident.Key{1}) {
		t.Error("the doubt outlasts the cut")
	}
}
