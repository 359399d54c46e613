package keys

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

func (n *network) amend(e *fixture.Cluster, edit func(*policy.Rules), parties ...ident.Party) {
	for _, p := range parties {
		if err := e.Amend(p, edit); err != nil {
			n.t.Fatal(err)
		}
	}
}

func TestAHandoverDoesNotEndWhileTheSuccessorLacksARevocation(t *testing.T) {
	t.Parallel()
	for _, vetted := range []bool{false, true} { // whether the revocation comes after the new policies have passed
		n := newNetwork(t, 2, 3, 1)
		n.relayed = true
		keys := n.create("a")
		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3))
		if vetted {
			n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeClose }
			x := n.startCourier(next.Manifest)
			n.pass(2 * time.Second)
			n.kill(x)
			n.meddle = nil
		}
		disable := func(r *policy.Rules) { r.Disabled = []ident.Key{keys[0].ID} }
		n.amend(n.Cluster, disable, 1, 2)
		n.amend(next, disable, 1, 2)
		x := n.startCourier(next.Manifest)
		n.pass(time.Minute)
		if p := x.courier.Progress(); p.Ended || !strings.Contains(p.Trouble, "new party 3 would undo a revocation") ||
			slices.ContainsFunc(n.partiesOf(next), func(x *node) bool { return x.Usable() }) {
			t.Fatalf("the successor may sign with a key that was disabled: %+v", p)
		}
		n.amend(next, disable, 3)
		n.awaitEnd(x)
		n.kill(x)

		// Afterwards the successor's policies are its own affair.
		n.amend(next, func(r *policy.Rules) { r.Disabled = nil }, 1, 2, 3)
		n.handOver(next)
	}
}
