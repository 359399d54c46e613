package requests

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/protocol/wire"
)

// passedOn asks for the result to be sent to party 2, and returns what was sent.
func (c *clerk) passedOn(changes ...func(*wire.Question)) (copies []*wire.Copy) {
	q := c.question(wire.Match, changes...)
	q.PassTo = []wire.Recipient{{Party: 2}}
	c.Answer(first, &wire.Inquiry{Questions: []wire.Question{q}})
	c.host.Run()
	for _, sent := range c.host.Outbox {
		if m, ok := sent.Message.(*wire.Copy); ok {
			copies = append(copies, m)
		}
	}
	c.host.Outbox = nil
	return copies
}

// row is a signature of the clerk's request, as a peer would send it.
func (c *clerk) row(signature frost.Signature) wire.Row {
	q := c.question(wire.Match)
	rows := c.Checker.Check(make([]check.Row, 1), func(int) check.Request {
		return check.Request{Subject: &q.Subject, Deed: check.Match, MessageHash: &q.MessageHash, Tag: &q.Tag}
	}).Rows
	return wire.Row{Handle: rows[0].Handle, Signature: signature}
}

func (c *clerk) takeCopies(from ident.Party, rows ...wire.Row) {
	in := c.Store.Receive(c.stamp, from, 0)
	in.Put(rows, func(bool) { in.Close() })
	c.host.Advance(time.Second)
}

func (c *clerk) closeStamp() {
	c.host.Advance(2 * time.Minute)
	c.Expire()
}

// junk is signatures of the clerk's request that a liar has made up.
func (c *clerk) junk(n int) (rows []wire.Row) {
	for i := range n {
		rows = append(rows, c.row(frost.Signature{1, byte(i), byte(i >> 8)}))
	}
	return rows
}

func TestAPartysOwnResultIsPassedOnForItsOwnRequest(t *testing.T) {
	own := newClerk(t)
	own.publish(valid)
	copies := own.passedOn()
	if len(copies) != 1 || copies[0].Stamp != own.stamp || len(copies[0].Rows) != 1 || copies[0].Rows[0] != own.row(valid) {
		t.Errorf("a result was passed on as %+v", copies)
	}
	copier := newClerk(t)
	copier.takeCopies(2, copier.row(valid))
	if len(own.passedOn(otherMessage))+len(copier.passedOn()) > 0 {
		t.Error("a result was passed on for another message, or a copy was")
	}
}

func TestACopyCountsForNoMoreThanOnePartysWord(t *testing.T) {
	c := newClerk(t)
	c.takeCopies(2, c.row(valid))
	c.takeCopies(3, c.row(frost.Signature{1}))
	c.expect("a recall of another message", c.ask(wire.Recall, otherMessage).Verdict, wire.Vacant)
	if !c.admits(c.bid(0, 1)) {
		t.Error("a copy has changed the seat")
	}
	for range 2 {
		c.expectResult("a recall", c.ask(wire.Recall), valid)
		if f := c.ask(wire.Lookup); f.Verdict != wire.Settled || f.Result != nil {
			t.Errorf("a lookup by ID alone got %+v", f)
		}
		c.closeStamp()
	}
	c.expect("under the closed stamp, a recall of another message", c.ask(wire.Recall, otherMessage).Verdict, wire.Conflict)
}

func TestACopyDisplacesNeitherASeatsWordNorItsResult(t *testing.T) {
	c := newClerk(t)
	c.takeCopies(2, c.junk(1000)...)
	c.expect("once the copies are disputed, a recall", c.ask(wire.Recall, disputing).Verdict, wire.Vacant)
	c.publish(valid)
	c.takeCopies(3, c.junk(1)...)
	for range 2 {
		c.expectResult("a recall", c.ask(wire.Recall), valid)
		c.expectResult("a dispute", c.ask(wire.Recall, disputing), valid)
		c.closeStamp()
	}
}

func TestLiarsCopiesHideNoOtherPeers(t *testing.T) {
	c := newClerk(t)
	c.closeStamp()
	elsewhere := c.row(frost.Signature{2})
	elsewhere.Request[0]++
	for liar := ident.Party(2); liar <= 4; liar++ {
		c.takeCopies(liar, append(c.junk(1000), elsewhere)...)
	}
	if f := c.ask(wire.Recall, disputing); f.Verdict != wire.Closed || !f.Copying {
		t.Errorf("with more copies than it could verify, a dispute got %+v", f)
	}
	c.takeCopies(5, c.row(valid))
	c.expectResult("a dispute", c.ask(wire.Recall, disputing), valid)
}

func TestAPartyThatIsCopyingDoesNotSayThatItHasNoResult(t *testing.T) {
	c := newClerk(t)
	c.closeStamp()
	for _, copying := range []bool{true, false} {
		c.Copying = func() bool { return copying }
		for _, purpose := range []wire.Purpose{wire.Recall, wire.Lookup, wire.Match, wire.Prepare, wire.Cancel} {
			if f := c.ask(purpose); f.Verdict != wire.Closed || f.Copying != copying {
				t.Errorf("copying is %v, and purpose %d got %+v", copying, purpose, f)
			}
		}
	}
}

func TestALiarsCopiesThatAnHonestPeerPassedOnBuryNothing(t *testing.T) {
	c := newClerk(t)
	c.closeStamp()
	c.takeCopies(2, append(c.junk(1000), c.row(valid))...)
	c.ask(wire.Recall, disputing)
	c.expectResult("a retry", c.ask(wire.Recall), valid)
}
