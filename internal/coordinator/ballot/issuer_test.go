package ballot

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

var own = frost.Signature{99}

func newIssuer() *Issuer { return &Issuer{Owner: ident.Incarnation{1}, Threshold: quorum} }

// promise has some seats promise a ballot, of which the tellers report a past.
func promise(b *Ballot, seats, tellers string, past wire.Past) {
	for p := range set(seats).All() {
		if b.Promise(p, nil); set(tellers).Has(p) {
			b.Promise(p, &past)
		}
	}
}

func declared(earlier ident.Ballot, seats string) wire.Past {
	return wire.Past{Declared: []wire.Declaration{{Ballot: earlier, Seats: set(seats)}}}
}

func TestWhenABallotMayPropose(t *testing.T) {
	for _, c := range []struct {
		what, seats, tellers string
		votedIn              uint32
		want                 bool
	}{
		{"three promises", "123", "", 0, false},
		{"four", "4567", "", 0, true},
		{"all of an earlier ballot's seats", "1234", "1234", 0, true},
		{"one of them is missing", "123567", "123", 0, false},
		{"only one seat tells of it", "4567", "4", 0, false},
		{"four others do not, so it never proposed", "34567", "3", 0, true},
		{"a vote is as high", "4567", "4", 2, true},
		{"a vote is lower", "4567", "4", 1, false},
	} {
		is, past := newIssuer(), declared(vote(2).Ballot, "1234")
		if c.votedIn != 0 {
			past.Vote = wire.Vote{Ballot: vote(c.votedIn).Ballot, Signature: own}
		}
		b := is.First(3)
		if promise(&b, c.seats, c.tellers, past); is.Propose(&b, own) != c.want {
			t.Errorf("%s: not %v", c.what, c.want)
		}
		if is.Propose(&b, own) {
			t.Errorf("%s: it proposed twice", c.what)
		}
	}
}

func TestABallotProposesOnlyTheHighestVotesSignature(t *testing.T) {
	is := newIssuer()
	b := is.First(3)
	promise(&b, "12", "1", wire.Past{Vote: vote(2)})
	promise(&b, "34", "3", wire.Past{Vote: vote(1)})
	if is.Propose(&b, own) || is.Propose(&b, vote(1).Signature) || !is.Propose(&b, vote(2).Signature) {
		t.Error("it proposed another, or not that")
	}
}

func TestOnlyAnOwnBallotThatNeverProposesIsDisregarded(t *testing.T) {
	for what, c := range map[string]struct {
		meanwhile func(*Issuer, *Ballot, *ident.Ballot)
		want      bool
	}{
		"it was left":          {func(is *Issuer, b *Ballot, _ *ident.Ballot) { is.Leave(b) }, true},
		"it is still at work":  {func(*Issuer, *Ballot, *ident.Ballot) {}, false},
		"it proposed":          {func(is *Issuer, b *Ballot, _ *ident.Ballot) { is.Propose(b, own); is.Leave(b) }, false},
		"it proposed too late": {func(is *Issuer, b *Ballot, _ *ident.Ballot) { is.Leave(b); is.Propose(b, own) }, false},
		"it is another's":      {func(is *Issuer, b *Ballot, told *ident.Ballot) { is.Leave(b); told.Owner[0]++ }, false},
	} {
		is := newIssuer()
		first := is.First(0)
		is.Declare(&first, set("1234"), set("1234"))
		promise(&first, "1234", "", wire.Past{})
		told := first.Turn.Ballot(is.Owner)
		c.meanwhile(is, &first, &told)

		second := is.First(2)
		if promise(&second, "4567", "4", declared(told, "1234")); is.Propose(&second, own) != c.want {
			t.Errorf("%s: not %v", what, c.want)
		}
		if c.want && is.Propose(&first, own) {
			t.Errorf("%s: a ballot proposed after it was disregarded", what)
		}
	}
}

func TestAChangeOfDeclarationTakesAHigherBallot(t *testing.T) {
	for _, round := range []uint32{0, wire.PoliteRound, 2} {
		is := newIssuer()
		b := is.First(round)
		is.Declare(&b, set("1234"), 0)
		whole := b.Turn
		b.Promise(1, nil)
		if is.Declare(&b, set("4567"), 0); b.Turn != whole || b.Promised == 0 {
			t.Errorf("a hedge of %+v is under %+v", whole, b.Turn)
		}
		is.Declare(&b, set("4567"), set("4567"))
		narrow := b.Turn
		if narrow.Seats != set("4567") || narrow.Ballot(is.Owner).Compare(whole.Ballot(is.Owner)) <= 0 || narrow.Round == wire.PoliteRound || b.Promised != 0 {
			t.Errorf("%+v was narrowed to %+v", whole, b)
		}
		if is.Declare(&b, set("1234"), 0); b.Turn.Seats != 0 || b.Turn.Serial == narrow.Serial {
			t.Errorf("%+v was widened to %+v", narrow, b.Turn)
		}
	}
}

func TestARaisedBallotOutbidsWhatItMetButNoLiarUsesUpTheRounds(t *testing.T) {
	is := newIssuer()
	for met, want := range map[uint32]uint32{0: wire.PoliteRound + 1, 7: 8, 1<<32 - 1: maxRoundStep + 1} {
		b := is.First(0)
		first := b.Turn
		b.Meet(&Findings{2: {Verdict: wire.Held, Round: met}})
		is.Raise(&b)
		b.Ask()
		if is.Declare(&b, set("1234"), set("1234")); b.Turn.Round != want || b.Turn.Serial == first.Serial || b.Turn.Seats != 0 {
			t.Errorf("after round %d: %+v", met, b.Turn)
		}
	}
}

func TestABallotThatIsRaisedAgainOutbidsAnyRoundAndNoneWrapsRound(t *testing.T) {
	is := newIssuer()
	for met, want := range map[uint32]uint32{1 << 31: 1<<31 + 1, ident.LastRound - 1: ident.LastRound, ident.LastRound: ident.LastRound} {
		b := is.First(0)
		is.Raise(&b)
		b.Meet(&Findings{2: {Verdict: wire.Held, Round: met}})
		is.Raise(&b)
		second := b.Turn
		if is.Raise(&b); second.Round != want || b.Turn.Round < want || b.Turn == second {
			t.Errorf("after round %d: %+v, then %+v", met, second, b.Turn)
		}
	}
}
