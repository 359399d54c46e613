package facts

import (
	"math/rand/v2"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestASuccessorIsToldOnceTheOldEpochIsReadOrHasHadItsTime(t *testing.T) {
	next, err := cluster.Succeed(rand.NewChaCha8([32]byte{}), 4, 7, cluster.Manifest.Cluster().Everyone())
	if err != nil {
		t.Fatal(err)
	}
	log := memoOf(t, largeRecords(40)) // which takes some seconds at the usual pace
	_, head := log.Freezes()
	for name, c := range map[string]struct {
		honest, silent int // old parties
		after          time.Duration
	}{
		"all answer":           {honest: 7},
		"three only list":      {honest: 4, silent: 3},
		"three are up":         {honest: 3, after: awayWait},
		"none is up":           {after: awayWait},
		"only liars are up":    {silent: 3, after: awayWait},
		"four list, and stall": {silent: 4, after: readingWait},
	} {
		t.Run(name, func(t *testing.T) {
			memo, oldHost, newHost, theirs := new(Memo), hosttest.New(1), hosttest.New(2), hosttest.New(3)
			old := NewTeller(oldHost, cluster.Manifest, cluster.Manifest.FirstCell, memo)
			old.AdoptManifest(next.Manifest)
			successor := NewTeller(newHost, next.Manifest, next.Manifest.FirstCell, memo)
			newHost.Advance(time.Hour) // the wait begins with the first link
			successor.LinkUp(ident.Peer{Cell: next.Manifest.FirstCell, Party: 1})
			for p := range ident.Party(c.honest + c.silent) {
				old.LinkUp(ident.Peer{Party: p + 1})
				old.Receive(ident.Peer{Party: p + 1}, &wire.Listing{Freezes: head})
			}
			const trip = 10 * time.Millisecond
			var took time.Duration
			for ; len(newHost.Outbox) == 0 && took < 2*readingWait; took += trip {
				calls := oldHost.Outbox
				oldHost.Outbox = nil
				for _, sent := range calls {
					if int(sent.To.Party) <= c.honest && log.Answer(theirs, ident.Peer{}, sent.Message) {
						old.Receive(sent.To, theirs.Outbox[len(theirs.Outbox)-1].Message)
					}
				}
				oldHost.Advance(trip)
				newHost.Advance(trip)
				old.Tick()
				successor.Tick()
			}
			if took < c.after || took > c.after+900*time.Millisecond {
				t.Fatalf("the successor was told after %v, want %v", took, c.after)
			}
			if listed := newHost.Outbox[0].Message.(*wire.Listing).Freezes; c.honest > 0 && listed != head {
				t.Errorf("it was told of %d records, want %d", listed.Version, head.Version)
			}
		})
	}
}
