package requests

import (
	"math/rand/v2"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/check/checktest"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Rules 11 and 13, against a seat that keeps its whole history.
func TestASeatAgreesWithItsHistory(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		c := newClerk(t)
		var holders []ident.Ballot
		kept := []wire.Kept{{}}
		for range 20 {
			bid := c.bid(dice.Uint32N(4), 1+dice.Uint32N(4))
			ballot := bid.Turn.Ballot(first.Incarnation)
			last, holder := kept[len(kept)-1], ballot
			if len(holders) > 0 {
				holder = holders[len(holders)-1]
			}
			switch move := dice.IntN(4); {
			case move == 0:
				c.admit(bid) // a receipt alone takes no hold
				c.host.Skip(refereeWait)
			case move == 1 && holder.Compare(ballot) > 0:
				if f := c.seize(bid); f.Verdict != wire.Held || f.Round != holder.Round {
					t.Fatalf("a lower ballot got %+v", f)
				}
			case move == 1:
				if f := c.seize(bid); f.Verdict != wire.Seized || f.Kept != last {
					t.Fatalf("a takeover got %+v, not %+v", f, last)
				}
				holders = append(holders, ballot)
			case holder != ballot:
				c.expect("another ballot", c.release(bid), wire.Held)
			case last.Ballot == ballot && last.Number >= bid.Attempt:
				c.expect("an old attempt", c.release(bid), wire.Withheld)
			default:
				c.expect("the holder", c.release(bid), wire.Released)
				holders, kept = append(holders, ballot), append(kept, c.keptFor(bid))
			}
		}
	}
}

func TestANameKeepsItsFirstMessage(t *testing.T) {
	for fate, end := range map[string]func(*spent){"under way": func(*spent) {}, "given up": func(s *spent) { s.c.GiveUp(s.Batch) }} {
		c := newClerk(t)
		c.expect("a recall of another message", c.ask(wire.Recall, otherMessage).Verdict, wire.Vacant)
		end(c.admit(c.bid(0, 1)))
		other := c.bid(5, 1)
		other.Message = nil
		c.expect(fate+", a spend", c.release(other), wire.Conflict)
		for _, purpose := range []wire.Purpose{wire.Takeover, wire.Recall, wire.Match} {
			c.expect(fate+", a question", c.ask(purpose, otherMessage, waiting).Verdict, wire.Conflict)
		}
		c.expect("the first request", c.release(c.bid(0, 1)), wire.Released)
		other.Stamp = c.newStamp()
		c.expect("under another stamp", c.release(other), wire.Released)
	}
}

func TestACancelOfAnotherMessageStopsANameThatKeepsNoShare(t *testing.T) {
	for fate, end := range map[string]func(*spent){"under way": func(*spent) {}, "given up": func(s *spent) { s.c.GiveUp(s.Batch) }} {
		c := newClerk(t)
		end(c.admit(c.bid(0, 1)))
		if f := c.ask(wire.Cancel, otherMessage); f.Verdict != wire.Cancelled || f.Kept.Members != 0 {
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
	if late := c.findings(); len(early) != 0 || len(late) != 1 || late[0].Verdict != wire.Conflict || late[0].Unsigned {
		t.Errorf("the cancel got %+v, and then %+v", early, late)
	}
	c.expect("its hedge", c.release(c.bid(0, 2)), wire.Cancelled)
}

func TestAReleaseShutsOutOtherBallotsAndOlderAttempts(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(1, 2))
	for what, bid := range map[string]wire.Item{
		"a lower ballot": c.bid(0, 3), "a higher ballot": c.bid(2, 3), "the same attempt": c.bid(1, 2), "an earlier attempt": c.bid(1, 1),
	} {
		if c.admits(bid) {
			t.Errorf("%s was admitted", what)
		}
	}
	c.release(c.bid(1, 3))
	if c.admits(c.bid(2, 1)) || c.seize(c.bid(2, 0)).Kept != c.keptFor(c.bid(1, 3)) {
		t.Error("the later share did not replace the one kept")
	}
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

func TestATakeoverFencesLowerBallots(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(1, 1))
	if f := c.seize(c.bid(3, 0)); f.Verdict != wire.Seized || f.Kept != c.keptFor(c.bid(1, 1)) {
		t.Fatalf("the takeover found %+v", f)
	}
	c.expect("the old holder", c.release(c.bid(1, 2)), wire.Held)
	c.expect("a lower takeover", c.seize(c.bid(2, 0)).Verdict, wire.Held)
	c.expect("the new holder", c.release(c.bid(3, 1)), wire.Released)
}

func TestOnlyTheLastRoundTakesOverFromTheHighestBallot(t *testing.T) {
	c := newClerk(t)
	highest := c.bid(ident.LastRound, 1)
	highest.Turn.Serial = 1<<64 - 1
	c.release(highest)
	c.expect("the round before", c.seize(c.bid(ident.LastRound-1, 0)).Verdict, wire.Held)
	c.expect("a spend with no takeover", c.release(c.bid(ident.LastRound, 1)), wire.Held)
	if f := c.seize(c.bid(ident.LastRound, 0)); f.Verdict != wire.Seized || f.Kept != c.keptFor(highest) {
		t.Fatalf("the takeover found %+v", f)
	}
	highest.Attempt++
	c.expect("the old holder", c.release(highest), wire.Held)
	c.expect("the new holder", c.release(c.bid(ident.LastRound, 1)), wire.Released)
}

func TestOnlyALaterTryOfTheSameCallSucceedsAHolder(t *testing.T) {
	c := newClerk(t)
	holder := c.try(7, 2)
	c.release(holder)
	c.expect("the same try, at another coordinator", c.release(c.try(7, 2)), wire.Held)
	c.expect("an earlier try", c.release(c.try(7, 1)), wire.Superseded)
	c.expect("another call", c.release(c.try(8, 3)), wire.Held)
	c.expect("no call", c.release(c.try(0, 0)), wire.Held)
	later := c.try(7, 3)
	c.expect("a later try", c.release(later), wire.Released)
	holder.Attempt++
	c.expect("the old holder's hedge", c.release(holder), wire.Superseded)
	if f := c.seize(c.bid(1, 0)); f.Kept != c.keptFor(later) {
		t.Errorf("a takeover found %+v", f)
	}
}

func TestATryOvertakenAfterItsAdmissionReleasesNothing(t *testing.T) {
	c := newClerk(t)
	earlier := c.admit(c.try(7, 1))
	c.expect("the later try", c.release(c.try(7, 2)), wire.Released)
	c.expect("the earlier", earlier.release(), wire.Superseded)
}

func TestALaterTryInheritsNoSeatOfATakeover(t *testing.T) {
	c := newClerk(t)
	c.release(c.try(7, 1))
	taker := c.try(7, 2)
	taker.Turn.Round = 1
	c.seize(taker)
	c.expect("after the takeover", c.release(c.try(7, 3)), wire.Held)
	c.expect("the takeover's spend", c.release(taker), wire.Released)
	c.expect("after that", c.release(c.try(7, 3)), wire.Held)
	taker.Turn.Round, taker.Try.Number = 2, 4
	c.expect("a later try under a higher ballot", c.release(taker), wire.Held)
}

func TestTheLowestSharedMemberRefereesTwoCalls(t *testing.T) {
	lanes := [2]ident.Panel{panelOf(ident.KindLane, 1, 1, 3, 4, 5), panelOf(ident.KindLane, 1, 2, 3, 4, 6)}
	begin := func(self ident.Party) (*clerk, *spent) {
		c := clerkOf(t, self, newClerk(t).disk)
		c.lane = lanes[0]
		s := c.admit(c.try(7, 1))
		c.lane = lanes[1]
		return c, s
	}
	if c, _ := begin(4); !c.admits(c.try(8, 1)) {
		t.Error("a member that is not the referee refused a call")
	}
	c, _ := begin(3)
	c.expect("another call", c.admit(c.try(8, 1)).Verdicts[0], wire.Held)
	if !c.admits(c.try(7, 2)) {
		t.Error("the referee refused the same call")
	}
	if c.host.Skip(refereeWait); !c.admits(c.try(8, 1)) {
		t.Error("the referee's wait has no bound")
	}
	c, s := begin(3)
	if c.GiveUp(s.Batch); !c.admits(c.try(8, 1)) {
		t.Error("the referee waits for a spend that it gave up")
	}
	c, _ = begin(3)
	if c.seize(c.bid(1, 0)); !c.admits(c.bid(1, 1)) {
		t.Error("the referee refused the holder")
	}
}

func TestACancelledNameAdmitsNothing(t *testing.T) {
	c := newClerk(t)
	underWay := c.admit(c.try(7, 1))
	if f := c.ask(wire.Cancel); f.Verdict != wire.Cancelled || f.Kept != (wire.Kept{}) {
		t.Errorf("a cancel got %+v", f)
	}
	c.expect("the spend under way", underWay.release(), wire.Cancelled)
	c.expect("a later try", c.release(c.try(7, 2)), wire.Cancelled)
	for _, purpose := range []wire.Purpose{wire.Takeover, wire.Recall, wire.Match, wire.Lookup, wire.Cancel} {
		c.expect("a question", c.ask(purpose, waiting).Verdict, wire.Cancelled)
	}
	c.expect("the takeover's spend", c.release(c.bid(9, 1)), wire.Cancelled)
	unseen := c.bid(0, 1)
	unseen.Name = "new"
	c.ask(wire.Cancel, about(unseen))
	c.expect("a name that was cancelled first", c.release(unseen), wire.Cancelled)
}

func TestACancelLearnsTheShareOrTheResult(t *testing.T) {
	c := newClerk(t)
	s := c.admit(c.bid(0, 1))
	s.release()
	if f := c.ask(wire.Cancel); f.Verdict != wire.Cancelled || f.Kept != c.keptFor(c.bid(0, 1)) {
		t.Errorf("a cancel got %+v", f)
	}
	if f := c.ask(wire.Recall); f.Kept.Members == 0 || f.Kept.Share != (frost.Share{}) {
		t.Errorf("a recall got %+v", f)
	}
	s.sum(0)
	for _, purpose := range []wire.Purpose{wire.Cancel, wire.Takeover, wire.Recall, wire.Match, wire.Lookup} {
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
	if f := c.ask(wire.Takeover); f.Result == nil || f.Result.HasMessage {
		t.Errorf("a takeover got %+v", f.Result)
	}
	c.expectResult("a takeover", c.ask(wire.Takeover), valid)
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
	for _, purpose := range []wire.Purpose{wire.Recall, wire.Takeover, wire.Match, wire.Cancel} {
		for _, forge := range forgeries {
			c.expect("a forged question", c.ask(purpose, forge).Verdict, wire.Denied)
		}
	}
	c.expect("a forged lookup", c.ask(wire.Lookup, forgeries[0]).Verdict, wire.Denied)
	forged, stranger, spend := c.outcome(valid), c.outcome(valid), c.bid(0, 1)
	forged.Tag, stranger.Client, spend.Client = badTag, checktest.Stranger, checktest.Stranger
	c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{forged, stranger}})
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
		unsettled.Attempt++
		c.expect(why+", a hedge", c.release(unsettled), wire.Closed)
		c.expect(why+", a spend under way", s.release(), wire.Closed)
		c.expect(why+", a cancel", c.ask(wire.Cancel, about(underWay)).Verdict, wire.Closed)
		c.expect(why+", a lookup", c.ask(wire.Lookup, about(underWay)).Verdict, wire.Closed)
		c.expect(why+", a takeover of an orphan", c.seize(unsettled).Verdict, wire.Unread)
		c.host.Advance(tidyFor)
		c.Expire()
		c.expect(why+", a spend", c.release(unsettled), wire.Closed)
		c.expect(why+", a takeover", c.seize(unsettled).Verdict, wire.Closed)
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
		c.expect("a new name", c.ask(wire.Takeover, func(q *wire.Question) { q.Name = "new" }).Verdict, wire.Closed)
		c.expectResult("a recall", c.ask(wire.Recall), valid)
	}
}
