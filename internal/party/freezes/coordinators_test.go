package freezes

import (
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestACoordinatorIsGivenOnlyTheRecordsThatItNames(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	c.make(c.freezing(2))
	names := c.call(c.nodes[0], wire.FreezeCall{Step: wire.FreezeNames}).Records
	if len(names) != 2 {
		t.Fatalf("it lists %d names", len(names))
	}
	given := c.call(c.nodes[0], wire.FreezeCall{Step: wire.FreezeCopy, Records: names[1:]}).Records
	if len(given) != 1 || wire.RecordName(given[0]) != string(names[1]) {
		t.Errorf("it gives %d records, and not just the second", len(given))
	}
}

// tell has a party read a coordinator's memo, and returns how many calls that took.
func (c *cell) tell(n *node, memo *facts.Memo) (calls int) {
	_, head := memo.Freezes()
	h := hosttest.New(1)
	n.Receive(coordinator, &wire.Listing{Freezes: head})
	for ; n.Unread(coordinator) != nil; calls++ {
		if n.Tick(); calls == 10 {
			c.t.Fatal("it never has the whole log")
		}
		outbox := n.host.Outbox
		n.host.Outbox, h.Outbox = nil, nil
		for _, sent := range outbox {
			if sent.To == coordinator && memo.Answer(h, n.cfg.Self, sent.Message) {
				n.Receive(coordinator, h.Outbox[0].Message)
			}
		}
		n.host.Run()
	}
	return calls
}

func TestACursorSparesARestartButNotARollback(t *testing.T) {
	c, memo := newCell(t), new(facts.Memo)
	older := c.nodes[0].disk.Snapshot()
	if err := memo.RecallFreezes([][]byte{codec.Append(nil, c.make(c.freezing(1)).Fields)}); err != nil {
		t.Fatal(err)
	}
	if c.gossip(); c.tell(c.nodes[0], memo) != 1 {
		t.Error("it takes more than the names")
	}
	c.gossip()
	n := c.restart(0, c.nodes[0].disk)
	if c.tell(n, memo) != 0 {
		t.Error("after a restart, it reads the log again")
	}
	cursors, _ := n.disk.Read(cursorsName)
	if err := older.Replace(cursorsName, cursors); err != nil {
		t.Fatal(err)
	}
	n = c.restart(0, older)
	n.levelPeers = c.Manifest.Threshold - 1 // which have gone back too
	if c.tell(n, memo); n.Table.Weight() == 0 {
		t.Error("after a rollback, it lacks the freeze")
	}
}
