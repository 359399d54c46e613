package safety

import (
	"errors"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/safety/unprotected"
)

// Reasons why a spend releases nothing.
var (
	ErrAwaited    = errors.New("a member's receipt has not come")
	ErrOtherClaim = errors.New("a member granted another claim")
	ErrOutOfTurn  = errors.New("the spend is not at that stage")
	// ErrMiscomputed is a fault in this member's work or in the coordinator's, or a lie of the coordinator's.
	ErrMiscomputed = errors.New("the shares are not those that the claim calls for")
	ErrKeyShare    = errors.New("a key share is not the one that was checked against its verification share")
)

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
		work := borrow()
		defer scratches.Put(work)
		reqs := work.requests[:0]
		for _, s := range spends {
			for _, i := range s.admitted {
				signer := s.Signer(i)
				reqs = append(reqs, frost.Request{
					Key: signer.Key, Tweak: signer.Tweak, Commitments: s.commitments(i),
					Message: s.inputs[i].message, MessageHash: s.inputs[i].messageHash,
				})
			}
		}
		round, err = binding.Prepare(signers, reqs)
		clear(reqs)
		work.requests = reqs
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

// Signed is one share, and the group commitment of its signature.
type Signed struct {
	Admitted int // its item's place among those given to Admit
	Share    frost.Share
	R        curve.Encoded
}

// Release is the only way to a nonce. It needs every other member's receipt (rule 8).
// The job that it returns computes the shares of the items that all the members
// admitted. Each of the two works once (rule 9).
//
// Two memory clones may both get this far with one claim, and if their shares differed
// those would give the key share away. So the job gives [ErrMiscomputed] and no share
// unless this member's scalars are those that the claim names, and two passes agree.
// If a key share has lost its bond, it gives [ErrKeyShare] with the other items' shares.
func (s *Spend) Release(receipts *[ident.MaxParties]*Receipt) (job func() ([]Signed, error), err error) {
	if s.released || s.round == nil || s.block.nonces == nil || s.lane.dropped {
		return nil, ErrOutOfTurn
	}
	if err := s.Witnessed(receipts); err != nil {
		return nil, err
	}
	s.released = true
	// The job has copies, since the block may be erased while it runs.
	nonces, witnesses, round, first := new(*s.block.nonces), *receipts, s.round, s.first
	bondsHold := func() []bool {
		return frost.BondsHold(len(s.admitted), func(j int) *frost.Bonded { return &s.inputs[s.admitted[j]].share })
	}
	pass := func(work *scratch, bonded []bool, shares []Signed) []Signed {
		work.pairs = slices.Grow(work.pairs[:0], len(s.inputs))[:len(s.inputs)]
		defer clear(work.pairs)
		nonces.Pairs(work.pairs, int(s.batch.Offset))
		for j, item := range s.admitted {
			if bonded[j] && !slices.ContainsFunc(witnesses[:], func(r *Receipt) bool { return r != nil && !r.granted.Has(item) }) {
				signed := Signed{Admitted: j, Share: sign(round, first+j, uint8(s.in.self.Party), &s.inputs[item].share.Secret, &work.pairs[item])}
				signed.R, _ = round.GroupCommitment(first + j)
				shares = append(shares, signed)
			}
		}
		return shares
	}
	return sync.OnceValues(func() ([]Signed, error) {
		work := borrow()
		defer scratches.Put(work)
		// A damaged key share must not meet the nonce at all, since a twin may use that nonce with the sound one.
		bonded := bondsHold()
		shares := pass(work, bonded, make([]Signed, 0, len(s.admitted)))
		work.again = pass(work, bonded, work.again[:0])
		defer clear(work.again)
		nonces.Wipe()
		// These come last, so that they also see a scalar or key share that changed while it waited.
		prints := round.Fingerprints(first, len(s.admitted))
		strays := func(signed Signed) bool {
			return prints[signed.Admitted] != s.inputs[s.admitted[signed.Admitted]].fingerprint
		}
		if !slices.Equal(shares, work.again) || slices.ContainsFunc(shares, strays) || !slices.Equal(bonded, bondsHold()) {
			clear(shares)
			return nil, ErrMiscomputed
		}
		if slices.Contains(bonded, false) {
			return shares, ErrKeyShare
		}
		return shares, nil
	}), nil
}

// sign is a variable so that a test can plant a fault in the last step.
var sign = (*frost.Round).Sign
