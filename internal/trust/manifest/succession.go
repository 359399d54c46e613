package manifest

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
)

// ErrUnsealed means that a successor lacks the signatures of the old parties' secrets.
var ErrUnsealed = errors.New("too few old operators have signed the successor with their party's secret")

// Succession is what makes a manifest that of a later epoch (rule 21).
type Succession struct {
	// Predecessor is a signed revision of the epoch before, or nil in the first.
	Predecessor *Manifest
	// Unfinished means that the handover to the predecessor never ended, so that
	// this epoch takes its keys from where the predecessor would have.
	Unfinished bool
	// FirstCell is above every cell of earlier epochs, so that a stamp names its epoch.
	FirstCell ident.Cell
	// Retired means that all earlier epochs are to be destroyed.
	Retired bool
	// Ending is the certificate of the end of the handover to this epoch. Only a
	// retirement that has it stops the old parties (rule 24).
	Ending string
}

// consent is what an earlier epoch's operators have signed of a successor's ID.
type consent struct {
	admins signatures // with their admin keys
	seals  signatures // with their parties' secrets
}

func (c *consent) whole() ident.PartySet { return c.admins.signers() & c.seals.signers() }

// epochBytes is what operators of both epochs sign. It outlasts revisions.
func (m *Manifest) epochBytes() []byte {
	return append([]byte("oncesig successor v1\x00"), m.cluster.ID[:]...)
}

// sealBytes is what an old party's secret signs. No running party signs anything that starts so.
func (m *Manifest) sealBytes() []byte {
	return append([]byte("oncesig hand every key over v1\x00"), m.cluster.ID[:]...)
}

// Succeed returns the first revision, unsigned, of the epoch after m's. Of c's
// succession it reads only Unfinished. What m has removed stays removed.
func (m *Manifest) Succeed(c Contents) (*Manifest, error) {
	c.Revision, c.Succession = 1, Succession{Predecessor: m, Unfinished: c.Unfinished, FirstCell: m.NextCell()}
	c.Removed = slices.Concat(c.Removed, m.Removed)
	return New(c)
}

// NextCell is the lowest number that a successor's cell may have. It leaves room
// for m's epoch to gain cells meanwhile.
func (m *Manifest) NextCell() ident.Cell {
	return (m.Cells[len(m.Cells)-1].Number/CellsPerEpoch + 1) * CellsPerEpoch
}

// Source is the epoch whose keys this one takes: the last whole one before it, or nil in the first.
func (s *Succession) Source() *Manifest {
	if s.Unfinished {
		return s.Predecessor.Source()
	}
	return s.Predecessor
}

// Consenting lists the earlier epochs whose operators must sign for this one:
// the predecessor, and then the source if that is another.
func (m *Manifest) Consenting() []*Manifest {
	if m.Predecessor == nil {
		return nil
	}
	return slices.Compact([]*Manifest{m.Predecessor, m.Source()})
}

// Consent is the parties of the ith of [Manifest.Consenting] whose operators
// have signed for this epoch with both their admin keys and their parties' secrets.
func (m *Manifest) Consent(i int) ident.PartySet { return m.consents[i].whole() }

// Givers is the [Manifest.Consent] of the source: the parties that may deal to this epoch.
func (m *Manifest) Givers() ident.PartySet { return m.Consent(max(len(m.Consenting())-1, 0)) }

// Takers is the set of this epoch's parties whose operators have signed for it.
func (m *Manifest) Takers() ident.PartySet { return m.takers.signers() }

// Seal adds the signature of an old party's identity key. With its operator's
// admin key, that hands the party's share of every key to this epoch, for good.
func (m *Manifest) Seal(identity ed25519.PrivateKey) error {
	for i, old := range m.Consenting() {
		if m.consents[i].seals.add(old.Parties, identityOf, identity, m.sealBytes()) {
			return nil
		}
	}
	return ErrStranger
}

// Weakens reports whether this epoch has a lower threshold or fewer parties than one that must consent to it.
func (m *Manifest) Weakens() bool {
	return slices.ContainsFunc(m.Consenting(), func(old *Manifest) bool {
		return m.Threshold < old.Threshold || len(m.Parties) < len(old.Parties)
	})
}

// succeeds asks only for admin keys, which is all that the earliest successors have.
// Whoever is not yet pinned to this epoch must ask [Manifest.Follows] too.
func (m *Manifest) succeeds() error {
	for i, old := range m.Consenting() {
		if have := m.consents[i].admins.signers().Len(); have < old.Threshold {
			return fmt.Errorf("%w: %d operators of epoch %d must run `oncesig manifest sign` with their old admin keys, and %d have",
				ErrUnsigned, old.Threshold, old.Epoch(), have)
		}
	}
	return missing(m.cluster.Everyone() &^ m.Takers())
}

// Follows returns nil if m is of a later epoch than own, and every epoch on the way
// has the signatures of enough old parties' secrets.
func (m *Manifest) Follows(own *Manifest) error {
	if m.cluster == own.cluster || !m.Descends(own) {
		return ErrUnrelated
	}
	return m.sealedSince(own)
}

// sealedSince checks the epochs of m's chain that are not in known's.
func (m *Manifest) sealedSince(known *Manifest) error {
	for e := range m.Epochs() {
		if known.Descends(e) {
			break
		}
		for i, old := range e.Consenting() {
			if have := e.Consent(i).Len(); have < old.Threshold {
				return fmt.Errorf("%w: %d operators of epoch %d must run `oncesig manifest sign` with --hand-over-to and --secret, and %d have",
					ErrUnsealed, old.Threshold, old.Epoch(), have)
			}
		}
	}
	return nil
}

// Retires reports whether m stops the parties of own's epoch for good.
func (m *Manifest) Retires(own *Manifest) bool {
	for e := range m.Epochs() {
		if e.Ending != "" && e.Follows(own) == nil {
			return true
		}
	}
	return false
}

func (c *Contents) checkSuccession() error {
	old := c.Predecessor
	switch {
	case old == nil && c.Succession != Succession{}:
		return errors.New("the first epoch has no predecessor to retire")
	case old == nil:
		return nil
	case c.Binding.Curve() != old.Binding.Curve():
		return fmt.Errorf("the keys are on %v, so a successor cannot have the binding %v, which is for %v", old.Binding.Curve(), c.Binding, c.Binding.Curve())
	case old.Epoch() >= MaxEpochs:
		return fmt.Errorf("a cluster has at most %d epochs", MaxEpochs)
	case c.Unfinished && (old.Predecessor == nil || old.Retired):
		return errors.New("the predecessor is not unfinished: no earlier epoch is left that has the keys")
	case c.Ending != "" && !c.Retired:
		return errors.New("only a retirement carries the certificate of a handover's end")
	case slices.ContainsFunc(old.Removed, func(card ident.Digest) bool { return !c.Removes(card) }):
		return errors.New("it does not list every card that the epoch before has removed")
	case c.FirstCell <= old.Cells[len(old.Cells)-1].Number:
		return fmt.Errorf("the predecessor's cells must all be numbered below %d", c.FirstCell)
	case c.Cells[0].Number < c.FirstCell:
		return fmt.Errorf("this epoch's cells are numbered from %d, since lower numbers belong to earlier epochs", c.FirstCell)
	}
	used := map[string]bool{}
	for earlier := range old.Epochs() {
		for i := range earlier.Parties {
			for _, key := range earlier.Parties[i].keys() {
				used[string(key)] = true
			}
		}
	}
	for i := range c.Parties {
		if slices.ContainsFunc(c.Parties[i].keys(), func(key []byte) bool { return used[string(key)] }) {
			return fmt.Errorf("%v repeats a key of an earlier epoch; every operator runs `oncesig party init` afresh", &c.Parties[i])
		}
	}
	return old.Complete()
}
