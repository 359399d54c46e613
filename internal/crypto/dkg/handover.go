package dkg

import (
	"bytes"
	"errors"
	"fmt"
	"hash"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
)

// MaxSources is the most old transcripts that one run hands over.
const MaxSources = 256

// Reasons for refusing a handover.
var (
	ErrConstant = errors.New("a constant term is not the dealer's weighted share")
	ErrKey      = errors.New("the dealings do not add up to the key")
	ErrSources  = errors.New("a handover takes 1 to 1000 keys of one group from exactly t dealers")
	ErrEnding   = errors.New("that is not the certificate of a handover's end")
)

// Handover is the part of a [Run] that hands keys to the next epoch (rule 22).
// It is zero in a run that makes keys.
type Handover struct {
	Dealers ident.PartySet // of the old epoch
	Sources []ident.Digest // its transcripts, which fix the keys and their order
	// Unlabelled is the positions of keys that lost their labels in the old epoch.
	Unlabelled []int
}

func (h *Handover) fields(c *codec.Codec) {
	codec.Uint(c, &h.Dealers)
	codec.List(c, &h.Sources, MaxSources, func(id *ident.Digest, c *codec.Codec) { c.Fixed(id[:]) })
	c.Require(h.Dealers != 0 && len(h.Sources) > 0)
}

func (r *Roster) checkHandover(run *Run) error {
	if run.Dealers.Len() != r.Cluster.Threshold || !r.Cluster.Everyone().Covers(run.Dealers) ||
		len(run.Labels) == 0 || len(run.Labels) > MaxKeys || len(run.Sources) > MaxSources ||
		slices.ContainsFunc(run.Unlabelled, func(i int) bool { return i >= len(run.Labels) }) {
		return ErrSources
	}
	return nil
}

// weight is the Lagrange coefficient of a dealer's share in the key.
func weight(c ec.Curve, dealers ident.PartySet, dealer ident.Party) ec.Scalar {
	var all []uint8
	for p := range dealers.All() {
		all = append(all, uint8(p))
	}
	return frost.Lagrange(c, all, uint8(dealer))
}

// Bequeath deals the member's shares of the sources' keys to a successor. The
// result is for [Member.PublishTo].
func (m *Member) Bequeath(successor *Roster, run *Run, shares []frost.KeyShare, fresh [32]byte) (*Dealing, error) {
	if m.checkHandover(run) != nil || !run.Dealers.Has(m.party) || len(shares) != len(run.Labels) {
		return nil, ErrSources
	}
	lambda, constants := weight(m.Curve, run.Dealers, m.party), make([]ec.Scalar, len(shares))
	defer clear(constants)
	for i := range shares {
		constants[i] = shares[i].Scalar(m.Curve)
		m.Curve.Multiply(&constants[i], &constants[i], &lambda)
	}
	return m.deal(successor, run, constants, fresh)
}

// Inherit is [Member.Check] for a handover. It takes the keys, their labels and
// their group from the certified sources alone, and ignores h.Sources.
func (m *Member) Inherit(old *Roster, serial uint64, h Handover, sources []Record, published [][]byte) (*Transcript, []Key, error) {
	dealers := h.Dealers
	run := &Run{Serial: serial, Handover: Handover{Dealers: dealers, Unlabelled: h.Unlabelled}}
	before := make([][]curve.Eighth, old.Cluster.Threshold)
	for i := range sources {
		t, err := old.Verify(Stored, &sources[i])
		if err != nil {
			return nil, nil, fmt.Errorf("an old transcript: %w", err)
		}
		if t.Closes() || i > 0 && t.Group != run.Group || slices.Contains(run.Sources, t.ID) {
			return nil, nil, ErrSources
		}
		run.Group, run.Labels, run.Sources = t.Group, append(run.Labels, t.FinalLabels()...), append(run.Sources, t.ID)
		for k := range before {
			before[k] = append(before[k], t.Commitments[k]...)
		}
	}
	if err := old.checkHandover(run); err != nil {
		return nil, nil, err
	}
	t, keys, err := m.combine(old, run, published, func(dealer ident.Party, d *Dealing, digest ident.Digest) error {
		return checkConstants(m.Curve, d, before, dealers, dealer, m.prf.Derive("dkg constant weights", digest[:]))
	})
	if err != nil {
		return nil, nil, err
	}
	want := make([]curve.Encoded, len(keys))
	if m.Curve.Encode(want, before[0]) != nil || !slices.EqualFunc(keys, want, func(k Key, e curve.Encoded) bool { return k.ID == ident.Key(e) }) {
		clear(keys)
		return nil, nil, ErrKey
	}
	return t, keys, nil
}

// checkConstants tests a random combination of a dealing's constant terms against
// the dealer's weighted verification shares. It must have been unable to predict seed.
func checkConstants(c ec.Curve, d *Dealing, before [][]curve.Eighth, dealers ident.PartySet, dealer ident.Party, seed [32]byte) error {
	n := len(before[0])
	if len(d.Proofs) > 0 {
		return ErrShape
	}
	points, scalars := slices.Concat(d.Commitments[0], make([]curve.Eighth, n)), make([]ec.Scalar, 2*n)
	if err := c.Evaluate(points[n:], before, uint8(dealer)); err != nil {
		return err
	}
	c.Weights(scalars[:n], seed)
	lambda := weight(c, dealers, dealer)
	c.Negate(&lambda, &lambda)
	for i := range n {
		c.Multiply(&scalars[n+i], &scalars[i], &lambda)
	}
	if holds, err := c.VarTimeCheck(new(ec.Scalar), scalars, points); err != nil || holds {
		return err
	}
	return ErrConstant
}

// Estate stands for all the keys that are left to one successor.
type Estate struct {
	Keys   int
	Digest ident.Digest
}

// Fields codes the estate.
func (e *Estate) Fields(c *codec.Codec) {
	codec.Uint(c, &e.Keys)
	c.Fixed(e.Digest[:])
}

// Estate sums up keys that are left to r's epoch. It reorders them, and ignores repeats.
func (r *Roster) Estate(keys []ident.Key) Estate {
	slices.SortFunc(keys, func(a, b ident.Key) int { return bytes.Compare(a[:], b[:]) })
	sum := r.NewEstateSum()
	for _, key := range keys {
		sum.Add(key)
	}
	return sum.Estate()
}

// EstateSum works out the estate of keys that come in order.
type EstateSum struct {
	hash hash.Hash
	keys int
	last ident.Key
}

// NewEstateSum returns that of no keys.
func (r *Roster) NewEstateSum() *EstateSum { return &EstateSum{hash: r.hasher("estate")} }

// Add counts a key, unless it repeats the last.
func (s *EstateSum) Add(key ident.Key) {
	if s.keys == 0 || key != s.last {
		s.keys++
		s.last = key
		s.hash.Write(s.last[:])
	}
}

// Estate is that of the keys so far.
func (s *EstateSum) Estate() Estate {
	return Estate{Keys: s.keys, Digest: ident.Digest(s.hash.Sum(nil))}
}

// Closing is the transcript that ends a handover. It has no keys. Being a
// transcript, it is certified, copied between parties and backed up like the rest.
func (r *Roster) Closing(e Estate, heldBack ...LabelHash) *Transcript {
	t := &Transcript{Estate: e, HeldBack: slices.Compact(slices.Sorted(slices.Values(heldBack)))}
	t.Bytes = codec.Append(nil, t.fields)
	t.ID = r.Identify(t.Bytes)
	return t
}

// CheckEnding returns an error unless it is given an encoded [Record] in which all
// of r's parties say that a handover to them has ended.
func (r *Roster) CheckEnding(certificate []byte) error {
	var rec Record
	if err := codec.Decode(certificate, rec.Fields); err != nil {
		return fmt.Errorf("%w: %w", ErrEnding, err)
	}
	t, err := r.Verify(Stored, &rec)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrEnding, err)
	}
	if !t.Closes() {
		return ErrEnding
	}
	return nil
}

// Closes reports whether t is a [Roster.Closing].
func (t *Transcript) Closes() bool { return len(t.Labels) == 0 }

// Makes reports whether t is of a run that made or imported its keys, and so gave them their labels.
func (t *Transcript) Makes() bool { return !t.Closes() && t.Dealers == 0 }
