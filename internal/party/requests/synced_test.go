package requests

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// acknowledged empties the outbox, and lists the rows that it calls synced.
func (c *clerk) acknowledged() (rows []int) {
	for _, sent := range c.host.Outbox {
		if m, ok := sent.Message.(*wire.Synced); ok {
			for i := range 8 * len(m.Rows) {
				if m.Rows.Has(i) {
					rows = append(rows, i)
				}
			}
		}
	}
	c.host.Outbox = nil
	return rows
}

func (c *clerk) named(name string) wire.Item {
	it := c.bid(0, 1)
	it.Name = name
	return it
}

func (c *clerk) outcomeOf(name string, change func(*wire.Outcome)) wire.Outcome {
	o := c.outcome(valid)
	if o.Name = name; change != nil {
		change(&o)
	}
	return o
}

func TestAPartyAcknowledgesOnlyTheRowsThatItHasSynced(t *testing.T) {
	c := newClerk(t)
	c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{c.outcomeOf("stored", nil)}})
	c.host.Run()
	c.acknowledged()
	c.release(c.named("bound"))
	c.Publish(first, &wire.Publish{
		Outcomes: []wire.Outcome{
			c.outcomeOf("denied", func(o *wire.Outcome) { o.Tag = badTag }),
			c.outcomeOf("new", nil),
			c.outcomeOf("bound", func(o *wire.Outcome) { o.MessageHash[0]++ }),
			c.outcomeOf("no seat", func(o *wire.Outcome) { o.Stamp[0]++ }),
			c.outcomeOf("stored", nil),
			c.outcomeOf("stored", func(o *wire.Outcome) { o.Signature[40]++ }),
		},
	})
	if early := c.acknowledged(); early != nil {
		t.Errorf("rows %v were acknowledged before the disk had them", early)
	}
	if c.host.Run(); !slices.Equal(c.acknowledged(), []int{1, 4}) {
		t.Error("it did not acknowledge just the new result and the copy")
	}
}

func TestAPartyThatCannotWriteAcknowledgesNothing(t *testing.T) {
	c := newClerk(t)
	c.disk.FailSyncs(errors.New("input/output error"))
	for range 3 {
		if c.publish(valid); c.acknowledged() != nil || c.ask(wire.Recall).Synced {
			t.Fatal("a signature was called synced")
		}
	}
	c.disk.FailSyncs(nil)
	if c.host.Advance(2 * time.Second); !c.ask(wire.Recall).Synced {
		t.Error("it is not called synced once the disk works")
	}
}

func TestAPublicationIsSyncedHoweverItIsAcknowledged(t *testing.T) {
	for reply, want := range map[wire.Reply]int{wire.Piggybacked: 1, wire.Never: 0} {
		c := newClerk(t)
		c.Publish(first, &wire.Publish{Reply: reply, Outcomes: []wire.Outcome{c.outcome(valid)}})
		if len(c.riders) != 0 {
			t.Errorf("reply %d: it was acknowledged before the disk had it", reply)
		}
		c.host.Advance(host.Phase)
		if len(c.riders) != want || c.acknowledged() != nil || !c.ask(wire.Recall).Synced {
			t.Errorf("reply %d: %d acknowledgements were piggybacked, or it was not synced in time", reply, len(c.riders))
		}
	}
}

func TestOnlyResultsWaitForTheNextPacket(t *testing.T) {
	c := newClerk(t)
	routine := &wire.Inquiry{Routine: true, Questions: []wire.Question{c.question(wire.Recall)}}
	c.Answer(first, routine)
	if len(c.findings()) != 1 || len(c.riders) != 0 {
		t.Error("a request that has yet to be signed was kept waiting")
	}
	c.publish(valid)
	c.Answer(first, routine)
	c.host.Run()
	if len(c.findings()) != 0 || len(c.riders) != 1 {
		t.Error("a repeat's result took a packet of its own")
	}
}
