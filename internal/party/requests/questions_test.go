package requests

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/crypto/frost"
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
		"stuck":         {func(c *clerk, _ *spent) { c.host.Advance(refereeWait + holdGrain) }, wire.Vacant},
		"its wait ends": {func(c *clerk, s *spent) { s.release(); c.host.Advance(patience) }, wire.Held},
		"cancelled": {func(c *clerk, _ *spent) {
			c.Answer(first, &wire.Inquiry{Questions: []wire.Question{c.question(wire.Cancel)}})
		}, wire.Cancelled},
		"revoked": {func(c *clerk, s *spent) { c.party.Gate = &checktest.Gate{}; s.release(); s.sum(0) }, wire.Denied},
	} {
		for _, purpose := range []wire.Purpose{wire.Recall, wire.Match, wire.Lookup} {
			seat := newClerk(t)
			s := seat.admit(seat.try(7, 1))
			other := seat.question(purpose, waiting, func(q *wire.Question) { q.Name = "other" })
			if now := seat.put(first, other, seat.question(purpose, waiting)); len(now) != 1 || now[0].Index != 0 || now[0].Verdict != wire.Vacant {
				t.Fatalf("at once, two questions got %+v", now)
			}
			if c.then(seat, s); c.want == wire.Held && purpose != wire.Recall {
				seat.host.Advance(patience) // a lookup waits once more, while the members rebuild the signature
			}
			held := slices.DeleteFunc(seat.findings(), func(f wire.Finding) bool { return f.Index != 1 })
			if len(held) != 1 || held[0].Verdict != c.want || (held[0].Result != nil) != (c.want == wire.Settled) || held[0].Kept.Share != (wire.Kept{}).Share {
				t.Errorf("%s: a question of purpose %d got %+v", name, purpose, held)
			}
			if seat.host.Advance(time.Minute); seat.findings() != nil || seat.holding.by[1] != 0 || len(seat.holding.all)+len(seat.holding.on) != 0 {
				t.Errorf("%s: the question outlived its answer", name)
			}
		}
	}
}

func TestAWaitRunsFromTheLastAdmission(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(0, 1))
	c.put(first, c.question(wire.Recall, waiting))
	c.host.Advance(patience / 2)
	c.release(c.bid(0, 2))
	if c.host.Advance(patience - holdGrain); c.findings() != nil {
		t.Error("the question did not wait for the hedge")
	}
	if c.host.Advance(holdGrain); len(c.findings()) != 1 {
		t.Error("the question waited too long")
	}
	if f := c.ask(wire.Recall, waiting); f.Verdict != wire.Held || f.Kept.Share != (frost.Share{}) || f.Kept.R != [32]byte{} {
		t.Errorf("with a stale holder, a recall got %+v", f)
	}
}

func TestACallIsNotHeldUpByItself(t *testing.T) {
	c := newClerk(t)
	holder := c.try(7, 2)
	s := c.admit(holder)
	c.expect("a later try, while the spend is under way", c.ask(wire.Recall, waiting, about(c.try(7, 3))).Verdict, wire.Vacant)
	s.release()
	c.expect("a later try", c.ask(wire.Recall, waiting, about(c.try(7, 3))).Verdict, wire.Vacant)
	c.expect("the holder", c.ask(wire.Recall, waiting, about(holder)).Verdict, wire.Vacant)
	c.expect("an earlier try", c.ask(wire.Recall, waiting, about(c.try(7, 1))).Verdict, wire.Superseded)
	c.expect("a lookup that names a later try", c.ask(wire.Match, about(c.try(7, 3))).Verdict, wire.Held)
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
	fresh := c.question(wire.Takeover, func(q *wire.Question) { q.Name = "new" })
	for range 2 {
		c.Answer(first, &wire.Inquiry{Questions: []wire.Question{c.question(wire.Lookup), fresh}})
		if f := c.findings(); len(f) != 1 || f[0].Index != 1 || f[0].Verdict != wire.Seized {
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
		for _, purpose := range []wire.Purpose{wire.Recall, wire.Takeover, wire.Match, wire.Cancel} {
			c.expect(what, c.ask(purpose, func(q *wire.Question) { q.Key = checktest.Missing }).Verdict, want)
		}
	}
	all("an unused ID", wire.Outlived)
	c.expect("its spend", c.release(c.bid(0, 1)), wire.Released)
	all("an ID with a share", wire.Conflict)
	c.publish(valid)
	all("a signed ID", wire.Conflict)
}
