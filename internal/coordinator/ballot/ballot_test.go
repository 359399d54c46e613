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

// replies has a letter for each party: P for a promise, s for one of a seat that has released a share,
// H for held, S for settled, C for conflict, - for no reply.
func replies(letters string) *Findings {
	f := new(Findings)
	for i, letter := range letters {
		if verdict, other := map[rune]wire.Verdict{'H': wire.Held, 'S': wire.Settled, 'C': wire.Conflict}[letter]; other {
			f[i+1] = &wire.Finding{Verdict: verdict}
		} else if letter != '-' {
			f[i+1] = &wire.Finding{Verdict: wire.Promised, Signed: letter == 's', Past: new(wire.Past)}
		}
	}
	return f
}

func TestPromisesThatAllowNoProposal(t *testing.T) {
	for _, c := range []struct {
		replies string
		barred  bool
		want    Answer
	}{
		{"sssHPPP", false, Signable},
		{"sss-PPP", false, Signable},
		{"sss-PPP", true, InDoubt},
		{"sssSPPP", true, InDoubt},
		{"PPPC---", false, InDoubt},
		{"PPPCCC-", false, InDoubt},
		{"PPCCCPC", false, Conflict},
		{"PPP----", false, Unread},
	} {
		given := Case{Op: service.Sign, Cluster: seven, Findings: replies(c.replies), Seats: seven.Everyone(), Barred: c.barred}
		if got, _ := given.Rule(); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestTheHighestVoteIsProposedWhicheverIsHeardFirst(t *testing.T) {
	for _, rounds := range [][]uint32{{1, 2, 3}, {3, 2, 1}, {2, 3, 1}} {
		var b Ballot
		for i, round := range rounds {
			b.Promise(ident.Party(i+1), &wire.Past{Vote: vote(round)})
		}
		for want := uint32(3); want > 0; want-- {
			got := b.Highest()
			if got == nil || *got != vote(want) {
				t.Fatalf("of rounds %v, got %+v before round %d", rounds, got, want)
			}
			*got = wire.Vote{} // as for an invalid signature
		}
		if b.Highest() != nil {
			t.Error("an invalid vote still counts")
		}
	}
}

func vote(round uint32) wire.Vote {
	return wire.Vote{Ballot: ident.Ballot{Round: round, Serial: 1}, Signature: [64]byte{byte(round)}}
}
