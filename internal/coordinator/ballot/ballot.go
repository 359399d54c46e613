// Package ballot is a coordinator's side of rules 12 and 13: how ballots and
// attempts are numbered, and what the replies to a takeover allow.
package ballot

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxRoundStep keeps one lying party from using up the rounds.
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

// Above is a ballot higher than b, and than those that b has met.
func (is *Issuer) Above(b Ballot) Ballot {
	next := is.First()
	next.Turn.Round = max(b.highRound, b.Turn.Round) + 1
	return next
}

// Meet notes the ballots that hold the name instead.
func (b *Ballot) Meet(f *Findings) {
	for p := range f.With(wire.Held).All() {
		b.highRound = max(b.highRound, min(f[p].Round, b.Turn.Round+maxRoundStep))
	}
}

// Findings is the replies to one question, by party.
type Findings [ident.MaxParties + 1]*wire.Finding

// With is the parties whose finding has the verdict.
func (f *Findings) With(verdict wire.Verdict) (set ident.PartySet) {
	for p, finding := range f {
		if finding != nil && finding.Verdict == verdict {
			set = set.With(ident.Party(p))
		}
	}
	return set
}

// Decision is what the replies to a takeover allow. The zero value allows nothing yet.
type Decision struct {
	// Complete is an attempt of which the seats hold every share. Its coordinator may
	// have returned that signature, so no other may be made.
	Complete *wire.Attempt
	// Afresh is the seats on which the request may be signed, since every attempt is dead.
	Afresh ident.PartySet
}

// Decide applies rule 13 to the replies to one ballot.
func Decide(f *Findings, threshold int) Decision {
	seized := f.With(wire.Seized)
	if seized.Len() < threshold {
		return Decision{}
	}
	d := Decision{Afresh: seized}
	for p := range seized.All() {
		attempt := &f[p].Kept.Attempt
		if !attempt.Members.Has(p) || attempt.Members.Len() != threshold {
			continue // it keeps none
		}
		switch {
		case f.dead(attempt, seized):
		case seized.Covers(attempt.Members):
			return Decision{Complete: attempt}
		default:
			d = Decision{} // a member that has not replied may keep the last share
		}
	}
	return d
}

// Remains is what the replies to a cancel show: an attempt of which they hold every
// share, if there is one, and whether any seat keeps a share at all. A dead attempt
// counts, since it may once have been complete.
func Remains(f *Findings, threshold int) (complete *wire.Attempt, shared bool) {
	marked := f.With(wire.Cancelled)
	for p := range marked.All() {
		attempt := &f[p].Kept.Attempt
		if attempt.Members == 0 {
			continue
		}
		if shared = true; attempt.Members.Len() == threshold && marked.Covers(attempt.Members) && !f.dead(attempt, marked) {
			return attempt, true
		}
	}
	return nil, shared
}

// dead reports whether one of an attempt's members has replied without a share for it.
func (f *Findings) dead(attempt *wire.Attempt, replied ident.PartySet) bool {
	for member := range (attempt.Members & replied).All() {
		if f[member].Kept.Attempt != *attempt {
			return true
		}
	}
	return false
}

// Seats is how the seats of a request's stamp stand.
type Seats struct {
	Viable    ident.PartySet // may still exist
	Reachable ident.PartySet
	Objectors ident.PartySet // have refused the request for good
	Rivals    ident.PartySet // the objectors that know the name under another message, or have cancelled it
}

// Impasse is why the replies to a takeover allowed nothing.
type Impasse uint8

// The impasses, most hopeful first.
const (
	Contested Impasse = iota // a seat within reach may yet yield
	SeatAway                 // one out of reach may
	Divided                  // seats object to the request
	InDoubt                  // what is needed has ended with its seats
)

// Stuck explains replies on which Decide allows nothing, once no more will come.
func Stuck(f *Findings, s Seats) Impasse {
	seized := f.With(wire.Seized)
	// The members of a kept share's attempt admitted this very message, so one
	// that now says it knows another is lying.
	var admitters ident.PartySet
	for p := range seized.All() {
		admitters |= f[p].Kept.Members
	}
	// Seats that answer with a result which they have lost will never say more.
	switch hopeful := s.Viable &^ seized &^ f.With(wire.Settled) &^ s.Objectors; {
	case hopeful&s.Reachable != 0:
		return Contested
	case hopeful != 0:
		return SeatAway
	case s.Objectors&^(s.Rivals&^admitters) != 0:
		return Divided
	}
	return InDoubt
}
