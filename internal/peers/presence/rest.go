package presence

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A coordinator with no call at stake rests, and the parties then beat to it leisurely. It must still know
// of a failure by the time that calls move to it, so two things end its rest:
//
//   - A call. The coordinator beats to every party, and each owes it a beat within the round trip.
//   - A party's word that another is overdue. Parties watch one another all the time, and say so at once.

// Overdue is the lateness of a beat that scheduling does not explain.
const Overdue = Period * 3 / 10

// RestPeriod is the time between beats during a rest, both ways.
const RestPeriod = host.Rest

// restGap is the time to the next of those. All of a coordinator's links keep in step with its
// clock, so that it wakes once for them, and gives up together on parties that failed together.
func (l *Link) restGap(now time.Duration) time.Duration {
	if l.Beat.Resting {
		now += RestPeriod - l.dueAt%RestPeriod
	}
	return host.Next(now, RestPeriod) - now
}

// Resting reports whether the peers have been told that they may beat leisurely.
func (ls *Links) Resting() bool { return ls.resting }

// Calm reports whether they have, and no party is overdue. Tick is then needed only at multiples of host.Rest.
func (ls *Links) Calm() bool { return ls.resting && !ls.troubled() }

// Rest tells them so, unless a party is overdue, here or by another's word.
func (ls *Links) Rest() {
	if ls.resting || ls.troubled() || ls.host.Now()-ls.warnedAt < RestPeriod/2 {
		return
	}
	ls.resting = true
	for _, l := range ls.list {
		ls.Beat(l)
	}
}

// Rouse ends a rest.
func (ls *Links) Rouse() {
	if !ls.resting {
		return
	}
	if ls.resting = false; ls.nextTick < ls.host.Now() { // the coordinator has dozed
		ls.nextTick = host.Next(ls.host.Now(), Period)
	}
	for _, l := range ls.list {
		ls.Beat(l)
		l.rousedAt = l.lastSent
		l.awaitAnswer(ls.host.Now())
	}
}

// unanswered reports whether the peer has yet to show that it knows of the last rest's end.
func (l *Link) unanswered() bool { return l.Beat.Echo != 0 && l.Beat.Echo < l.rousedAt }

// awaitAnswer overrides the promise of a beat that the peer sent before it knew that the rest was over.
func (l *Link) awaitAnswer(now time.Duration) {
	if l.unanswered() {
		l.dueAt = min(l.dueAt, max(now, l.rousedAt+l.RoundTrip))
	}
}

// troubled reports whether a party is overdue, and has yet to be given up.
func (ls *Links) troubled() bool {
	now := ls.host.Now()
	return slices.ContainsFunc(ls.parties, func(l *Link) bool { return l.Quiet(now) > Overdue && l.Alive(now) })
}

// heed takes a party's word on the others, during a rest or just after. Until a far party can have
// answered, that word is fresher than its own last promise.
func (ls *Links) heed(b *wire.Beat) {
	for _, r := range b.Reach {
		if r.Lag <= Overdue {
			continue
		}
		ls.warnedAt = ls.host.Now()
		ls.Rouse()
		for _, l := range ls.parties {
			if l.Peer.Party == r.Party && RunOf(l.Peer.Incarnation) == r.Run && l.unanswered() {
				l.dueAt = min(l.dueAt, ls.host.Now()-min(r.Lag, Period))
			}
		}
	}
}
