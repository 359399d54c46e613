package freezes

import (
	"testing"

	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestFreezesThatAreCertifiedAtOnceKeepWithinTheLimit(t *testing.T) {
	const limit = 4
	c := newCell(t)
	c.grant(policy.Tenancy{Own: []string{"a"}, MaxFreezes: limit})
	certified, next := 0, 0
	for path := range 3 * limit { // each asks the parties in turn, from where the last stopped
		ch, signers := c.freezing(path), 0
		for asked := 0; asked < len(c.nodes) && signers < c.Manifest.Threshold; asked, next = asked+1, next+1 {
			if c.ask(c.nodes[next%len(c.nodes)], ch).Verdict == wire.FreezeDone {
				signers++
			}
		}
		if signers == c.Manifest.Threshold {
			certified++
		}
	}
	if certified != limit {
		t.Errorf("%d are certified under a limit of %d", certified, limit)
	}
}

func TestCallsThatRaceForTheLastFreezesLeaveTheRoomForTheirRepeats(t *testing.T) {
	c := newCell(t)
	c.grant(policy.Tenancy{Own: []string{"a"}, MaxFreezes: 2})
	calls := []freeze.Change{c.freezing(1), c.freezing(2), c.freezing(3)}
	for i, near := range [][]int{{0, 1, 2, 3}, {0, 1, 4, 5}, {2, 4, 5, 6}} {
		for _, p := range near {
			c.nodes[p].Receive(coordinator, new(c.certifying(c.nodes[p], calls[i])))
		}
	}
	c.run()
	signed := 0
	for _, n := range c.nodes {
		n.host.Advance(crowdWait)
		c.run()
		for _, reply := range n.replies {
			if reply.Verdict == wire.FreezeDone {
				signed++
			}
		}
	}
	if signed == 3*c.Manifest.Threshold {
		t.Fatal("all three are certified")
	}
	c.make(calls[0])
	c.make(calls[1])
	c.expect(c.ask(c.nodes[0], calls[2]), wire.FreezeDenied, "more than 2")
}

func TestThreePeersCannotCrowdAFreezeOut(t *testing.T) {
	c := newCell(t)
	for _, liar := range c.nodes[1:4] {
		liar.Table.Reserve(new(paths("a", 1, 2, 3, 4, 5)))
	}
	c.expect(c.ask(c.nodes[0], c.freezing(6)), wire.FreezeDone, "")
}

func TestAFreezeThatOnlyPeersHaveStoredCountsToo(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1, 2, 3, 4, 5))
	c.expect(c.ask(c.nodes[6], c.freezing(6)), wire.FreezeLater, "last freezes")
}
