package presence

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxRiders is how many messages are worth a packet of their own.
const maxRiders = 16

// Piggyback sends m with the next message or beat to a peer, and keeps it until then. A packet and
// the wake that it causes cost far more than a small message. If no beat is due within the limit, m leaves at once.
func (ls *Links) Piggyback(to ident.Peer, m wire.Message, limit time.Duration) {
	l := ls.byPeer[to]
	if l == nil {
		ls.host.Send(to, m)
		return
	}
	l.riders = append(l.riders, m)
	if len(l.riders) == maxRiders || l.promised > ls.host.Now()+limit {
		ls.sendRiders(l)
	}
}

// Flush sends all that Piggyback has kept.
func (ls *Links) Flush() {
	for _, l := range ls.list {
		ls.sendRiders(l)
	}
}

func (ls *Links) sendRiders(l *Link) {
	for _, m := range l.riders {
		ls.host.Send(l.Peer, m)
	}
	clear(l.riders)
	l.riders = l.riders[:0]
}
