package catchup

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A claim is another party's word that a run is confirmed. A twin's is enough, since it is the same
// operator's, and so are those of t peers, since one is honest. Fewer change no order (rule 29).

// listing is what a source has said of a run that is not settled here.
type listing struct {
	id        ident.Digest
	position  int
	confirmed bool
	rank      store.Rank
	ballot    wire.Ballot
	raised    bool // it is among its source's raised listings
	presumed  bool // the source restored it from a backup that does not say
	backs     bool // the source has it on disk, and does not hold it as void
}

func (c *Copier) noteListed(s *source, id ident.Digest, position int) {
	if r := c.store.Resident(id); s.listed[id] == nil && (r == nil || !r.Settled()) {
		l := &listing{id: id, position: position}
		s.listed[id] = l
		s.listings = append(s.listings, l)
	}
}

// readStandings takes what a state says of the runs that its source has listed. States may come out of order.
func (c *Copier) readStandings(s *source, state *wire.KeyState) {
	if len(s.listings) == 0 {
		return
	}
	said := make(map[int]wire.UnconfirmedRun, len(state.Unconfirmed))
	for _, u := range state.Unconfirmed {
		said[u.Position] = u
	}
	for _, l := range s.listings {
		if l.position >= state.Judged {
			continue
		}
		u, unconfirmed := said[l.position]
		rank := store.Rank(u.Rank)
		if (!unconfirmed || rank > 0) && (!l.confirmed || rank < l.rank) {
			l.confirmed = true
			l.rank = rank
		}
		if u.Ballot.Round > 0 && !l.raised {
			l.raised = true
			s.raised = append(s.raised, l)
		}
		if u.Ballot.Compare(l.ballot) > 0 {
			l.ballot = u.Ballot
		}
		if state == s.state {
			l.backs = u.OnDisk
		}
		l.presumed = l.presumed || u.Presumed
	}
}

// noteClaims passes a source's claims to the store, as soon as the party has their runs.
func (c *Copier) noteClaims(s *source) {
	s.listings = slices.DeleteFunc(s.listings, func(l *listing) bool {
		r := c.store.Resident(l.id)
		switch {
		case r == nil:
			return false
		case r.Settled():
		case !l.confirmed:
			r.Presumed = r.Presumed || l.presumed && c.isTwin(s)
			return false
		case l.rank > 0:
			c.store.Claim(r, s.peer.Party, l.rank)
			return false
		case c.isTwin(s):
			c.store.Confirm(r)
		default:
			c.store.Claim(r, s.peer.Party, 0)
		}
		delete(s.listed, l.id)
		return true
	})
	s.raised = slices.DeleteFunc(s.raised, func(l *listing) bool { return s.listed[l.id] != l })
}

// followClaims confirms what a twin or t peers call confirmed.
func (c *Copier) followClaims() {
	c.confirmRanked(func(r *store.Run) (store.Rank, bool) {
		ofPeers, enough := r.RankBy(c.cluster.Everyone().Without(c.self.Party), c.cluster.Threshold)
		ofTwin, claimed := r.ClaimBy(c.self.Party)
		if claimed && (!enough || ofTwin < ofPeers) {
			return ofTwin, true
		}
		return ofPeers, enough
	})
}

// confirmRanked confirms the runs that word gives a rank. A junior waits until the rivals that it is behind are confirmed.
func (c *Copier) confirmRanked(word func(*store.Run) (store.Rank, bool)) {
	type ranked struct {
		run  *store.Run
		rank store.Rank
	}
	var found []ranked
	for _, r := range c.store.Unsettled() {
		if rank, ok := word(r); ok {
			found = append(found, ranked{r, rank})
		}
	}
	slices.SortStableFunc(found, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	for _, x := range found {
		behindAll := x.run.Due() > 0 && c.fetched && c.rivalsConfirmed(x.run)
		if x.rank <= x.run.Due() || behindAll {
			c.store.ConfirmAt(x.run, x.rank)
		}
	}
}

func (c *Copier) rivalsConfirmed(r *store.Run) bool {
	return !c.store.AnyRival(r, func(rival *store.Run) bool { return rival.Standing() != store.Confirmed })
}
