package frost

import (
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// Round is the public state of a batch of signatures by one set of signers. It
// does not change once made, and keeps no reference to the requests.
type Round struct {
	binding    Binding
	curve      ec.Curve
	signers    []identifier
	lambdas    []ec.Scalar     // by signer
	listed     []curve.Encoded // by signature: D and E of each commitment
	factors    [][]ec.Scalar   // by commitment, then signature
	group      []curve.Encoded // by signature, as are the rest
	groupPoint []curve.Eighth
	challenges []ec.Scalar
	odd        []bool  // whether the group commitment was negated, to make it even
	tweaks     []Tweak // nil if all are zero
}

// Prepare checks a batch and computes each signature's binding factors, group
// commitment and challenge. One bad request fails the whole batch. The caller
// checks that there are as many signers as the keys' threshold.
func (b Binding) Prepare(signers []uint8, reqs []Request) (*Round, error) {
	if err := b.check(); err != nil {
		return nil, err
	}
	ids, err := identifiers(signers)
	if err != nil {
		return nil, err
	}
	return b.prepare(ids, reqs)
}

func (b Binding) prepare(signers []identifier, reqs []Request) (*Round, error) {
	n, width := len(reqs), b.Width(len(signers))
	scalars := make([]ec.Scalar, n+width*n)
	encoded := make([]curve.Encoded, n+2*width*n)
	r := &Round{
		binding:    b,
		curve:      b.Curve(),
		odd:        make([]bool, n),
		signers:    signers,
		lambdas:    make([]ec.Scalar, len(signers)),
		listed:     encoded[n:],
		factors:    rows(scalars[n:][:width*n], width),
		group:      encoded[:n],
		groupPoint: make([]curve.Eighth, n),
		challenges: scalars[:n],
	}
	for s, id := range signers {
		r.lambdas[s] = lagrange(r.curve, signers, id)
	}
	work := getScratch()
	defer work.release()
	if err := r.bind(work, reqs); err != nil {
		return nil, err
	}
	if err := r.commit(work, reqs); err != nil {
		return nil, err
	}
	for i := range reqs {
		if r.group[i].IsIdentity() {
			return nil, fmt.Errorf("request %d: %w", i, ErrIdentity)
		}
		if reqs[i].Tweak != (Tweak{}) {
			if r.tweaks == nil {
				r.tweaks = make([]Tweak, n)
			}
			r.tweaks[i] = reqs[i].Tweak
		}
		r.odd[i] = r.curve.MakeEven(&r.groupPoint[i])
		b.challenge(work, &r.challenges[i], &r.group[i], &reqs[i].Key, reqs[i].Message)
	}
	work.hasher.Flush()
	return r, nil
}

// bind checks the commitments and computes the binding factors.
func (r *Round) bind(work *scratch, reqs []Request) error {
	points := resize(&work.points, len(r.listed))[:0]
	for i := range reqs {
		if len(reqs[i].Commitments) != len(r.factors) {
			return fmt.Errorf("request %d: %w", i, ErrCount)
		}
		points = appendPoints(points, reqs[i].Commitments)
	}
	if err := r.curve.Encode(r.listed, points); err != nil {
		return fmt.Errorf("commitments: %w", err)
	}
	for i := range reqs {
		list := r.list(i)
		if reqs[i].Key.IsIdentity() || slices.ContainsFunc(list, curve.Encoded.IsIdentity) {
			return fmt.Errorf("request %d: %w", i, ErrIdentity)
		}
		switch r.binding {
		case FROST3:
			frost3Factor(&work.hasher, &r.factors[0][i], r.signers, list, &reqs[i])
		case BIP445:
			r.factors[0][i] = bip445Factor(r.signers, list, &reqs[i])
		default:
			rfcFactors(&work.hasher, r.factors, i, r.signers, list, &reqs[i])
		}
	}
	work.hasher.Flush()
	return nil
}

// commit computes the group commitments (RFC 9591, section 4.5).
func (r *Round) commit(work *scratch, reqs []Request) error {
	width := len(r.factors)
	points := rows(resize(&work.points, 2*width*len(reqs)), 2*width) // every D, then every E
	for i := range reqs {
		for k := range width {
			points[k][i], points[width+k][i] = reqs[i].Commitments[k].D, reqs[i].Commitments[k].E
		}
	}
	if width > 1 {
		if err := r.curve.Sum(points[width-1], points[:width]); err != nil {
			return err
		}
	}
	return r.curve.VarTimeCombine(r.groupPoint, r.group, points[width-1:], r.factors)
}

func (r *Round) list(i int) []curve.Encoded {
	size := 2 * len(r.factors)
	return r.listed[i*size:][:size]
}

// factor returns the binding factor of the signer at position s.
func (r *Round) factor(i, s int) *ec.Scalar {
	if r.binding.Summed() {
		s = 0
	}
	return &r.factors[s][i]
}

func (r *Round) tweak(i int) (tweak Tweak) {
	if r.tweaks != nil {
		tweak = r.tweaks[i]
	}
	return tweak
}

// GroupCommitment returns signature i's R, in both forms.
func (r *Round) GroupCommitment(i int) (curve.Encoded, curve.Eighth) {
	return r.group[i], r.groupPoint[i]
}

// CheckOwn checks that self is a signer and, under RFC 9591, that own is its
// entry in signature i's list. The others have no list to look in.
func (r *Round) CheckOwn(i int, self uint8, own *Commitment) error {
	s := slices.Index(r.signers, identifier(self))
	if s < 0 {
		return fmt.Errorf("%w: %d is not a signer", ErrNotOwn, self)
	}
	if r.binding.Summed() {
		return nil
	}
	var mine [2]curve.Encoded
	if err := r.curve.Encode(mine[:], []curve.Eighth{own.D, own.E}); err != nil {
		return err
	}
	if mine != [2]curve.Encoded(r.list(i)[2*s:]) {
		return ErrNotOwn
	}
	return nil
}

// Sign returns self's share of signature i and wipes the nonce. It panics if
// self is not a signer or the nonce has been wiped.
func (r *Round) Sign(i int, self uint8, key *KeyShare, nonce *Nonce) Share {
	return r.sign(i, identifier(self), key, nonce)
}

func (r *Round) sign(i int, self identifier, key *KeyShare, nonce *Nonce) Share {
	s := slices.Index(r.signers, self)
	if s < 0 || !nonce.live {
		panic(fmt.Sprintf("frost: signer %d of %v, nonce live=%t", self, r.signers, nonce.live))
	}
	// The nonce and one variable hold each secret step in turn, and that in the end only the share.
	c, tweak := r.curve, r.tweak(i)
	z := key.Scalar(c)
	c.Multiply(&z, tweak.apply(c, &z), &r.lambdas[s])
	c.MultiplyAdd(&nonce.d, r.factor(i, s), &nonce.e, &nonce.d)
	c.MultiplyAdd(&z, &z, &r.challenges[i], negateIf(c, r.odd[i], &nonce.d))
	nonce.Wipe()
	return c.Bytes(&z)
}
