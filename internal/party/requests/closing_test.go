package requests

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/check/checktest"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// withoutKey lets no client use one key.
type withoutKey struct {
	check.Gate
	key ident.Key
}

func (g withoutKey) MayRead(client ident.Client, key, child ident.Key, group string, _ ...curve.Encoded) policy.Cause {
	if key == g.key {
		return policy.NoGroup
	}
	return g.Gate.MayRead(client, key, child, group)
}

func TestACancelStopsANameOnlyIfItsClientMayUseTheKeyThatTheSeatKnows(t *testing.T) {
	otherKey := func(q *wire.Question) { q.Key = ident.Key{7} }
	c := newClerk(t)
	c.GiveUp(c.admit(c.bid(0, 1)).Batch)
	open := c.party.Gate
	c.party.Gate = withoutKey{open, c.subject().Key}
	c.expect("a stranger to the key", c.ask(wire.Cancel, otherKey).Verdict, wire.Conflict)
	c.party.Gate = open
	if !c.admits(c.bid(0, 2)) {
		t.Error("the stranger stopped the request")
	}
	c.expect("a client of both keys", c.ask(wire.Cancel, otherKey).Verdict, wire.Cancelled)
	c.expect("the request", c.release(c.bid(0, 3)), wire.Cancelled)
}

func (c *clerk) expectClosed(what string, provisional bool) {
	c.Helper()
	if f := c.ask(wire.Recall); f.Verdict != wire.Closed || f.Provisional != provisional {
		c.Errorf("%s: got %+v", what, f)
	}
}

// A seat that stays for another name's orphan still takes results.
func TestASeatIsNotSurelyClosedUntilItIsDropped(t *testing.T) {
	c := newClerk(t)
	orphan := c.bid(0, 1)
	orphan.Name = "orphan"
	c.release(orphan)
	c.host.Advance(c.Life + time.Second)
	c.Expire()
	c.expectClosed("while it is closing", true)
	c.host.Advance(tidyFor)
	c.Expire()
	c.expectClosed("once it is dropped", false)
}

func TestNoStampIsSurelyClosedWhileASeatMayJoinIt(t *testing.T) {
	c := newClerk(t)
	c.stamp = ident.PanelID{1}
	seat := c.Seats.Open(first, ident.KindStamp)
	c.Expect(seat)
	c.expectClosed("with a seat that has yet to join", true)
	c.host.Advance(joinWithin + time.Second)
	c.Expire()
	c.expectClosed("later", false)
	if c.Seats.Join(first, panelOf(ident.KindStamp, seat.Number(), 1, 2, 3, 4)) != nil {
		t.Error("the seat joined after all")
	}
}

func TestAQuestionAboutAKeyOnDiskWaitsForItAndIsUnsureIfThatFails(t *testing.T) {
	for looked, want := range map[bool]wire.Verdict{true: wire.Vacant, false: wire.Unsure} {
		c := newClerk(t)
		early := c.put(first, c.question(wire.Match, func(q *wire.Question) { q.Key = checktest.Cold }))
		c.party.Loading[0](looked)
		c.host.Run()
		if got := c.findings(); len(early) > 0 || len(got) != 1 || got[0].Verdict != want {
			t.Errorf("with the key read (%t), the answer is %+v and then %+v", looked, early, got)
		}
	}
}

func TestACancelIsNotRefusedForAKeyThatThePartyHasNotRead(t *testing.T) {
	c := newClerk(t)
	c.put(first, c.question(wire.Prepare, func(q *wire.Question) { q.Key = checktest.Cold }))
	c.party.Loading[0](true)
	c.findings()
	c.expect("a cancel under another key", c.ask(wire.Cancel).Verdict, wire.Unread)
}
