package lane

import (
	"errors"
	"slices"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/prefetch"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
	"keelway.example/oncesig/internal/safety/unprotected"
)

// release sends a spend's shares, if all that they wait for has happened.
func (ls *Lanes) release(s *spend) {
	if s.over || s.signing || !s.receipted || !s.prepared {
		return
	}
	switch err := s.claim.Witnessed(&s.receipts); {
	case errors.Is(err, safety.ErrOtherClaim):
		ls.abort(s, wire.FaultReceipts)
	case err != nil:
	case s.synced() < minSynced && !unprotected.NoSpendWitnesses: // which hears no member
	case ls.Binding != frost.FROST3 && !s.claim.Lists(s.block.commitments):
		ls.abort(s, wire.FaultInvalid)
	case !ls.yields(s):
		ls.sign(s)
	}
}

// sign computes the shares, of which none has yet been released.
func (ls *Lanes) sign(s *spend) {
	job, err := s.claim.Release(&s.receipts)
	if err != nil {
		ls.abort(s, wire.FaultNonces)
		return
	}
	var shares []safety.Signed
	s.signing = true
	ls.compute(ls.crowded(), func() { shares = job() }, func() {
		if !s.over {
			ls.send(s, shares)
		}
		clear(shares)
	})
}

// send releases each share whose name the seat still admits, and keeps it in the same step (rule 11).
func (ls *Lanes) send(s *spend, shares []safety.Signed) {
	l := s.lane
	reply := &wire.Shares{
		Ticket: s.ticket, Block: s.block.nonces.ID(), Offset: s.batch.Offset,
		Verdicts: s.verdicts, Shares: make([]frost.Share, 0, len(s.admitted)),
	}
	if l.self == 0 {
		reply.Points = make([]wire.Points, 0, len(s.admitted))
		expectShares(s.keys)
	}
	half := ls.expectSums(s)
	var soon prefetch.List
	for i := range s.admitted {
		s.admitted[i].bid.Expect(&soon)
	}
	soon.Fetch()
	for i := range shares {
		signed, a := &shares[i], &s.admitted[shares[i].Admitted]
		admission, verdict, ok := ls.Book.Admit(&a.bid, l.seat)
		if !ok {
			s.verdicts[a.index] = verdict
			continue
		}
		attempt := wire.Attempt{Ballot: a.bid.Ballot, Number: a.bid.Attempt, Members: l.parties, R: signed.R}
		admission.Keep(wire.Kept{Attempt: attempt, Share: signed.Share}, s.batch.Items[a.index].Message)
		s.verdicts[a.index], reply.Shares = wire.Released, append(reply.Shares, signed.Share)
		half.add(a.index, signed.R)
		if l.self == 0 {
			reply.Points = append(reply.Points, wire.Points{R: signed.Point, Key: s.keys[a.index].Point})
		}
	}
	ls.Host.Send(s.coordinator, reply)
	ls.Journal.Released(s.claim.Digest(), half.released, slices.Clone(s.lengths[:len(l.panel.Seats)])...)
	ls.finish(s, len(reply.Shares))
}
