package keys

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestAFullDiskInAnyCellStopsOnlyNewKeys(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	keys := n.create("a")
	for _, x := range []*node{n.party(2), n.cell(1)[0]} {
		n.pass(time.Second)
		x.cfg.Room = x.Bytes
		label := strings.Repeat("b", 1+int(x.peer.Cell))
		if !n.raises(x, status.KeysDiskLow) || !x.Usable() || !slices.Equal(n.create("a"), keys) {
			t.Errorf("%v raises no alarm, or its keys are of no use", x.peer)
		}
		if o := n.tryCreate(label); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "disk space") {
			t.Errorf("with %v full, a new key gives %v", x.peer, o.refusal)
		}
		x.cfg.Room = nil
		n.pass(time.Second)
		n.create(label)
	}
}

func TestAHalfRefilledPartyThatLosesItsStandingsIsNotWhole(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.indexed("a", 2)
	kept := n.party(2).disk.Snapshot()
	room := 1
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.Fetched); ok {
			m.Records = m.Records[:min(len(m.Records), room)]
			room -= len(m.Records)
		}
		return true
	}
	half := n.wipe(n.party(1))
	if n.pass(time.Second); half.Count() != 1 {
		t.Fatalf("the party has %d keys", half.Count())
	}
	lacking := keys[slices.IndexFunc(keys, func(key service.KeyInfo) bool { return half.Find(key.ID) == nil })]
	n.wipeAll(n.parties())
	n.meddle = nil
	n.restartOn(n.party(1), without(half.disk, confirmedDir))
	n.pass(2 * time.Second)
	if o := n.tryCreate(lacking.Label); o.refusal == nil {
		t.Fatalf("the label of %v has got %v", lacking, o.value)
	}
	n.restartOn(n.party(2), kept)
	n.pass(2 * time.Second)
	n.checkNamed(0, keys)
}

func TestPartiesThatAllLoseTheirStandingsAreWholeTogether(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.indexed("a", 2)
	parties := n.parties()
	n.killAll(parties)
	for _, x := range parties {
		x.disk = without(x.disk, confirmedDir)
		alone := n.startParty(0, x.peer.Party, x.disk)
		n.pass(time.Second)
		n.kill(alone)
	}
	n.revive(parties)
	n.pass(2 * time.Second)
	n.checkNamed(0, append(keys, n.create("b")...))
}

func TestALongSearchForLostTranscriptsRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	n := newLimitedNetwork(t, 2, 3, 1, tiny)
	n.indexed("a", 3)
	x := n.party(1)
	x.disk.Truncate(firstLog, int64(len(must(x.disk.Read(firstLog)))-1))
	x = n.restart(x)
	x.stalled = true
	if n.pass(2 * lossAlarmAfter); x.LostTranscripts() == 0 || slices.Contains(x.alarms, status.TranscriptsLost) {
		t.Errorf("before it has asked any peer, it misses %d transcripts, and raises %v", x.LostTranscripts(), x.alarms)
	}
}
