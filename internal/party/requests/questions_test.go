package requests

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/party/check/checktest"
	"keelway.example/oncesig/internal/protocol/wire"
)

const patience = 400 * time.Millisecond

func waiting(q *wire.Question) { q.Wait = patience }

func TestAHeldQuestionIsAnsweredWhenItsNameMovesOn(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*clerk, *spent)
		want wire.Verdict
	}{
		"its sum":       {func(_ *clerk, s *spent) { s.release(); s.sum(0) }, wire.Settled},
		"its outcome":   {func(c *clerk, _ *spent) { c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{c.outcome(valid)}}) }, wire.Settled},
		"given up":      {func(c *clerk, s *spent) { c.GiveUp(s.Batch) }, wire.Vacant},
		"stuck":         {func(c *clerk, _ *spent) { c.host.Advance(patience) }, wire.Vacant},
		"its wait ends": {func(c *clerk, s *spent) { s.release(); c.host.Advance(patience) }, wire.Held},
		"cancelled": {func(c *clerk, _ *spent) {
			c.Answer(first, &wire.Inquiry{Questions: []wire.Question{c.question(wire.Cancel)}})
		}, wire.Cancelled},
		"revoked": {func(c *clerk, s *spent) { c.party.Gate = &checktest.Gate{}; s.release(); s.sum(0) }, wire.Denied},
	} {
		for _, purpose := range []wire.Purpose{wire.Recall, wire.Match, wire.Lookup} {
			seat := newClerk(t)
			s := seat.admit(seat.bid(0, 1))
			other := seat.question(purpose, waiting, func(q *wire.Question) { q.Name = "other" })
			if now := seat.put(first, other, seat.question(purpose, waiting)); len(now) != 1 || now[0].Index != 0 || now[0].Verdict != wire.Vacant {
				t.Fatalf("at once, two questions got %+v", now)
			}
			if c.then(seat, s); c.want == wire.Held && purpose != wire.Recall {
				seat.host.Advance(patience) // a lookup waits once more, while the seat asks its peers
			}
			held := slices.DeleteFunc(seat.findings(), func(f wire.Finding) bool { return f.Index != 1 })
			if len(held) != 1 || held[0].Verdict != c.want || (held[0].Result != nil) != (c.want == wire.Settled) || held[0].Past != nil {
				t.Errorf("%s: a question of purpose %d got %+v", name, purpose, held)
			}
			if seat.host.Advance(time.Minute); seat.findings() != nil || seat.holding.by[1] != 0 || len(seat.holding.all)+len(seat.holding.on) != 0 {
				t.Errorf("%s: the question outlived its answer", name)
			}
		}
	}
}

func TestAWaitRunsFromTheLastShareVoteOrPromise(t *testing.T) {
	for what, act := range map[string]func(*clerk){
		"hedge":   func(c *clerk) { c.release(c.bid(0, 1)) },
		"vote":    func(c *clerk) { c.vote(c.bid(0, 1), valid) },
		"promise": func(c *clerk) { c.prepare(c.bid(2, 1)) },
	} {
		for _, purpose := range []wire.Purpose{wire.Recall, wire.Cancel} {
			c := newClerk(t)
			c.release(c.bid(0, 1))
			if c.put(first, c.question(purpose, waiting)); what == "hedge" && purpose == wire.Cancel {
				continue
			}
			c.host.Advance(patience / 2)
			act(c)
			if c.host.Advance(patience - holdGrain); c.findings() != nil {
				t.Errorf("a question of purpose %d did not wait for the %s", purpose, what)
			}
			if c.host.Advance(holdGrain); len(c.findings()) != 1 {
				t.Errorf("after a %s, a question of purpose %d waited too long", what, purpose)
			}
		}
	}
}

func TestABallotIsNotHeldUpByItself(t *testing.T) {
	c := newClerk(t)
	own := c.bid(0, 1)
	s := c.admit(own)
	c.expect("while its spend is under way", c.ask(wire.Recall, waiting, about(own)).Verdict, wire.Vacant)
	s.release()
	c.expect("once it has a share", c.ask(wire.Recall, waiting, about(own)).Verdict, wire.Vacant)
	c.expect("a lookup that names it", c.ask(wire.Match, about(own)).Verdict, wire.Held)
}

func TestOneCoordinatorHoldsOnlySoManyQuestions(t *testing.T) {
	c := newClerk(t)
	items, answered := c.batch(maxHeld/maxHeldOnOne+1), 0
	c.admit(append(items, c.bid(0, 1))...).release()
	for _, it := range items {
		q := c.question(wire.Recall, waiting, func(q *wire.Question) { q.Name = it.Name })
		answered += len(c.put(first, slices.Repeat([]wire.Question{q}, maxHeldOnOne+1)...))
	}
	second := first
	if second.Coordinator++; answered != len(items)+maxHeldOnOne || c.put(second, c.question(wire.Recall, waiting)) != nil {
		t.Errorf("%d questions were answered at once, or another coordinator's was", answered)
	}
}

// The host runs no job here, as if the disk hung.
func TestAHungDiskHoldsUpNoOtherQuestion(t *testing.T) {
	c := newClerk(t)
	c.publish(valid)
	c.host.Advance(10 * time.Second)
	fresh := c.question(wire.Prepare, func(q *wire.Question) { q.Name = "new" })
	for range 2 {
		c.Answer(first, &wire.Inquiry{Questions: []wire.Question{c.question(wire.Lookup), fresh}})
		if f := c.findings(); len(f) != 1 || f[0].Index != 1 || f[0].Verdict != wire.Promised {
			t.Errorf("while the disk hangs: %+v", f)
		}
		c.host.Skip(2 * time.Second)
	}
	c.host.Run()
	if f := c.findings(); len(f) != 2 || f[0].Verdict != wire.Unread || f[1].Result == nil {
		t.Errorf("the second read, which was not begun, and the first gave %+v", f)
	}
	c.expectResult("once the disk is back, a recall", c.ask(wire.Recall), valid)
}

func TestASuccessorsKeyConflictsWithTheOneThatAnIDIsBoundTo(t *testing.T) {
	c := newClerk(t)
	c.party.Lacking = wire.Outlived
	all := func(what string, want wire.Verdict) {
		for _, purpose := range []wire.Purpose{wire.Recall, wire.Prepare, wire.Match, wire.Cancel} {
			c.expect(what, c.ask(purpose, func(q *wire.Question) { q.Key = checktest.Missing }).Verdict, want)
		}
	}
	all("an unused ID", wire.Outlived)
	c.expect("its spend", c.release(c.bid(0, 1)), wire.Released)
	all("an ID with a share", wire.Conflict)
	c.publish(valid)
	all("a signed ID", wire.Conflict)
}
