package requests

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/check/checktest"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A seat that keeps names in runs is compared with one that is asked about every name
// after each step, and so keeps each as an entry.
func TestRunsAnswerAsEntriesDo(t *testing.T) {
	for seed := range uint64(150) {
		var seen [2][]any
		for side := range seen {
			seen[side] = playBatches(newClerk(t), rand.New(rand.NewPCG(seed, 1)), side == 1)
		}
		for i := range seen[0] {
			if !reflect.DeepEqual(seen[0][i], seen[1][i]) {
				t.Fatalf("seed %d, answer %d: %+v from runs, and %+v from entries", seed, i, seen[0][i], seen[1][i])
			}
		}
	}
}

func playBatches(c *clerk, dice *rand.Rand, spill bool) (seen []any) {
	const names = 12
	stamps := []ident.PanelID{c.stamp, c.newStamp(), c.newStamp()}
	item := func(stamp, name int) wire.Item {
		it := []wire.Item{c.bid(dice.Uint32N(3), 1+dice.Uint64N(2)), c.narrow(dice.Uint32N(3), 3)}[dice.IntN(3)/2]
		it.Stamp, it.Name = stamps[stamp], fmt.Sprint(name)
		return it
	}
	some := func() wire.Item { return item(dice.IntN(len(stamps)), dice.IntN(names)) }
	askAll := func(purpose wire.Purpose) (all []any) {
		for i := range names * len(stamps) {
			all = append(all, c.ask(purpose, func(q *wire.Question) { q.Stamp, q.Name = stamps[i/names], fmt.Sprint(i%names) }))
		}
		return all
	}
	var admitted, released []*spent
	for range 25 {
		switch move := dice.IntN(14); {
		case move < 3:
			s := c.admit(some(), some(), some(), some(), some())
			admitted, seen = append(admitted, s), append(seen, s.admitted)
		case move < 6 && len(admitted) > 0:
			s := admitted[0]
			if admitted = admitted[1:]; move == 3 && dice.IntN(2) == 0 {
				c.GiveUp(s.Batch)
				break
			}
			s.admitted = s.admitted[:max(len(s.admitted)-dice.IntN(2), 0)] // a peer did not admit the last
			s.release()
			released, seen = append(released, s), append(seen, s.Verdicts, s.Pasts)
		case move < 9 && len(released) > 0:
			s := released[dice.IntN(len(released))]
			m := s.proposal(dice.IntN(2), 2+dice.IntN(3))
			m.Tell, c.host.Outbox = true, nil
			c.Propose(first, m)
			s.hear(m, []ident.Party{2, 3, 4}[dice.IntN(2):]...)
			seen = append(seen, sent[*wire.Voted](c))
		case move > 11:
			c.host.Run()
			seen = append(seen, c.vote(some(), valid))
		case move == 9:
			c.host.Run() // so that both sides' disks are as far
			seen = append(seen, c.ask(wire.Purpose(dice.IntN(5)), about(some())))
		case move == 10:
			o := c.outcome(valid)
			o.Subject = some().Subject
			c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{o}})
		case move == 11:
			c.host.Advance(time.Duration(dice.IntN(4)) * time.Second / 2)
			c.Tick()
		}
		if spill {
			askAll(wire.Match)
		}
	}
	c.host.Run()
	seen = slices.Concat(seen, askAll(wire.Lookup), askAll(wire.Prepare))
	c.host.Advance(time.Hour / 2)
	c.Expire()
	c.host.Advance(tidyFor)
	c.Expire()
	return append(seen, askAll(wire.Lookup)...)
}

func (c *clerk) batch(n int) (items []wire.Item) {
	for range n {
		c.names++
		items = append(items, c.bid(0, 1))
		items[len(items)-1].Name = fmt.Sprint(c.names)
	}
	return items
}

func TestSumsMayComeInParts(t *testing.T) {
	c := newClerk(t)
	items := c.batch(4)
	s := c.admit(items...)
	s.release()
	s.sum(2, 3)
	c.host.Advance(sumsLife)
	c.Tick()
	s.sum(0)
	c.host.Run()
	c.expectResult("an item of the first part", c.ask(wire.Lookup, about(items[2])), valid)
	c.host.Advance(time.Minute / 2)
	c.Tick()
	s.sum(1)
	for i, it := range items {
		if f := c.ask(wire.Lookup, about(it)); i != 1 {
			c.expectResult(fmt.Sprint("item ", i), f, valid)
		} else if f = c.prepare(wire.Item{Subject: it.Subject, Message: payment, Turn: wire.Turn{Round: 1}}); !f.Signed || f.Voted {
			t.Errorf("an item whose sum came too late has %+v", f)
		}
	}
}

func TestSettledBatchesLeaveNothingBehind(t *testing.T) {
	c := newClerk(t)
	items := c.batch(3)
	s := c.admit(items...)
	c.ask(wire.Recall, about(items[1]))
	s.release()
	s.sum(0, 1, 2)
	c.Tick()
	if unsettled := c.stamps[c.stamp].unsettled(); unsettled != 0 || !c.Tidy() || len(c.unpaid.byID)+len(c.unpaid.order) != 0 {
		t.Errorf("%d bytes and %d batches are unsettled", unsettled, len(c.unpaid.byID))
	}
}

func TestOneNameUnderTwoStampsIsStoredOnceInEach(t *testing.T) {
	c := newClerk(t)
	stamps := []ident.PanelID{c.stamp, c.newStamp()}
	var outcomes []wire.Outcome
	for i := range 4 {
		c.stamp = stamps[i%2]
		outcomes = append(outcomes, c.outcome(frost.Signature{byte(i)}))
	}
	c.Publish(first, &wire.Publish{Outcomes: outcomes})
	if _, names := c.Size(); names != len(stamps) {
		t.Errorf("%d names are kept", names)
	}
	for i, stamp := range stamps {
		c.stamp = stamp
		c.expectResult("a recall", c.ask(wire.Recall), outcomes[i].Signature)
	}
}

func TestResultsThatAreCheckedInAJobObeyTheLatestPolicyAndAreBounded(t *testing.T) {
	c := newClerk(t)
	c.Crowded = func() bool { return true }
	c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{c.outcome(valid)}})
	if c.host.Step(); c.Tidy() {
		t.Error("a result is in a job, and the book is tidy")
	}
	c.party.Gate = &checktest.Gate{}
	c.host.Run()
	c.party.Gate = &checktest.Gate{Barred: checktest.Stranger}
	c.expect("a result that was revoked in its job", c.ask(wire.Recall).Verdict, wire.Vacant)
	for range maxChecking/wire.MaxBatch + 1 {
		c.Publish(first, &wire.Publish{Outcomes: c.outcomes(c.stamp, wire.MaxBatch)})
	}
	if _, names := c.Size(); names != wire.MaxBatch {
		t.Errorf("%d results were checked in the step", names)
	}
}
