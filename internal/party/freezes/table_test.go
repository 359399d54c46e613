package freezes

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/policy"
)

const (
	fit    = 8 // targets, in a small party's memory
	frozen = 100
)

func numbers(from, to int) (names []any) {
	for i := from; i < to; i++ {
		names = append(names, i)
	}
	return names
}

// withSmallParty has the others freeze more paths than fit in that one's memory, and thaw path 0.
func withSmallParty(t *testing.T) (*cell, *node) {
	c := newCell(t)
	c.grant(policy.Tenancy{Own: []string{"a"}, MaxFreezes: 2 * frozen})
	small := c.nodes[6]
	small.cfg.Memory = fit * freeze.TargetMemory
	for names := range slices.Chunk(numbers(0, frozen), 5) {
		c.make(c.freezing(names...))
	}
	c.make(c.thawing(0))
	c.gossip()
	return c, small
}

func (c *cell) checkObeys(n *node) {
	c.t.Helper()
	for i := range frozen + 1 {
		if n.stops(i) != (i > 0 && i < frozen) {
			c.t.Fatalf("path %d is stopped: %t", i, n.stops(i))
		}
	}
	other := c.nodes[0].Table
	if n.Table.Digest() != other.Digest() || n.Table.Weight() != other.Weight() || n.Table.Counted("a") != frozen || !n.CaughtUp() || n.Unstored() != nil {
		c.t.Errorf("the tables differ, or the party says %v", n.Unstored())
	}
	if states, _ := n.Table.InRAM(); states > fit {
		c.t.Errorf("%d states are in RAM", states)
	}
}

func (n *node) files(dir string) []host.File {
	files, _ := n.disk.List(dir)
	return files
}

func (n *node) lose(dir string) {
	for _, f := range n.files(dir) {
		_ = n.disk.Remove(dir + "/" + f.Name)
	}
}

func TestAPartyObeysMoreFreezesThanFitInItsMemory(t *testing.T) {
	c, small := withSmallParty(t)
	c.checkObeys(small)
	c.expect(c.ask(small, c.freezing("new")), wire.FreezeDenied, "no room")
	c.expect(c.ask(small, c.thawing(1)), wire.FreezeDone, "")
	c.expect(c.store(small, c.make(c.freezing(0))), wire.FreezeDone, "")
}

func TestASmallPartyGetsBackWhateverItLoses(t *testing.T) {
	for _, dirs := range [][]string{{tableDir}, {Dir}, {tableDir, Dir}} {
		c, small := withSmallParty(t)
		for _, dir := range dirs {
			small.lose(dir)
		}
		if !small.stops(1) {
			t.Errorf("without %v, a frozen path would sign", dirs)
		}
		c.lost = func(m wire.Message) bool { return m.Type() == wire.TypeFreezeReply }
		if c.gossip(); small.CaughtUp() != (len(dirs) == 1) {
			t.Errorf("without %v or its peers' logs, the party signs: %t", dirs, small.CaughtUp())
		}
		c.lost = nil
		c.gossip()
		c.checkObeys(small)
	}
}

func TestACrampedPartyCertifiesOnlyThawsAndRepeats(t *testing.T) {
	c := newCell(t)
	done := c.make(c.freezing(1))
	n, cramped := c.nodes[0], true
	n.cfg.Cramped = func() bool { return cramped }
	c.expect(c.ask(n, c.freezing(2)), wire.FreezeLater, "disk space")
	c.expect(c.ask(n, done.Change), wire.FreezeDone, "")
	c.expect(c.ask(n, c.thawing(1)), wire.FreezeDone, "")
	cramped = false
	c.expect(c.ask(n, c.freezing(2)), wire.FreezeDone, "")
}

func TestTheLogDoesNotGrowWithFreezesThatHaveEnded(t *testing.T) {
	c := newCell(t)
	c.grant(policy.Tenancy{Own: []string{"a"}, MaxFreezes: 1 << 20})
	c.make(c.freezing("first"))
	many := numbers(0, freeze.MaxItems)
	for round := range 24 {
		c.make(c.freezing(many...))
		c.make(c.thawing(many[1:]...))
		if round == 5 {
			c.gossip()
		}
	}
	want := c.nodes[0].Table.Digest()
	c.gossip()
	c.restart(6, nil)
	c.gossip()
	for i, n := range c.nodes {
		size, _ := n.log.fileSize()
		gaps := n.Unstored()
		if again := c.start(0, n.cfg.Self.Party, n.disk.Snapshot()); size > leastCompacted || gaps != nil || again.Table.Digest() != want || !again.stops("first") {
			t.Errorf("party %d has another table, a log of %d bytes, or gaps: %v", i+1, size, gaps)
		}
	}
}
