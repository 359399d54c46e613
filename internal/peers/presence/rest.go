package presence

import "time"

// A coordinator with no call at stake rests, and the parties then beat to it leisurely. So a party may have failed
// unnoticed when a call comes. The coordinator then beats to every party, and each owes it a beat within the round trip.
// That tells it of a failure as soon as keen beats would of one in the middle of the call.

// Resting reports whether the peers have been told that they may beat leisurely.
func (ls *Links) Resting() bool { return ls.resting }

// Rest tells them so.
func (ls *Links) Rest() {
	if ls.resting {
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
	ls.resting = false
	for _, l := range ls.list {
		ls.Beat(l)
		l.rousedAt = l.lastSent
		l.awaitAnswer(ls.host.Now())
	}
}

// awaitAnswer overrides the promise of a beat that the peer sent before it knew that the rest was over.
func (l *Link) awaitAnswer(now time.Duration) {
	if l.Beat.Echo != 0 && l.Beat.Echo < l.rousedAt {
		l.dueAt = min(l.dueAt, max(now, l.rousedAt+l.RoundTrip))
	}
}
