package freezes

import (
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func (c *cell) succeed(old *fixture.Cluster) *fixture.Cluster {
	c.starts++
	next, err := old.Succeed(rand.NewChaCha8([32]byte{c.starts}), 2, 3, old.Manifest.Cluster().Everyone())
	if err != nil {
		c.t.Fatal(err)
	}
	c.successor = next.Manifest
	return next
}

// carry has every party of a successor sign for a party's table.
func (c *cell) carry(n *node, next *fixture.Cluster) {
	sum := c.call(n, wire.FreezeCall{Step: wire.FreezeSum}).Digest
	for p := range next.Manifest.Cluster().Everyone().All() {
		c.call(n, wire.FreezeCall{Step: wire.FreezeCarried, Party: p, Digest: sum, Signature: freeze.Holds.Sign(next.Parties[p-1].Identity(), sum)})
	}
}

func TestASuccessorsOwnFreezeHoldsUpNoHandover(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	n, next := c.nodes[0], c.succeed(c.Cluster)
	c.carry(n, next)
	r := &freeze.Record{Change: c.freezing(2), Epoch: next.Manifest.Cluster().ID}
	for i, party := range next.Parties {
		r.Certificate[i] = freeze.Certified.Sign(party.Identity(), r.ID())
	}
	if c.expect(c.store(n, r), wire.FreezeDone, ""); !n.Carried(next.Manifest.Cluster()) {
		t.Error("the freezes no longer count as carried")
	}
}

func TestAFreezeDuringAHandoverIsDoneOnTheSuccessorsWordAndHoldsNothingUp(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	n, next := c.nodes[0], c.succeed(c.Cluster)
	c.carry(n, next)
	r := c.certify(c.freezing(2))
	store := wire.FreezeCall{Step: wire.FreezeStore, Records: [][]byte{codec.Append(nil, r.Fields)}}
	for _, party := range next.Parties[:2] {
		if c.expect(c.call(n, store), wire.FreezeLater, "successor"); !n.stops(2) {
			t.Fatal("the key signs meanwhile")
		}
		store.Taken = append(store.Taken, freeze.Synced.Sign(party.Identity(), r.ID()))
	}
	c.expect(c.call(n, store), wire.FreezeDone, "")
	if c.call(n, wire.FreezeCall{Step: wire.FreezeSum}); !n.Carried(next.Manifest.Cluster()) {
		t.Error("the freezes no longer count as carried")
	}
}

func TestFreezesAreCarriedToASuccessorThatHasItsOwn(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	n, next := c.nodes[0], c.succeed(c.Cluster)
	c.succeed(next)
	if c.carry(n, next); !n.Carried(next.Manifest.Cluster()) {
		t.Error("the freezes never count as carried")
	}
}
