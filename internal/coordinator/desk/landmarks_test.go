package desk

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestAPartyThatLinksUpAgainIsOnlyBehind(t *testing.T) {
	m := fixture.Seeded(1).Manifest
	everyone := m.Cluster().Everyone()
	maker, paused := New(hosttest.New(1), m, 0), New(hosttest.New(1), m, 2)
	paused.Seen = maker.Seen
	each := func(d *Desk, do func(ident.Peer)) {
		for p := range everyone.All() {
			do(ident.Peer{Cell: d.cell, Party: p})
		}
	}
	have := func(d *Desk, runs uint64, last byte) {
		each(d, func(p ident.Peer) {
			d.LinkUp(p)
			d.NoteCounts(p, runs, 0)
			d.NoteLastRun(p, runs, ident.Digest{last})
			d.takeLandmarks(p, &wire.KeyAnswer{Verdict: wire.KeyFailed, KeyRuns: runs})
		})
	}
	have(maker, 1, 'a')
	have(paused, 1, 'a')
	each(paused, paused.LinkDown)
	have(maker, 2, 'b')

	have(paused, 1, 'a')
	if losers, _ := paused.Losers(everyone); losers != 0 {
		t.Errorf("parties %v have yet to copy a run, and are said to have lost it", losers)
	}
	have(paused, 2, 'c')
	if losers, _ := paused.Losers(everyone); losers != everyone {
		t.Errorf("with another run in its place, the losers are %v", losers)
	}
}
