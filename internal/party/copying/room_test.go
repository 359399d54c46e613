package copying_test

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/known"
)

// smallCell has room for about 10,000 rows at each party.
func smallCell(t *testing.T) *cell { return newCell(t, func(c *cell) { c.quota = 1 << 20 }) }

// leaveOnlyCopies leaves party 1 alone, with copies of some rows of stamp 0.
func (c *cell) leaveOnlyCopies(rows int) *node {
	c.sign(set(2), 0, 0, rows)
	c.replaceDisk(1)
	c.awaitAll(time.Minute)
	for _, n := range c.nodes[2:] {
		n.down = true
	}
	c.run(2 * time.Second)
	c.expect(1, 0, 0, rows)
	return c.nodes[1]
}

func (c *cell) flood() {
	for s := 1; s <= 30; s++ {
		c.sign(set(1), s, 0, 500)
		c.run(200 * time.Millisecond)
	}
}

func (n *node) lacks(s, rows int) error {
	if got := n.has(s, 0, rows); got < rows {
		return fmt.Errorf("it has %d of %d rows", got, rows)
	}
	return nil
}

func TestAFloodLeavesCopiesTheirShareOfTheRoom(t *testing.T) {
	c := smallCell(t)
	n := c.leaveOnlyCopies(500)
	c.flood()
	c.expect(1, 0, 0, 500)
	c.expect(1, 30, 0, 500)
	open := n.Store.Begin(stamp(99))
	for i := 0; n.Store.Full() == ""; i += 100 {
		open.Put(records(99, i, i+100))
		c.run(100 * time.Millisecond)
	}
	open.Put(records(98, 0, 1000)) // was under way
	c.run(time.Second)
	c.expect(1, 0, 0, 500)
	if n.Store.Bytes() > c.quota || n.Store.LeftOut() != 0 {
		t.Errorf("it has %d bytes, and has left out copies of %v", n.Store.Bytes(), n.Store.LeftOut())
	}
	open.Close()
	n.Store.SetRoom(0)
	if c.run(2 * time.Second); n.Store.Bytes() > 0 {
		t.Errorf("with no room, it has %d bytes", n.Store.Bytes())
	}
}

func TestAFloodEvictsNoCopy(t *testing.T) {
	c := smallCell(t)
	n := c.leaveOnlyCopies(2000)
	c.flood()
	known.Bug(t, "full-party-keeps-few-copies", n.lacks(0, 2000))
}

func TestAFullPartyPrefersFreshCopiesToItsOldestResults(t *testing.T) {
	c := smallCell(t)
	c.flood()
	c.nodes[1].down = true
	for c.now < 2*retention {
		c.step(time.Minute)
	}
	c.sign(everyone.Without(1), 0, 0, 2000)
	n := c.restart(1)
	c.awaitAll(time.Minute)
	c.run(2 * time.Second)
	fault := n.lacks(0, 2000)
	if fault != nil && n.Store.LeftOut() == 0 {
		t.Error("it does not say that it left copies out")
	}
	known.Bug(t, "full-party-keeps-few-copies", fault)
}
