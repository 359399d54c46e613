package requests

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// history is a seat as test/model has it.
type history struct {
	promises []wire.Declaration
	votes    []wire.Vote
}

func (h *history) outbid(b ident.Ballot) bool {
	return slices.ContainsFunc(h.promises, func(d wire.Declaration) bool { return d.Ballot.Compare(b) > 0 }) ||
		slices.ContainsFunc(h.votes, func(v wire.Vote) bool { return v.Ballot.Compare(b) > 0 })
}

func (h *history) promise(d wire.Declaration) *wire.Past {
	if h.outbid(d.Ballot) {
		return nil
	}
	past := new(wire.Past)
	for _, earlier := range h.promises {
		if earlier.Seats != 0 && earlier != d && !slices.Contains(past.Declared, earlier) {
			past.Declared = append(past.Declared, earlier)
		}
	}
	if h.promises = append(h.promises, d); h.votes != nil {
		past.Vote = h.votes[len(h.votes)-1]
	}
	return past
}

func (h *history) vote(v wire.Vote) bool {
	if n := len(h.votes); n > 0 && h.votes[n-1].Ballot == v.Ballot {
		return h.votes[n-1] == v
	}
	if h.outbid(v.Ballot) {
		return false
	}
	h.votes = append(h.votes, v)
	return true
}

// Rules 11 and 12. The narrow ballots leave this seat out, so that nothing is chosen.
func TestASeatAgreesWithItsHistory(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	c := newClerk(t)
	c.Memory = 1 << 30
	for range 500 {
		var h history
		var flying, released []*spent
		of := map[*spent]wire.Declaration{}
		it := c.batch(1)[0]
		for step := range 16 {
			serial := 1 + dice.Uint64N(3)
			it.Turn = wire.Turn{Round: uint32(2 + step/4 + dice.IntN(2)), Serial: serial, Seats: []ident.PartySet{1: 0, 0b111100, 0b11110000}[serial]}
			d := wire.Declaration{Ballot: it.Turn.Ballot(first.Incarnation), Seats: it.Turn.Seats}
			var got, want any
			switch move := dice.IntN(6); {
			case move < 2:
				s := c.admit(it)
				if got, want = s.admitted, []int{0}; h.outbid(d.Ballot) {
					want = []int{}
				} else {
					flying, of[s] = append(flying, s), d
				}
			case move == 2 && flying != nil:
				s := flying[0]
				flying, released = append([]*spent(nil), flying[1:]...), append(released, s)
				c.expect("an admitted spend", s.release(), wire.Released)
				if got, want = new(wire.Past), h.promise(of[s]); s.Pasts != nil && s.Pasts[0].Outbid {
					got = (*wire.Past)(nil)
				} else if s.Pasts != nil {
					got = &s.Pasts[0].Past
				}
			case move == 3 && released != nil:
				s := released[0]
				released = append([]*spent(nil), released[1:]...)
				m := s.proposal(0)
				m.Tell, c.host.Outbox = true, nil
				c.Propose(first, m)
				got, want = sent[*wire.Voted](c)[0].Rows.Has(0), h.vote(wire.Vote{Ballot: of[s].Ballot, Signature: valid})
			case move == 4:
				signature := frost.Signature{byte(dice.IntN(2))}
				got, want = c.vote(it, signature), h.vote(wire.Vote{Ballot: d.Ballot, Signature: signature})
			default:
				got, want = c.prepare(it).Past, h.promise(d)
			}
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("after %+v, ballot %+v got %+v, not %+v", h, d, got, want)
			}
		}
	}
}

// proposed is a batch of one, whose signature the member has just been asked to vote for.
func (c *clerk) proposed(it wire.Item) (*spent, *wire.Propose) {
	s := c.admit(it)
	s.release()
	m := s.proposal(0)
	c.Propose(first, m)
	return s, m
}

func (c *clerk) stored() bool {
	c.host.Run()
	return c.ask(wire.Match).Result != nil
}

func TestAMemberStoresASignatureOnlyOnceItIsChosen(t *testing.T) {
	for name, test := range map[string]struct {
		stamp    []ident.Party
		declared ident.PartySet
		votes    []ident.Party // of which it takes all
	}{
		"seven seats":              {[]ident.Party{1, 2, 3, 4, 5, 6, 7}, 0, []ident.Party{2, 2, 5, 3, 4}},
		"six":                      {[]ident.Party{1, 2, 3, 4, 5, 6}, 0, []ident.Party{4, 2}},
		"five":                     {[]ident.Party{1, 2, 3, 4, 5}, 0, []ident.Party{5, 3}},
		"four":                     {[]ident.Party{1, 2, 3, 4}, 0, []ident.Party{3}},
		"its lane is declared":     {[]ident.Party{1, 2, 3, 4, 5, 6, 7}, 0b11110, []ident.Party{5, 2}},
		"other seats are declared": {[]ident.Party{1, 2, 3, 4, 5, 6, 7}, 0b1111100, []ident.Party{2, 3}},
	} {
		c := newClerk(t)
		c.stamp = c.stampOf(1, test.stamp...)
		it := c.bid(0, 1)
		it.Turn.Seats = test.declared
		s, m := c.proposed(it)
		if told := len(sent[*wire.Voted](c)); told != 3 {
			t.Errorf("%s: it told %d members of its vote", name, told)
		}
		for _, party := range test.votes {
			if c.stored() {
				t.Errorf("%s: it is stored before party %d has voted", name, party)
			}
			s.hear(m, party)
		}
		if c.host.Run(); !slices.Equal(c.acknowledged(), []int{0}) || !c.stored() {
			t.Errorf("%s: it is not stored and acknowledged", name)
		}
	}
}

func TestOnlyAMembersVoteForTheSameProposalCounts(t *testing.T) {
	for name, spoil := range map[string]func(*ident.Peer, *wire.Voted){
		"another incarnation": func(from *ident.Peer, _ *wire.Voted) { from.Incarnation[0]++ },
		"another proposal":    func(_ *ident.Peer, m *wire.Voted) { m.Ticket++ },
		"another coordinator": func(_ *ident.Peer, m *wire.Voted) { m.Owner[0]++ },
		"a refusal":           func(_ *ident.Peer, m *wire.Voted) { m.Rows = nil },
	} {
		c := newClerk(t)
		s, m := c.proposed(c.bid(0, 1))
		s.hear(m, 2, 3)
		from, word := ident.Peer{Party: 4}, &wire.Voted{Ticket: m.Ticket, Spend: m.Spend, Rows: wire.Bits{1}}
		spoil(&from, word)
		if c.Voted(from, word); c.stored() {
			t.Errorf("%s counts as a vote", name)
		}
	}
}

func TestVotesMayComeBeforeTheirProposalAndRowsAreChosenApart(t *testing.T) {
	c := newClerk(t)
	items := c.batch(4)
	s := c.admit(items...)
	s.release()
	outbid := items[3]
	outbid.Turn.Round = 2
	c.prepare(outbid)
	m := s.proposal(1, 2, 3)
	s.hear(m, 2, 3)
	c.Voted(ident.Peer{Party: 4}, &wire.Voted{Ticket: m.Ticket, Spend: m.Spend, Rows: wire.Bits{0b110}})
	c.Propose(first, m)
	var told []ident.Peer
	for _, sent := range c.host.Outbox {
		if word, ok := sent.Message.(*wire.Voted); ok && slices.Equal(word.Rows, wire.Bits{0b011}) {
			told = append(told, sent.To)
		}
	}
	if !slices.Equal(told, []ident.Peer{first, {Party: 2}, {Party: 3}, {Party: 4}}) {
		t.Errorf("it told %v of its refusal", told)
	}
	if early := c.acknowledged(); early != nil {
		t.Errorf("rows %v were acknowledged before the disk had them", early)
	}
	if c.host.Run(); !slices.Equal(c.acknowledged(), []int{1}) {
		t.Error("it did not acknowledge just the row that all four voted for")
	}
	for i, it := range items {
		if f := c.ask(wire.Match, about(it)); (f.Result != nil) != (i == 2) || f.Voted != (i == 1) {
			t.Errorf("item %d has %+v", i, f)
		}
	}
}

func TestAnOutbidRowHoldsUpNoOtherOnceTheMembersHaveVoted(t *testing.T) {
	c := newClerk(t)
	items := c.batch(2)
	for i := range items {
		items[i].Turn.Seats = 0b11110
	}
	s := c.admit(items...)
	s.release()
	outbid := items[1]
	outbid.Turn.Round = 2
	c.prepare(outbid)
	m := s.proposal(0, 1)
	c.Propose(first, m)
	for _, p := range []ident.Party{2, 3, 4} {
		c.Voted(ident.Peer{Party: p}, &wire.Voted{Ticket: m.Ticket, Spend: m.Spend, Rows: wire.Bits{1}})
	}
	if c.host.Run(); !slices.Equal(c.acknowledged(), []int{0}) {
		t.Error("it did not acknowledge just the row that it voted for")
	}
	for i, it := range items {
		if f := c.ask(wire.Match, about(it)); (f.Result != nil) != (i == 0) {
			t.Errorf("item %d has %+v", i, f)
		}
	}
}

func TestAMemberVotesOnceForEachShareThatItReleased(t *testing.T) {
	c := newClerk(t)
	s := c.admit(c.batch(3)...)
	s.admitted = s.admitted[:2]
	s.release()
	c.Propose(first, s.proposal(0))
	forgotten, short := s.proposal(1), s.proposal(1)
	forgotten.Spend, short.Sums = 99, append(short.Sums, short.Sums...)
	for what, m := range map[string]*wire.Propose{"again": s.proposal(0, 1), "with no share": s.proposal(1, 2), "of no batch": forgotten, "with a sum too many": short} {
		c.host.Outbox = nil
		if c.Propose(first, m); len(c.host.Outbox) != 1 || sent[*wire.Voted](c)[0].Rows.Len() != 0 {
			t.Errorf("a proposal %s got %+v", what, c.host.Outbox)
		}
	}
}

func TestASeatStoresNoWholeProposal(t *testing.T) {
	for _, declared := range []ident.PartySet{0, 0b11110, 0b11110000} {
		c := newClerk(t)
		it := c.bid(2, 1)
		it.Turn.Seats = declared
		if !c.vote(it, valid) {
			t.Errorf("it does not vote with %v declared", declared)
		}
		if c.host.Run(); len(sent[*wire.Synced](c)) != 0 || c.stored() {
			t.Errorf("with %v declared, it is stored or acknowledged", declared)
		}
	}
}

func TestAResultCountsAsAVoteOnlyForItself(t *testing.T) {
	c := newClerk(t)
	c.publish(valid)
	if c.vote(c.bid(2, 1), frost.Signature{1}) || !c.vote(c.bid(2, 1), valid) {
		t.Error("want a vote for the result alone")
	}
	if c.host.Run(); !slices.Equal(c.acknowledged(), []int{0}) {
		t.Error("it is not acknowledged")
	}
}

func TestABallotDeclaresFourOrMoreOfTheStampsSeats(t *testing.T) {
	for _, seats := range []ident.PartySet{0b1110, 0b1001110, 0b1011110} {
		c := newClerk(t)
		c.stamp = c.newStamp()
		it := c.bid(2, 1)
		it.Turn.Seats = seats
		if fresh := c.admits(it); fresh || c.admits(it) || c.prepare(it).Past != nil || c.vote(it, valid) {
			t.Errorf("a ballot that declares %v is served", seats)
		}
	}
}

func TestASeatKeepsOnlySoManyDeclarationsAndForgetsNone(t *testing.T) {
	c := newClerk(t)
	for serial := range uint64(wire.MaxDeclared) {
		c.prepare(c.narrow(2, serial))
	}
	if c.prepare(c.narrow(3, 1)).Past != nil || c.admits(c.narrow(3, 1)) {
		t.Error("it promises one more")
	}
	if f := c.prepare(c.bid(3, 1)); f.Past == nil || len(f.Past.Declared) != wire.MaxDeclared {
		t.Errorf("a ballot of the whole stamp got %+v", f)
	}
}

func TestOnlyTheLastRoundOutbidsTheHighestBallot(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(ident.LastRound, 1<<64-1))
	if f := c.prepare(c.bid(ident.LastRound-1, 1)); f.Verdict != wire.Held || f.Round != ident.LastRound {
		t.Errorf("the round before got %+v", f)
	}
	last := c.bid(ident.LastRound, 1)
	if c.prepare(last).Past == nil || c.release(last) != wire.Released || !c.vote(last, valid) {
		t.Error("the last round is refused")
	}
}

func TestAPoliteBallotYieldsToOneThatIsLive(t *testing.T) {
	c := newClerk(t)
	polite := c.bid(wire.PoliteRound, 1)
	s := c.admit(c.bid(0, 1))
	if !c.admits(polite) {
		t.Error("a spend that is only under way keeps another out, so that both could fail")
	}
	c.expect("a question beside it", c.ask(wire.Prepare, about(polite), waiting).Verdict, wire.Held)
	s.release()
	if c.admits(polite) || !c.admits(c.bid(wire.PoliteRound+1, 1)) || !c.admits(c.bid(0, 1)) {
		t.Error("once it has a share, want just the polite ballot refused")
	}
	c.expect("a question beside it", c.ask(wire.Prepare, about(polite), waiting).Verdict, wire.Held)
	c.host.Skip(patience)
	c.expect("a question, later", c.ask(wire.Prepare, about(polite), waiting).Verdict, wire.Promised)
	c.expect("its spend, later", c.release(polite), wire.Released)
	c.expect("its hedge", c.release(polite), wire.Released)
}

func TestOnlyACancelWaitsForACoordinatorThatIsSilent(t *testing.T) {
	for state, begin := range map[string]func(*clerk){
		"admitted": func(c *clerk) { c.admit(c.bid(0, 1)) },
		"promised": func(c *clerk) { c.prepare(c.bid(0, 1)) },
		"released": func(c *clerk) { c.release(c.bid(0, 1)) },
	} {
		c := newClerk(t)
		c.silentFrom = yieldFor / 2
		begin(c)
		early := c.put(first, c.question(wire.Recall, waiting))
		c.host.Advance(c.silentFrom + holdGrain)
		polite := c.bid(wire.PoliteRound, 1)
		if len(early) != 0 || len(c.findings()) != 1 || !c.admits(polite) || c.ask(wire.Prepare, about(polite), waiting).Past == nil {
			t.Errorf("%s: want a repeat kept waiting just until then", state)
		}
		if state != "promised" && c.put(first, c.question(wire.Cancel, waiting)) != nil {
			t.Errorf("%s: a cancel does not wait", state)
		}
	}
}

func TestACancelledSeatPromisesAndVotes(t *testing.T) {
	underCancelsTag := func(o *wire.Outcome) { o.Cancels = true }
	for _, signer := range []bool{true, false} {
		c := newClerk(t)
		if signer {
			c.release(c.bid(0, 1))
		}
		if f := c.ask(wire.Cancel); f.Past != nil || !c.vote(c.bid(0, 1), valid) {
			t.Errorf("a cancel got %+v, or stopped a vote", f)
		}
		if f := c.ask(wire.Cancel, about(c.bid(2, 1)), waiting); f.Verdict != wire.Cancelled || !f.Voted || f.Past == nil || f.Past.Vote.Signature != valid {
			t.Errorf("a cancel with a ballot got %+v", f)
		}
		if f := c.ask(wire.Cancel, about(c.bid(1, 1))); f.Verdict != wire.Cancelled || f.Past != nil || f.Round != 2 {
			t.Errorf("one with a lower ballot got %+v", f)
		}
		if !c.vote(c.narrow(3, 1), valid, underCancelsTag) {
			t.Error("want a vote under a cancel's tag")
		}
	}
}

func TestASeatThatMayYetReleaseAShareDoesNotSayCancelled(t *testing.T) {
	c := newClerk(t)
	c.admit(c.bid(2, 1))
	c.put(first, c.question(wire.Cancel, waiting))
	for _, purpose := range []wire.Purpose{wire.Prepare, wire.Recall, wire.Lookup} {
		if f := c.ask(purpose, about(c.bid(2, 1))); f.Verdict != wire.Held || !f.Flying {
			t.Errorf("a question of purpose %d got %+v", purpose, f)
		}
	}
}

func TestASeatVotesForAnotherMessageUnlessItHasSigned(t *testing.T) {
	c := newClerk(t)
	other := c.bid(2, 1)
	other.Message = []byte("other")
	c.admits(c.bid(0, 1))
	if f := c.prepare(other); f.Verdict != wire.Conflict || !f.Unsigned || f.Past == nil || !c.vote(other, frost.Signature{1}) {
		t.Errorf("the other message got %+v, or no vote", f)
	}
	if other.Turn.Round++; c.prepare(other).Past.Vote.Signature != (frost.Signature{1}) || c.admits(other) {
		t.Error("its vote is not shown to it, or it is admitted")
	}
	s := c.admit(c.bid(4, 1))
	if s.release() != wire.Released || s.Pasts != nil {
		t.Errorf("the first message got %v, with %+v", s.Verdicts, s.Pasts)
	}
	if other.Turn.Round = 5; c.prepare(other).Past != nil || c.vote(other, frost.Signature{1}) {
		t.Error("a signer serves the other message")
	}
}

func TestAVoteIsShownOnlyWithAPromiseAndNotWhileCutOff(t *testing.T) {
	c := newClerk(t)
	c.proposed(c.bid(0, 1))
	c.host.Advance(time.Second)
	for _, purpose := range []wire.Purpose{wire.Recall, wire.Match, wire.Lookup, wire.Cancel} {
		if f := c.ask(purpose); !f.Signed || !f.Voted || f.Age != time.Second || f.Past != nil || f.Result != nil {
			t.Errorf("a question of purpose %d got %+v", purpose, f)
		}
	}
	c.CutOff = func() bool { return true }
	c.expect("cut off", c.ask(wire.Prepare).Verdict, wire.Unread)
}

func TestAClosingSeatVotesAndAClosedOneDoesNot(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		c := newClerk(t)
		s := c.admit(c.bid(0, 1))
		s.release()
		if c.wind(c.stamps[c.stamp]); dropped {
			c.Seats.Drop(c.stamps[c.stamp].seat)
		}
		m := s.proposal(0)
		m.Tell = true
		if s.carry(m); sent[*wire.Voted](c)[0].Rows.Has(0) == dropped || c.stored() == dropped {
			t.Errorf("dropped: %t", dropped)
		}
	}
}

func TestVotesAndDeclarationsAreChargedUntilTheResultComes(t *testing.T) {
	c := newClerk(t)
	var charged []int64
	for _, step := range []func(){
		func() { c.prepare(c.bid(2, 1)) }, func() { c.prepare(c.narrow(3, 1)) }, func() { c.vote(c.bid(4, 1), valid) },
	} {
		step()
		charged = append(charged, c.stamps[c.stamp].unsettled())
	}
	if c.publish(valid); charged[0] >= charged[1] || charged[1] >= charged[2] || c.stamps[c.stamp].unsettled() != 0 {
		t.Errorf("it was charged %v, and at last %d", charged, c.stamps[c.stamp].unsettled())
	}
}

// Whatever a coordinator and one member send, a signature that takes four votes is not stored.
func FuzzProposeAndVoted(f *testing.F) {
	propose := wire.Append(nil, &wire.Propose{Ticket: 2, Spend: 1, Items: wire.Bits{0b101}, Sums: make([]frost.Share, 2)})
	f.Add(propose, wire.Append(nil, &wire.Voted{Ticket: 2, Spend: 1, Rows: wire.Bits{0xff}}), propose)
	f.Fuzz(func(t *testing.T, one, two, three []byte) {
		c := newClerk(t)
		items := c.batch(3)
		c.admit(items...).release()
		c.ask(wire.Recall, about(items[0]))
		for _, encoded := range [][]byte{one, two, three} {
			switch m, _ := wire.Decode(encoded); m := m.(type) {
			case *wire.Propose:
				c.Propose(first, m)
			case *wire.Voted:
				c.Voted(ident.Peer{Party: 2}, m)
			}
		}
		c.host.Advance(sumsLife + time.Second)
		c.Tick()
		for _, it := range items {
			if found := c.ask(wire.Match, about(it)); found.Result != nil || !found.Signed {
				t.Errorf("%s has %+v", it.Name, found)
			}
		}
	})
}
