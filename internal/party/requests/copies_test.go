package requests

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// passedOn asks for the result to be sent to party 2, and returns what was sent.
func (c *clerk) passedOn(message []byte) (copies []*wire.Copy) {
	q := c.question(wire.Match)
	q.PassTo, q.Message = []wire.Recipient{{Party: 2}}, message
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

func (c *clerk) takeCopy(o wire.Outcome) {
	c.Copy(ident.Peer{Party: 2}, &wire.Copy{Outcome: o, Purpose: wire.Match})
	c.host.Advance(time.Second)
}

func TestOnlyAPartysOwnValidResultIsPassedOn(t *testing.T) {
	own, poisoned, copier := newClerk(t), newClerk(t), newClerk(t)
	own.publish(valid)
	poisoned.publish(frost.Signature{1})
	copier.takeCopy(copier.outcome(valid))
	if copies := own.passedOn(payment); len(copies) != 1 || copies[0].Outcome != own.outcome(valid) {
		t.Errorf("a valid result was passed on as %+v", copies)
	}
	if len(own.passedOn([]byte("other")))+len(poisoned.passedOn(payment))+len(copier.passedOn(payment)) > 0 {
		t.Error("a result was passed on for another message, or though it is invalid, or a copy")
	}
}

func TestACopyCountsForNoMoreThanOnePartysWord(t *testing.T) {
	c := newClerk(t)
	c.takeCopy(c.outcomeOf("job", func(o *wire.Outcome) { o.Tag = badTag }))
	c.expect("after a copy that no client asked about, a recall", c.ask(wire.Recall).Verdict, wire.Vacant)
	c.takeCopy(c.outcome(valid))
	c.takeCopy(c.outcome(frost.Signature{1}))
	c.expect("a recall of another message", c.ask(wire.Recall, otherMessage).Verdict, wire.Vacant)
	if !c.admits(c.bid(0, 1)) {
		t.Error("a copy has changed the seat")
	}
	for range 2 {
		c.expectResult("a recall", c.ask(wire.Recall), valid)
		if f := c.ask(wire.Lookup); f.Verdict != wire.Settled || f.Result != nil {
			t.Errorf("a lookup by ID alone got %+v", f)
		}
		c.host.Advance(2 * time.Minute)
		c.Expire()
	}
	c.expect("under the closed stamp, a recall of another message", c.ask(wire.Recall, otherMessage).Verdict, wire.Conflict)
}
