package coordinator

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

func (c *Coordinator) noteAbsence(l *presence.Link) {
	if now := c.host.Now(); l != nil {
		c.absences[l.Peer.Party] = absence{since: now, hungUp: l.Alive(now)}
	}
}

// ended reports whether an incarnation's seats are not worth waiting for.
func (c *Coordinator) ended(peer ident.Peer) bool {
	a := c.absences[peer.Party]
	return c.links.Replaced(peer) ||
		c.links.Find(peer) == nil && (a.hungUp || c.host.Now()-a.since > hopeFor) && !c.heardOf(peer)
}

// heardOf reports whether another party still reaches the peer.
func (c *Coordinator) heardOf(peer ident.Peer) bool {
	for _, l := range c.links.All() {
		if l.Alive(c.host.Now()) && reach(l, peer) != nil {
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
