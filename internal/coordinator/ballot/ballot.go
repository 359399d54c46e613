// Package ballot is a coordinator's side of rules 12, 13 and 31: how ballots and attempts
// are numbered, and what the seats' replies allow it to do or to say.
package ballot

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxRoundStep bounds a request's first takeover. So a lying party uses up the rounds only where the other seats will not do.
const maxRoundStep = 1 << 16

// Ballot is one request's hold on its name.
type Ballot struct {
	Turn wire.Turn
	// Attempt is the last one made. Each abandons those before it (rule 12).
	Attempt   uint32
	highRound uint32
}

// Issuer hands out one incarnation's ballots, none of them twice.
type Issuer struct{ issued uint64 }

// First is the ballot for a request that has just been taken up.
func (is *Issuer) First() Ballot {
	is.issued++
	return Ballot{Turn: wire.Turn{Serial: is.issued}}
}

// Above is a ballot that takes over from b, and from those that b has met.
func (is *Issuer) Above(b Ballot) Ballot {
	next := is.First()
	next.Turn.Round = min(max(b.highRound, b.Turn.Round), ident.LastRound-1) + 1
	return next
}

// Meet notes the ballots that hold the name instead.
func (b *Ballot) Meet(f *Findings) {
	for p := range f.With(wire.Held).All() {
		b.highRound = max(b.highRound, f[p].Round)
	}
	if b.Turn.Round == 0 {
		b.highRound = min(b.highRound, maxRoundStep)
	}
}

// Findings is the replies to one question, by party.
type Findings [ident.MaxParties + 1]*wire.Finding

// With is the parties whose finding has one of the verdicts.
func (f *Findings) With(verdicts ...wire.Verdict) ident.PartySet {
	return f.where(func(_ ident.Party, reply *wire.Finding) bool { return slices.Contains(verdicts, reply.Verdict) })
}

// Looked is the parties that would have reported a result, if they had one.
func (f *Findings) Looked() ident.PartySet {
	return f.seats() | f.With(wire.Settled, wire.Conflict, wire.Closed)
}

func (f *Findings) where(test func(ident.Party, *wire.Finding) bool) (set ident.PartySet) {
	for p, reply := range f {
		if reply != nil && test(ident.Party(p), reply) {
			set = set.With(ident.Party(p))
		}
	}
	return set
}
