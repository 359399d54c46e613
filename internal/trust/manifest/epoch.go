package manifest

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
)

// MaxEpochs bounds a chain of successions.
const MaxEpochs = 200

// CellsPerEpoch is the step in which epochs' first cells are numbered.
const CellsPerEpoch = 100

// Reasons why a client does not move to a manifest.
var (
	ErrUnrelated = errors.New("the manifest does not descend from the one that is pinned")
	ErrRivals    = errors.New("one epoch has two signed successors")
)

// Succession is what makes a manifest that of a later epoch (rule 21).
type Succession struct {
	// Predecessor is a signed revision of the epoch before, or nil in the first.
	Predecessor *Manifest
	// FirstCell is above every cell of earlier epochs, so that a stamp names its epoch.
	FirstCell ident.Cell
	// Retired means that all earlier epochs have been destroyed.
	Retired bool
}

// signatures holds that of party p's operator at index p-1, or nil.
type signatures [ident.MaxParties][]byte

func (s *signatures) signers() (set ident.PartySet) {
	for i, signature := range s {
		if signature != nil {
			set = set.With(ident.Party(i + 1))
		}
	}
	return set
}

func (s *signatures) merge(other *signatures) {
	for p := range other.signers().All() {
		s[p-1] = other[p-1]
	}
}

// add reports whether the key is that of one of the parties' operators.
func (s *signatures) add(parties []Card, admin ed25519.PrivateKey, text []byte) bool {
	i := slices.IndexFunc(parties, func(c Card) bool { return c.Admin.Equal(admin.Public()) })
	if i >= 0 {
		s[i] = ed25519.Sign(admin, text)
	}
	return i >= 0
}

// epochBytes is what operators of both epochs sign. It outlasts revisions.
func (m *Manifest) epochBytes() []byte {
	return append([]byte("oncesig successor v1\x00"), m.cluster.ID[:]...)
}

// Succeed returns the first revision, unsigned, of the epoch after m's.
func (m *Manifest) Succeed(c Contents) (*Manifest, error) {
	c.Revision, c.Succession = 1, Succession{Predecessor: m, FirstCell: m.NextCell()}
	return New(c)
}

// NextCell is the lowest number that a successor's cell may have. It leaves room
// for m's epoch to gain cells meanwhile.
func (m *Manifest) NextCell() ident.Cell {
	return (m.Cells[len(m.Cells)-1].Number/CellsPerEpoch + 1) * CellsPerEpoch
}

func (c *Contents) checkSuccession() error {
	old := c.Predecessor
	switch {
	case old == nil && c.Succession != Succession{}:
		return errors.New("the first epoch has no predecessor to retire")
	case old == nil:
		return nil
	case old.Epoch() >= MaxEpochs:
		return fmt.Errorf("a cluster has at most %d epochs", MaxEpochs)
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

// Givers is the set of the predecessor's parties whose operators have signed for this epoch.
func (m *Manifest) Givers() ident.PartySet { return m.givers.signers() }

// Takers is the set of this epoch's parties whose operators have signed for it.
func (m *Manifest) Takers() ident.PartySet { return m.takers.signers() }

func (m *Manifest) succeeds() error {
	if need := m.Predecessor.Threshold; m.Givers().Len() < need {
		return fmt.Errorf("%w: %d of the old operators must run `oncesig manifest sign` with their old admin keys, and %d have",
			ErrUnsigned, need, m.Givers().Len())
	}
	return missing(m.cluster.Everyone() &^ m.Takers())
}

// Epochs yields m and then each epoch before it.
func (m *Manifest) Epochs() iter.Seq[*Manifest] {
	return func(yield func(*Manifest) bool) {
		for e := m; e != nil && yield(e); {
			e = e.Predecessor
		}
	}
}

// Living returns m and the earlier epochs that have not been retired, newest first.
func (m *Manifest) Living() (epochs []*Manifest) {
	for e := range m.Epochs() {
		if epochs = append(epochs, e); e.Retired {
			break
		}
	}
	return epochs
}

// Epoch counts from 1.
func (m *Manifest) Epoch() int {
	if m.Predecessor == nil {
		return 1
	}
	return m.Predecessor.Epoch() + 1
}

// Origin is the first epoch.
func (m *Manifest) Origin() *Manifest {
	if m.Predecessor == nil {
		return m
	}
	return m.Predecessor.Origin()
}

// EpochOf is the epoch that a cell's number belongs to.
func (m *Manifest) EpochOf(cell ident.Cell) *Manifest {
	for cell < m.FirstCell {
		m = m.Predecessor
	}
	return m
}

// Descends reports whether m is of other's epoch or of one that follows from it.
func (m *Manifest) Descends(other *Manifest) bool {
	for e := range m.Epochs() {
		if e.cluster == other.cluster {
			return true
		}
	}
	return false
}

// Follow returns the later of two signed manifests, for a client that pinned an
// epoch and has since reached m.
func (m *Manifest) Follow(pinned, seen *Manifest) (*Manifest, error) {
	switch {
	case seen.cluster == m.cluster && seen.Revision > m.Revision:
		return seen, nil
	case m.Descends(seen):
		return m, nil
	case seen.Descends(m):
		return seen, nil
	case seen.Descends(pinned):
		return nil, fmt.Errorf("%w, which lead to %.8x and %.8x", ErrRivals, m.cluster.ID, seen.cluster.ID)
	}
	return nil, ErrUnrelated
}
