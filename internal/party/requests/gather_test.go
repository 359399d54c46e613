package requests

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// beat releases some batches of one request each, just after a commit, as of their claims.
func (c *clerk) beat(batches int) (released []*spent) {
	c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{c.outcome(valid)}})
	c.host.Run()
	c.acknowledged()
	for range batches {
		s := c.admit(c.batch(1)...)
		s.release()
		released = append(released, s)
	}
	return released
}

// pay has a batch's sum chosen, and counts the rows that are acknowledged by the end of a wait.
func (c *clerk) pay(s *spent, reply wire.Reply, wait time.Duration) int {
	m := s.proposal(0)
	m.Reply = reply
	s.carry(m)
	c.host.Advance(wait)
	return len(c.acknowledged())
}

func TestTheSumsOfABeatAreSyncedWithTheLast(t *testing.T) {
	for last, want := range map[wire.Reply]int{wire.Gathered: 3, wire.Piggybacked: 2} {
		c := newClerk(t)
		batches := c.beat(3)
		for _, s := range batches[:2] {
			if c.pay(s, wire.Gathered, gatherFor/4) != 0 {
				t.Error("a sum took the commit while others were due")
			}
		}
		if got := c.pay(batches[2], last, 0); got != want {
			t.Errorf("with the last sum, %d rows were acknowledged, not %d", got, want)
		}
	}
}

func TestSumsThatNeverComeHoldNoOthersUp(t *testing.T) {
	c := newClerk(t)
	batches := c.beat(4)
	if c.pay(batches[0], wire.AtOnce, 0) != 1 {
		t.Error("a late call's sum waited")
	}
	for _, s := range batches[1:3] {
		if c.pay(s, wire.Gathered, gatherFor) != 1 {
			t.Error("a sum waited on, though the log was idle")
		}
	}
}

func TestSumsDoNotWaitForThoseOfOtherBeats(t *testing.T) {
	c := newClerk(t)
	var batches []*spent
	for range 3 {
		c.host.Advance(host.Phase / 3)
		batches = append(batches, c.beat(1)...)
	}
	if c.pay(batches[1], wire.Gathered, 0) != 1 {
		t.Error("the only sum of its beat waited")
	}
}

func TestAPiggybackedSumTakesNoCommitOfItsOwn(t *testing.T) {
	c := newClerk(t)
	c.pay(c.beat(1)[0], wire.Piggybacked, host.Phase/3)
	if len(c.riders) != 0 {
		t.Error("it was synced before the next beat")
	}
	c.host.Advance(host.Phase)
	if len(c.riders) != 1 {
		t.Error("it was never acknowledged")
	}
}
