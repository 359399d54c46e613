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
