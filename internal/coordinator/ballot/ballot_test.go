package ballot

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

func set(digits string) (s ident.PartySet) {
	for _, d := range digits {
		s = s.With(ident.Party(d - '0'))
	}
	return s
}

var attempts = map[rune]wire.Attempt{
	'a': {Number: 1, Members: set("1234")},
	'b': {Number: 2, Members: set("4567")},
	'c': {Number: 1, Members: set("1234"), R: [32]byte{1}},
	'x': {Number: 1, Members: set("123")},
}

// replies has a letter for each party: the attempt whose share a seized seat keeps,
// 0 for one that keeps none, H for held, S for settled, C for conflict, - for no reply.
func replies(letters string) *Findings {
	f := new(Findings)
	for i, letter := range letters {
		if verdict, other := map[rune]wire.Verdict{'H': wire.Held, 'S': wire.Settled, 'C': wire.Conflict}[letter]; other {
			f[i+1] = &wire.Finding{Verdict: verdict}
		} else if letter != '-' {
			f[i+1] = &wire.Finding{Verdict: wire.Seized, Kept: wire.Kept{Attempt: attempts[letter]}}
		}
	}
	return f
}

func TestWhatATakeoverAllows(t *testing.T) {
	for _, c := range []struct {
		what, replies, afresh string
		complete              rune
	}{
		{"three replies", "000----", "", 0},
		{"three seats and a higher ballot", "000HHHH", "", 0},
		{"nothing was released", "0000---", "1234", 0},
		{"every share", "aaaa000", "", 'a'},
		{"a member is silent", "aaa-000", "", 0},
		{"a member is held by another", "aaaH000", "", 0},
		{"a member released nothing", "aa0-00-", "12356", 0},
		{"a hedge replaced one share, and is complete", "aaabbbb", "", 'b'},
		{"a hedge replaced one share, and may be complete", "aaabbb-", "", 0},
		{"both attempts are dead", "aaabb0-", "123456", 0},
		{"shares for another group commitment", "aaac---", "1234", 0},
		{"a share of too few members", "xxx0---", "1234", 0},
		{"a share from outside its attempt", "----a00", "", 0},
		{"the same, with four replies", "---0a00", "4567", 0},
	} {
		afresh, complete := replies(c.replies).Afresh(4), replies(c.replies).Complete(wire.Seized, 4)
		if afresh != set(c.afresh) || (complete != nil) != (c.complete != 0) || complete != nil && *complete != attempts[c.complete] {
			t.Errorf("%s: got seats %v, and attempt %+v", c.what, afresh, complete)
		}
	}
}

func TestATakeoverThatAllowsNothing(t *testing.T) {
	for _, c := range []struct {
		replies string
		want    Answer
	}{
		{"aaaH000", Signable},
		{"aaa-000", InDoubt},
		{"aaaS000", InDoubt},
		{"000C---", InDoubt},
		{"000CCC-", InDoubt},
		{"00CCC0C", Conflict},
		{"000----", Unread},
		{"aaaC000", InDoubt}, // party 4 is lying
	} {
		given := Case{Op: service.Sign, Cluster: seven, Findings: replies(c.replies), Seats: seven.Everyone()}
		if got, _ := given.Rule(); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestATakeoverOutbidsWhatItMetButNoLiarUsesUpTheRounds(t *testing.T) {
	var is Issuer
	for met, want := range map[uint32]uint32{0: 1, 7: 8, 1<<32 - 1: maxRoundStep + 1} {
		first := is.First()
		first.Attempt = 3
		first.Meet(&Findings{2: {Verdict: wire.Held, Round: met}})
		if next := is.Above(first); next.Turn.Round != want || next.Turn.Serial == first.Turn.Serial || next.Attempt != 0 {
			t.Errorf("after round %d: %+v", met, next)
		}
	}
}

func TestASecondTakeoverOutbidsAnyRoundAndNoneWrapsRound(t *testing.T) {
	var is Issuer
	for met, want := range map[uint32]uint32{1 << 31: 1<<31 + 1, ident.LastRound - 1: ident.LastRound, ident.LastRound: ident.LastRound} {
		first := is.Above(is.First())
		first.Meet(&Findings{2: {Verdict: wire.Held, Round: met}})
		second := is.Above(first)
		if third := is.Above(second); second.Turn.Round != want || third.Turn.Round < want || third.Turn == second.Turn {
			t.Errorf("after round %d: %+v, then %+v", met, second, third)
		}
	}
}
