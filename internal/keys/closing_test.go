package keys

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// A coordinator stalls with a certificate in its hands, and a whole handover passes.
func TestAKeyCertifiedAfterTheEstateIsNeverConfirmed(t *testing.T) {
	for _, restart := range []bool{false, true} {
		n := newNetwork(t, 2, 3, 1)
		keys, stalled := n.create("b"), n.newPuppet()
		stalled.all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore)
		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
		n.handOver(next)
		if restart {
			for _, x := range n.partiesOf(n.Cluster) {
				n.restart(x)
			}
			n.pass(time.Second)
		}
		stalled.all(wire.TypeCertify)
		n.pass(time.Second)

		holder, desk := n.party(1), n.coordinator(1).desk
		late := service.KeyInfo(holder.store.Entry(holder.store.Named("g", "a")))
		if o := n.tryCreate("a"); o.refusal == nil {
			t.Errorf("a key that the successor lacks was confirmed: %v", o.value)
		}
		if o := call(n, desk.Find, service.FindKey{Group: "g", Label: "a"}); o.code() != service.Retry {
			t.Errorf("finding it gave %v, %v", o.value, o.refusal)
		}
		if o := call(n, desk.Vouch, service.VouchKeys{Keys: []service.KeyInfo{late}}); o.refusal == nil {
			t.Error("it was vouched for")
		}
		if listed := n.listAll(service.ListKeys{}); !slices.Equal(listed, keys) || !slices.Equal(n.create("b"), keys) {
			t.Errorf("the old epoch lists %v, and left %v", listed, keys)
		}
	}
}

// Whoever gathers a retired epoch's secrets could certify keys that it knows, under any labels.
func TestARetiredEpochHandsNothingOver(t *testing.T) {
	for _, restart := range []bool{false, true} {
		n := newNetwork(t, 2, 3, 1)
		n.create("planted")
		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
		before := next.Manifest
		if err := next.Revise(func(c *manifest.Contents) { c.Retired = true }); err != nil {
			t.Fatal(err)
		}
		if one := n.partiesOf(next)[0]; restart {
			n.restart(one)
		} else {
			one.SetManifest(next.Manifest)
		}
		courier := n.startCourier(before).courier
		n.pass(10 * time.Second)
		if p := courier.Progress(); !strings.Contains(p.Trouble, "retired") ||
			slices.ContainsFunc(n.partiesOf(next), func(x *node) bool { return x.Count() > 0 }) {
			t.Errorf("the handover came to %+v", p)
		}
	}
}
