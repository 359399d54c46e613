package copying_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestSevenDisksInTurnKeepEveryRowOnce(t *testing.T) {
	c := newCell(t)
	const stamps, rows = 5, 3000
	for s := range stamps {
		c.sign(everyone, s, 0, rows)
	}
	for p := range everyone.All() { // and rows that only two neighbours have
		c.sign(set(p, p%parties+1), 100+int(p), 0, 10)
	}
	for p := range everyone.All() {
		n := c.replaceDisk(p)
		c.awaitAll(5 * time.Second)
		if want := uint64(stamps*rows + parties*10); n.Copied != want {
			t.Errorf("party %d stored %d rows, and lacked %d", p, n.Copied, want)
		}
	}
	for p := range everyone.All() {
		for s := range stamps {
			c.expect(p, s, 0, rows)
		}
		for other := range everyone.All() {
			c.expect(p, 100+int(other), 0, 10)
		}
	}
}

func TestARestartThatLacksNothingFetchesNothing(t *testing.T) {
	c := newCell(t)
	const stamps = 2*wire.MaxListedStamps + 1
	for s := range stamps {
		c.sign(everyone, s, 0, 2)
	}
	c.run(time.Minute)
	clear(c.sent)
	c.restart(1)
	c.awaitAll(time.Second)
	if c.sent[wire.TypeFetchRows] > 0 {
		t.Errorf("it sent %v", c.sent)
	}
	c.run(time.Minute)
	clear(c.sent)
	c.meddle = func(_, _ ident.Party, m wire.Message) wire.Message {
		if list, ok := m.(*wire.StampList); ok && len(list.Stamps) > 0 {
			t.Errorf("%d stamps were listed again", len(list.Stamps))
		}
		return m
	}
	c.run(time.Minute)
	if n := c.sent[wire.TypeListStamps]; n > 4*parties*(parties-1) {
		t.Errorf("a quiet minute took %d questions", n)
	}
}

// The party's memory has room for the marks of a fraction of its rows.
func TestAnOldDiskGetsJustWhatItLacks(t *testing.T) {
	c := newCell(t, func(c *cell) { c.memory = 6 * 8 * 1000 })
	c.sign(everyone, 1, 0, 4000)
	old := c.nodes[1].disk.Snapshot()
	c.sign(everyone, 1, 4000, 5000)
	c.sign(set(1, 7), 1, 5000, 5003)
	slicesAsked := uint32(0)
	c.meddle = func(from, _ ident.Party, m wire.Message) wire.Message {
		if fetch, ok := m.(*wire.FetchRows); ok && from == 1 {
			slicesAsked = max(slicesAsked, fetch.Slices)
		}
		return m
	}
	n := c.start(1, old)
	c.awaitAll(10 * time.Second)
	c.expect(1, 1, 0, 5003)
	if n.Copied != 1003 || slicesAsked < 8 {
		t.Errorf("it stored %d rows, in %d slices", n.Copied, slicesAsked)
	}
}

func TestCopyingGoesOnAfterEachPowerCut(t *testing.T) {
	c := newCell(t)
	const stamps, rows = 20, 2000
	for s := range stamps {
		c.sign(everyone, s, 0, rows)
	}
	n := c.replaceDisk(1)
	cuts := 0
	for ; n.Uncopied() != 0; cuts++ {
		c.await(5*time.Second, "it makes progress", func() bool { return n.Copied > 7000 || n.Uncopied() == 0 })
		if n.Uncopied() != 0 {
			n.disk.LoseUnsynced(func(n int) int { return n / 2 })
			n = c.restart(1)
		}
	}
	for s := range stamps {
		c.expect(1, s, 0, rows)
		if got := n.Store.Describe(2, stamp(s)).Rows; got != rows {
			t.Errorf("it has %d rows under stamp %d", got, s)
		}
	}
	if cuts < 3 || c.rows > 2*stamps*rows {
		t.Errorf("with %d cuts, %d rows were sent", cuts, c.rows)
	}
}

func TestThePaceIsBoundedAndGivesWayToSigning(t *testing.T) {
	c := newCell(t)
	const stamps, rows = 10, 10_000
	for s := range stamps {
		c.sign(everyone, s, 0, rows)
	}
	c.replaceDisk(1)
	free := c.awaitAll(2 * time.Second)
	c.slowdown = 4
	c.replaceDisk(1)
	strained := c.awaitAll(10 * time.Second)
	if free < stamps*rows*time.Second/250_000 || strained < 3*free {
		t.Errorf("it took %v, and %v while spends waited", free, strained)
	}
}

func TestAPartyThatWasCutOffCatchesUpWithoutARestart(t *testing.T) {
	c := newCell(t)
	seat := c.nodes[1].Store.Begin(stamp(1))
	seat.Put(records(1, 0, 10))
	c.sign(everyone.Without(1), 1, 0, 20)
	c.sign(everyone.Without(1), 2, 0, 20)
	c.run(time.Minute)
	c.expect(1, 2, 0, 20)
	if n := c.nodes[1]; n.has(1, 10, 20) > 0 || n.Uncopied() != 0 {
		t.Errorf("it copied into a stamp in which it has a seat, or waits for %v", n.Uncopied())
	}
	seat.Close()
	c.run(time.Minute)
	c.expect(1, 1, 0, 20)
}

func TestAPartyIsCopyingUntilItHasHeardEveryPeer(t *testing.T) {
	c := newCell(t)
	c.sign(everyone, 1, 0, 10)
	c.sign(set(1, 7), 2, 0, 10)
	c.nodes[7].down = true
	n := c.replaceDisk(1)
	c.run(time.Minute)
	c.expect(1, 1, 0, 10)
	if n.Uncopied() != set(7) {
		t.Fatalf("it has yet to copy from %v", n.Uncopied())
	}
	c.restart(7)
	c.awaitAll(time.Second)
	c.expect(1, 2, 0, 10)
}

func TestCopyingDoesNotEndWhileTheDiskFails(t *testing.T) {
	c := newCell(t)
	c.sign(everyone, 1, 0, 500)
	n := c.replaceDisk(1)
	n.host.Run()
	n.disk.FailSyncs(errors.New("no sync"))
	c.run(20 * time.Second)
	if n.Uncopied() != everyone.Without(1) {
		t.Fatalf("it has yet to copy from %v", n.Uncopied())
	}
	n.disk.FailSyncs(nil)
	c.awaitAll(20 * time.Second)
	n.disk.LoseUnsynced(nil)
	c.restart(1)
	c.expect(1, 1, 0, 500)
}

func TestRowsThatAreFoundGoneAreCopiedAgain(t *testing.T) {
	c := newCell(t)
	for s := range 3 {
		c.sign(everyone, s, 0, 100)
	}
	c.run(time.Minute)
	n := c.nodes[1]
	for _, f := range n.disk.Files() {
		if strings.HasSuffix(f.Name, ".log") {
			_ = n.disk.Replace(f.Name, make([]byte, f.Size))
		}
	}
	n.has(0, 0, 1)
	c.await(2*time.Second, "it is copying", func() bool { return n.Uncopied() != 0 })
	c.awaitAll(5 * time.Second)
	for s := range 3 {
		c.expect(1, s, 0, 100)
	}
}

func TestACopyExpiresWhenItsSignatureWould(t *testing.T) {
	c := newCell(t)
	c.sign(everyone, 1, 0, 10)
	for p := range everyone.All() {
		c.run(retention / 10)
		c.replaceDisk(p)
		c.awaitAll(time.Second)
	}
	c.restart(7)
	c.run(retention - c.now)
	for p := range everyone.All() {
		c.expect(p, 1, 0, 10)
	}
	c.run(retention / 50)
	for p := range everyone.All() {
		if used := c.nodes[p].disk.Used(); used > 0 {
			t.Errorf("party %d still has %d bytes", p, used)
		}
	}
}

// lie has parties 2 to 4 change what they send to party 1. They are the first to answer it.
func (c *cell) lie(change func(m wire.Message) wire.Message) {
	heardAt := c.now + 200*time.Millisecond
	c.meddle = func(from, to ident.Party, m wire.Message) wire.Message {
		switch {
		case to == 1 && set(2, 3, 4).Has(from):
			return change(m)
		case to == 1 && c.now < heardAt:
			return nil
		}
		return m
	}
}

func onRows(change func(*wire.Copy)) func(wire.Message) wire.Message {
	return func(m wire.Message) wire.Message {
		if rows, ok := m.(*wire.Copy); ok {
			change(rows)
		}
		return m
	}
}

func TestThreePeersThatLieOrStallCostNoRow(t *testing.T) {
	made := 0
	for name, lie := range map[string]func(wire.Message) wire.Message{
		"they say nothing": func(wire.Message) wire.Message { return nil },
		"they list, and send no rows": func(m wire.Message) wire.Message {
			if m.Type() == wire.TypeCopy {
				return nil
			}
			return m
		},
		"they withhold rows": onRows(func(m *wire.Copy) { m.Rows = m.Rows[:len(m.Rows)/2] }),
		"they spoil signatures": onRows(func(m *wire.Copy) {
			for i := range m.Rows {
				m.Rows[i].Signature[0]++
			}
		}),
		"they file signatures under other names": onRows(func(m *wire.Copy) {
			for i := range m.Rows {
				m.Rows[i].Handle = m.Rows[(i+1)%len(m.Rows)].Handle
			}
		}),
		"they send nothing without end": onRows(func(m *wire.Copy) { *m = wire.Copy{Ticket: m.Ticket, More: true} }),
		"they call the rows old":        onRows(func(m *wire.Copy) { m.Age = retention - 10*time.Second }),
		"they list without end": func(m wire.Message) wire.Message {
			if list, ok := m.(*wire.StampList); ok {
				list.More = true
				list.Next = 0
			}
			return m
		},
		"they fill the disk": onRows(func(m *wire.Copy) {
			m.More = true
			for range 200 {
				made++
				m.Rows = append(m.Rows, row(999, made))
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t, func(c *cell) { c.quota = 2 << 20 })
			const stamps, rows = 4, 300
			for s := range stamps {
				c.sign(everyone, s, 0, rows)
			}
			c.sign(set(1, 7), stamps, 0, rows)
			n := c.replaceDisk(1)
			c.sign(set(1), 50, 0, rows)
			c.lie(lie)
			c.await(time.Minute, "it has copied from the honest peers", func() bool { return n.Uncopied()&set(5, 6, 7) == 0 })
			c.meddle = func(_, _ ident.Party, _ wire.Message) wire.Message { return nil }
			c.run(time.Second)
			n = c.restart(1)
			c.run(time.Minute)
			for s := range stamps + 1 {
				c.expect(1, s, 0, rows)
			}
			c.expect(1, 50, 0, rows)
			if used := n.disk.Used(); used > c.quota {
				t.Errorf("it has %d bytes", used)
			}
		})
	}
}

// Every answer takes longer than a pull waits before it asks again, or before it gives way to another.
func TestSlowPeersAreAskedForLittleAndFinish(t *testing.T) {
	c := newCell(t)
	c.sign(everyone, 1, 0, 400)
	n := c.replaceDisk(1)
	c.meddle = func(from, to ident.Party, m wire.Message) wire.Message {
		rows, ok := m.(*wire.Copy)
		if !ok || to != 1 {
			return m
		}
		if len(rows.Rows) > 128+results.Overrun {
			t.Errorf("a slow peer was asked for %d rows", len(rows.Rows))
		}
		n.host.After(1500*time.Millisecond, func() { n.Receive(c.nodes[from].peer, m) })
		return nil
	}
	c.awaitAll(time.Minute)
	c.expect(1, 1, 0, 400)
}

// A peer that is short of cores answers late, however little it is asked for.
func TestBusyPeersAreAskedForFullMessages(t *testing.T) {
	c := newCell(t)
	c.sign(everyone, 1, 0, 40_000)
	n := c.replaceDisk(1)
	c.meddle = func(from, to ident.Party, m wire.Message) wire.Message {
		if to != 1 {
			return m
		}
		n.host.After(80*time.Millisecond, func() { n.Receive(c.nodes[from].peer, m) })
		return nil
	}
	c.awaitAll(3 * time.Second)
}

func TestARowThatIsSentUnaskedIsStoredOnce(t *testing.T) {
	c := newCell(t)
	n := c.nodes[1]
	for range 2 {
		for range 50 {
			n.Receive(c.nodes[2].peer, &wire.Copy{Stamp: stamp(1), Rows: []wire.Row{row(1, 0)}})
		}
		c.run(time.Second)
	}
	c.expect(1, 1, 0, 1)
	if got := n.Store.Describe(2, stamp(1)).Rows; got != 1 {
		t.Errorf("it has %d rows", got)
	}
}

func TestAPeerThatAsksWithoutPauseIsServedAtThePace(t *testing.T) {
	c := newCell(t)
	c.sign(everyone, 1, 0, 10_000)
	c.rows = 0
	start := c.now
	for range 250 {
		for range 10 {
			c.nodes[1].Receive(c.nodes[2].peer, &wire.FetchRows{Ticket: 2, Stamp: stamp(1), Most: 1 << 30})
		}
		c.step(step)
	}
	if most := int((c.now-start).Seconds()*200_000) + wire.MaxRows; c.rows == 0 || c.rows > most {
		t.Errorf("it was sent %d rows in %v", c.rows, c.now-start)
	}
}

func TestSummariesDifferFromPeerToPeer(t *testing.T) {
	c := newCell(t)
	c.sign(everyone, 1, 0, 10)
	var sums []uint64
	for peer := range everyone.Without(1).All() {
		own := c.nodes[1].Store.Describe(peer, stamp(1)).Summary
		if theirs := c.nodes[peer].Store.Describe(1, stamp(1)).Summary; own != theirs || slices.Contains(sums, own.Sum) {
			t.Errorf("party %d has %v and party 1 %v, whose earlier sums are %v", peer, theirs, own, sums)
		}
		sums = append(sums, own.Sum)
	}
}

func TestCopiesThatGoForWantOfRoomCountAsLeftOut(t *testing.T) {
	c := newCell(t, func(c *cell) { c.quota = 1 << 20 })
	c.sign(set(1), 0, 0, 4000)
	c.restart(2)
	c.awaitAll(time.Minute)
	c.expect(2, 0, 0, 4000)
	c.sign(set(2), 1, 0, 8000)
	c.run(2 * time.Second)
	if n := c.nodes[2]; n.has(0, 0, 4000) == 4000 || !n.Store.LeftOut().Has(1) {
		t.Errorf("it has %d copies, and has left out those of %v", n.has(0, 0, 4000), n.Store.LeftOut())
	}
}
