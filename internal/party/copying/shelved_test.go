package copying_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestShelvedStampsAreComparedAndCopied(t *testing.T) {
	c := newCell(t)
	const stamps = wire.MaxListedStamps + 10
	for s := range stamps {
		c.sign(everyone, s, 0, 2)
	}
	c.run(time.Second)
	c.nodes[1].down = true
	c.sign(set(2), 5, 2, 4)
	for _, n := range c.nodes[1:] {
		n.Store.LimitClosed(1)
		n.host.Advance(3 * time.Second)
		if !slices.ContainsFunc(n.disk.Files(), func(f host.File) bool { return strings.Contains(f.Name, ".stamps.") }) {
			t.Fatal("nothing is shelved")
		}
	}
	clear(c.sent)
	n := c.restart(1)
	n.Store.LimitClosed(1)
	c.awaitAll(5 * time.Second)
	if n.Copied != 2 || c.sent[wire.TypeFetchRows] > 20 {
		t.Errorf("lacking two rows, it stored %d, and %v were sent", n.Copied, c.sent)
	}
	n = c.replaceDisk(3)
	c.awaitAll(time.Minute)
	if n.Copied != 2*stamps+2 {
		t.Errorf("a new disk got %d rows", n.Copied)
	}
	c.expect(3, 5, 0, 4)
}
