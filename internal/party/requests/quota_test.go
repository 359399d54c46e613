package requests

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

func (c *clerk) large(size int) wire.Item {
	it := c.bid(0, 1)
	it.Message = make([]byte, size)
	return it
}

func TestMemoryPressureDropsTheOldestStampWhole(t *testing.T) {
	c := newClerk(t)
	old := c.large(600 << 10)
	c.release(old)
	c.stamp = c.newStamp()
	young := c.large(600 << 10)
	c.release(young)
	c.Expire()
	old.Name, young.Turn.Round = "new", wire.PoliteRound
	c.expect("the old stamp", c.release(old), wire.Closed)
	c.expect("the new stamp", c.release(young), wire.Held)
}

func TestUnsettledNamesCloseTheirOwnStampFirst(t *testing.T) {
	c := newClerk(t)
	older := c.stamp
	c.release(c.bid(0, 1))
	c.stamp = c.newStamp()
	c.release(c.large(1 << 20))
	c.Expire()
	if c.Panel(older).Seats == nil || c.Panel(c.stamp).Seats != nil {
		t.Errorf("the modest stamp has %d seats, and the greedy one %d", len(c.Panel(older).Seats), len(c.Panel(c.stamp).Seats))
	}
}

// fill has a coordinator prepare n new names under a stamp, and returns how many it got.
func (c *clerk) fill(sender uint16, stamp ident.PanelID, n int) (promised int) {
	for range n {
		c.names++
		q := wire.Question{Subject: wire.Subject{Stamp: stamp, Name: fmt.Sprint(c.names)}, Purpose: wire.Prepare}
		if c.put(ident.Peer{Coordinator: sender}, q)[0].Verdict == wire.Promised {
			promised++
		}
	}
	return promised
}

func (c *clerk) outcomes(stamp ident.PanelID, n int) []wire.Outcome {
	outcomes := make([]wire.Outcome, n)
	for i := range outcomes {
		c.names++
		outcomes[i].Subject = wire.Subject{Stamp: stamp, Name: fmt.Sprint(c.names)}
	}
	return outcomes
}

// publishMany has a coordinator publish results for n new names under a stamp.
func (c *clerk) publishMany(sender uint16, stamp ident.PanelID, n int) {
	for outcomes := range slices.Chunk(c.outcomes(stamp, n), wire.MaxBatch) {
		c.Publish(ident.Peer{Coordinator: sender}, &wire.Publish{Outcomes: outcomes})
	}
	c.host.Run()
}

func TestOneCoordinatorCannotCloseAnothersStamp(t *testing.T) {
	for name, flood := range map[string]func(c *clerk, victim ident.PanelID){
		"with results under its own stamps": func(c *clerk, _ ident.PanelID) { c.publishMany(2, c.stampOf(2), 10000) },
		"with names under its own stamps":   func(c *clerk, _ ident.PanelID) { c.fill(2, c.stampOf(2), 400) },
		"with results under that stamp":     func(c *clerk, victim ident.PanelID) { c.publishMany(2, victim, 10000) },
		"with names under that stamp":       func(c *clerk, victim ident.PanelID) { c.fill(2, victim, 400) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClerk(t)
			c.fill(1, c.stamp, 500)
			for range 30 {
				flood(c, c.stamp)
				c.Expire()
			}
			if _, names := c.Size(); c.fill(1, c.stamp, 1) != 1 || names > 100000 || names > 4000 && strings.Contains(name, "names") {
				t.Errorf("the stamp has %d seats, and the book %d names", len(c.Panel(c.stamp).Seats), names)
			}
		})
	}
}

func TestCoordinatorsThatShareStampsAreNotRefusedUnderPressure(t *testing.T) {
	c := newClerk(t)
	for range 100 {
		for _, stamp := range []ident.PanelID{c.stampOf(1), c.stampOf(2)} {
			if got := c.fill(1, stamp, 70) + c.fill(2, stamp, 30); got != 100 {
				t.Fatalf("%d of 100 names were taken", got)
			}
			if c.Expire(); c.Panel(stamp).Seats == nil {
				t.Fatal("a new stamp was closed")
			}
		}
	}
	if stamps, _ := c.Size(); stamps < 30 || stamps > 33 {
		t.Errorf("%d stamps are open, where 32 fit", stamps)
	}
}

func TestAFullDiskClosesNoStamp(t *testing.T) {
	c := newClerk(t)
	c.Life, c.Memory = 10*time.Minute, 1<<30
	c.publishMany(1, c.stamp, 2000)
	c.host.Advance(time.Second)
	c.Store.SetRoom(100<<10, 0)
	c.host.Advance(2 * LeastLife)
	if c.Expire(); c.Store.Free() > 0 || len(c.Panel(c.stamp).Seats) == 0 {
		t.Errorf("with %d bytes free, the stamp has %d seats", c.Store.Free(), len(c.Panel(c.stamp).Seats))
	}
}

func TestOnlyAFloodsNewNamesAreRefusedWhenTheDiskIsAllButFull(t *testing.T) {
	c := newClerk(t)
	c.Memory = 1 << 30
	publish := func(client ident.Client, n int) {
		outcomes := c.outcomes(c.stamp, n)
		for i := range outcomes {
			outcomes[i].Client = client
		}
		c.Publish(first, &wire.Publish{Outcomes: outcomes})
		c.host.Advance(time.Second)
	}
	admits := func(client ident.Client, name string) bool {
		it := c.bid(0, 1)
		it.Client, it.Name = client, name
		return c.admit(it).release() == wire.Released
	}
	for client := range byte(40) {
		publish(ident.Client{1, client}, 10)
	}
	c.host.Advance(c.Life)
	c.Expire()
	c.stamp = c.newStamp()
	flood := ident.Client{2}
	if !admits(flood, "begun") {
		t.Fatal("it is refused before its flood")
	}
	publish(flood, 2000)
	c.host.Advance(LeastLife + 2*time.Second)
	c.Store.SetRoom(c.Store.Kept()*109/100, 0) // of which a fiftieth is free
	if admits(flood, "new") || !admits(flood, "begun") || !admits(ident.Client{1}, "another's") {
		t.Error("want just the flood's new names refused")
	}
	if c.Store.SetRoom(1<<20, 0); !admits(flood, "new") {
		t.Error("it is still refused once there is room")
	}
}

// Behind a balancer, callers take stamps at one coordinator and sign at another.
func TestACoordinatorThatFillsAnothersOldStampsGoesOn(t *testing.T) {
	c := newClerk(t)
	light := c.stamp
	c.fill(1, light, 10)
	c.publishMany(2, c.stampOf(1), 100_000)
	c.host.Advance(LeastLife + time.Second)
	c.Expire()
	if c.fill(2, c.stampOf(2), 1) == 0 || c.fill(2, c.stampOf(1), 1) == 0 {
		t.Error("it may add no name until that stamp has grown old")
	}
	if life := c.Lifetime(); life > 2*LeastLife || c.Panel(light).Seats == nil {
		t.Errorf("stamps are said to last %v, and one that it did not fill has %d seats", life, len(c.Panel(light).Seats))
	}
}
