package keys

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A stranger may read the status.
func TestAnAlarmNamesNoLabelOrGroup(t *testing.T) {
	t.Parallel()
	x, said := newNetwork(t, 2, 3, 1).party(1), ""
	x.cfg.Alarm = func(_ status.AlarmKind, detail string) { said = detail }
	x.clashed([]store.Name{{Group: "private-banking", Label: "alice@example.com"}})
	if said == "" || strings.Contains(said, "alice") || strings.Contains(said, "banking") {
		t.Errorf("the alarm says %q", said)
	}
}

// checkLoss demands that each party has lost so many transcripts, and that it raises the alarm just if it has.
func (n *network) checkLoss(want int) {
	n.t.Helper()
	for _, x := range n.parties() {
		x.alarms = nil
	}
	n.pass(lossAlarmAfter + time.Second)
	for _, x := range n.parties() {
		if x.LostTranscripts() != want || slices.Contains(x.alarms, status.TranscriptsLost) != (want > 0) {
			n.t.Fatalf("%v has lost %d transcripts, want %d, and raises %v", x.peer, x.LostTranscripts(), want, slices.Compact(x.alarms))
		}
	}
}

func TestTranscriptsThatEveryPartyHasLostRaiseAnAlarm(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	dir := n.export(n.party(1), false)
	n.restartOn(n.party(1), without(n.party(1).disk, transcriptDir, pendingDir))
	n.checkLoss(0) // its peers mend that

	parties := n.parties()
	var disks []*memdisk.Disk
	for _, x := range parties {
		disks = append(disks, without(x.disk.Snapshot(), transcriptDir, pendingDir))
	}
	disks[2] = without(disks[2], "keys/shares")
	n.killAll(parties)
	for i, x := range parties {
		x.disk = disks[i]
	}
	n.revive(parties)
	n.checkLoss(1)
	n.checkHeld(n.party(parties[0].peer.Party), keys)

	n.restoreOn(n.party(1), dir, n.party(1).disk)
	n.pass(5 * time.Second)
	n.checkLoss(0)
	x := n.restartOn(n.party(2), memdisk.New(nil))
	n.pass(time.Second)
	n.checkHeld(x, keys)
}

// harmedRuns is so many that a slow pass reads a third of them each minute.
const harmedRuns = 3 * wire.MaxFetch

// harmTranscripts does something to each file of transcripts, under running parties.
func harmTranscripts(t *testing.T, limits store.Limits, harm func(d *memdisk.Disk, name string, size int64) error) *network {
	n := newLimitedNetwork(t, 2, 3, 1, limits)
	for i := range harmedRuns {
		n.create(fmt.Sprint(i))
	}
	n.pass(5 * time.Second)
	for _, x := range n.parties() {
		for _, file := range must(x.disk.List(transcriptDir)) {
			if err := harm(x.disk, transcriptDir+"/"+file.Name, file.Size); err != nil {
				t.Fatal(err)
			}
		}
	}
	return n
}

func TestTranscriptsThatGoFromUnderRunningPartiesAreAllMissedAtOnce(t *testing.T) {
	t.Parallel()
	inRAMAndIndexed(t, func(t *testing.T, limits store.Limits) {
		atOnce := harmedRuns
		if limits == tiny { // the first answer says only that some are lost, and the next tick counts them
			atOnce = 1
		}
		n := harmTranscripts(t, limits, func(d *memdisk.Disk, name string, _ int64) error { return d.Remove(name) })
		missed := map[ident.Party]int{}
		n.party(2).stalled = true
		for _, x := range n.parties()[:2] {
			x.LookForLosses(func() { missed[x.peer.Party] = x.LostTranscripts() })
		}
		if n.pass(100 * time.Millisecond); missed[1] != atOnce || len(missed) != 2 {
			t.Errorf("of %d, the parties that have answered have missed %v", harmedRuns, missed)
		}
		n.pass(catchup.Period)
		if lost := n.party(1).LostTranscripts(); lost != harmedRuns {
			t.Errorf("of %d, a party has missed %d after its next tick", harmedRuns, lost)
		}
		n.restart(n.party(2))
		n.pass(store.RescrubEvery) // party 3 is not asked
		n.checkLoss(harmedRuns)
	})
}

func TestTranscriptsThatAreDamagedUnderRunningPartiesAreAllMissedWithinMinutes(t *testing.T) {
	t.Parallel()
	n := harmTranscripts(t, store.LimitsFor(1<<20), func(d *memdisk.Disk, name string, size int64) error { return d.Replace(name, make([]byte, size)) })
	n.pass(store.RescrubEvery)
	n.checkLoss(harmedRuns)
}
