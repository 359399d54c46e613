package requests

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/check/checktest"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestANameKeepsItsFirstMessage(t *testing.T) {
	for fate, end := range map[string]func(*spent){"under way": func(*spent) {}, "given up": func(s *spent) { s.c.GiveUp(s.Batch) }} {
		c := newClerk(t)
		c.expect("a recall of another message", c.ask(wire.Recall, otherMessage).Verdict, wire.Vacant)
		end(c.admit(c.bid(0, 1)))
		other := c.bid(5, 1)
		other.Message = nil
		c.expect(fate+", a spend", c.release(other), wire.Conflict)
		for _, purpose := range []wire.Purpose{wire.Prepare, wire.Recall, wire.Match} {
			c.expect(fate+", a question", c.ask(purpose, otherMessage, waiting).Verdict, wire.Conflict)
		}
		c.expect("the first request", c.release(c.bid(10, 1)), wire.Released)
		other.Stamp = c.newStamp()
		c.expect("under another stamp", c.release(other), wire.Released)
	}
}

func TestACancelOfAnotherMessageStopsANameThatHasNoShare(t *testing.T) {
	for fate, end := range map[string]func(*spent){"under way": func(*spent) {}, "given up": func(s *spent) { s.c.GiveUp(s.Batch) }} {
		c := newClerk(t)
		end(c.admit(c.bid(0, 1)))
		if f := c.ask(wire.Cancel, otherMessage); f.Verdict != wire.Cancelled || f.Signed {
			t.Errorf("%s, the cancel got %+v", fate, f)
		}
		other := c.bid(5, 1)
		other.Message = nil
		c.expect(fate+", the other message", c.release(other), wire.Cancelled)
		c.expect(fate+", the first request", c.release(c.bid(0, 2)), wire.Cancelled)
	}
}

func TestACancelOfAnotherMessageLetsASpendFinishAndShowsItsShare(t *testing.T) {
	c := newClerk(t)
	underWay := c.admit(c.bid(0, 1))
	early := c.put(first, c.question(wire.Cancel, otherMessage, waiting))
	c.expect("the spend under way", underWay.release(), wire.Released)
	c.host.Advance(patience)
	if late := c.findings(); len(early) != 0 || len(late) != 1 || late[0].Verdict != wire.Conflict || late[0].Unsigned {
		t.Errorf("the cancel got %+v, and then %+v", early, late)
	}
	c.expect("its hedge", c.release(c.bid(0, 2)), wire.Cancelled)
}

func TestALaneMustSitWhollyInTheStamp(t *testing.T) {
	restarted := panelOf(ident.KindLane, 1, 1, 2, 3, 4)
	restarted.Seats[3].Incarnation[0]++
	for _, outside := range []ident.Panel{panelOf(ident.KindLane, 1, 1, 2, 3, 6), restarted} {
		c := newClerk(t)
		c.stamp = c.newStamp()
		c.expect("a lane inside", c.release(c.bid(0, 1)), wire.Released)
		fresh := c.bid(0, 1)
		c.lane, fresh.Name = outside, "new"
		c.expect("a hedge", c.release(c.bid(0, 2)), wire.Withheld)
		c.expect("a new name", c.release(fresh), wire.Withheld)
	}
}

func TestACancelledNameAdmitsNothing(t *testing.T) {
	c := newClerk(t)
	underWay := c.admit(c.bid(0, 1))
	if f := c.ask(wire.Cancel); f.Verdict != wire.Cancelled || f.Signed || f.Flying {
		t.Errorf("a cancel got %+v", f)
	}
	c.expect("the spend under way", underWay.release(), wire.Cancelled)
	c.expect("its hedge", c.release(c.bid(0, 1)), wire.Cancelled)
	for _, purpose := range []wire.Purpose{wire.Prepare, wire.Recall, wire.Match, wire.Lookup, wire.Cancel} {
		c.expect("a question", c.ask(purpose, waiting).Verdict, wire.Cancelled)
	}
	c.expect("a higher ballot's spend", c.release(c.bid(9, 1)), wire.Cancelled)
	unseen := c.bid(0, 1)
	unseen.Name = "new"
	c.ask(wire.Cancel, about(unseen))
	c.expect("a name that was cancelled first", c.release(unseen), wire.Cancelled)
}

func TestACancelLearnsOfTheShareOrTheResult(t *testing.T) {
	c := newClerk(t)
	s := c.admit(c.bid(0, 1))
	s.release()
	if f := c.ask(wire.Cancel); f.Verdict != wire.Cancelled || !f.Signed {
		t.Errorf("a cancel got %+v", f)
	}
	if f := c.ask(wire.Recall); !f.Signed {
		t.Errorf("a recall got %+v", f)
	}
	s.sum(0)
	for _, purpose := range []wire.Purpose{wire.Cancel, wire.Prepare, wire.Recall, wire.Match, wire.Lookup} {
		c.expectResult("once the result has come, a question", c.ask(purpose), valid)
	}
}

func TestAResultEndsAllBidding(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(0, 1))
	hedge := c.admit(c.bid(0, 2))
	c.publish(valid)
	c.publish(frost.Signature{2})
	c.expect("a hedge that was under way", hedge.release(), wire.Settled)
	c.expect("a spend", c.release(c.bid(0, 3)), wire.Settled)
	c.expect("another ballot", c.release(c.bid(1, 1)), wire.Settled)
	if f := c.ask(wire.Prepare); f.Result == nil || f.Result.HasMessage {
		t.Errorf("a higher ballot got %+v", f.Result)
	}
	c.expectResult("a higher ballot", c.ask(wire.Prepare), valid)
	if f := c.ask(wire.Lookup); f.Result == nil || string(f.Result.Message) != "pay" {
		t.Errorf("a lookup got %+v", f.Result)
	}
	if f := c.ask(wire.Recall, func(q *wire.Question) { q.Key[0]++ }); f.Verdict != wire.Conflict || f.Result != nil {
		t.Errorf("a recall for another key got %+v", f)
	}
}

func TestNothingUnapprovedTouchesAName(t *testing.T) {
	c := newClerk(t)
	forgeries := []func(*wire.Question){func(q *wire.Question) { q.Tag = badTag }, func(q *wire.Question) { q.Client = checktest.Stranger }}
	for _, purpose := range []wire.Purpose{wire.Recall, wire.Prepare, wire.Match, wire.Cancel} {
		for _, forge := range forgeries {
			c.expect("a forged question", c.ask(purpose, forge).Verdict, wire.Denied)
		}
	}
	c.expect("a forged lookup", c.ask(wire.Lookup, forgeries[0]).Verdict, wire.Denied)
	forged, stranger, spend := c.outcome(valid), c.outcome(valid), c.bid(0, 1)
	forged.Tag, stranger.Client, spend.Client = badTag, checktest.Stranger, checktest.Stranger
	c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{forged, stranger}})
	c.Publish(first, &wire.Publish{Proposed: true, Outcomes: []wire.Outcome{forged, stranger}})
	c.expect("a stranger's spend", c.release(spend), wire.Denied)
	if _, names := c.Size(); names != 0 {
		t.Errorf("the book has %d names", names)
	}
	c.publish(valid)
	for _, forge := range forgeries {
		if f := c.ask(wire.Lookup, forge); f.Verdict != wire.Denied || f.Result != nil {
			t.Errorf("a forged lookup got %+v", f)
		}
	}
}

func TestAStampClosesWholeAndForGood(t *testing.T) {
	for why, press := range map[string]func(*clerk){
		"age":    func(c *clerk) { c.host.Advance(2 * time.Minute) },
		"memory": func(c *clerk) { c.Memory = 1 },
	} {
		c := newClerk(t)
		c.release(c.bid(0, 1))
		c.publish(valid)
		unsettled, underWay := c.bid(0, 1), c.bid(0, 1)
		unsettled.Name, underWay.Name = "another job", "a third"
		c.release(unsettled)
		s := c.admit(underWay)
		press(c)
		c.Expire()
		c.expect(why+", a hedge", c.release(unsettled), wire.Closed)
		c.expect(why+", a spend under way", s.release(), wire.Closed)
		c.expect(why+", a cancel", c.ask(wire.Cancel, about(underWay)).Verdict, wire.Closed)
		c.expect(why+", a lookup", c.ask(wire.Lookup, about(underWay)).Verdict, wire.Closed)
		c.expect(why+", a higher ballot of an orphan", c.prepare(unsettled).Verdict, wire.Unread)
		c.host.Advance(tidyFor)
		c.Expire()
		c.expect(why+", a spend", c.release(unsettled), wire.Closed)
		c.expect(why+", a higher ballot", c.prepare(unsettled).Verdict, wire.Closed)
		c.expectResult(why+", a recall", c.ask(wire.Recall), valid)
	}
}

func TestAClosedStampYieldsAResultOrARefusal(t *testing.T) {
	c := newClerk(t)
	c.publish(valid)
	c.host.Advance(time.Minute - time.Second)
	if c.Expire(); c.Panel(c.stamp).Seats == nil {
		t.Error("the stamp closed early")
	}
	c.host.Advance(time.Second)
	c.Expire()
	heir := clerkOf(t, 1, c.disk)
	heir.host.Advance(2 * time.Minute)
	heir.Expire()
	for _, c := range []*clerk{c, heir} {
		c.expect("a spend", c.release(c.bid(0, 1)), wire.Closed)
		c.expect("a new name", c.ask(wire.Prepare, func(q *wire.Question) { q.Name = "new" }).Verdict, wire.Closed)
		c.expectResult("a recall", c.ask(wire.Recall), valid)
	}
}
