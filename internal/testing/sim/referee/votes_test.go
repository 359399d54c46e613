package referee_test

import (
	"errors"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/sim/referee"
)

func TestOnlyOneChosenSignatureIsStored(t *testing.T) {
	stamp := ident.Panel{Kind: ident.KindStamp, Seats: []ident.Seat{{Party: 1}, {Party: 2}, {Party: 3}}}
	whole, other := wire.Turn{Serial: 1}, wire.Turn{Serial: 2}
	narrow := wire.Turn{Serial: 3, Seats: ident.PartySet(0).With(1).With(2)}
	type step struct {
		to     ident.Party
		turn   wire.Turn
		sum    byte
		stores bool
	}
	for name, c := range map[string]struct {
		steps []step
		want  error
	}{
		"two of three vote":          {[]step{{1, whole, 1, false}, {2, whole, 1, true}}, nil},
		"one of three votes":         {[]step{{1, whole, 1, true}}, referee.ErrUnchosen},
		"under two ballots":          {[]step{{1, whole, 1, false}, {2, other, 1, true}}, referee.ErrUnchosen},
		"for two signatures":         {[]step{{1, whole, 1, false}, {2, whole, 2, true}}, referee.ErrUnchosen},
		"one of two declared votes":  {[]step{{1, narrow, 1, true}}, referee.ErrUnchosen},
		"both vote":                  {[]step{{1, narrow, 1, false}, {2, narrow, 1, true}}, nil},
		"a seat that is not counted": {[]step{{1, narrow, 1, false}, {3, narrow, 1, true}}, referee.ErrUnchosen},
		"two are chosen":             {[]step{{1, narrow, 1, false}, {2, narrow, 1, true}, {2, other, 2, false}, {3, other, 2, true}}, referee.ErrTwoSignatures},
	} {
		r := referee.New(ident.Cluster{Threshold: 2, Parties: 3}, capture.Config{Binding: frost.FROST3})
		r.Deliver(asker, party, &wire.Join{Panel: stamp}, func() {})
		for _, s := range c.steps {
			seat := capture.Process{Peer: ident.Peer{Party: s.to}}
			outcome := wire.Outcome{Subject: wire.Subject{Stamp: stamp.ID(), Name: "job"}, Turn: s.turn, Signature: frost.Signature{63: s.sum}}
			r.Deliver(asker, seat, &wire.Publish{Proposed: true, Outcomes: []wire.Outcome{outcome}}, func() {})
			if s.stores {
				r.Sent(seat, asker, &wire.Synced{Rows: wire.Bits{1}})
			}
		}
		if !errors.Is(r.Err(), c.want) {
			t.Errorf("%s: got %v", name, r.Err())
		}
	}
}
