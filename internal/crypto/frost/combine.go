package frost

import (
	"errors"
	"slices"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// Combine turns bySigner[s][i], signer s's commitment for signature i, into
// what the signers are sent: [Binding.Width] commitments for each signature in
// turn. An invalid commitment gives a [*CulpritError]. Sums that cancel give
// [ErrIdentity], and can only come from a signer who saw the others' first.
func (b Binding) Combine(bySigner [][]Commitment) ([]Commitment, error) {
	if err := b.check(); err != nil {
		return nil, err
	}
	if len(bySigner) < 2 {
		return nil, ErrSigners
	}
	n := len(bySigner[0])
	work := getScratch()
	defer work.release()
	points := rows(resize(&work.points, 2*n*len(bySigner)), len(bySigner))
	for s, own := range bySigner {
		if len(own) != n {
			return nil, ErrCount
		}
		if anyIdentity(appendPoints(points[s][:0], own)) {
			return nil, &CulpritError{Index: s}
		}
	}
	if b.Summed() {
		return sumCommitments(b.Curve(), points)
	}
	out := make([]Commitment, n*len(bySigner))
	for s, own := range bySigner {
		if b.Curve().Validate(points[s]) != nil {
			return nil, &CulpritError{Index: s}
		}
		for i := range own {
			out[i*len(bySigner)+s] = own[i]
		}
	}
	return out, nil
}

func sumCommitments(c ec.Curve, points [][]curve.Eighth) ([]Commitment, error) {
	sums := points[0]
	if bad, ok := errors.AsType[*curve.PointError](c.Sum(sums, points)); ok {
		return nil, &CulpritError{Index: bad.Row}
	}
	if anyIdentity(sums) {
		return nil, ErrIdentity
	}
	out := make([]Commitment, len(sums)/2)
	setCommitments(out, sums)
	return out, nil
}

func anyIdentity(points []curve.Eighth) bool {
	for i := range points {
		if points[i].IsIdentity() {
			return true
		}
	}
	return false
}

// Blame checks each share of one signature (RFC 9591, section 5.4). It returns
// the identifiers of the signers whose shares are wrong, and the true group
// commitment. The request holds the combined commitments; own, verification
// and shares have one entry for each signer. An error means that the other
// inputs do not fit together, so that no share can be judged.
func (b Binding) Blame(signers []uint8, req Request, own []Commitment, verification []curve.Eighth, shares []Share) (bad []uint8, r curve.Encoded, err error) {
	if len(own) != len(signers) || len(verification) != len(signers) || len(shares) != len(signers) {
		return nil, r, ErrCount
	}
	round, err := b.Prepare(signers, []Request{req})
	if err != nil {
		return nil, r, err
	}
	if err := round.checkCombined(own, req.Commitments); err != nil {
		return nil, r, err
	}
	for s, signer := range signers {
		ok, err := round.checkShare(s, &own[s], &verification[s], &shares[s])
		if err != nil {
			return nil, r, err
		}
		if !ok {
			bad = append(bad, signer)
		}
	}
	return bad, round.group[0], nil
}

// checkCombined checks that the first signature's commitments came from own.
func (r *Round) checkCombined(own, given []Commitment) error {
	combined, err := r.binding.Combine(slices.Collect(slices.Chunk(own, 1)))
	if err != nil {
		return err
	}
	list := make([]curve.Encoded, 2*len(combined))
	if err := r.curve.Encode(list, appendPoints(nil, combined)); err != nil {
		return err
	}
	sameSigns := func(a, b Commitment) bool {
		return r.curve.Odd(&a.D) == r.curve.Odd(&b.D) && r.curve.Odd(&a.E) == r.curve.Odd(&b.E)
	}
	if !slices.Equal(list, r.list(0)) || !slices.EqualFunc(combined, given, sameSigns) {
		return ErrMismatch
	}
	return nil
}

// checkShare tests z·B = ±(D + ρ·E) + c·λ·(±PK + offset·B) for the first signature.
func (r *Round) checkShare(s int, own *Commitment, verification *curve.Eighth, share *Share) (bool, error) {
	c := r.curve
	z, canonical := share.scalar(c)
	if !canonical {
		return false, nil
	}
	tweak := r.tweak(0)
	scalars := []ec.Scalar{c.ScalarOf(1), *r.factor(0, s), r.challenges[0]}
	weight := c.Multiply(&scalars[2], &scalars[2], &r.lambdas[s])
	c.MultiplyAdd(&z, weight, &tweak.Offset, c.Negate(&z, &z))
	negateIf(c, r.odd[0], &scalars[0])
	negateIf(c, r.odd[0], &scalars[1])
	negateIf(c, tweak.Negated, weight)
	return c.VarTimeCheck(&z, scalars, []curve.Eighth{own.D, own.E, *verification})
}
