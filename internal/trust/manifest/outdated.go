package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// A successor holds each earlier epoch as it was at the draft, and then takes the place of that
// epoch's file. It may do so only if it undoes nothing that the epoch has changed since.

// ErrOutdated means that a successor rests on a revision that an earlier epoch has left behind.
var ErrOutdated = errors.New("the successor is out of date")

// Upholds returns nil unless m would bring back a coordinator that an earlier epoch has removed, or
// lose track of that epoch's cells. It is given what is in force in that epoch.
func (m *Manifest) Upholds(earlier *Manifest) error {
	held := m.Find(earlier.cluster.ID)
	if held == nil || held == m {
		return nil
	}
	var why string
	switch i := slices.IndexFunc(m.Coordinators, earlier.RemovedSince(held)); {
	case i >= 0:
		why = fmt.Sprintf("it lists %v, which epoch %d has removed", &m.Coordinators[i], earlier.Epoch())
	case slices.Contains(m.Living(), held) && earlier.Edition().Compare(held.Edition()) > 0 && !slices.EqualFunc(earlier.Cells, held.Cells, sameCell):
		why = fmt.Sprintf("it has the cells of revision %d of epoch %d, and revision %d has others", held.Revision, earlier.Epoch(), earlier.Revision)
	default:
		return nil
	}
	return fmt.Errorf("%w: %s; draft it again, or once it is signed, bring it up to date with `oncesig manifest revise --predecessor`", ErrOutdated, why)
}

// UpholdsAll refuses m if it would undo what another manifest has of any earlier epoch.
func (m *Manifest) UpholdsAll(current *Manifest) (err error) {
	for _, epoch := range current.Living() {
		err = cmp.Or(err, m.Upholds(epoch))
	}
	return err
}

func sameCell(a, b Cell) bool { return a.Number == b.Number && slices.Equal(a.Addresses, b.Addresses) }

// RemovedSince returns a test for the coordinators that m has removed, given another revision of
// its epoch. The earliest releases did not list what they removed.
func (m *Manifest) RemovedSince(held *Manifest) func(Card) bool {
	var dropped []Card
	if m.Edition().Compare(held.Edition()) > 0 {
		dropped = slices.DeleteFunc(slices.Clone(held.Coordinators), m.Lists)
	}
	return func(card Card) bool { return m.Removes(card.Fingerprint()) || slices.ContainsFunc(dropped, card.same) }
}

// Lists reports whether that is the card of one of the coordinators.
func (c *Contents) Lists(card Card) bool { return slices.ContainsFunc(c.Coordinators, card.same) }

func (c Card) same(other Card) bool { return c.Fingerprint() == other.Fingerprint() }
