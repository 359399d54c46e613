package copying_test

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/results/page"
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

// flood has party 1 sign until it is full.
func (c *cell) flood() {
	for s := 1; c.nodes[1].Store.Free() > 0; s++ {
		c.sign(set(1), s, 0, 200)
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
	c.sign(set(1), 99, 0, 300) // was under way
	c.run(time.Second)
	c.expect(1, 0, 0, 500)
	if n.Store.Bytes() > c.quota || n.Store.LeftOut()|n.Store.Loose() != 0 {
		t.Errorf("it has %d bytes, and has left out copies of %v", n.Store.Bytes(), n.Store.LeftOut())
	}
	n.Store.SetRoom(c.quota, 2*c.quota) // the journal has it all
	c.run(2 * time.Second)
	c.expect(1, 0, 0, 500)
}

// Here one peer alone has the rows, so they are just what a liar would send.
func TestAFloodEvictsNoCopy(t *testing.T) {
	c := smallCell(t)
	n := c.leaveOnlyCopies(2000)
	c.flood()
	known.Bug(t, "full-party-keeps-few-copies", n.lacks(0, 2000))
}

func TestNoDiskMayCountOnCopiesThatWouldGiveWay(t *testing.T) {
	c := smallCell(t)
	if n := c.leaveOnlyCopies(2000); n.Store.Loose() == 0 {
		t.Error("one peer's word is enough for a fifth of the room")
	}
}

func TestCopiesThatFourPeersVouchForNeverGiveWay(t *testing.T) {
	c := smallCell(t)
	c.sign(set(2, 3, 4, 5), 0, 0, 2000)
	n := c.replaceDisk(1)
	if c.awaitAll(time.Minute); n.Store.Loose() != 0 {
		t.Error("four peers' word is not enough")
	}
}

func TestRowsThatALiarAddsCostVouchedCopiesNothing(t *testing.T) {
	c := smallCell(t)
	c.sign(set(2, 3, 4, 5), 0, 0, 2000)
	c.replaceDisk(1)
	c.awaitAll(time.Minute)
	for _, n := range c.nodes[2:7] {
		n.down = true
	}
	c.sign(set(7), 0, 2000, 3500)
	c.run(time.Minute)
	c.expect(1, 0, 0, 3500)
	for range 2 {
		c.flood()
		c.sign(set(1), 99, 0, 300) // was under way
		c.run(2 * time.Second)
		if c.expect(1, 0, 0, 2000); c.nodes[1].has(0, 2000, 3500) == 1500 {
			t.Error("the liar's rows have kept their room")
		}
		c.restart(1)
		c.run(10 * time.Second)
	}
}

// A start has it compare every stamp again, with every peer, and it may take some rows that it then gives up.
func TestAFullPartyDoesNotKeepCopyingWhatItGivesUp(t *testing.T) {
	c := smallCell(t)
	c.sign(set(2), 0, 0, 2000)
	c.replaceDisk(1)
	c.awaitAll(time.Minute)
	c.flood()
	n := c.restart(1)
	c.awaitAll(time.Minute)
	copied := n.Copied
	if c.run(2 * time.Minute); n.Copied != copied {
		t.Errorf("it had copied %d rows, and then %d", copied, n.Copied)
	}
}

func TestAFullPartyKeepsItsOwnResultsAndSaysWhatItHasLeftOut(t *testing.T) {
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
	if c.expect(1, 1, 0, 200); n.Store.LeftOut() == 0 || n.Store.Bytes() > c.quota+c.quota/16 {
		t.Errorf("it has %d bytes, and %d of the copies", n.Store.Bytes(), n.has(0, 0, 2000))
	}
}

// signFor has every party store a stamp, whose first rows are of small clients, and the rest of the one that floods.
func (c *cell) signFor(s, small, rows int) {
	for _, n := range c.nodes[1:] {
		recs := records(s, 0, rows)
		for i := range small {
			recs[i].Client = page.Tag{1, byte(s)}
		}
		table := n.Store.Begin(stamp(s))
		table.Put(recs)
		table.Close()
	}
	c.run(time.Second)
}

func TestAFloodEvictsNoOtherClientsCopyOnceEveryDiskIsNew(t *testing.T) {
	c := smallCell(t)
	for s := 100; s < 105; s++ {
		c.signFor(s, 800, 1400)
	}
	for range 2 {
		for p := range everyone.All() {
			c.replaceDisk(p)
			c.awaitAll(time.Minute)
			c.run(2 * time.Second)
		}
	}
	for _, n := range c.nodes[2:] {
		n.down = true
	}
	for range 2 {
		n := c.restart(1)
		c.run(time.Second)
		c.flood()
		c.run(2 * time.Second)
		for s := 100; s < 105; s++ {
			c.expect(1, s, 0, 1400)
		}
		if c.expect(1, 1, 0, 200); n.Store.Bytes() > c.quota || n.Store.Damaged() != "" {
			t.Errorf("it has %d bytes, and %q is damaged", n.Store.Bytes(), n.Store.Damaged())
		}
	}
	for end := c.now + retention + 3*time.Minute; c.now < end; {
		c.step(time.Minute)
	}
	if files, _ := c.nodes[1].disk.List(results.Dir); len(files) > 0 || c.nodes[1].Store.Bytes() != 0 {
		t.Errorf("these outlast the retention: %v", files)
	}
}

func TestThreeLiarsGainNoRoomThoughHonestPeersPassTheirRowsOn(t *testing.T) {
	c := smallCell(t)
	recs := records(100, 0, 5000)
	for i := range recs {
		recs[i].Client = page.Tag{1, byte(i % 50)}
	}
	for _, n := range c.nodes[5:] {
		table := n.Store.Begin(stamp(100))
		table.Put(recs)
		table.Close()
	}
	for range 2 {
		for p := range set(1, 2, 3, 4).All() {
			c.run(2 * time.Second)
			c.restart(p)
			c.awaitAll(time.Minute)
			c.expect(p, 100, 0, 5000)
		}
	}
	c.flood()
	c.expect(1, 36, 0, 200) // three quarters of the room
}
