package dkg

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// Dealing is one party's contribution to every key of a run.
type Dealing struct {
	Sharing
	Ephemeral [32]byte // the X25519 key that the shares are encrypted with
	Proofs    []Proof  // by key
}

func (d *Dealing) fields(c *codec.Codec) {
	d.Sharing.fields(c)
	c.Fixed(d.Ephemeral[:])
	codec.List(c, &d.Proofs, MaxKeys, (*Proof).fields)
}

// Deal makes the member's dealing. Every secret in it depends on the whole run
// as well as on fresh, so a memory clone with the same random bytes deals the
// same thing or something unrelated (rule 4).
func (m *Member) Deal(run *Run, fresh [32]byte) (*Dealing, error) {
	return m.deal(m.Roster, run, nil, fresh)
}

// deal shares the constants among a roster's parties, or else random ones with proofs.
func (m *Member) deal(to *Roster, run *Run, constants []ec.Scalar, fresh [32]byte) (*Dealing, error) {
	c := m.Curve
	if to.Curve != c {
		return nil, ErrCurve
	}
	context, keys := to.context(run), len(run.Labels)
	seed := m.prf.Derive("dkg dealing", context[:], fresh[:])
	defer clear(seed[:])
	secrets := expand(c, seed.Derive("polynomials"), (to.Cluster.Threshold+1)*keys)
	defer clear(secrets)
	nonces, flat := secrets[:keys], secrets[keys:]
	coefficients := slices.Collect(slices.Chunk(flat, keys))
	copy(coefficients[0], constants)

	points := make([]curve.Eighth, len(flat))
	c.BaseMult(points, flat)
	d := &Dealing{Sharing: Sharing{Commitments: slices.Collect(slices.Chunk(points, keys))}}
	if constants == nil {
		d.Proofs = prove(c, context[:], m.party, coefficients[0], d.Commitments[0], nonces)
	}

	private := seed.Derive("ephemeral")
	ephemeral, err := ecdh.X25519().NewPrivateKey(private[:])
	if err != nil {
		return nil, fmt.Errorf("share encryption: %w", err)
	}
	d.Ephemeral = [32]byte(ephemeral.PublicKey().Bytes())
	for recipient := range to.Cluster.Everyone().All() {
		pad, err := pads(c, ephemeral, to.Encryption[recipient-1], context, m.party, recipient, d.Ephemeral, keys)
		if err != nil {
			return nil, err
		}
		shares := evaluate(c, coefficients, recipient)
		for i := range shares {
			c.Add(&shares[i], &shares[i], &pad[i])
		}
		clear(pad)
		d.Shares = append(d.Shares, ciphertexts(c, shares))
	}
	return d, nil
}

// Publish encodes a dealing and signs it, for this run and dealer alone.
func (m *Member) Publish(run *Run, d *Dealing) []byte { return m.PublishTo(m.Roster, run, d) }

// PublishTo is [Member.Publish] for the parties of any roster.
func (m *Member) PublishTo(to *Roster, run *Run, d *Dealing) []byte {
	body := codec.Append(make([]byte, 0, to.size(len(run.Labels))), d.fields)
	digest := to.dealingDigest(to.context(run), m.party, body)
	return append(body, ed25519.Sign(m.identity, digest[:])...)
}

// BytesPerKey is what each key adds to a dealing. A transcript has its label in
// place of the proof.
func BytesPerKey(c ident.Cluster) int {
	return c.Threshold*len(curve.Eighth{}) + c.Parties*len(Ciphertext{}) + len(Proof{}.R) + len(Proof{}.Z)
}

// size is a little more than a dealing for so many keys takes.
func (r *Roster) size(keys int) int { return keys*BytesPerKey(r.Cluster) + 1024 }

func (r *Roster) dealingDigest(context ident.Digest, dealer ident.Party, body []byte) ident.Digest {
	return r.hash("dealing", context[:], []byte{byte(dealer)}, body)
}

// splitDealing returns a published dealing's body, and the signature that it should have.
func (r *Roster) splitDealing(context ident.Digest, dealer ident.Party, published []byte) ([]byte, signed) {
	cut := max(0, len(published)-ed25519.SignatureSize)
	return published[:cut], signed{dealer, r.dealingDigest(context, dealer, published[:cut]), published[cut:]}
}

// readDealing checks the shape of a dealing.
func (r *Roster) readDealing(keys int, body []byte) (*Dealing, error) {
	d := new(Dealing)
	if err := codec.Decode(body, d.fields); err != nil {
		return nil, err
	}
	return d, d.checkShape(r.Cluster, keys)
}

// Check verifies the published dealings of all n parties, in order, and returns
// their transcript and the member's shares. A fault in one is a [*DealerError].
func (m *Member) Check(run *Run, published [][]byte) (*Transcript, []Key, error) {
	context := m.context(run)
	return m.combine(m.Roster, run, published, func(dealer ident.Party, d *Dealing, digest ident.Digest) error {
		if dealer == m.party {
			return nil // it signed this, so it made the proofs
		}
		return verifyProofs(m.Curve, context[:], dealer, d.Commitments[0], d.Proofs, m.prf.Derive("dkg proof weights", digest[:]))
	})
}

// combine sums the dealings of from's parties, once vet has passed the constant terms of each.
func (m *Member) combine(from *Roster, run *Run, published [][]byte, vet func(ident.Party, *Dealing, ident.Digest) error) (*Transcript, []Key, error) {
	dealers := m.dealersOf(run)
	if len(published) != len(dealers) {
		return nil, nil, fmt.Errorf("%d dealings: %w", len(published), ErrShape)
	}
	context := m.context(run)
	digests := make([]ident.Digest, len(published))
	bodies, signatures := make([][]byte, len(published)), make([]signed, len(published))
	for i, p := range dealers {
		bodies[i], signatures[i] = m.splitDealing(context, p, published[i])
		digests[i] = signatures[i].digest
	}
	if p := from.forged(signatures); p != 0 {
		return nil, nil, &DealerError{Dealer: p, Err: ErrSignature}
	}
	return m.merge(run, bodies, digests, vet)
}

// merge is combine for dealings without their signatures. Each digest must cover all of its dealing.
func (m *Member) merge(run *Run, bodies [][]byte, digests []ident.Digest, vet func(ident.Party, *Dealing, ident.Digest) error) (*Transcript, []Key, error) {
	dealers := m.dealersOf(run)
	if len(bodies) != len(dealers) {
		return nil, nil, fmt.Errorf("%d dealings: %w", len(bodies), ErrShape)
	}
	t := &Transcript{Run: *run, dealers: make([]dealer, len(bodies))}
	dealings := make([]*Dealing, len(bodies))
	for i, p := range dealers {
		digest := digests[i]
		d, err := m.readDealing(len(run.Labels), bodies[i])
		if err == nil {
			err = vet(p, d, digest)
		}
		if err != nil {
			return nil, nil, &DealerError{Dealer: p, Err: err}
		}
		dealings[i], t.dealers[i] = d, dealer{digest: digest, ephemeral: d.Ephemeral}
	}
	if err := t.sum(m.Curve, dealers, dealings); err != nil {
		return nil, nil, err
	}
	if m.Curve == ec.Secp256k1 && run.Dealers == 0 {
		if err := t.makeTaprootSafe(); err != nil {
			return nil, nil, err
		}
	}
	if err := t.checkShape(m.Cluster, len(run.Labels)); err != nil {
		return nil, nil, m.blame(t, dealings, err)
	}
	m.encode(t)
	// Only the sum of the shares will ever be used, so only the sum is checked,
	// unless there is someone to blame.
	keys, err := m.Open(t)
	if err != nil {
		return nil, nil, m.blame(t, dealings, err)
	}
	return t, keys, nil
}

// sum adds up the dealings, whose shapes have been checked.
func (s *Sharing) sum(c ec.Curve, dealers []ident.Party, dealings []*Dealing) error {
	keys := len(dealings[0].Commitments[0])
	terms := make([][]curve.Eighth, len(dealings))
	for k := range dealings[0].Commitments {
		for i, d := range dealings {
			terms[i] = d.Commitments[k]
		}
		row := make([]curve.Eighth, keys)
		if err := c.Sum(row, terms); err != nil {
			if bad, ok := errors.AsType[*curve.PointError](err); ok {
				return &DealerError{Dealer: dealers[bad.Row], Err: curve.ErrInvalidPoint}
			}
			return err
		}
		s.Commitments = append(s.Commitments, row)
	}
	for recipient := range dealings[0].Shares {
		sums := make([]ec.Scalar, keys)
		for i, d := range dealings {
			if err := addTo(c, sums, d.Shares[recipient]); err != nil {
				return &DealerError{Dealer: dealers[i], Err: err}
			}
		}
		s.Shares = append(s.Shares, ciphertexts(c, sums))
	}
	return nil
}

// blame names the first dealer whose shares for the member are wrong, or else
// returns cause.
func (m *Member) blame(t *Transcript, dealings []*Dealing, cause error) error {
	context, dealers := m.context(&t.Run), m.dealersOf(&t.Run)
	shares := make([]ec.Scalar, len(t.Labels))
	for i, d := range dealings {
		err := errors.Join(addTo(m.Curve, shares, d.Shares[m.party-1]), m.unpad(shares, t.positions(), context, dealers[i], d.Ephemeral))
		if err == nil {
			err = m.checkShares(shares, d.Commitments, t.dealers[i].digest)
		}
		clear(shares)
		if err != nil {
			return &DealerError{Dealer: dealers[i], Err: err}
		}
	}
	return cause
}
