package lane

import (
	"slices"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety/unprotected"
)

// release is the only function that can reach a nonce (rule 8). It does nothing
// until this party has recorded the claim and every other member has sent a
// receipt for the same one, and it ends the spend, so that no pair is used
// twice (rule 9).
func (ls *Lanes) release(s *spend) {
	if s.over || !s.recorded || s.round == nil {
		return
	}
	l, self := s.lane, uint8(ls.Self.Party)
	for i, receipt := range s.receipts {
		switch {
		case i == l.self:
		case unprotected.NoSpendWitnesses: // the constant false, except in the control experiment
		case receipt == nil:
			return
		case receipt.Claim != s.claim:
			ls.abort(s, wire.FaultReceipts)
			return
		}
	}
	if !ls.ownCommitmentsListed(s) {
		ls.abort(s, wire.FaultInvalid)
		return
	}
	if ls.yields(s) {
		return
	}

	reply := &wire.Shares{
		Ticket: s.ticket, Block: s.block.id, Offset: s.batch.Offset,
		Verdicts: s.verdicts, Shares: make([]frost.Share, 0, len(s.admitted)),
	}
	if l.self == 0 {
		reply.Points = make([]wire.Points, 0, len(s.admitted))
	}
	released := wire.NewBits(len(s.verdicts))
	pairs := slices.Grow(ls.pairs, len(s.verdicts))[:len(s.verdicts)]
	s.block.nonces.Pairs(pairs, int(s.batch.Offset))
	for j := range s.admitted {
		a := &s.admitted[j]
		if !s.admittedByPeers(a.index) {
			continue
		}
		admission, verdict, ok := ls.Book.Admit(&a.bid, l.seat)
		if !ok {
			s.verdicts[a.index] = verdict
			continue
		}
		share := s.round.Sign(s.first+j, self, &a.key.Secret, &pairs[a.index])
		r, point := s.round.GroupCommitment(s.first + j)
		attempt := wire.Attempt{Ballot: a.bid.Ballot, Number: a.bid.Attempt, Members: l.parties, R: r}
		admission.Keep(wire.Kept{Attempt: attempt, Share: share}, s.batch.Items[a.index].Message)

		s.verdicts[a.index], reply.Shares = wire.Released, append(reply.Shares, share)
		released.Set(a.index)
		if l.self == 0 {
			reply.Points = append(reply.Points, wire.Points{R: point, Key: a.key.Point})
		}
	}
	clear(pairs)
	ls.pairs = pairs[:0]
	ls.Host.Send(s.coordinator, reply)
	ls.expectSums(s, released)
	ls.Journal.Released(s.claim, released, s.journalLengths()...)
	ls.finish(s, len(reply.Shares))
}

func (s *spend) admittedByPeers(index int) bool {
	for _, receipt := range s.receipts {
		if receipt != nil && !receipt.Granted.Has(index) {
			return false
		}
	}
	return true
}

// ownCommitmentsListed is RFC 9591's check that a signer is in each list.
func (ls *Lanes) ownCommitmentsListed(s *spend) bool {
	if ls.Binding == frost.FROST3 {
		return true
	}
	for j := range s.admitted {
		own := &s.block.commitments[int(s.batch.Offset)+s.admitted[j].index]
		if s.round.CheckOwn(s.first+j, uint8(ls.Self.Party), own) != nil {
			return false
		}
	}
	return true
}

// journalLengths says where each member recorded the claim, for the audit.
func (s *spend) journalLengths() []uint64 {
	lengths := make([]uint64, len(s.receipts))
	for i, receipt := range s.receipts {
		if lengths[i] = s.length; receipt != nil {
			lengths[i] = receipt.JournalLength
		}
	}
	return lengths
}
