package judge

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
)

// heardWithin is how lately a party must have heard this process for its closing a link to suggest that it has
// died. One that hears nothing for a little longer gives the link up, and its last beats are then still to be read.
const heardWithin = time.Second

// Lost notes that a link is about to be removed. One that closes in good health is a sign of an outage.
func (j *Judge) Lost(l *presence.Link) {
	now := j.host.Now()
	if l.Alive(now) && now-l.Beat.Echo < heardWithin {
		j.hungUpUntil[l.Peer.Party] = now - l.Lag(now) + timing.Promise
	}
}

// HeardElsewhere reports whether some party has heard a peer clearly later than this coordinator has, and still does.
func (j *Judge) HeardElsewhere(peer ident.Peer) bool {
	now := j.host.Now()
	missed := now - (j.hungUpUntil[peer.Party] - timing.Promise)
	if own := j.links.Find(peer); own != nil {
		missed = own.Lag(now)
	}
	return slices.ContainsFunc(j.links.All(), func(l *presence.Link) bool {
		r := reach(l, peer)
		return r != nil && l.Alive(now) && r.Lag <= timing.Silence && r.Lag+l.Age(now)+r.Distance/2+timing.Heartbeat < missed
	})
}
