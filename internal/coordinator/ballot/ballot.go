// Package ballot is a coordinator's side of rules 12, 13 and 31: how ballots and attempts
// are numbered, and what the seats' replies allow it to do or to say.
//
// A party's word that it has no seat is not yet its last in three cases:
//
//   - Its seat is closing, and still takes results. That lasts up to five seconds.
//   - It has opened a seat that has yet to be told its stamp. Such a seat is dropped after three
//     seconds.
//   - A second process of that party is in reach, and was not asked.
//
// An ID is in doubt for as long as the parties that could sign it, or may have a share of it, are
// away. In these cases it stays so with all seven in reach, until its stamp has closed everywhere or
// its caller gives it up.
//
//   - Restarts have left the stamp one to three seats. Those that ended could have signed, and what
//     they knew was in memory only. A cancel is in doubt too.
//   - A member died after it had sent its receipt, so nobody can tell whether it released its share.
//     The owner of the call ID died too, so nobody can say that no signature was taken. A cancel
//     gives doubt, or the signature if that owner hands it over.
//   - Two messages have each bound some seats, or a cancel has marked some, and no lane is left. A
//     cancel gives never_signed.
//   - A cancel stopped an attempt after some members had released shares. Only the others' word shows
//     that it is dead, and they may be lying. A cancel and a lookup are in doubt too.
//   - Some members of an attempt released shares, and nobody has sent the request since. Only a lookup is
//     in doubt, since the others may be denying theirs.
//
// The owner of a call ID is the caller's process, or the coordinator if the caller brought none. A
// takeover by another caller has the same effect as the owner's death, since it shuts out the owner's
// next try. A coordinator keeps a call ID of its own for 30 s after a refusal, so a retry that comes
// back to it becomes the next try.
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

// Provisional is the parties whose word is not yet their last.
func (f *Findings) Provisional() ident.PartySet {
	return f.where(func(_ ident.Party, reply *wire.Finding) bool { return reply.Provisional })
}

func (f *Findings) where(test func(ident.Party, *wire.Finding) bool) (set ident.PartySet) {
	for p, reply := range f {
		if reply != nil && test(ident.Party(p), reply) {
			set = set.With(ident.Party(p))
		}
	}
	return set
}
