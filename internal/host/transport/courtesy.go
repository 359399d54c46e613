package transport

import (
	"context"
	"net"
)

// computing has a place for each handshake of the process that may use a core. Go shares cores by goroutine, so hundreds
// would leave the loop none. Its links would then fall silent, and be dialed again too (journal/rounds.md).
var computing = make(chan struct{}, 2)

// courteous is a connection whose handshake waits for a place after each read. It keeps none while it waits for the peer.
type courteous struct {
	net.Conn
	places chan struct{}
	ctx    context.Context // nil once the handshake is over
	held   bool
}

func (c *courteous) Read(b []byte) (int, error) {
	if c.ctx == nil {
		return c.Conn.Read(b)
	}
	c.leave()
	n, err := c.Conn.Read(b)
	if err != nil {
		return n, err
	}
	select {
	case c.places <- struct{}{}:
		c.held = true
		return n, nil
	case <-c.ctx.Done():
		return 0, context.Cause(c.ctx)
	}
}

func (c *courteous) Write(b []byte) (int, error) {
	c.leave()
	return c.Conn.Write(b)
}

func (c *courteous) leave() {
	if c.held {
		c.held = false
		<-c.places
	}
}

func (c *courteous) end() {
	c.leave()
	c.ctx = nil
}
