package keys

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
)

// raises reports whether a party has raised an alarm by the end of another second.
func (n *network) raises(x *node, kind status.AlarmKind) bool {
	n.pass(time.Second)
	return slices.Contains(x.alarms, kind)
}

// keepInRAM restarts every party, and has its later keys stay in RAM. Only those can fill its memory.
func (n *network) keepInRAM() {
	n.pass(time.Second)
	n.limits = ample
	for _, x := range n.parties() {
		n.restart(x)
	}
	n.pass(time.Second)
}

func TestAPartyWarnsAndThenMakesNoMoreKeysThanItsMemoryHolds(t *testing.T) {
	inRAMAndIndexed(t, func(t *testing.T, limits store.Limits) {
		const fit = 10
		n := newLimitedNetwork(t, 2, 3, 1, limits)
		var indexed []service.KeyInfo
		if limits == tiny {
			indexed = n.indexed("other", fit)
			n.keepInRAM()
		}
		x := n.party(2)
		keys := n.create("key-0")
		x.cfg.Memory = fit * x.store.Pinned()
		for len(keys) < fit {
			if warns := n.raises(x, status.KeysMemoryLow); warns != (len(keys) >= 8) {
				t.Fatalf("with %d of %d keys, the alarm is raised: %v", len(keys), fit, warns)
			}
			keys = append(keys, n.create(fmt.Sprint("key-", len(keys)))...)
		}

		o := n.tryCreate("one more")
		if o.code() != service.Retry || !strings.Contains(o.refusal.Message, "party 2") || !strings.Contains(o.refusal.Message, "raise its memory") {
			t.Errorf("a key too many gives %v", o.refusal)
		}
		if why := x.Obstacles().Refuses; !strings.Contains(why, "raise its memory") {
			t.Errorf("its status says %q", why)
		}
		n.checkHeld(x, slices.Concat(indexed, keys))
		if again := n.create("key-0", "key-1"); !slices.Equal(again, keys[:2]) {
			t.Errorf("labels that have keys give %v", again)
		}

		x.cfg.Memory *= 2
		n.create("one more")
	})
}

func TestAFullPartyInAnyCellStopsNewKeys(t *testing.T) {
	inRAMAndIndexed(t, func(t *testing.T, limits store.Limits) {
		n := newLimitedNetwork(t, 2, 3, 1, limits)
		n.addCell(1)
		n.addCell(2)
		n.create("other")
		n.keepInRAM()
		n.create("a")
		for _, x := range []*node{n.cell(1)[0], n.cell(2)[1]} {
			n.pass(time.Second)
			x.cfg.Memory = x.store.Pinned()
			n.pass(time.Second)
			label := fmt.Sprint("cell ", x.peer.Cell)
			if o := n.tryCreate(label); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "twin in "+label) {
				t.Errorf("with a full party in %s, a new key gives %v", label, o.refusal)
			}
			x.cfg.Memory = 0
			n.pass(time.Second)
			n.create(label)
		}
	})
}

func TestAFullPartyTakesEveryKeyThatExists(t *testing.T) {
	inRAMAndIndexed(t, func(t *testing.T, limits store.Limits) {
		n := newLimitedNetwork(t, 2, 3, 1, limits)
		keys := slices.Concat(n.create("a"), n.create("b", "c"))
		dir := n.export(n.party(1), false)
		fill := func(parties []*node) {
			for _, x := range parties {
				x.cfg.Memory = 1
			}
		}

		t.Log("a run that was stored, and cut short")
		n.storedOnly("d")
		fill(n.parties())
		keys = append(keys, n.create("d")...)

		t.Log("a new disk")
		fill([]*node{n.wipe(n.party(1))})
		n.untilCertain(n.party(1), keys)

		t.Log("a backup")
		n.restoreOn(n.party(2), dir, memdisk.New(nil))
		fill(n.parties())
		n.untilCertain(n.party(2), keys)

		t.Log("a handover")
		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
		fill(n.parties())
		n.handOver(next)
		n.checkInherited(next, keys)
	})
}

func TestAFirstStartMarkThatComesBackRaisesAnAlarm(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	n.create("a")
	if n.raises(n.party(1), status.StaleFirstStart) || n.raises(n.restart(n.party(1)), status.StaleFirstStart) {
		t.Error("a first start, or a plain restart, raises the alarm")
	}
	x := n.party(1)
	n.kill(x)
	if err := store.FirstStart.Put(x.disk); err != nil {
		t.Fatal(err)
	}
	if !n.raises(n.startParty(0, 1, x.disk), status.StaleFirstStart) {
		t.Error("the mark was taken without a word")
	}
}

func TestEveryPartySaysThatANewClusterLacksAMark(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	n.rollBackToFirstStart()
	n.wipe(n.party(3))
	n.pass(time.Second)
	if o := n.tryCreate("a"); o.refusal == nil {
		t.Fatal("a key was made")
	}
	for _, x := range n.parties() {
		if o := x.Obstacles(); !strings.Contains(o.Refuses+o.Unsure, string(store.FirstStart)) {
			t.Errorf("%v says %+v", x.peer, o)
		}
	}

	n.restartOn(n.party(3), newDisk())
	n.create("a")
	for _, x := range n.parties() {
		if o := x.Obstacles(); o != (status.KeyObstacles{}) {
			t.Errorf("with every mark, %v says %+v", x.peer, o)
		}
	}
}

func TestTheFirstCellSaysThatTheSecondKeepsItFromMakingKeys(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.create("a")
	if o := n.cell(1)[0].Obstacles(); o != (status.KeyObstacles{}) {
		t.Errorf("a cell that makes no keys says %+v", o)
	}
	n.killAll(n.cell(1))
	n.pass(time.Second)
	if o := n.party(1).Obstacles(); !strings.Contains(o.Unsure, "cell 1") {
		t.Errorf("it says %+v", o)
	}
}
