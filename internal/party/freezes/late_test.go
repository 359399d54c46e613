package freezes

import (
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
)

func TestACertifiedFreezeIsKeptOutOnceItsBearersMarkIsOutdated(t *testing.T) {
	c := newCell(t)
	thawed := c.make(c.freezing(1)).Marks[0]
	c.make(c.thawing(1))
	n, record := c.nodes[0], c.certify(c.freezing(1))
	store := func(mark freeze.Mark) *wire.FreezeReply {
		seen := freeze.Seen{{Mark: mark, Given: true}}
		return c.call(n, wire.FreezeCall{Step: wire.FreezeStore, Records: [][]byte{codec.Append(nil, record.Fields)}, Request: codec.Append(nil, seen.Fields)})
	}
	if c.expect(store(freeze.Mark{}), wire.FreezeLater, "meanwhile"); n.stops(1) {
		t.Error("the late copy is obeyed")
	}
	if c.expect(store(thawed), wire.FreezeDone, ""); !n.stops(1) {
		t.Error("a freeze with the latest mark is not obeyed")
	}
}
