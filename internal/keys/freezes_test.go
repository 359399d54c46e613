package keys

import (
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

func TestAHandoverEndsOnlyOnceTheFreezesAreCarried(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("a")
	carried := false
	for _, x := range n.parties() {
		x.succession.FreezesCarried = func(ident.Cluster) bool { return carried }
	}
	courier := n.startCourier(n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3)).Manifest)
	n.pass(5 * time.Second)
	if progress := courier.courier.Progress(); progress.Ended || !strings.Contains(progress.Trouble, "freeze") {
		t.Fatalf("the handover came to %+v", progress)
	}
	carried = true
	n.awaitEnd(courier)
}

func TestNoKeyIsDealtAheadOfTheFreezes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("a")
	for _, x := range n.parties() {
		x.succession.FreezesCarried = func(ident.Cluster) bool { return false }
	}
	courier := n.startCourier(n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3)).Manifest)
	n.pass(5 * time.Second)
	if progress := courier.courier.Progress(); progress.Handed > 0 || !strings.Contains(progress.Trouble, "freeze") {
		t.Fatalf("the handover came to %+v", progress)
	}
}

func TestNoEstateIsSignedWithoutAFreezeThatCameAfterTheKeys(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("a")
	old := n.parties()
	courier := n.startCourier(n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3)).Manifest)
	for _, x := range old {
		x.succession.FreezesCarried = func(ident.Cluster) bool { return courier.courier.Progress().Handed == 0 }
	}
	n.pass(5 * time.Second)
	if progress := courier.courier.Progress(); !strings.Contains(progress.Trouble, "the old parties are checking") {
		t.Fatalf("the handover came to %+v", progress)
	}
}

func TestARepeatedHandoverWaitsForRegainedFreezes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("a")
	carried := true
	for _, x := range n.parties() {
		x.succession.FreezesCarried = func(ident.Cluster) bool { return carried }
	}
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3)).Manifest
	n.awaitEnd(n.startCourier(next))
	carried = false
	courier := n.startCourier(next)
	n.pass(5 * time.Second)
	if progress := courier.courier.Progress(); progress.Ended || !strings.Contains(progress.Trouble, "freeze") {
		t.Fatalf("the handover came to %+v", progress)
	}
	carried = true
	n.awaitEnd(courier)
}
