package judge

import (
	"time"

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
