package safety

import (
	"errors"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/safety/unprotected"
)

// Reasons why a spend releases nothing.
var (
	ErrAwaited    = errors.New("a member's receipt has not come")
	ErrOtherClaim = errors.New("a member granted another claim")
	ErrOutOfTurn  = errors.New("the spend is not at that stage")
)

var requestLists = sync.Pool{New: func() any { return new([]frost.Request) }}

// Prepare does the public curve work for the admitted items of some spends of one
// lane. The job computes, and done, in a later step, hands the spends the result.
func Prepare(spends ...*Spend) (job func(), done func() error) {
	spends = slices.Clone(spends)
	lane, binding, round, err := spends[0].lane, spends[0].in.binding, (*frost.Round)(nil), ErrOutOfTurn
	if slices.ContainsFunc(spends, func(s *Spend) bool { return s.lane != lane || s.admitted == nil }) {
		return func() {}, func() error { return ErrOutOfTurn }
	}
	job = func() {
		signers := make([]uint8, len(lane.panel.Seats))
		for i, seat := range lane.panel.Seats {
			signers[i] = uint8(seat.Party)
		}
		list, _ := requestLists.Get().(*[]frost.Request)
		reqs := (*list)[:0]
		for _, s := range spends {
			for _, i := range s.admitted {
				signer := s.Signer(i)
				reqs = append(reqs, frost.Request{
					Key: signer.Key, Tweak: signer.Tweak, Commitments: s.commitments(i),
					Message: s.batch.Items[i].Message, MessageHash: s.inputs[i].messageHash,
				})
			}
		}
		round, err = binding.Prepare(signers, reqs)
		clear(reqs)
		*list = reqs
		requestLists.Put(list)
	}
	return job, func() error {
		for i, first := 0, 0; i < len(spends) && err == nil; i++ {
			spends[i].round, spends[i].first = round, first
			first += len(spends[i].admitted)
		}
		return err
	}
}

// Lists is RFC 9591's check that the member's own commitments, given for its
// whole block, are in each list of a prepared spend.
func (s *Spend) Lists(own []frost.Commitment) bool {
	for j, item := range s.admitted {
		if s.round.CheckOwn(s.first+j, uint8(s.in.self.Party), &own[int(s.batch.Offset)+item]) != nil {
			return false
		}
	}
	return true
}

// Witnessed is nil if receipts holds, in each other member's place in the lane,
// that member's receipt for this very claim.
func (s *Spend) Witnessed(receipts *[ident.MaxParties]*Receipt) error {
	for i := range s.lane.panel.Seats {
		switch member, r := s.lane.panel.Peer(i), receipts[i]; {
		case member == s.in.self:
		case unprotected.NoSpendWitnesses: // the constant false, except in the control experiment
		case r == nil || r.issuer != member:
			return ErrAwaited
		case r.claim != s.digest:
			return ErrOtherClaim
		}
	}
	return nil
}

// Signed is one share, and the group commitment of its signature in both forms.
type Signed struct {
	Share frost.Share
	R     curve.Encoded
	Point curve.Eighth
}

// Release is the only function that reaches a nonce. It needs every other member's
// receipt (rule 8), and works once (rule 9). For the j-th admitted item, if all the
// members admitted it, it asks may, and at once hands take the share.
func (s *Spend) Release(receipts *[ident.MaxParties]*Receipt, may func(j int) bool, take func(j int, signed *Signed)) error {
	if s.released || s.round == nil || s.block.nonces == nil || s.lane.dropped {
		return ErrOutOfTurn
	}
	if err := s.Witnessed(receipts); err != nil {
		return err
	}
	s.released = true
	// The room is taken for the while, in case may or take releases another spend.
	in, round, first, signed := s.in, s.round, s.first, new(Signed)
	pairs := slices.Grow(in.pairs, len(s.inputs))[:len(s.inputs)]
	in.pairs = nil
	s.block.nonces.Pairs(pairs, int(s.batch.Offset))
	for j, item := range s.admitted {
		refused := slices.ContainsFunc(receipts[:], func(r *Receipt) bool { return r != nil && !r.granted.Has(item) })
		if refused || !may(j) {
			continue
		}
		signed.Share = round.Sign(first+j, uint8(in.self.Party), s.inputs[item].key.Secret, &pairs[item])
		signed.R, signed.Point = round.GroupCommitment(first + j)
		take(j, signed)
	}
	clear(pairs)
	in.pairs = pairs[:0]
	return nil
}
