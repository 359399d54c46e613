package transport

import (
	"time"

	"keelway.example/oncesig/internal/host"
)

// sweep is one tick. It ends the connections that have fallen silent, and keeps the others alive.
func (n *Network) sweep() {
	now := n.turn.Loop().Clock()
	if n.ctx.Err() == nil {
		n.ticker.Set(host.Next(now, tick))
	}
	for _, l := range n.links {
		l.sound++
		urgent := l.conns[Urgent]
		if !l.up || !urgent[0].sound() {
			l.sound = 0
		}
	}
	n.eachConn(func(c *conn) {
		n.noteHoldUp(c, c.datagrams.tend(now))
		n.keepAlive(c)
	})
}

// sound reports whether a connection has lately heard its peer, and uses UDP.
func (c *conn) sound() bool {
	onUDP, _ := c.datagrams.state()
	return onUDP && c.silent.Load() <= quietTicks
}

// resting reports whether a connection's silence says nothing: it awaits no answer, and another shows that the path works.
// At the first sign of trouble it must test the path for itself, or its next message would be the one to find that out.
func (c *conn) resting() bool {
	if c.class == Urgent || c.link.sound < silentTicks {
		return false
	}
	onUDP, idle := c.datagrams.state()
	return onUDP && idle
}

func (n *Network) keepAlive(c *conn) {
	every := quietTicks
	if c.resting() {
		c.heard()
		every = restTicks
	}
	c.quiet++
	switch {
	case c.silent.Add(1) >= silentTicks:
		c.fail(errSilent)
	case c.datagrams.answered() && !c.dialed:
		c.quiet = 0 // its acknowledgements of the dialer's keep-alives serve as its own
	case c.quiet >= every:
		n.sendOn(c, nil)
	}
}

func (n *Network) noteHoldUp(c *conn, took time.Duration) {
	worst := n.holdUp.Load()
	if c.class == Urgent && took > 0 && (worst == nil || took > worst.took) {
		n.holdUp.Store(&holdUp{c.peer, took})
	}
}
