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

func adminOf(c *Card) ed25519.PublicKey    { return c.Admin }
func identityOf(c *Card) ed25519.PublicKey { return c.Identity }

// add reports whether the key is the one that keyOf finds on one of the parties' cards.
func (s *signatures) add(parties []Card, keyOf func(*Card) ed25519.PublicKey, key ed25519.PrivateKey, text []byte) bool {
	i := slices.IndexFunc(parties, func(c Card) bool { return keyOf(&c).Equal(key.Public()) })
	if i >= 0 {
		s[i] = ed25519.Sign(key, text)
	}
	return i >= 0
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

// Signing is Living, less the epochs that were passed over. Their handovers never ended, so they never sign.
func (m *Manifest) Signing() (epochs []*Manifest) {
	passedOver := false
	for _, e := range m.Living() {
		if !passedOver {
			epochs = append(epochs, e)
		}
		passedOver = e.Unfinished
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

// Find is the epoch with that ID in m's chain, or nil.
func (m *Manifest) Find(id ident.ClusterID) *Manifest {
	for e := range m.Epochs() {
		if e.cluster.ID == id {
			return e
		}
	}
	return nil
}

// Descends reports whether m is of other's epoch or of one that follows from it.
func (m *Manifest) Descends(other *Manifest) bool { return m.Find(other.cluster.ID) != nil }

// Follow returns the later of two signed manifests, for a client that pinned an
// epoch and has since reached m. It ignores a successor that admin keys alone have signed.
func (m *Manifest) Follow(pinned, seen *Manifest) (*Manifest, error) {
	if err := seen.sealedSince(m); err != nil && seen.Descends(pinned) {
		return nil, err
	}
	return m.Resume(pinned, seen)
}

// Resume is [Manifest.Follow] for a manifest that the client itself has stored, which is not checked again.
func (m *Manifest) Resume(pinned, seen *Manifest) (*Manifest, error) {
	switch {
	case seen.cluster == m.cluster && seen.Edition().Compare(m.Edition()) > 0:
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
