package ballot

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// fate is whether an attempt can still give a signature, as far as its members' replies show.
type fate uint8

const (
	dead       fate = iota // a member keeps no share of it and never will, though it may once have
	unfinished             // a member kept no share of it when it replied
	lost                   // as far as is known it was complete, but some of its members show no seat
	pending                // every member keeps its share, or may be about to release it
	complete               // every member keeps its share
)

// fate judges the attempt whose share a party keeps.
func (f *Findings) fate(keeper ident.Party) fate {
	worst, seats := complete, f.seats()
	for member := range f[keeper].Kept.Members.All() {
		its := lost
		switch reply := f[member]; {
		case !seats.Has(member):
		case sameAttempt(reply, f[keeper]):
			its = complete
		case reply.Verdict == wire.Seized || reply.Verdict == wire.Cancelled:
			its = dead
		case reply.Flying:
			its = pending
		default:
			its = unfinished
		}
		worst = min(worst, its)
	}
	return worst
}

// sameAttempt allows for a reply that withholds its share, and with that the group commitment.
func sameAttempt(a, b *wire.Finding) bool {
	x, y := a.Kept.Attempt, b.Kept.Attempt
	if a.Verdict != b.Verdict {
		x.R = y.R
	}
	return x == y
}

// seats is the open seats that know the name under no other message, and have no result for it.
func (f *Findings) seats() ident.PartySet {
	return f.With(wire.Vacant, wire.Held, wire.Seized, wire.Superseded, wire.Cancelled)
}

// keepers is those of them that keep a share of an attempt which could be real.
func (f *Findings) keepers(threshold int) ident.PartySet {
	return f.seats() & f.where(func(p ident.Party, reply *wire.Finding) bool {
		return reply.Kept.Members.Has(p) && reply.Kept.Members.Len() == threshold
	})
}

// Complete is an attempt of which the replies with the verdict hold every share, or nil. Its
// coordinator may have returned that signature, so no other may be made.
func (f *Findings) Complete(verdict wire.Verdict, threshold int) *wire.Attempt {
	replied := f.With(verdict)
	for p := range (replied & f.keepers(threshold)).All() {
		if attempt := &f[p].Kept.Attempt; replied.Covers(attempt.Members) && f.fate(p) == complete {
			return attempt
		}
	}
	return nil
}

// Afresh applies rule 13 to the replies to one takeover. It returns the seats on which the request
// may be signed, since every attempt that they know of is dead, or else none.
func (f *Findings) Afresh(threshold int) ident.PartySet {
	seized := f.With(wire.Seized)
	if seized.Len() < threshold {
		return 0
	}
	for p := range (seized & f.keepers(threshold)).All() {
		if f.fate(p) != dead {
			return 0
		}
	}
	return seized
}

// Salvagers is the parties that show the share which lay beside an invalid result.
func (f *Findings) Salvagers() ident.PartySet {
	return f.where(func(p ident.Party, reply *wire.Finding) bool {
		return reply.Verdict == wire.Settled && reply.Kept.Members.Has(p) && reply.Kept.R != wire.Attempt{}.R
	})
}

// Salvaged is like Complete, for an attempt of which some shares lay beside invalid results when their
// seats ended. Those come without their ballots, so R alone tells the attempt.
func (f *Findings) Salvaged(threshold int) *wire.Attempt {
	for p := range f.Salvagers().All() {
		attempt := &f[p].Kept.Attempt
		same := f.where(func(_ ident.Party, reply *wire.Finding) bool {
			return reply.Kept.Members == attempt.Members && reply.Kept.R == attempt.R
		})
		if attempt.Members.Len() == threshold && same.Covers(attempt.Members) {
			return attempt
		}
	}
	return nil
}
