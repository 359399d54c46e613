package catchup

import (
	"maps"
	"slices"

	"keelway.example/oncesig/internal/keys/store"
)

// A cell that takes over finds runs that may have been shown, and prefers the latest. So a run that another cell may have made
// a later rival to is confirmed in the second cell first. The party proposes it, by calling it confirmed to its twin there and to
// nobody else. The twin may show it at once, so the proposal is on the party's disk before it is sent. The twin says so back
// once that is on its own disk, and the party then takes the twin's word as usual.

// needsSecond reports whether a run that the party could confirm must be proposed instead. A restore's runs were shown long ago, if ever.
func (c *Copier) needsSecond(r *store.Run) bool {
	return len(c.manifest.Cells) > 1 && !c.original() && r.Revision+1 < c.makingSince && !r.Outvoted() && !r.Vouched && !r.Presumed
}

// propose returns those of the runs that may be confirmed at once, and proposes the rest.
func (c *Copier) propose(ready []*store.Run) []*store.Run {
	for _, r := range ready {
		if c.needsSecond(r) && !c.store.Waits(r, ready) {
			c.proposed[r] = true
		}
	}
	for _, r := range c.store.Unsettled() {
		if c.proposed[r] {
			c.store.Propose(c.proposal(r), func() {
				c.proposals++
				c.Advance()
			})
		}
	}
	return slices.DeleteFunc(ready, c.needsSecond)
}

func (c *Copier) proposal(r *store.Run) store.Proposal {
	return store.Proposal{Run: r.ID, Revision: c.manifest.Revision}
}

// reviewProposals recalls an earlier incarnation's. It forgets those that have been settled,
// or that another cell is to settle, or may have settled under a revision in between.
func (c *Copier) reviewProposals() {
	c.store.DropProposals(func(p store.Proposal) bool {
		r := c.store.Run(p.Run)
		return p.Revision+1 < c.manifest.Revision || r != nil && r.Standing() == store.Confirmed && c.store.Recorded()
	})
	for _, p := range c.store.Proposals() {
		if r := c.store.Run(p.Run); r != nil {
			c.proposed[r] = true
		}
	}
	maps.DeleteFunc(c.proposed, func(r *store.Run, _ bool) bool {
		return r.Standing() != store.Unconfirmed || r.Outvoted() || !c.Makes()
	})
}

// proposesTo reports whether a source is to be told that a run is confirmed, before it is.
func (c *Copier) proposesTo(s *source, r *store.Run) bool {
	return c.proposed[r] && s != nil && c.isTwin(s) && c.backs(s.state) && s.state.Revision == c.manifest.Revision &&
		slices.Contains(c.store.Proposals(), c.proposal(r))
}

// forestalled reports whether the party has proposed a rival of a run, and so must treat that as confirmed.
func (c *Copier) forestalled(r *store.Run) bool {
	for rival := range c.store.Rivals(r) {
		if c.proposed[rival] && !c.proposed[r] {
			return true
		}
	}
	return false
}

// judged is how many runs the party gives standings for. It stops at one that may have been proposed to it, until that is recorded.
func (c *Copier) judged() int {
	runs := c.store.Runs()
	if !c.Makes() && !c.manifest.Original(c.Maker()) && !c.store.Recorded() {
		if i := slices.IndexFunc(runs, func(r *store.Run) bool { return r.Unrecorded() && r.Revision+1 < c.manifest.Revision }); i >= 0 {
			return i
		}
	}
	return len(runs)
}
