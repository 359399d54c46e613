package keys

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// The second cell is never shown the successor here, and has only its twins' word.
func TestAnEpochWithASuccessorCallsNoKeyUnknown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.pass(5 * time.Second)
	key, desks := n.create("a")[0], []*node{n.coordinator(1), n.startDesk(1, 2)}
	old := n.parties()
	answers := func(absent, listed service.Code, other ident.Key) {
		t.Helper()
		for _, x := range desks {
			if o := call(n, x.desk.Get, service.GetKey{ID: other}); o.code() != absent {
				t.Errorf("cell %d: getting another key gave %v", x.peer.Cell, o.refusal)
			}
			if o := call(n, x.desk.Find, service.FindKey{Group: "g", Label: "b"}); o.code() != absent {
				t.Errorf("cell %d: finding another label gave %v", x.peer.Cell, o.refusal)
			}
			if o := call(n, x.desk.List, service.ListKeys{}); o.code() != listed {
				t.Errorf("cell %d: a listing gave %v, %v", x.peer.Cell, o.value, o.refusal)
			}
			if o := call(n, x.desk.Find, service.FindKey{Group: "g", Label: "a"}); o.value != key {
				t.Errorf("cell %d: finding a key that it has gave %v", x.peer.Cell, o.refusal)
			}
		}
		for _, x := range old {
			x.Unknown(other)
			if n.pass(time.Second); x.Unknown(other) != (absent == service.UnknownKey) {
				t.Errorf("%v misjudges a request to sign with another key", x.peer)
			}
		}
	}
	answers(service.UnknownKey, "", ident.Key{1})
	n.handOver(n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3)))
	answers(service.Retry, service.Retry, ident.Key{2})
}

func TestTheSecondCellShowsNoKeyThatWasCertifiedLate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.pass(5 * time.Second)
	stalled, second := n.newPuppet(), n.startDesk(1, 2).desk
	stalled.all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore)
	n.handOver(n.succeed(n.Cluster, 2, 3, partySet(1, 2)))
	stalled.all(wire.TypeCertify)
	n.pass(5 * time.Second)
	if slices.ContainsFunc(n.partiesOf(n.Cluster), func(x *node) bool { return x.Count() != 1 }) {
		t.Fatal("the key did not reach both cells")
	}
	if o := call(n, second.Find, service.FindKey{Group: "g", Label: "a"}); o.code() != service.Retry {
		t.Errorf("finding it gave %v, %v", o.value, o.refusal)
	}
}

func TestNothingIsHandedToASuccessorThatUndoesARemoval(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3))
	waitsFor := func(want string) {
		t.Helper()
		x := n.startCourier(next.Manifest)
		if n.pass(3 * time.Second); !strings.Contains(x.courier.Progress().Trouble, want) || n.partiesOf(next)[0].Count() > 0 {
			t.Fatalf("want %q, and the handover came to %+v", want, x.courier.Progress())
		}
		n.kill(x)
	}
	install := func(parties []*node, m *manifest.Manifest, err error) {
		for _, x := range parties {
			x.SetManifest(must(m, err))
		}
	}
	err := n.Revise(func(c *manifest.Contents) { c.Coordinators = c.Coordinators[:1] })
	install(n.partiesOf(n.Cluster), n.Manifest, err)
	waitsFor("coordinator 2, which epoch 1 has removed")
	keys = append(keys, n.create("b")...)

	err = next.Revise(func(c *manifest.Contents) { c.Predecessor, c.Coordinators = n.Manifest, n.Manifest.Coordinators })
	waitsFor("install revision")
	install(n.partiesOf(next), next.Manifest, err)
	n.handOver(next)
	n.checkInherited(next, keys)
}

// checkWaits demands that a handover does not end, and says why.
func (n *network) checkWaits(next *fixture.Cluster, why string) {
	n.t.Helper()
	x := n.startCourier(next.Manifest)
	n.pass(10 * time.Second)
	if progress := x.courier.Progress(); progress.Ended || !strings.Contains(progress.Trouble, why) {
		n.t.Fatalf("the handover comes to %+v", progress)
	}
	n.kill(x)
}

func TestAHandoverWaitsForThePartyThatAloneHasAKey(t *testing.T) {
	t.Parallel()
	for _, gone := range []bool{false, true} {
		n, old, late, keeper := rollBackTwo(t)
		n.informFalsely()
		next, keys := n.succeed(n.Cluster, 2, 3, partySet(1, 2)), []service.KeyInfo{old}
		if n.checkWaits(next, "parties {3}"); gone {
			n.ofOld.Gone = partySet(3)
		} else {
			n.revive([]*node{keeper})
			keys = append(keys, late)
		}
		n.handOver(next)
		n.checkInherited(next, keys)
	}
}

func TestAHandoverWaitsForAKeyThatEveryOldPartyHasLost(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	lost, latest := n.makeAndLose("a")
	base := n.create("base")
	n.tellCourierOfRuns(2)
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.checkWaits(next, "restore the latest backup")
	n.restoreOn(n.party(1), latest, n.party(1).disk)
	n.handOver(next)
	n.checkInherited(next, append(base, lost...))
}

func TestAHandoverWaitsForFreezesOnBothSides(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	old, heir := n.party(1), n.partiesOf(next)[2]
	old.freezesUnheard = partySet(3)
	n.checkWaits(next, "parties {3}")
	old.freezesUnheard, heir.gaps = 0, status.Unwritten(status.Freezes, nil)
	n.checkWaits(next, "freezes that are not yet on its disk")
	heir.gaps = nil
	n.handOver(next)
	n.checkInherited(next, keys)
}
