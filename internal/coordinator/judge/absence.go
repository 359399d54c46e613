package judge

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

// hopeFor is how long a party that fell silent is expected back with its seats.
const hopeFor = 30 * time.Second

// absence is a party's last lost link. It chooses between two refusals, "retry"
// and "outcome unknown"; no rule rests on it. The zero value stands for a party
// that has been silent since this process started.
type absence struct {
	since  time.Duration
	hungUp bool // the link closed while it was in good health, as when a process ends
}

// Lost notes that a link is about to be removed.
func (j *Judge) Lost(l *presence.Link) {
	if now := j.host.Now(); l != nil {
		j.absences[l.Peer.Party] = absence{since: now, hungUp: l.Alive(now)}
	}
}

// Ended reports whether an incarnation's seats are not worth waiting for.
func (j *Judge) Ended(peer ident.Peer) bool {
	a := j.absences[peer.Party]
	return j.links.Replaced(peer) ||
		j.links.Find(peer) == nil && (a.hungUp || j.host.Now()-a.since > hopeFor) && !j.heardOf(peer)
}

// heardOf reports whether another party still reaches the peer.
func (j *Judge) heardOf(peer ident.Peer) bool {
	for _, l := range j.links.All() {
		if l.Alive(j.host.Now()) && reach(l, peer) != nil {
			return true
		}
	}
	return false
}

// reach is what a party says of its link to a peer, or nil if it has none.
func reach(l *presence.Link, peer ident.Peer) *wire.Reach {
	for i, r := range l.Beat.Reach {
		if r.Party == peer.Party && r.Run == presence.RunOf(peer.Incarnation) {
			return &l.Beat.Reach[i]
		}
	}
	return nil
}
