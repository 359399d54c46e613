package freezes

import (
	"errors"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
	"keelway.example/oncesig/internal/trust/freeze"
)

// storing is a bearer's freeze of one target, whose mark it saw.
func storing(r *freeze.Record, saw freeze.Mark) wire.FreezeCall {
	seen := freeze.Seen{{Mark: saw, Given: true}}
	return wire.FreezeCall{Step: wire.FreezeStore, Records: [][]byte{codec.Append(nil, r.Fields)}, Request: codec.Append(nil, seen.Fields)}
}

func TestACertifiedFreezeIsKeptOutOnceItsBearersMarkIsOutdated(t *testing.T) {
	c := newCell(t)
	thawed := c.make(c.freezing(1)).Marks[0]
	c.make(c.thawing(1))
	n, record := c.nodes[0], c.certify(c.freezing(1))
	if c.expect(c.call(n, storing(record, freeze.Mark{})), wire.FreezeLater, "meanwhile"); n.stops(1) {
		t.Error("the late copy is obeyed")
	}
	if c.expect(c.call(n, storing(record, thawed)), wire.FreezeDone, ""); !n.stops(1) {
		t.Error("a freeze with the latest mark is not obeyed")
	}
}

func TestALateCopyIsKeptOutByAPartyThatMissedTheThaw(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	late, n := storing(c.certify(c.freezing(1)), freeze.Mark{}), c.nodes[6]
	c.make(c.thawing(1))

	c.lost = func(wire.Message) bool { return true }
	n.Receive(coordinator, &late)
	c.run()
	n.host.Advance(service.FreezePatience)
	c.run()
	c.expect(n.replies[0], wire.FreezeLater, "too few of its peers")

	c.lost = nil
	c.expect(c.call(n, late), wire.FreezeLater, "frozen or thawed meanwhile")
	if c.gossip(); c.nodes[0].stops(1) || n.stops(1) {
		t.Error("the thaw is undone")
	}
}

func TestALateCopyThatOnePartyStoresDuringTheThawDoesNotUndoIt(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	c.call(c.nodes[6], storing(c.certify(c.freezing(1)), freeze.Mark{}))
	c.make(c.thawing(1))
	var fault error
	if c.gossip(); c.nodes[0].stops(1) {
		fault = errors.New("the key is frozen again")
	}
	known.Bug(t, "late-freeze-meets-its-thaw", fault)
}

func TestManyFreezesWithSeenMarksShareTheirQuestionsToPeers(t *testing.T) {
	c := newCell(t)
	n, call := c.nodes[6], storing(c.certify(c.freezing(1)), freeze.Mark{})
	for range 4 * maxHeld {
		n.Receive(coordinator, &call)
	}
	if c.run(); len(n.replies) != 4*maxHeld {
		t.Errorf("%d are answered", len(n.replies))
	}
	for _, reply := range n.replies {
		c.expect(reply, wire.FreezeDone, "")
	}
}
