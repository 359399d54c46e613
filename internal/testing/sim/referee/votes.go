package referee

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
)

// A second signature may never be given to any caller, and still be on a disk. So the referee
// also holds the parties to rule 39: they store one signature for an ID, and only once it can have been chosen.

// votes is what has been put to the vote for one ID. A signature is known by its sum, since a proposal has no more of it.
type votes struct {
	proposals []proposal
	declared  []bid // the promised ballots that did not declare the whole stamp
	closing   bool  // seats have been asked to close the name
	stored    *frost.Share
}

type bid struct {
	owner ident.Peer
	turn  wire.Turn
}

type proposal struct {
	bid
	sum frost.Share
	to  ident.PartySet // which may have voted for it
}

// row is one ID in a message.
type row struct {
	*history
	subject *wire.Subject
	turn    wire.Turn
	sum     frost.Share
}

func sumOf(s *frost.Signature) frost.Share { return frost.Share(s[len(s)-len(frost.Share{}):]) }

// propose notes that the row's signature has been put to the vote, and has reached some parties.
func (w row) propose(owner ident.Peer, to ident.PartySet) {
	i := slices.IndexFunc(w.proposals, func(p proposal) bool { return p.owner == owner && p.turn == w.turn && p.sum == w.sum })
	if i < 0 {
		i = len(w.proposals)
		w.proposals = append(w.proposals, proposal{bid: bid{owner, w.turn}, sum: w.sum})
	}
	w.proposals[i].to |= to
}

// promise notes that a party has promised the row's ballot.
func (w row) promise(owner ident.Peer) {
	if b := (bid{owner, w.turn}); w.turn.Seats != 0 && !slices.Contains(w.declared, b) {
		w.declared = append(w.declared, b)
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

// Proposing takes a message that a coordinator sends, delivered or not.
func (r *Referee) Proposing(from, to ident.Peer, message wire.Message) {
	rows, proposed := r.published(from, capture.Process{Peer: to}, message)
	for _, w := range rows {
		if proposed && w.history != nil {
			w.propose(from, 0)
		}
	}
}

// lostDeclaredSeats reports whether the votes of seats that are gone may have been enough to choose, for all that the
// nodes which run can know. A ballot whose owner runs, and never proposed it, is no excuse, unless that was learned too late.
func (v *votes) lostDeclaredSeats(open ident.PartySet, threshold int, owners []ident.Peer) bool {
	return slices.ContainsFunc(v.declared, func(b bid) bool {
		proposed := slices.ContainsFunc(v.proposals, func(p proposal) bool { return p.bid == b })
		return (open&b.turn.Seats).Len() < threshold && (proposed || v.closing || !slices.Contains(owners, b.owner))
	})
}
