package catchup

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Ballots rest on what disks remember. These are the rules for what comes back after disks were lost (rule 32).

// takeWordOf confirms what a peer calls confirmed, for a party that has only that peer's word for having every key.
// It does nothing, and reports false, while another peer contradicts that word or may be about to.
func (c *Copier) takeWordOf(peer ident.Party) bool {
	for _, r := range c.store.Unsettled() {
		if !r.Claimants.Has(peer) || r.Standing() == store.Confirmed || !r.Contested() {
			continue
		}
		if c.store.Disputed(r, peer) || slices.ContainsFunc(c.sources, c.delivering) {
			return false
		}
	}
	// One peer's word takes no label from a key that is confirmed here.
	var rivalled []*store.Run
	for _, r := range c.store.Unsettled() {
		if r.Due() > 0 {
			rivalled = append(rivalled, r)
		}
	}
	c.confirmRanked(func(r *store.Run) (store.Rank, bool) {
		rank, claimed := r.ClaimBy(peer)
		return rank, claimed && (rank > 0 || !slices.Contains(rivalled, r))
	})
	return true
}

// takeWordSoFar is takeWordOf before the last run has come, since only confirmed runs leave RAM (rule 33). It takes those that
// have no rival here or to come, and that every whole peer calls confirmed. A liar gains nothing, for it could have ended its list there.
func (c *Copier) takeWordSoFar(since uint64) {
	var whole ident.PartySet
	var tied []ident.Digest
	spoken := false
	for _, s := range c.sources {
		if s.state == nil && c.delivering(s) {
			return
		}
		if s.state != nil && !c.isTwin(s) && s.state.WholeAt >= since {
			whole, tied = whole.With(s.peer.Party), append(tied, s.state.Tied...)
			spoken = spoken || c.original() || s.state.Restored && c.Makes() && c.copiedSecond(s, since)
		}
	}
	if !spoken || c.twinRemembers() {
		return
	}
	c.confirmRanked(func(r *store.Run) (store.Rank, bool) {
		rank, all := r.RankBy(whole, whole.Len())
		return 0, all && rank == 0 && !r.Contested() && !slices.Contains(tied, r.ID)
	})
}

// delivering reports whether a source is new or has lately delivered, and may list more than the party has.
func (c *Copier) delivering(s *source) bool {
	return c.host.Now() < s.hopeUntil && (s.state == nil || !c.settled(s))
}

// revivable reports whether a void run may be confirmed as a junior on any peer's claim, which gives it its free labels.
// Only in the original cell has the party stored every rival, so that a lie can take no label from another.
func (c *Copier) revivable(r *store.Run) bool {
	return r.Claimed() && c.original() && c.comparedWithCell() && c.rivalsConfirmed(r) && !c.blocked(r)
}

// presumable reports whether to confirm a run from a backup that does not say whether it was. The party must have copied all that
// others list. A rival from elsewhere yields only if no peer is whole, for the backup is then the only word on which keys count.
func (c *Copier) presumable(r *store.Run) bool {
	if !r.Presumed || c.assurance != wire.Certain || !c.ready() || c.blocked(r) {
		return false
	}
	sound := slices.ContainsFunc(c.sources, func(s *source) bool { return !c.isTwin(s) && c.wholeNow(s) })
	return !c.store.AnyRival(r, func(rival *store.Run) bool {
		return rival.Standing() == store.Unconfirmed && (sound || rival.Presumed || rival.Claimed())
	})
}
