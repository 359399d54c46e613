package desk

import (
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// The coordinator is linked throughout to two runs of every party. Only one of each has the latest key.
func TestForksAreComparedWithWhatTheirTwinsGain(t *testing.T) {
	h := hosttest.New(1)
	d := New(h, fixture.Seeded(1).Manifest, 0)
	answer := func(each wire.KeyVerdict, own ...wire.Tally) {
		sent := h.Outbox
		h.Outbox = nil
		for _, s := range sent {
			query, _ := s.Message.(*wire.KeyQuery)
			d.Receive(s.To, &wire.KeyAnswer{Ticket: query.Ticket, Each: []wire.KeyVerdict{each, wire.KeyDone}, Tallies: own})
		}
	}
	for p := range ident.Party(7) {
		d.LinkUp(ident.Peer{Party: p + 1})
		d.LinkUp(ident.Peer{Party: p + 1, Incarnation: ident.Incarnation{1}})
	}
	if answer(wire.KeyDone); d.Doubt() != nil {
		t.Fatal(d.Doubt())
	}
	for p := range ident.Party(7) {
		gainer := ident.Peer{Party: p + 1}
		d.NoteTallies(gainer, wire.Tallies{{Of: wire.OfKeys, Count: 1, Keys: 1}})
		if d.LinkDown(gainer); p < 3 { // too few to show anything
			answer(wire.KeyDone)
		}
	}
	for range 2 { // some were asked before the last tallies came
		answer(wire.KeyFailed)
	}
	if d.forgetful().Len() != 7 || d.Doubt() == nil {
		t.Fatal("the parties that lack the key are believed")
	}
	h.Advance(talliesWait)
	if answer(wire.KeyDone, wire.Tally{Of: wire.OfKeys, Count: 1, Keys: 1}); d.Doubt() != nil {
		t.Errorf("they have copied it: %v", d.Doubt())
	}
}

func TestASuccessorIsDoubtedUntilTheOldEpochIsCountedOrHasHadItsTime(t *testing.T) {
	first := fixture.Seeded(1)
	next, err := first.Succeed(rand.NewChaCha8([32]byte{}), 4, 7, first.Manifest.Cluster().Everyone())
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		linked, answering int // old parties
		doubted           bool
	}{
		"four answer":  {linked: 7, answering: 4},
		"three answer": {linked: 7, answering: 3, doubted: true},
		"three are up": {linked: 3},
	} {
		t.Run(name, func(t *testing.T) {
			oldHost, newHost := hosttest.New(1), hosttest.New(2)
			old, successor := New(oldHost, first.Manifest, 0), New(newHost, next.Manifest, next.Manifest.FirstCell)
			successor.Facts = old.Facts
			teller := facts.NewTeller(hosttest.New(3), first.Manifest, 0, old.Facts)
			for p := range ident.Party(c.linked) {
				peer := ident.Peer{Party: p + 1}
				old.LinkUp(peer)
				teller.LinkUp(peer)
				teller.Receive(peer, &wire.Listing{})
			}
			teller.Tick()
			for _, sent := range oldHost.Outbox[:c.answering] {
				query, _ := sent.Message.(*wire.KeyQuery)
				old.Receive(sent.To, &wire.KeyAnswer{Ticket: query.Ticket})
			}
			if doubt := successor.Doubt(); (doubt != nil) != c.doubted {
				t.Errorf("the doubt is %v", doubt)
			}
			if newHost.Advance(countWait); successor.Doubt() != nil {
				t.Errorf("the old epoch stops its successor: %v", successor.Doubt())
			}
		})
	}
}
