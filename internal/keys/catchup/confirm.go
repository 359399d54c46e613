package catchup

import (
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// The lowest cell makes keys, and the second would if the first left the manifest. This file is how a party of the
// first decides that a run has its labels for good (rule 29). model_test.go shows why each condition is needed.

// confirm confirms the runs that the party can by its own judgement.
func (c *Copier) confirm() {
	if !c.Makes() || !c.Whole() || c.store.Rebuilding() {
		return
	}
	for _, r := range c.store.Unsettled() {
		if c.mayConfirm(r) {
			c.store.ConfirmBehind(r)
		}
	}
}

// mayConfirm reports whether a whole party of the cell that makes keys may confirm a run by its own judgement.
func (c *Copier) mayConfirm(r *store.Run) bool {
	if r.Standing() == store.Confirmed || c.late(r) || !c.store.Kept(r) {
		return false
	}
	if r.Standing() == store.Void {
		return c.revivable(r)
	}
	if !c.admissible(r) {
		return false
	}
	if !c.backed(r, r.Ballot) {
		return false
	}
	return c.decided(r) && (r.Own || c.comparedWithCell()) || c.presumable(r)
}

// decided reports whether no rival can ever get a ballot as high as a run's. That takes this operator's
// signature, so the party need only rule out what it may have signed itself, here or in another cell.
func (c *Copier) decided(r *store.Run) bool {
	return c.recent(r) && !c.blocked(r) && !c.store.AnyRival(r, func(rival *store.Run) bool {
		return rival.Standing() == store.Unconfirmed && rival.Ballot.Next(c.manifest.Revision).Compare(r.Ballot) >= 0
	})
}

// blocked reports whether the party has stored a rival of a run, which others may have certified.
// Such a lock gives way once the run has had a vote under this revision.
func (c *Copier) blocked(r *store.Run) bool {
	mayBe := r.Ballot.Revision < c.manifest.Revision || r.Ballot.Round == 0 || r.Standing() == store.Void
	return mayBe && len(c.store.Blockers(r)) > 0
}

// recent reports whether no other cell has made keys under a revision later than a run's ballot.
// Such a cell may have certified a rival that never left it.
func (c *Copier) recent(r *store.Run) bool {
	return r.Ballot.Revision+1 >= c.makingSince && r.Ballot.Revision <= c.manifest.Revision
}

// backed reports whether the party's twin in the second cell, if there is one, has a run on disk with at least some ballot.
// Under another revision that twin may be no successor of this party.
func (c *Copier) backed(r *store.Run, ballot wire.Ballot) bool {
	return c.second(func(s *source) bool {
		l := s.listed[r.ID]
		return l != nil && l.backs && l.ballot.Compare(ballot) >= 0 && c.backs(s.state) && s.state.Revision == c.manifest.Revision
	})
}

// backs reports whether a twin in that state copies this cell's keys, and makes none itself.
func (c *Copier) backs(state *wire.KeyState) bool {
	return state != nil && state.Maker == c.self.Cell && state.Second
}

// ready reports whether the party is whole, and has all that its twin in the second cell lists.
func (c *Copier) ready() bool {
	return c.Whole() && c.second(func(s *source) bool { return c.backs(s.state) && c.has(s, s.total) })
}

// comparedWithCell reports whether t parties are ready, and this one has all that they list. One of any t has each key that
// a client knows, even if the whole cell has gone back to older disks, on which a party finds runs that others have replaced.
func (c *Copier) comparedWithCell() bool {
	return c.ready() && c.peersThat(func(s *source) bool { return s.state.Ready }).Len() >= c.cluster.Threshold-1
}

// second reports whether there is no second cell, or a twin there passes a test.
func (c *Copier) second(test func(*source) bool) bool {
	cells := c.manifest.Cells
	return len(cells) == 1 || c.twinIn(cells[1].Number, test)
}

// MayMake is an error unless the party can tell which labels are free, and could confirm new keys for them.
func (c *Copier) MayMake() error {
	if err := c.Unfilled(); err != nil {
		return err
	}
	if !c.ready() {
		return c.errSecond()
	}
	return nil
}

var errCatchingUp = errors.New("it is catching up with its peers")

// WhyUnconfirmed says what an unconfirmed run waits for.
func (c *Copier) WhyUnconfirmed(r *store.Run) error {
	switch {
	case !c.Whole():
		return c.Unfilled()
	case c.store.AnyRival(r, (*store.Run).Claimed) && r.Claimed():
		return errors.New("its peers do not agree which of two keys has one of the labels; start every party (docs/runbook.md#label_clash)")
	case !c.decided(r):
		return errors.New("a key that an earlier call left unconfirmed needs every party of the two lowest cells up, on this revision")
	case len(c.manifest.Cells) > 1:
		return c.errSecond()
	}
	return errCatchingUp
}

func (c *Copier) errSecond() error {
	return fmt.Errorf("cell %d must copy each new key, and is down, behind or on another revision of the manifest; mend that, or remove the cell",
		c.manifest.Cells[1].Number)
}

// reviewTenure works out since which revision the party's cell has made keys, given a range in which it is known to have.
func (c *Copier) reviewTenure(known store.Tenure) {
	revision := c.manifest.Revision
	switch {
	case c.original():
		c.makingSince = 1
		return
	case known.From > 0 && (known.To == revision || known.To+1 == revision):
		c.makingSince = known.From
	default:
		c.makingSince = revision
	}
	if c.Makes() {
		c.store.NoteTenure(store.Tenure{From: c.makingSince, To: revision})
	}
}

// twinIn reports whether a twin in that cell passes a test.
func (c *Copier) twinIn(cell ident.Cell, test func(*source) bool) bool {
	return slices.ContainsFunc(c.sources, func(s *source) bool { return s.peer.Cell == cell && test(s) })
}
