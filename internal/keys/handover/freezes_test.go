package handover

import (
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestACourierTakesBackTheSumOfANewPartyThatHasGone(t *testing.T) {
	next, err := fixture.Seeded(1).Succeed(rand.NewChaCha8([32]byte{9}), 2, 3, 0b11110)
	if err != nil {
		t.Fatal(err)
	}
	h := hosttest.New(1)
	c := New(h, next.Manifest, Old{})
	old, gone := ident.Peer{Party: 1}, ident.Peer{Cell: next.Manifest.FirstCell, Party: 2}
	c.LinkUp(old)
	c.LinkUp(gone)
	c.LinkDown(gone)
	if len(h.Outbox) != 1 || h.Outbox[0].To != old {
		t.Fatalf("it sent %+v", h.Outbox)
	}
	if got := h.Outbox[0].Message.(*wire.FreezeCall); got.Step != wire.FreezeCarried || got.Party != 2 || got.Signature != (freeze.Signature{}) {
		t.Errorf("it sent %+v", got)
	}
}
