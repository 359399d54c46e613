package dkg

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
)

// MaxSources is the most old transcripts that one run hands over.
const MaxSources = 256

// Reasons for refusing a handover.
var (
	ErrConstant = errors.New("a constant term is not the dealer's weighted share")
	ErrKey      = errors.New("the dealings do not add up to the key")
	ErrSources  = errors.New("a handover takes 1 to 1000 keys of one group from exactly t dealers")
)

// Handover is the part of a [Run] that hands keys to the next epoch (rule 22).
// It is zero in a run that makes keys.
type Handover struct {
	Dealers ident.PartySet // of the old epoch
	Sources []ident.Digest // its transcripts, which fix the keys and their order
}

func (h *Handover) fields(c *codec.Codec) {
	codec.Uint(c, &h.Dealers)
	codec.List(c, &h.Sources, MaxSources, func(id *ident.Digest, c *codec.Codec) { c.Fixed(id[:]) })
	c.Require(h.Dealers != 0 && len(h.Sources) > 0)
}

func (r *Roster) checkHandover(run *Run) error {
	if run.Dealers.Len() != r.Cluster.Threshold || !r.Cluster.Everyone().Covers(run.Dealers) ||
		len(run.Labels) == 0 || len(run.Labels) > MaxKeys || len(run.Sources) > MaxSources {
		return ErrSources
	}
	return nil
}

// weight is the Lagrange coefficient of a dealer's share in the key.
func weight(dealers ident.PartySet, dealer ident.Party) curve.Scalar {
	var all []uint8
	for p := range dealers.All() {
		all = append(all, uint8(p))
	}
	return frost.Lagrange(all, uint8(dealer))
}

// Bequeath deals the member's shares of the sources' keys to a successor. The
// result is for [Member.PublishTo].
func (m *Member) Bequeath(successor *Roster, run *Run, shares []frost.KeyShare, fresh [32]byte) (*Dealing, error) {
	if m.checkHandover(run) != nil || !run.Dealers.Has(m.party) || len(shares) != len(run.Labels) {
		return nil, ErrSources
	}
	lambda, constants := weight(run.Dealers, m.party), make([]curve.Scalar, len(shares))
	defer clear(constants)
	for i := range shares {
		constants[i] = shares[i].Scalar()
		constants[i].Multiply(&constants[i], &lambda)
	}
	return m.deal(successor, run, constants, fresh)
}

// Inherit is [Member.Check] for a handover. It takes the keys, their labels and
// their group from the certified sources alone.
func (m *Member) Inherit(old *Roster, serial uint64, dealers ident.PartySet, sources []Record, published [][]byte) (*Transcript, []Key, error) {
	run := &Run{Serial: serial, Handover: Handover{Dealers: dealers}}
	before := make([][]curve.Eighth, old.Cluster.Threshold)
	for i := range sources {
		t, err := old.Verify(Stored, &sources[i])
		if err != nil {
			return nil, nil, fmt.Errorf("an old transcript: %w", err)
		}
		if t.Closes() || i > 0 && t.Group != run.Group || slices.Contains(run.Sources, t.ID) {
			return nil, nil, ErrSources
		}
		run.Group, run.Labels, run.Sources = t.Group, append(run.Labels, t.Labels...), append(run.Sources, t.ID)
		for k := range before {
			before[k] = append(before[k], t.Commitments[k]...)
		}
	}
	if err := old.checkHandover(run); err != nil {
		return nil, nil, err
	}
	t, keys, err := m.combine(old, run, published, func(dealer ident.Party, d *Dealing, digest ident.Digest) error {
		return checkConstants(d, before, dealers, dealer, m.prf.Derive("dkg constant weights", digest[:]))
	})
	if err != nil {
		return nil, nil, err
	}
	want := make([]curve.Encoded, len(keys))
	if curve.Encode(want, before[0]) != nil || !slices.EqualFunc(keys, want, func(k Key, e curve.Encoded) bool { return k.ID == ident.Key(e) }) {
		clear(keys)
		return nil, nil, ErrKey
	}
	return t, keys, nil
}

// checkConstants tests a random combination of a dealing's constant terms against
// the dealer's weighted verification shares. It must have been unable to predict seed.
func checkConstants(d *Dealing, before [][]curve.Eighth, dealers ident.PartySet, dealer ident.Party, seed [32]byte) error {
	n := len(before[0])
	if len(d.Proofs) > 0 {
		return ErrShape
	}
	points, scalars := slices.Concat(d.Commitments[0], make([]curve.Eighth, n)), make([]curve.Scalar, 2*n)
	if err := curve.Evaluate(points[n:], before, uint8(dealer)); err != nil {
		return err
	}
	curve.Weights(scalars[:n], seed)
	lambda := weight(dealers, dealer)
	lambda.Negate(&lambda)
	for i := range n {
		scalars[n+i].Multiply(&scalars[i], &lambda)
	}
	if holds, err := curve.VarTimeCheck(new(curve.Scalar), scalars, points); err != nil || holds {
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
	keys = slices.Compact(keys)
	all := make([]byte, 0, len(keys)*len(ident.Key{}))
	for i := range keys {
		all = append(all, keys[i][:]...)
	}
	return Estate{Keys: len(keys), Digest: r.hash("estate", all)}
}

// Closing is the transcript that ends a handover. It has no keys. Being a
// transcript, it is certified, copied between parties and backed up like the rest.
func (r *Roster) Closing(e Estate) *Transcript {
	t := &Transcript{Estate: e}
	t.Bytes = codec.Append(nil, t.fields)
	t.ID = r.Identify(t.Bytes)
	return t
}

// Closes reports whether t is a [Roster.Closing].
func (t *Transcript) Closes() bool { return len(t.Labels) == 0 }

// Makes reports whether t is of a run that made its keys.
func (t *Transcript) Makes() bool { return !t.Closes() && t.Dealers == 0 }
