package catchup

import (
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A run that is not [Copier.decided] needs a higher ballot. Each party of the cell that makes keys asks the others for their
// signatures, and signs only for the rival with the highest ballot. Whoever has all n can show them to anyone, so every party comes
// to the same order, and none takes another's word for it. A run that was just made needs none of this, unless it meets a rival.

// voting is a party's side of raising ballots.
type voting struct {
	tallies   map[*store.Run]*tally // of the runs that it asks about
	askAt     time.Duration
	answering map[ident.Peer]bool // identities whose query is being answered
	verifying map[ident.Peer]bool // identities whose ballots are being verified
}

// tally is what the peers have said of a run, since it got its ballot.
type tally struct {
	wanted     wire.Ballot
	voters     ident.PartySet
	signatures [ident.MaxParties]dkg.Endorsement
	arrivals
}

// open reports whether the party should ask others about a run's ballot.
func (c *Copier) open(r *store.Run) bool {
	if r.Standing() != store.Unconfirmed {
		return false
	}
	lags := func(s *source) bool {
		l := s.listed[r.ID]
		return l != nil && l.ballot.Compare(r.Ballot) > 0
	}
	rivalled := c.store.AnyRival(r, func(rival *store.Run) bool { return rival.Standing() == store.Unconfirmed })
	return rivalled || c.Makes() && !c.decided(r) || slices.ContainsFunc(c.sources, lags)
}

// askBallots asks every source about the open runs, each period and whenever one of them has changed.
func (c *Copier) askBallots(now time.Duration) {
	var leading, trailing []*store.Run
	for _, r := range c.store.Unsettled() {
		switch {
		case !c.open(r):
			delete(c.tallies, r)
		case c.store.AnyRival(r, func(rival *store.Run) bool { return outranks(rival, r) }):
			trailing = append(trailing, r)
		default:
			leading = append(leading, r)
		}
	}
	maps.DeleteFunc(c.tallies, func(r *store.Run, _ *tally) bool { return r.Standing() != store.Unconfirmed })
	open := append(leading, trailing...)
	var query wire.BallotQuery
	for _, r := range open[:min(len(open), wire.MaxBallots)] {
		wanted := r.Ballot.Next(c.manifest.Revision)
		if t := c.tallies[r]; t == nil || t.wanted != wanted {
			c.tallies[r] = &tally{wanted: wanted}
			c.askAt = now
		}
		query.Runs = append(query.Runs, wire.RunBallot{Run: r.ID, Ballot: r.Ballot})
	}
	if len(query.Runs) == 0 || now < c.askAt {
		return
	}
	c.askAt = now + Period
	for _, s := range c.sources {
		c.host.Send(s.peer, &query)
	}
}

// outranks reports whether a is unconfirmed, and has a higher ballot than b.
func outranks(a, b *store.Run) bool {
	return a.Standing() == store.Unconfirmed && a.Ballot.Compare(b.Ballot) > 0
}

// mayVote reports whether the party may sign a ballot of a run.
func (c *Copier) mayVote(r *store.Run, b wire.Ballot) bool {
	if !c.Makes() || b.Revision != c.manifest.Revision {
		return false
	}
	if r.Settled() { // so that the others can catch up with it
		return true
	}
	if r.Standing() != store.Unconfirmed || b != r.Ballot.Next(b.Revision) || c.late(r) {
		return false
	}
	if !c.admissible(r) {
		return false
	}
	// Neither a restart nor a failover may make this operator forget that it could have signed.
	remembered := r.OnDisk() && c.backed(r, wire.Ballot{})
	if !remembered || !c.ready() || c.store.Rebuilding() {
		return false
	}
	return !c.store.AnyRival(r, func(rival *store.Run) bool {
		return outranks(rival, r) || tied(r, rival) && !c.winsTie(r, rival)
	})
}

// answerBallots gives a party the higher ballots that it lacks, and a peer the votes that it asks for.
func (c *Copier) answerBallots(to ident.Peer, m *wire.BallotQuery) {
	if c.answering[to.Identity()] {
		return
	}
	var ids []ident.Digest
	for _, asked := range m.Runs {
		ids = append(ids, asked.Run)
	}
	c.answering[to.Identity()] = true
	c.store.Look(store.Query{Runs: ids}, func(v *store.View, err error) {
		delete(c.answering, to.Identity())
		if err == nil {
			c.sendBallots(to, m, v)
		}
	})
}

func (c *Copier) sendBallots(to ident.Peer, m *wire.BallotQuery, v *store.View) {
	reply := new(wire.Ballots)
	for _, asked := range m.Runs {
		r := v.Run(asked.Run)
		if r == nil {
			continue
		}
		if r.Ballot.Compare(asked.Ballot) > 0 {
			reply.Higher = append(reply.Higher, c.store.SignedBallot(r))
			continue
		}
		if to.Cell != c.self.Cell {
			continue
		}
		if first, known := c.hadFirst(r); known {
			reply.Arrivals = append(reply.Arrivals, wire.Arrival{Run: r.ID, First: first})
		}
		next := asked.Ballot.Next(c.manifest.Revision)
		if c.mayVote(r, next) {
			reply.Votes = append(reply.Votes, wire.SignedBallot{RunBallot: wire.RunBallot{Run: r.ID, Ballot: next}})
		}
	}
	if len(reply.Higher)+len(reply.Votes)+len(reply.Arrivals) == 0 {
		return
	}
	c.answering[to.Identity()] = true
	c.host.Work(host.Refill, func() {
		for i, vote := range reply.Votes {
			reply.Votes[i].Signatures = []dkg.Endorsement{c.store.Files.Vote(vote.RunBallot)}
		}
	}, func() {
		delete(c.answering, to.Identity())
		c.host.Send(to, reply)
	})
}

// takeBallots counts a peer's votes, and takes from any party the ballots that all have signed.
func (c *Copier) takeBallots(from ident.Peer, m *wire.Ballots) {
	var complete []wire.SignedBallot
	if from.Cell == c.self.Cell {
		c.noteArrivals(from.Party, m.Arrivals)
		complete = c.count(from.Party, m.Votes)
	}
	var higher []wire.SignedBallot
	for _, b := range m.Higher {
		if r := c.store.Resident(b.Run); c.tallies[r] != nil && b.Ballot.Compare(r.Ballot) > 0 {
			higher = append(higher, b)
		}
	}
	if len(complete)+len(higher) == 0 || c.verifying[from.Identity()] {
		return
	}
	c.verifying[from.Identity()] = true
	var sound []wire.SignedBallot
	c.host.Work(host.Refill, func() {
		for _, b := range complete {
			b.Signatures[c.self.Party-1] = c.store.Files.Vote(b.RunBallot)
		}
		sound = slices.DeleteFunc(complete, c.forged)
		if i := slices.IndexFunc(higher, c.forged); i >= 0 { // the sender lies, so no more work is spent on it
			higher = higher[:i]
		}
		sound = append(sound, higher...)
	}, func() {
		delete(c.verifying, from.Identity())
		for _, b := range sound {
			c.store.Raise(b)
		}
	})
}

// forged is safe in jobs.
func (c *Copier) forged(b wire.SignedBallot) bool { return c.store.Files.VerifyBallot(b) != nil }

// count returns the ballots that now lack only the party's own signature, which it may give.
func (c *Copier) count(voter ident.Party, votes []wire.SignedBallot) (complete []wire.SignedBallot) {
	peers := c.cluster.Everyone().Without(c.self.Party)
	for _, vote := range votes {
		r := c.store.Resident(vote.Run)
		t := c.tallies[r]
		if t == nil || vote.Ballot != t.wanted || len(vote.Signatures) != 1 {
			continue
		}
		t.voters = t.voters.With(voter)
		t.signatures[voter-1] = vote.Signatures[0]
		if t.voters == peers && !c.decided(r) && c.mayVote(r, t.wanted) {
			t.voters = 0 // if a signature is false, or the write fails, all are asked again
			complete = append(complete, wire.SignedBallot{RunBallot: vote.RunBallot, Signatures: slices.Clone(t.signatures[:c.cluster.Parties])})
		}
	}
	return complete
}

// lacksBallot reports whether a source has a higher ballot than the party, for a run that neither has settled.
func (c *Copier) lacksBallot(s *source) bool {
	return slices.ContainsFunc(s.raised, func(l *listing) bool {
		r := c.store.Resident(l.id)
		return !l.confirmed && (r == nil || r.Standing() == store.Unconfirmed && l.ballot.Compare(r.Ballot) > 0)
	})
}
