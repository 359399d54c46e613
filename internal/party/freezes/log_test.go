package freezes

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
)

func TestALogThatIsWrittenAgainInAnotherOrderIsReadAgain(t *testing.T) {
	c := newCell(t)
	first, second := c.make(c.freezing(1)), c.make(c.freezing(2))
	c.gossip()
	newest := c.certify(c.freezing(3))
	restored := c.restart(0, nil)
	for _, r := range []*freeze.Record{newest, second, first} {
		c.expect(c.store(restored, r), wire.FreezeDone, "")
	}
	if c.gossip(); !c.nodes[6].stops(3) {
		t.Error("a peer skipped the freeze that came before its place in the log")
	}
}

func TestAFreezeThatWasReadAtTheStartIsSyncedBeforeItIsAcknowledged(t *testing.T) {
	c := newCell(t)
	n, r := c.nodes[6], c.certify(c.freezing(1))
	if err := n.disk.Append(logName, n.log.file.Append(nil, 0, codec.Append(nil, r.Fields)), false); err != nil {
		t.Fatal(err)
	}
	c.expect(c.store(c.restart(6, n.disk), r), wire.FreezeDone, "")
	n.disk.LoseUnsynced(func(int) int { return 0 })
	if !c.restart(6, n.disk).stops(1) {
		t.Error("a power cut lost the freeze")
	}
}

func TestWhatAStartReadsCountsOnlyOnceItIsSynced(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	data, _ := c.nodes[0].disk.Read(logName)
	d := memdisk.New(time.Now)
	if err := d.Append(logName, data, false); err != nil {
		t.Fatal(err)
	}
	n := c.restart(0, d)
	if n.Synced() {
		t.Error("what was only read counts as synced")
	}
	n.host.Run()
	d.LoseUnsynced(func(int) int { return 0 })
	if !n.Synced() || !c.restart(0, d).stops(1) {
		t.Error("the start does not sync the log")
	}
}

func TestADamagedLogIsWrittenAnewOnceItsPeersHaveMadeItWhole(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	c.make(c.freezing(2))
	n := c.nodes[0]
	for range 2 {
		n.disk.Corrupt(logName, 8*100)
		for range 3 {
			c.gossip()
		}
		left := newLog(n.disk, n.cfg.Box)
		if damaged, err := left.load(func(*freeze.Change) {}); damaged != 0 || err != nil || left.records != 2 {
			t.Fatalf("the log has %d records, and %d damaged bytes: %v", left.records, damaged, err)
		}
	}
}
