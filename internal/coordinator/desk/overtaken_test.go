package desk

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestAnAnswerThatAHeartbeatHasOvertakenRaisesNoAlarm(t *testing.T) {
	for answeredAt, alarm := range map[uint64]bool{1: false, 3: true} {
		d := New(hosttest.New(1), fixture.Seeded(1).Manifest, 1)
		for p := range d.cluster.Everyone().All() {
			twin, peer := ident.Peer{Party: p}, ident.Peer{Cell: 1, Party: p}
			d.Seen.Raise(twin, 2, 0)
			d.Seen.Pass(twin, seen.Landmark{Runs: 2, ID: ident.Digest{2}}, 0)
			d.LinkUp(peer)
			d.NoteCounts(peer, 3, 0)
			d.Receive(peer, &wire.KeyAnswer{Ticket: landmarksTicket, Verdict: wire.KeyFailed, KeyRuns: answeredAt})
		}
		if losers, _ := d.Losers(d.cluster.Everyone()); (losers != 0) != alarm {
			t.Errorf("after answers that were given at %d runs of 3, it names parties %v", answeredAt, losers)
		}
	}
}
