package referee

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A second signature may never be given to any caller, and still be on a disk. So the referee
// also holds the parties to rule 39: they store one signature for an ID, and only once it can have been chosen.

// votes is what has been put to the vote for one ID. A signature is known by its sum, since a proposal has no more of it.
type votes struct {
	proposals []proposal
	declared  []ident.PartySet // by the promised ballots that did not declare the whole stamp
	stored    *frost.Share
}

type proposal struct {
	owner ident.Peer
	turn  wire.Turn
	sum   frost.Share
	to    ident.PartySet // which may have voted for it
}

// row is one ID in a message.
type row struct {
	*history
	subject *wire.Subject
	turn    wire.Turn
	sum     frost.Share
}

func sumOf(s *frost.Signature) frost.Share { return frost.Share(s[len(s)-len(frost.Share{}):]) }

// propose notes that a party has been sent the row's signature to vote for.
func (w row) propose(owner ident.Peer, to ident.Party) {
	i := slices.IndexFunc(w.proposals, func(p proposal) bool { return p.owner == owner && p.turn == w.turn && p.sum == w.sum })
	if i < 0 {
		i = len(w.proposals)
		w.proposals = append(w.proposals, proposal{owner: owner, turn: w.turn, sum: w.sum})
	}
	w.proposals[i].to = w.proposals[i].to.With(to)
}

// promise notes that a party has promised the row's ballot.
func (w row) promise() {
	if w.turn.Seats != 0 && !slices.Contains(w.declared, w.turn.Seats) {
		w.declared = append(w.declared, w.turn.Seats)
	}
}

// store judges a party's word that it has stored a signature.
func (r *Referee) store(by ident.Party, w row, sum frost.Share) {
	chosen := func(p proposal) bool {
		return p.sum == sum && p.turn.Chosen(p.to, r.named[w.subject.Stamp], r.cluster.Threshold)
	}
	switch {
	case r.Threat.Broken != 0 || r.Threat.Dishonest:
	case w.stored != nil && *w.stored != sum:
		r.fault(ErrTwoSignatures, "party %d has stored another for %q", by, w.subject.Name)
	case w.stored == nil && !slices.ContainsFunc(w.proposals, chosen):
		r.fault(ErrUnchosen, "by party %d, for %q", by, w.subject.Name)
	}
	w.stored = &sum
}

// lostDeclaredSeats reports whether the votes of seats that are gone may have been enough to choose.
func (v *votes) lostDeclaredSeats(open ident.PartySet, threshold int) bool {
	return slices.ContainsFunc(v.declared, func(seats ident.PartySet) bool { return (open & seats).Len() < threshold })
}
