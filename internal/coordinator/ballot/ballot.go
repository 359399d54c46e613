// Package ballot is a coordinator's side of rules 12, 13 and 31: how ballots are numbered, when one may
// propose and what, and what the seats' replies allow a caller to be told.
//
// A party's word that it has no seat is not yet its last in three cases:
//
//   - Its seat is closing, and still takes results. That lasts up to five seconds.
//   - It has opened a seat that has yet to be told its stamp. Such a seat is dropped after three
//     seconds.
//   - A second process of that party is in reach, and was not asked.
//
// An ID is in doubt for as long as the parties that could sign it, or may have a share of it, are away. With all seven
// in reach, its name is closed if the doubt would last ([Case.Hopeless]). These cases are left, and a cancel ends all but the first.
//
//   - A cancel overtook some members of a lane after the others had released shares, and their coordinator still runs.
//   - Two messages have each bound some seats, or a cancel has marked some, and no lane is left.
//   - The stamp has closed at some parties that did not restart, and under four seats are left.
//   - Shares were released, no signature was chosen, and nobody has sent the request since. Only a lookup is in doubt.
package ballot

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxRoundStep bounds the round to which a request first raises its ballot. So a lying party uses up the rounds only
// where the other seats will not do.
const maxRoundStep = 1 << 16

// Ballot is one request's part in the vote on its name.
type Ballot struct {
	Turn     wire.Turn
	Promised ident.PartySet
	Raised   bool // its request has pre-empted others

	used      bool // a seat may have promised it
	fixed     bool // no spend changes its declaration
	proposed  bool
	left      *leftover
	highRound uint32
	pasts     *[ident.MaxParties + 1]wire.Past // nil unless some seat has one
}

// Promise notes a seat's, with its past, which may be nil.
func (b *Ballot) Promise(p ident.Party, past *wire.Past) {
	b.Promised = b.Promised.With(p)
	if past == nil || past.Vote.Ballot == (ident.Ballot{}) && len(past.Declared) == 0 {
		return
	}
	if b.pasts == nil {
		b.pasts = new([ident.MaxParties + 1]wire.Past)
	}
	b.pasts[p] = *past
}

// Highest is the vote whose signature the ballot must propose, or nil if it may propose any. Whoever finds
// that signature invalid clears the vote.
func (b *Ballot) Highest() (highest *wire.Vote) {
	if b.pasts == nil {
		return nil
	}
	var floor ident.Ballot
	for p := range b.pasts {
		if v := &b.pasts[p].Vote; v.Ballot.Compare(floor) > 0 {
			highest, floor = v, v.Ballot
		}
	}
	return highest
}

// Meet notes the ballots that seats have promised instead.
func (b *Ballot) Meet(f *Findings) {
	for _, reply := range f {
		if reply != nil {
			b.highRound = max(b.highRound, reply.Round)
		}
	}
	if !b.Raised {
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

// Voters is the seats that have a vote.
func (f *Findings) Voters() ident.PartySet {
	return f.where(func(_ ident.Party, reply *wire.Finding) bool { return reply.Voted })
}

// Outbid is the seats that refused to promise a ballot, since they have promised another.
func (f *Findings) Outbid() ident.PartySet {
	return f.With(wire.Held, wire.Cancelled) & f.where(func(_ ident.Party, reply *wire.Finding) bool { return reply.Past == nil })
}

// seats is the open seats that know the name under no other message, and have no result for it.
func (f *Findings) seats() ident.PartySet {
	return f.With(wire.Vacant, wire.Held, wire.Promised, wire.Cancelled)
}

func (f *Findings) where(test func(ident.Party, *wire.Finding) bool) (set ident.PartySet) {
	for p, reply := range f {
		if reply != nil && test(ident.Party(p), reply) {
			set = set.With(ident.Party(p))
		}
	}
	return set
}
