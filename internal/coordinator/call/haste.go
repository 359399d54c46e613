package call

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Packets, wakes and syncs cost more than what they carry. So while all is well, a message that no caller
// is likely to wait for shares those of other traffic. This file decides which. No rule rests on it.
const (
	// sameSpeed is the difference between two members that is put down to chance. Coordinators
	// should choose the same members, whose syncs then serve all of them.
	sameSpeed = 2 * time.Millisecond
	// lateFrom is the age from which a request has no time to spare for a member that stalls.
	lateFrom = timing.Promise / 2
)

// steady reports whether batches follow one another, and nothing has lately failed.
func (t *Table) steady() bool { return t.spacing > 0 && !t.Judge.Outage() && !t.Judge.Shaken() }

// prompt is the members that are to sync and acknowledge a group at once. Its callers wait for only two (rule 30).
// The others do so with their next batch, which bounds the wait if one of those two fails.
func (t *Table) prompt(g *group, members []ident.Peer) ident.PartySet {
	now := t.Host.Now()
	if !t.steady() || slices.ContainsFunc(g.rows, func(r *Request) bool { return r.late(now) }) {
		return partiesOf(members)
	}
	takes := make([]time.Duration, 0, ident.MaxParties)
	for _, peer := range members {
		l := t.Links.Find(peer)
		if !l.Alive(now) || l.Quiet(now) > timing.Slack || t.Host.Path(peer).Delay > 0 {
			return partiesOf(members)
		}
		if l.RoundTrip-l.Distance > timing.Slack { // over uneven trips, nobody can tell which two will be first
			return partiesOf(members)
		}
		takes = append(takes, l.RoundTrip+l.Beat.DiskDelay)
	}
	return quickest(members, takes)
}

// haste is how soon one of so many members is to acknowledge its sums.
func (t *Table) haste(member ident.Party, prompt ident.PartySet, members int) wire.Reply {
	switch {
	case !prompt.Has(member):
		return wire.Piggybacked
	case prompt.Len() < members && t.spacing >= timing.Spacing: // all is well, and no caller waits to call again
		return wire.Gathered
	}
	return wire.AtOnce
}

// quickest is the two members that take least time, or the first of those that are as good.
func quickest(members []ident.Peer, takes []time.Duration) (chosen ident.PartySet) {
	sorted := append(make([]time.Duration, 0, ident.MaxParties), takes...)
	slices.Sort(sorted)
	for i, peer := range members {
		if takes[i] <= sorted[ballot.Copies-1]+sameSpeed && chosen.Len() < ballot.Copies {
			chosen = chosen.With(peer.Party)
		}
	}
	return chosen
}

// late reports whether a request has lost time already, here or at another coordinator.
func (r *Request) late(now time.Duration) bool {
	return r.Age(now) >= lateFrom || r.attempts > 1 || r.Call.Sending > 1
}

// routine reports whether a question is the first about a likely repeat. Every party is asked, but the
// members of the lane in use are enough to answer it, and they get it with their batch.
func (q *inquiry) routine(now time.Duration) bool {
	r := q.request
	untouched := r.Permitters|r.Objectors == 0 && !r.contested && !r.signed()
	return q.question.Purpose == wire.Recall && r.askFirst && r.Stamp != nil && untouched && !r.late(now) && !q.narrow
}
