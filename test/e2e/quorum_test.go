package e2e

import (
	"iter"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// foursomes yields each of the 35 sets of four parties, with the three left out.
func (c *cluster) foursomes() iter.Seq2[[]*dev.Node, []*dev.Node] {
	return func(yield func(in, out []*dev.Node) bool) {
		for set := ident.PartySet(0); set < 1<<8; set += 2 {
			if set.Len() != 4 {
				continue
			}
			var in, out []*dev.Node
			for _, n := range c.Parties {
				if set.Has(n.Peer.Party) {
					in = append(in, n)
				} else {
					out = append(out, n)
				}
			}
			c.t.Log("parties", set)
			if !yield(in, out) {
				return
			}
		}
	}
}

func TestAnyFourCarryOn(t *testing.T) {
	c := start(t, testcluster.Options{})
	for _, out := range c.foursomes() {
		c.Kill(out...)
		c.signs(c.Keys[0])
		c.Start(out...)
		c.AwaitReady(out...)
	}
}

func TestAnyFourStartCold(t *testing.T) {
	c := start(t, testcluster.Options{})
	for in := range c.foursomes() {
		c.Kill(c.Parties...)
		c.Start(in...)
		c.signs(c.Keys[1])
	}
}

// The simulator shows that the refusals are prompt.
func TestThreeRefuseAndFourSurviveARestart(t *testing.T) {
	c := start(t, testcluster.Options{})
	id := c.newID(c.api)
	c.Kill(c.Parties[3:]...)
	for _, id := range []client.RequestID{id, "", id} {
		if r := c.post(c.Coordinators[0], id, "hello"); r.Code != client.ErrRetry && r.Code != client.ErrOutcomeUnknown {
			t.Fatalf("with three parties up: %+v", r)
		}
	}
	c.Start(c.Party(7))
	c.signs(c.Keys[0])
	for _, number := range []int{1, 2, 3, 7} {
		c.Restart(c.Party(number))
		c.signs(c.Keys[0])
	}
}
